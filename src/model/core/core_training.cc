#include "model/core/core_training.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/proto.h"
#include "model/core/core_sample.h"
#include "model/rows/row_array.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/schedule.h"

namespace dsgd {
namespace {

// Every worker receives the head, so its factors are rounded to this share of their root mean
// square, or finer. They then take about 5 bits each.
constexpr float kHeadSpacing = 0.25F;

std::string EncodeHeadRows(const RowLayout& layout, size_t item_count,
                           const std::vector<StripeRows>& columns) {
  Buffer rows = Buffer::Allocate(item_count * layout.row_bytes);
  for (size_t item = 0; item < item_count; ++item) {
    std::byte* const row = rows.mutable_data() + item * layout.row_bytes;
    const Buffer& column = columns[item % columns.size()].items;
    std::memcpy(row, column.data() + item / columns.size() * layout.row_bytes, layout.row_bytes);
  }
  RoundRowArray(layout, kHeadSpacing, rows);
  return EncodeRowArray(layout, rows);
}

}  // namespace

GridRunner CreateGridRunner(Executor& executor) {
  return [&executor](const TrainingOptions& options, const DatasetSummary& summary,
                     std::span<const StripeData> stripes, const PassSpec& spec,
                     std::vector<StripeRows>& rows) {
    const std::unique_ptr<Pass> pass = Pass::Create(options, summary, spec);
    const size_t size = stripes.size();
    std::vector<std::string> statistics(size);
    RunParallelFor(executor, size,
                   [&](size_t index) { pass->BeginStripe(stripes[index], rows[index]); });
    for (size_t sub_epoch = 0; spec.rotates && sub_epoch < size; ++sub_epoch) {
      RunParallelFor(executor, size, [&](size_t index) {
        const auto column = static_cast<uint32_t>((index + size - sub_epoch) % size);
        pass->RunBlock(stripes[index], column, rows[index].users.mutable_data(),
                       rows[column].items.mutable_data(), statistics[index], executor);
      });
    }
    RunParallelFor(executor, size, [&](size_t index) {
      pass->FinishStripe(stripes[index], rows[index], statistics[index], executor);
    });
    return MergeStatistics(std::vector<std::string_view>(statistics.begin(), statistics.end()));
  };
}

TrainingOptions GetCoreOptions(const TrainingOptions& options, const DatasetSummary& summary) {
  const TrainingOptions resolved = ResolveOptions(options, summary, 0);
  return {
      .objective = options.objective,
      .rank = options.rank,
      .seed = options.seed,
      .epochs = kCoreEpochCount,
      .learning_rate = resolved.learning_rate,
      .regularization =
          *resolved.regularization *
          GetDefinition(options.objective).GetDefaultOptions(summary).core_regularization_factor,
      .item_precision = ItemPrecision::kFull};
}

proto::model::Head TrainCore(const TrainingOptions& options, const DatasetSummary& summary,
                             const Buffer& core, const GridRunner& run_pass) {
  const CoreDataset dataset = CoreDataset::Decode(core, summary);
  const TrainingOptions core_options = GetCoreOptions(options, summary);
  std::vector<StripeRows> rows(dataset.stripes.size());
  PassSpec spec = CreateFirstPass(core_options, dataset.summary, nullptr);
  while (spec.trained_epoch < *core_options.epochs) {
    spec = CreateNextPass(core_options, dataset.summary, spec,
                          run_pass(core_options, dataset.summary, dataset.stripes, spec, rows));
  }
  // The last epoch is left to all users of the dataset, so it only changes the items' basis here.
  const std::unique_ptr<Pass> last_pass = Pass::Create(core_options, dataset.summary, spec);
  for (const StripeData& stripe : dataset.stripes) {
    rows[stripe.index].users = {};
    last_pass->BeginStripe(stripe, rows[stripe.index]);
  }
  proto::model::Head head;
  head.set_rows(EncodeHeadRows(RowLayout(options.rank), summary.head_item_count, rows));
  head.set_summary_json(Json(dataset.summary).dump());
  *head.mutable_schedule() = ParseProto<proto::model::Schedule>(spec.parameters);
  return head;
}

Buffer DecodeHeadRows(uint32_t rank, uint32_t item_count, const proto::model::Head& head) {
  return DecodeRowArray(RowLayout(rank), head.rows(), item_count);
}

}  // namespace dsgd
