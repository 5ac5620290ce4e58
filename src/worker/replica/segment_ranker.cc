#include "worker/replica/segment_ranker.h"

#include <spdlog/spdlog.h>

#include <string>
#include <utility>

#include "engine/statistics_sum.h"
#include "model/pass.h"

namespace dsgd {

SegmentRanker::SegmentRanker(const ReplicaContext& context, const SegmentData& data,
                             Buffer encoded_spec, std::vector<Buffer> item_rows,
                             Buffer statistics) {
  const auto total = std::make_shared<Buffer>();
  // The replica releases buffers of `data` between passes, so the task has its own references.
  auto rank_stripes = [&executor = context.executor, options = context.options,
                       summary = data.summary, stripes = data.stripes,
                       encoded_spec = std::move(encoded_spec), item_rows = std::move(item_rows),
                       statistics = std::move(statistics), is_cancelled = is_cancelled_,
                       total]() mutable {
    const auto pass = Pass::Create(options, summary, PassSpec::Decode(encoded_spec));
    StatisticsSum sum;
    sum.Add(std::string(statistics.AsText()));
    RunParallelFor(executor, stripes.size(), [&](size_t index) {
      // The next pass would copy rows that are still shared.
      const Buffer rows = std::exchange(item_rows[index], {});
      if (!*is_cancelled) sum.Add(pass->RankStripe(stripes[index], rows));
    });
    *total = Buffer::CopyFrom(sum.ComputeTotal());
  };
  RunInBackground(context.executor, context.loop, std::move(rank_stripes),
                  scope_.Bind([this, &context, total](const std::optional<Error>& error) {
                    if (error) return context.on_failed(*error);
                    spdlog::debug("finished ranking");
                    statistics_ = *total;
                    context.request_poll();
                  }));
}

}  // namespace dsgd
