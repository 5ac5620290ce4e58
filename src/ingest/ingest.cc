#include "ingest/ingest.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <iterator>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/background_release.h"
#include "base/cpu_time.h"
#include "base/huge_pages.h"
#include "base/proto.h"
#include "ingest/input_sample.h"
#include "ingest/memory_estimate.h"
#include "ingest/memory_guard.h"
#include "ingest/memory_limit.h"
#include "ingest/shuffle/collective.h"
#include "ingest/shuffle/pipeline.h"
#include "ingest/shuffle/reduced_shard.h"

namespace dsgd {
namespace {

using shuffle::Assignment;
using shuffle::kReadRound;
using shuffle::Outbox;
using shuffle::Pipeline;

// No further split, batch of rows or shard is started while this many bytes wait for the network.
// Each batch has rows for every peer, so a queue that cannot hold a slow peer's backlog would make
// all workers send at that peer's rate (journal/design/ingest-bytes.md).
uint64_t GetMaxUndeliveredBytes(const Pipeline& pipeline) {
  constexpr uint64_t kMinBytes = uint64_t{32} << 20;
  constexpr uint64_t kBytesPerWorker = uint64_t{4} << 20;
  return std::max(kMinBytes, std::min(kBytesPerWorker * pipeline.GetSpec().worker_count,
                                      pipeline.GetSpareByteCount() / 16));
}

// The checks during ingest know only a part of the job, so a refusal takes its amount from a
// sample.
void CheckSampledMemory(const IngestSpec& spec, size_t thread_count) {
  JobSize size = GetJobSize(SampleInput(*spec.source), spec.options, spec.worker_count);
  size.replicas_per_worker = spec.replicas_per_worker;
  size.thread_count = thread_count;
  size.is_warm_start = spec.initial_shard_count > 0;
  size.previous_rank = spec.previous_shards.rank;
  size.compares_with_warm_start = spec.ComparesWithInitialShards();
  size.fetched_versions = spec.fetched_versions;
  size.keeps_known_items = spec.keeps_known_items;
  const uint64_t bytes = EstimateWorkerMemory(size).GetPeakBytes() + spec.held_bytes;
  const uint64_t margin_bytes = bytes / 20;  // For the error of the sample and uneven segments.
  if (bytes + margin_bytes > spec.memory_limit_bytes) {
    throw MakeMemoryError(bytes + margin_bytes, spec.memory_limit_bytes, /*is_lower_bound=*/false);
  }
}

// Passes bundles from any thread to the loop. Posting them would not order those of a parallel
// loop's threads before the end of their task.
class BundleQueue {
 public:
  // Returns whether the queue was empty.
  bool Push(std::vector<shuffle::Bundle> bundles) {
    const std::lock_guard lock(mutex_);
    for (const shuffle::Bundle& bundle : bundles) queued_bytes_ += bundle.bytes.size();
    std::ranges::move(bundles, std::back_inserter(bundles_));
    return bundles_.size() == bundles.size();
  }

  std::vector<shuffle::Bundle> TakeAll() {
    const std::lock_guard lock(mutex_);
    undelivered_bytes_ += std::exchange(queued_bytes_, 0);
    return std::exchange(bundles_, {});
  }

  void SetUndeliveredByteCount(uint64_t byte_count, uint64_t max_byte_count) {
    const std::lock_guard lock(mutex_);
    max_undelivered_bytes_ = max_byte_count;
    undelivered_bytes_ = byte_count;
    has_progressed_.notify_all();
  }

  // A Pipeline::NetworkWaiter. The simulator runs tasks on the loop's thread, which cannot wait.
  bool WaitForNetwork() {
    if (std::this_thread::get_id() == loop_thread_) return true;
    std::unique_lock lock(mutex_);
    return has_progressed_.wait_for(lock, std::chrono::milliseconds(5), [this] {
      return queued_bytes_ + undelivered_bytes_ < max_undelivered_bytes_;
    });
  }

 private:
  const std::thread::id loop_thread_ = std::this_thread::get_id();
  std::mutex mutex_;
  std::condition_variable has_progressed_;
  std::vector<shuffle::Bundle> bundles_;
  uint64_t queued_bytes_ = 0;
  uint64_t undelivered_bytes_ = 0;  // Of the bundles that the loop has taken.
  uint64_t max_undelivered_bytes_ = UINT64_MAX;
};

struct TaskGroup {
  std::shared_ptr<BundleQueue> bundles = std::make_shared<BundleQueue>();
  size_t running_count = 0;
};

}  // namespace

// Runs the pipeline's rounds in tasks, and the collective's messages between them. Tasks share
// ownership of the pipeline and the bundle queue; this object is used on the loop alone.
class Ingest::State : public std::enable_shared_from_this<State> {
 public:
  State(IngestSpec spec, EventLoop& loop, Executor& executor, IngestCallbacks callbacks)
      : loop_(loop),
        executor_(executor),
        callbacks_(std::move(callbacks)),
        pipeline_(std::make_shared<Pipeline>(std::move(spec), executor)),
        spec_(pipeline_->GetSpec()),
        collective_(spec_.worker_count, spec_.worker_index, pipeline_->GetRounds().size(),
                    spec_.max_direct_worker_count, spec_.replacements),
        replacements_(spec_.replacements) {}

  void Start();

  void Stop() {
    is_stopped_ = true;
    pressure_handler_.reset();
    pipeline_->Cancel();
    StopRetaining();
  }

  bool SetReplacements(std::vector<uint32_t> replacements) {
    if (is_stopped_ || replacements.size() == replacements_.size()) return true;
    if (!collective_.CanResend()) return false;
    if (is_merging_ && !collective_.HasAllBundles(kReadRound)) {
      if (!replacements_.empty()) return false;
      pipeline_->DiscardRatings();
      is_merging_ = false;
    }
    replacements_ = std::move(replacements);
    requests_.clear();
    collective_.SetReplacements(replacements_);
    ScheduleAdvance();
    return true;
  }

  void Receive(uint32_t worker, Packet packet) {
    if (is_stopped_) return;
    collective_.Receive(worker, std::move(packet));
    ScheduleAdvance();
  }

  // Events of one turn of the loop share one Advance, which combines their messages.
  void ScheduleAdvance() {
    if (std::exchange(is_advance_scheduled_, true)) return;
    loop_.Post([weak_state = weak_from_this()] {
      if (const auto state = weak_state.lock()) state->Advance();
    });
  }

 private:
  enum class Phase : uint8_t { kReading, kRunning, kSending, kReducing, kReceiving, kFinished };

  // Returns a function for the loop that calls `handler` and then Advance, unless this has stopped.
  template <typename Handler>
  auto Bind(const Handler& handler) {
    return [weak_state = weak_from_this(), handler](auto&&... arguments) {
      const auto state = weak_state.lock();
      if (!state || state->is_stopped_) return;
      handler(std::forward<decltype(arguments)>(arguments)...);
      state->ScheduleAdvance();
    };
  }

  const Pipeline::Round& GetRound() const { return pipeline_->GetRounds()[round_]; }

  // A callback may destroy the Ingest, which sets is_stopped_.
  void Advance() {
    is_advance_scheduled_ = false;
    if (is_stopped_) return;
    try {
      SendQueuedBundles();
      if (!error_) AdvanceReading();
      if (!error_) AdvanceRound();
      if (!error_) PrefetchShard();
      if (collective_.GetRetainedByteCount() >
          std::min(spec_.max_retained_bytes, pipeline_->GetSpareByteCount())) {
        StopRetaining();
      }
      reading_.bundles->SetUndeliveredByteCount(collective_.GetUndeliveredByteCount(),
                                                GetMaxUndeliveredBytes(*pipeline_));
    } catch (...) {
      error_ = GetCurrentError();
    }
    if (error_ && !is_stopped_) {
      Stop();
      ReportFailure();
    }
    for (auto& [peer, packet, byte_count, generation] : collective_.TakeTransmissions()) {
      if (is_stopped_) return;
      callbacks_.send(peer, std::move(packet), Bind([this, peer, byte_count, generation] {
                        collective_.MarkDelivered(peer, byte_count, generation);
                      }));
    }
  }

  void ReportFailure() {
    if (error_->GetCode() != ErrorCode::kResourceExhausted) return callbacks_.on_failed(*error_);
    RunInBackground(
        executor_, loop_,
        [spec = spec_, count = executor_.GetThreadCount()] { CheckSampledMemory(spec, count); },
        [weak_state = weak_from_this()](const std::optional<Error>& error) {
          const auto state = weak_state.lock();
          if (!state) return;
          const bool is_refusal = error && error->GetCode() == ErrorCode::kResourceExhausted;
          if (!is_refusal && state->callbacks_.on_cache_overflow &&
              state->pipeline_->HoldsCachedRows(state->round_))
            return state->callbacks_.on_cache_overflow();
          state->callbacks_.on_failed(is_refusal ? *error : *state->error_);
        });
  }

  void SendQueuedBundles() {
    for (shuffle::Bundle& bundle : reading_.bundles->TakeAll())
      collective_.SendBundle(kReadRound, std::move(bundle));
    for (shuffle::Bundle& bundle : round_tasks_.bundles->TakeAll())
      collective_.SendBundle(round_, std::move(bundle));
  }

  void StopRetaining() {
    if (std::vector<shuffle::Bundle> bundles = collective_.StopRetaining(); !bundles.empty()) {
      ReleaseInBackground(executor_, std::move(bundles));
    }
  }

  // In each generation, every worker reads the splits that worker 0 assigns, and ends kReadRound
  // again.
  void AdvanceReading() {
    const uint32_t generation = collective_.GetGeneration();
    if (spec_.cache && !std::exchange(has_listed_snapshots_, true)) OfferSnapshots();
    // The first request of a worker without an assignment has its offer.
    if ((!spec_.cache || offer_ || listing_version_) &&
        std::exchange(reported_generation_, generation) != generation &&
        (generation > 0 || (offer_ && !listing_version_))) {
      RequestSplits(/*lists_held_splits=*/true);
    }
    if (spec_.worker_index == 0) DispatchSplits();
    for (const Buffer& encoded : collective_.TakeAssignments()) {
      AcceptAssignment(ParseProto<Assignment>(encoded.AsText()));
    }
    if (!listing_version_ || ended_generation_ == generation || is_finishing_) return;
    ServeNextSnapshot();
    while (started_split_count_ < splits_.size() && CanStartTask(reading_)) {
      StartTask(reading_, [split = splits_[started_split_count_++], wait = CreateNetworkWaiter()](
                              Pipeline& pipeline, const Outbox& outbox) {
        pipeline.ReadSplit(split, wait, outbox);
      });
    }
    const size_t queued_count = splits_.size() - started_split_count_;
    if (assigned_generation_ == generation) {
      if (queued_count == 0 && reading_.running_count == 0 && !is_serving_snapshot_)
        FinishReading();
    } else if (!is_request_pending_ && queued_count < executor_.GetThreadCount()) {
      RequestSplits(/*lists_held_splits=*/false);
      ScheduleAdvance();  // Worker 0 answers itself.
    }
  }

  void OfferSnapshots() {
    // The offer depends on them.
    if (spec_.source->HasExcludedUsers())
      StartTask(reading_, [](Pipeline& pipeline, const Outbox&) { pipeline.ReadExcludedUsers(); });
    callbacks_.list_snapshots(Bind([this](std::vector<StoredSnapshot> snapshots) {
      if (listing_version_) return;
      for (StoredSnapshot& snapshot : snapshots)
        snapshot_loaders_.push_back(std::exchange(snapshot.load, {}));
      const auto offer = std::make_shared<shuffle::CacheOffer>();
      StartTask(
          reading_,
          [offer, snapshots = std::move(snapshots)](Pipeline& pipeline, const Outbox&) {
            *offer = pipeline.OfferSnapshots(snapshots);
          },
          [this, offer] { offer_ = std::move(*offer); });
    }));
  }

  // One at a time, since the blocks of other workers take memory until they are sent.
  void ServeNextSnapshot() {
    if (unsent_sources_.empty() || std::exchange(is_serving_snapshot_, true)) return;
    auto entry = unsent_sources_.extract(unsent_sources_.begin());
    snapshot_loaders_[entry.key()](
        Bind([this, sources = std::move(entry.mapped())](std::vector<Buffer> buffers) {
          StartTask(
              reading_,
              [sources, snapshot = std::make_shared<std::vector<Buffer>>(std::move(buffers)),
               wait = CreateNetworkWaiter()](Pipeline& pipeline, const Outbox& outbox) {
                pipeline.SendCachedRows(std::move(*snapshot), sources, wait, outbox);
              },
              [this] { is_serving_snapshot_ = false; });
        }));
  }

  void RequestSplits(bool lists_held_splits) {
    shuffle::SplitRequest request;
    request.set_worker(spec_.worker_index);
    request.set_thread_count(executor_.GetThreadCount());
    if (lists_held_splits) {
      for (const Assignment::Split& split : splits_) request.add_held_splits(split.index());
      if (listing_ && std::ranges::count(replacements_, 0U) > 0)
        *request.mutable_listing() = *listing_;
      if (offer_) *request.mutable_offer() = *offer_;
      request.mutable_served_sources()->Assign(served_sources_.begin(), served_sources_.end());
    }
    collective_.SendSplitRequest(Buffer::CopyFrom(request.SerializeAsString()));
    is_request_pending_ = true;
  }

  void AcceptAssignment(Assignment assignment) {
    if (listing_version_ && assignment.listing_version() != *listing_version_) {
      throw Error(ErrorCode::kConflict, "the input's listing was lost, and the new one differs");
    }
    if (!listing_version_) {
      pipeline_->AcceptAssignment(assignment);
      listing_version_ = assignment.listing_version();
      unprefetched_shards_ = pipeline_->PredictOwnShards();
    }
    for (const Assignment::ServedSource& served : assignment.served_sources()) {
      RequireValid(served.snapshot() < snapshot_loaders_.size(), shuffle::kIngestSubject,
                   "snapshot of a source");
      served_sources_.push_back(served.source());
      unsent_sources_[served.snapshot()].push_back(served.source());
    }
    pipeline_->GetCache().AddLostSources(assignment);
    splits_.insert(splits_.end(), assignment.splits().begin(), assignment.splits().end());
    is_request_pending_ = false;
    if (assignment.is_last()) assigned_generation_ = collective_.GetGeneration();
    if (!assignment.all_splits().empty()) {
      listing_ = std::move(assignment);
      listing_->clear_splits();
    }
  }

  void DispatchSplits() {
    for (const Buffer& encoded : collective_.TakeSplitRequests()) {
      requests_.push_back(ParseProto<shuffle::SplitRequest>(encoded.AsText()));
    }
    if (!has_started_listing_) ObtainListing();
    if (!dispatcher_) return;
    for (const auto& [worker, assignment] :
         dispatcher_->DispatchSplits(replacements_, std::exchange(requests_, {}))) {
      collective_.SendAssignment(worker, assignment);
    }
  }

  // Files may have arrived since, so a replacement lists only if no worker has the first listing.
  void ObtainListing() {
    const auto holder = std::ranges::find_if(requests_, &shuffle::SplitRequest::has_listing);
    if (holder == requests_.end() && collective_.GetGeneration() > 0 &&
        requests_.size() < spec_.worker_count)
      return;
    has_started_listing_ = true;
    if (holder == requests_.end()) return ListInput();
    dispatcher_.emplace(spec_, executor_.GetThreadCount(), holder->listing());
  }

  void ListInput() {
    const auto dispatcher = std::make_shared<std::optional<shuffle::SplitDispatcher>>();
    StartTask(
        reading_,
        [dispatcher, thread_count = executor_.GetThreadCount()](Pipeline& pipeline, const Outbox&) {
          dispatcher->emplace(pipeline.GetSpec(), thread_count);
        },
        [this, dispatcher] { dispatcher_ = std::move(*dispatcher); });
  }

  void FinishReading() {
    is_finishing_ = true;
    const auto totals = std::make_shared<Buffer>();
    StartTask(
        reading_,
        [totals, wait = CreateNetworkWaiter()](Pipeline& pipeline, const Outbox& outbox) {
          *totals = pipeline.FinishReading(wait, outbox);
        },
        [this, totals, generation = collective_.GetGeneration()] {
          is_finishing_ = false;
          if (generation != collective_.GetGeneration()) return;
          SendQueuedBundles();
          collective_.EndReading(*totals);
          ended_generation_ = generation;
          tasks_end_ = loop_.GetTime();
        });
  }

  Pipeline::NetworkWaiter CreateNetworkWaiter() const {
    return [queue = reading_.bundles] { return queue->WaitForNetwork(); };
  }

  // Ratings are merged as they arrive until a worker is replaced. From then on they wait for the
  // end of the round, so that those of a further lost worker can be discarded alone. A lost
  // source brings one worker more rows than it can hold that way.
  void ReceiveRatings() {
    if (!listing_version_) return;
    const bool is_complete = collective_.HasAllBundles(kReadRound);
    if (!is_merging_ && !is_complete && !replacements_.empty() &&
        collective_.CountReceivedBytes(kReadRound) <= spec_.max_retained_bytes)
      return;
    if (!std::exchange(is_merging_, true)) pipeline_->StartMerging();
    pipeline_->PushRatings(collective_.TakeBundles(kReadRound));
    // Readers merge too, so a task is only needed for an idle thread.
    if (!is_complete && pipeline_->HasQueuedRatings() &&
        reading_.running_count + round_tasks_.running_count < executor_.GetThreadCount()) {
      StartTask(round_tasks_,
                [](Pipeline& pipeline, const Outbox&) { pipeline.MergeQueuedRatings(); });
    }
    if (!is_complete || round_tasks_.running_count > 0) return;
    pipeline_->StopMerging();
    LogRound();
    ++round_;
    StartRound(collective_.TakeReadTotals(), {});
  }

  void AdvanceRound() {
    if (phase_ == Phase::kReading) return ReceiveRatings();
    if (phase_ == Phase::kRunning && round_tasks_.running_count == 0) {
      phase_ = Phase::kSending;
      tasks_end_ = loop_.GetTime();
    }
    if (phase_ == Phase::kSending && StartShardTasks()) {
      if (GetRound().has_exchange) collective_.EndBundles(round_);
      phase_ = GetRound().has_reduction ? Phase::kReducing : Phase::kReceiving;
    }
    if (phase_ == Phase::kReducing && collective_.HasChildTotals(round_)) {
      StartReduction();
      phase_ = Phase::kReceiving;
    }
    if (phase_ == Phase::kReceiving && IsRoundComplete()) FinishRound();
  }

  void StartRound(std::vector<Buffer> bundles, const Buffer& totals) {
    phase_ = Phase::kRunning;
    round_start_ = loop_.GetTime();
    StartTask(round_tasks_, [round = round_, bundles = std::move(bundles), totals](
                                Pipeline& pipeline, const Outbox& outbox) mutable {
      pipeline.RunRound(round, {std::move(bundles), ParseProto<shuffle::Totals>(totals.AsText())},
                        outbox);
    });
  }

  bool CanStartTask(const TaskGroup& group) const {
    return !is_stopped_ && group.running_count < executor_.GetThreadCount() &&
           collective_.GetUndeliveredByteCount() < GetMaxUndeliveredBytes(*pipeline_);
  }

  // Starts as many of the round's shards as the threads, the memory and the network allow. Returns
  // whether all have ended.
  bool StartShardTasks() {
    if (!GetRound().sends_shards) return true;
    // The estimate includes one shard.
    const uint64_t max_extra_count =
        pipeline_->GetSpareByteCount() / 2 / (spec_.fetched_versions.task_bytes + 1);
    if (!own_shards_) own_shards_ = pipeline_->ListOwnShards();
    unprefetched_shards_.clear();
    while (started_shard_count_ < own_shards_->size() && CanStartTask(round_tasks_) &&
           round_tasks_.running_count <= max_extra_count) {
      SendShard((*own_shards_)[started_shard_count_++]);
    }
    if (started_shard_count_ < own_shards_->size()) return false;
    reduced_shards_.clear();
    return round_tasks_.running_count == 0;
  }

  // One shard at a time leaves the threads to the rounds.
  void PrefetchShard() {
    if (unprefetched_shards_.empty() || prefetching_.running_count > 0 ||
        !shuffle::ShouldReduceShard(spec_, reduced_bytes_))
      return;
    const uint32_t shard = unprefetched_shards_.back();
    unprefetched_shards_.pop_back();
    const auto result = std::make_shared<shuffle::ReducedShard>();
    StartShardTask(
        prefetching_, shard,
        [result](Pipeline& pipeline, const Buffer& encoded, const Outbox&) {
          *result = shuffle::ReduceShard(encoded, pipeline.GetSpec());
        },
        [this, shard, result] {
          reduced_bytes_ += result->encoded.size();
          if (!own_shards_) reduced_shards_[shard] = std::move(*result);
        });
  }

  void SendShard(uint32_t shard) {
    const auto send = [shard](Pipeline& pipeline, const Buffer& encoded, const Outbox& outbox) {
      pipeline.SendInitialShard(shard, encoded, outbox);
    };
    const auto reduced = reduced_shards_.extract(shard);
    if (!reduced || reduced.mapped().max_user_hash < pipeline_->GetMaxSampledHash())
      return StartShardTask(round_tasks_, shard, send, [] {});
    StartTask(round_tasks_,
              [send, encoded = reduced.mapped().encoded](Pipeline& pipeline, const Outbox& outbox) {
                send(pipeline, encoded, outbox);
              });
  }

  // Fetches `shard` for `task`. The fetch counts as a task of `group`.
  void StartShardTask(TaskGroup& group, uint32_t shard,
                      const std::function<void(Pipeline&, const Buffer&, const Outbox&)>& task,
                      const std::function<void()>& on_success) {
    ++group.running_count;
    callbacks_.fetch_initial_shard(
        shard, Bind([this, &group, task, on_success](const Buffer& encoded) {
          --group.running_count;
          StartTask(
              group,
              [=](Pipeline& pipeline, const Outbox& outbox) { task(pipeline, encoded, outbox); },
              on_success);
        }));
  }

  void StartReduction() {
    const auto send = Bind([this, round = round_](Buffer totals) {
      collective_.SendSubtreeTotals(round, std::move(totals));
    });
    StartTask(round_tasks_,
              [&loop = loop_, send, child_totals = collective_.TakeChildTotals(round_)](
                  Pipeline& pipeline, const Outbox&) {
                loop.Post([send, totals = pipeline.ReduceTotals(child_totals)] { send(totals); });
              });
  }

  bool IsRoundComplete() const {
    return round_tasks_.running_count == 0 &&
           (!GetRound().has_exchange || collective_.HasAllBundles(round_)) &&
           (!GetRound().has_reduction || collective_.GetGlobalTotals(round_));
  }

  void LogRound() const {
    spdlog::debug(
        "ingest round {} took {:.3f} s, its own tasks {:.3f} s on worker {}, "
        "whose process has used {:.3f} CPU seconds",
        GetRound().name, ToSeconds(loop_.GetTime() - round_start_),
        ToSeconds(tasks_end_ - round_start_), spec_.worker_index, ToSeconds(GetProcessCpuTime()));
  }

  void FinishRound() {
    LogRound();
    if (round_ + 1 == pipeline_->GetRounds().size()) {
      phase_ = Phase::kFinished;
      callbacks_.on_finished(pipeline_->TakeResult());
      return;
    }
    const uint32_t finished = round_++;
    StartRound(collective_.TakeBundles(finished),
               collective_.GetGlobalTotals(finished).value_or(Buffer()));
  }

  void StartTask(
      TaskGroup& group, std::function<void(Pipeline&, const Outbox&)> task,
      const std::function<void()>& on_success = [] {}) {
    const Outbox outbox = [&loop = loop_, queue = group.bundles,
                           wake = Bind([] {})](std::vector<shuffle::Bundle> bundles) {
      if (queue->Push(std::move(bundles))) loop.Post(wake);
    };
    ++group.running_count;
    RunInBackground(
        executor_, loop_,
        [task = std::move(task), pipeline = pipeline_, outbox] { task(*pipeline, outbox); },
        Bind([this, &group, on_success](std::optional<Error> error) {
          --group.running_count;
          if (!error) return on_success();
          if (!error_) error_ = std::move(error);
        }));
  }

  const ReleaseHandle page_cache_ = EnableHugePageCache();
  ReleaseHandle pressure_handler_;
  EventLoop& loop_;
  Executor& executor_;
  const IngestCallbacks callbacks_;
  const std::shared_ptr<Pipeline> pipeline_;
  const IngestSpec& spec_;
  shuffle::Collective collective_;
  std::vector<uint32_t> replacements_;

  TaskGroup reading_;
  bool has_listed_snapshots_ = false;
  std::optional<shuffle::CacheOffer> offer_;
  std::vector<decltype(StoredSnapshot::load)> snapshot_loaders_;  // Like the offer's snapshots.
  std::vector<uint32_t> served_sources_;
  std::map<uint32_t, std::vector<uint32_t>> unsent_sources_;  // By snapshot.
  bool is_serving_snapshot_ = false;
  bool has_started_listing_ = false;
  std::optional<shuffle::SplitDispatcher> dispatcher_;  // On worker 0.
  std::vector<shuffle::SplitRequest> requests_;  // Of this generation, until they are dispatched.
  std::optional<Assignment> listing_;            // A copy of the dispatcher's.
  std::optional<std::string> listing_version_;   // Set by the first assignment.
  std::vector<Assignment::Split> splits_;
  size_t started_split_count_ = 0;
  bool is_request_pending_ = false;
  bool is_finishing_ = false;
  bool is_merging_ = false;  // The pipeline has been given bundles of kReadRound.
  // The last generations in which the held splits were reported, the last assignment was received,
  // and all splits were read.
  std::optional<uint32_t> reported_generation_;
  std::optional<uint32_t> assigned_generation_;
  std::optional<uint32_t> ended_generation_;

  TaskGroup round_tasks_;
  uint32_t round_ = kReadRound;
  TimePoint round_start_ = loop_.GetTime();
  TimePoint tasks_end_;
  Phase phase_ = Phase::kReading;
  std::optional<std::vector<uint32_t>> own_shards_;
  size_t started_shard_count_ = 0;

  TaskGroup prefetching_;
  std::vector<uint32_t> unprefetched_shards_;
  std::map<uint32_t, shuffle::ReducedShard> reduced_shards_;
  uint64_t reduced_bytes_ = 0;

  std::optional<Error> error_;
  bool is_advance_scheduled_ = false;
  bool is_stopped_ = false;
};

void Ingest::State::Start() {
  // The memory is released on the loop, since every other thread may be waiting for it.
  const auto release = Bind([this] {
    collective_.StopRetaining();
    unprefetched_shards_.clear();
    reduced_shards_.clear();
    pipeline_->GetCache().DropSnapshot();
  });
  pressure_handler_ = AddMemoryPressureHandler([&loop = loop_, release] { loop.Post(release); });
  ScheduleAdvance();
}

Ingest::Ingest(IngestSpec spec, EventLoop& loop, Executor& executor, IngestCallbacks callbacks)
    : state_(std::make_shared<State>(std::move(spec), loop, executor, std::move(callbacks))) {
  state_->Start();
}

Ingest::~Ingest() { state_->Stop(); }

bool Ingest::SetReplacements(std::vector<uint32_t> replacements) {
  return state_->SetReplacements(std::move(replacements));
}

void Ingest::Receive(uint32_t worker, Packet packet) { state_->Receive(worker, std::move(packet)); }

}  // namespace dsgd
