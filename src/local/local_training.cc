#include "local/local_training.h"

#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "base/hash.h"
#include "engine/blocking_engine.h"
#include "ingest/guarded_source.h"
#include "ingest/ingest.h"
#include "model/schedule/schedule.h"
#include "model/schedule/warm_start.h"
#include "model/shard.h"
#include "model/trends/exponent_choice.h"
#include "net/asio_event_loop.h"

namespace dsgd {
namespace {

// The loop and executor of one Ingest. Its tasks may outlive it, so each of them keeps both alive.
class IngestRuntime : public Executor, public std::enable_shared_from_this<IngestRuntime> {
 public:
  explicit IngestRuntime(Executor& executor) : executor_(executor) {}

  void Submit(std::function<void()> task) override {
    executor_.Submit([self = shared_from_this(), task = std::move(task)]() mutable {
      std::exchange(task, nullptr)();
    });
  }
  size_t GetThreadCount() const override { return executor_.GetThreadCount(); }
  AsioEventLoop& GetLoop() { return loop_; }

 private:
  Executor& executor_;
  AsioEventLoop loop_;
};

Digest ComputeDigest(const std::vector<Buffer>& shards, Executor& executor) {
  std::vector<Digest> digests(shards.size());
  RunParallelFor(executor, shards.size(),
                 [&](size_t index) { digests[index] = Digest::Compute(shards[index].AsText()); });
  return ComputeModelDigest(digests);
}

}  // namespace

std::shared_ptr<const SegmentData> IngestSegment(const LocalTrainingSpec& spec,
                                                 Executor& executor) {
  const auto runtime = std::make_shared<IngestRuntime>(executor);
  AsioEventLoop& loop = runtime->GetLoop();
  std::shared_ptr<const SegmentData> segment;
  std::optional<Error> failure;
  IngestCallbacks callbacks;
  callbacks.fetch_initial_shard = [&](uint32_t shard, std::function<void(Buffer)> on_fetched) {
    loop.Post([on_fetched = std::move(on_fetched), encoded = spec.initial_shards[shard]] {
      on_fetched(encoded);
    });
  };
  callbacks.on_finished = [&](IngestResult result) {
    segment = std::move(result.segment);
    loop.Stop();
  };
  callbacks.on_failed = [&](const Error& error) {
    failure = error;
    loop.Stop();
  };
  uint64_t initial_shard_bytes = 0;
  for (const Buffer& shard : spec.initial_shards) initial_shard_bytes += shard.size();
  const std::optional<ModelMetadata>& previous = spec.warm_start_metadata;
  const Ingest ingest({.options = spec.options,
                       .source = OpenGuardedSource(spec.input, spec.options.objective, {}),
                       .max_skipped_rows = spec.input.max_skipped_rows,
                       .min_item_pairs = spec.input.min_item_pairs,
                       .has_literal_ids = spec.input.has_literal_ids,
                       .allows_only_dislikes = spec.allows_only_dislikes,
                       .previous_excluded_user_count =
                           previous ? previous->dataset.excluded_user_count.value_or(0) : 0,
                       .may_lack_text_users = previous && previous->dataset.user_text_bytes > 0,
                       .memory_limit_bytes = spec.memory_limit_bytes,
                       .held_bytes = initial_shard_bytes,
                       .initial_shard_count = static_cast<uint32_t>(spec.initial_shards.size()),
                       .needs_initial_users = MayContinueTraining(spec.options)},
                      loop, *runtime, std::move(callbacks));
  loop.Run();
  if (failure) throw *failure;
  return segment;
}

LocalModel RunLocalTraining(const LocalTrainingSpec& spec, Executor& executor, JobStatus& status,
                            const std::function<void()>& on_progress) {
  const TrainingOptions& options = spec.options;
  ValidateOptions(options);
  ValidateInputOptions(spec.input);
  CheckTrendExponent(options, spec.input.until || spec.input.validation_after);
  const TimePoint start_time = std::chrono::steady_clock::now();
  const std::shared_ptr<const SegmentData> segment = IngestSegment(spec, executor);
  const TimePoint ingest_end_time = std::chrono::steady_clock::now();
  const DatasetSummary& summary = segment->summary;

  BlockingEngine engine(options, segment, executor);
  const auto& warm_start = spec.warm_start_metadata;
  PassSpec pass = CreateFirstPass(options, summary, warm_start ? &*warm_start : nullptr);
  status.state = JobState::kTraining;
  status.dataset = summary;
  status.seconds.ingest = ToSeconds(ingest_end_time - start_time);
  while (true) {
    status.progress = DescribeProgress(options, pass);
    status.seconds.train = ToSeconds(std::chrono::steady_clock::now() - ingest_end_time);
    if (status.progress.initialization_passes_planned > 0 &&
        status.progress.epochs_committed == 0) {
      status.initialization_seconds = status.seconds.train;
    }
    on_progress();
    if (pass.is_final) break;
    pass = CreateNextPass(options, summary, pass, engine.RunPass(pass));
  }

  LocalModel model{engine.EncodeShards(pass), DescribeModel(options, summary, pass)};
  model.metadata.input = DescribeTimeOptions(spec.input);
  model.metadata.digest = ComputeDigest(model.shards, executor).ToHex();
  return model;
}

}  // namespace dsgd
