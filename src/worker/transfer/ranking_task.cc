#include "worker/transfer/ranking_task.h"

#include <atomic>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "ranking/ranking_table.h"

namespace dsgd {
namespace {

constexpr int kRankingNiceIncrement = 5;
constexpr uint64_t kIndexBytesPerFactor = 5;  // A float, and its 8-bit approximation.
constexpr uint64_t kIndexBytesPerItem = 60;

// A job's input without its validation inputs. It reports each batch as progress.
class TrainingSource : public InputSource {
 public:
  TrainingSource(std::shared_ptr<const InputSource> source, const std::string& fingerprint,
                 std::function<void()> report_progress)
      : source_(std::move(source)),
        listing_(source_->ListSplits()),
        report_progress_(std::move(report_progress)) {
    if (listing_.fingerprint != fingerprint) {
      throw Error(ErrorCode::kInvalidInput,
                  "the job's input has changed since it was trained, so its users' training items "
                  "are unknown; use `dsgd recommend --all-users --exclude-rated`");
    }
    std::erase_if(listing_.splits, [](const InputSplit& split) { return split.is_validation; });
  }

  InputListing ListSplits() const override { return listing_; }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return source_->ReadSplit(split, [&](const RatingBatch& batch) {
      report_progress_();
      consume(batch);
    });
  }

 private:
  const std::shared_ptr<const InputSource> source_;
  InputListing listing_;
  const std::function<void()> report_progress_;
};

}  // namespace

void RunRankingTask(const proto::transfer::Task& task, const Json& metadata,
                    const NodeIdentity& node, const AllowedRoots& roots, SharedOutput& output,
                    const std::function<void()>& report_progress) {
  const ModelInfo info = ModelInfo::Parse(metadata);
  const uint64_t index_bytes =
      info.dataset.item_count * (info.rank * kIndexBytesPerFactor + kIndexBytesPerItem);
  if (index_bytes > node.memory_limit_bytes) {
    throw Error(ErrorCode::kInvalidArgument,
                "ranking {} items needs {} bytes, and the worker's memory limit is {}",
                info.dataset.item_count, index_bytes, node.memory_limit_bytes);
  }
  const TrainingSource source(
      OpenInputSource(Json::parse(task.input()).get<InputOptions>(), info.objective, roots),
      task.input_fingerprint(), report_progress);
  const auto write_part = [&](uint32_t stripe, const RankingTableSchema& schema,
                              const RankingProducer& produce_batches) {
    output.WriteRankingPart(stripe, schema, [&](const RankingConsumer& consume) {
      produce_batches([&](const RankingBatch& batch) {
        report_progress();
        consume(batch);
      });
    });
  };
  ThreadPool pool(node.thread_count, kRankingNiceIncrement);
  WriteRecommendationParts(*output.OpenParts(), task.top_k(), {task.stripe(), task.group_count()},
                           source, write_part, pool);
}

}  // namespace dsgd
