// Runs the operations of SegmentState in executor tasks, in the order that StripeQueue gives.
#include "engine/segment_engine.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "engine/segment_state.h"

namespace dsgd {
namespace {

// Work is measured in bytes of rows accessed, because the simulator allows no real clock. One core
// handles about 8 MB per millisecond.
constexpr uint64_t kTaskBytes = 8 << 20;     // Then a task returns its thread to the executor.
constexpr uint64_t kBatchBytes = 512 << 10;  // Then a task takes the lock to publish its progress.
constexpr uint64_t kBlockOverheadBytes = 2 << 10;

using SnapshotCallback = std::function<void(std::vector<Buffer>, EngineUpdate)>;

// Consecutive operations on one stripe, between two acquisitions of the lock.
struct Batch {
  uint32_t index = 0;
  uint32_t sub_epoch_bound = 0;
  uint64_t limit_version = 0;
  std::shared_ptr<const Wave> wave;
  std::optional<SolvedColumn> column;

  uint64_t work_bytes = 0;
  std::vector<Parcel> parcels;
};

// Spins before it sleeps, because waking a thread takes far longer than a critical section.
class SpinningMutex {
 public:
  void lock() {
    for (int attempt = 0; attempt < 100; ++attempt) {
      if (mutex_.try_lock()) return;
      for (int pause = 0; pause < 16; ++pause) hwy::Pause();
    }
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

}  // namespace

class SegmentEngine::State : public std::enable_shared_from_this<State> {
 public:
  State(const TrainingOptions& options, std::shared_ptr<const SegmentData> data, Executor& executor,
        std::function<void()> on_update, EngineOptions engine_options)
      : grid_(data->grid),
        stripe_count_(data->stripes.size()),
        row_bytes_(GetRowBytes(options)),
        data_(data),
        executor_(executor),
        on_update_(std::move(on_update)),
        engine_options_(std::move(engine_options)),
        segment_(options, std::move(data), executor, engine_options_),
        queue_(grid_, data_->segment, executor.GetThreadCount()) {}

  void Stop() {
    const std::lock_guard lock(mutex_);
    is_destroyed_ = true;
  }

  void StartPass(const PassSpec& spec) {
    Lock lock(mutex_);
    if (update_.error) return;
    DSGD_CHECK(unfinished_count_ == 0 && pass_status_ == PassStatus::kCreated,
               "pass {} starts before the previous one ended", spec.index);
    segment_.StartPass(spec);
    LoadPassProgress();
    SubmitTasksAndUnlock(lock);
  }

  void SetSubEpochLimits(const std::vector<uint32_t>& limits) {
    DSGD_CHECK(limits.size() == stripe_count_);
    Lock lock(mutex_);
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      if (queue_.SetSubEpochLimit(index, limits[index])) ++limit_version_;
    }
    if (IsProgressDue()) has_update_ = true;
    SubmitTasksAndUnlock(lock);
  }

  void AddParcel(Parcel parcel) {
    Lock lock(mutex_);
    if (update_.error) return;
    segment_.AddParcel(std::move(parcel));
    queue_.SetCompleteSubEpochCount(segment_.GetCompleteSubEpochCount());
    SubmitTasksAndUnlock(lock);
  }

  void AddWave(std::shared_ptr<const Wave> wave) {
    Lock lock(mutex_);
    DSGD_CHECK(is_lent_ && segment_.GetSchedule() == PassSchedule::kWaves &&
               wave->end_sub_epochs.size() == stripe_count_);
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      queue_.SetSuppliedSubEpochCount(index, wave->end_sub_epochs[index]);
    }
    if (!IsWaveFinished(*wave)) waves_.push_back(std::move(wave));
    SubmitTasksAndUnlock(lock);
  }

  void ReturnColumn(uint32_t index, SolvedColumn column) {
    Lock lock(mutex_);
    DSGD_CHECK(is_lent_ && segment_.GetSchedule() == PassSchedule::kVisits);
    if (!queue_.SetSuppliedSubEpochCount(index, grid_.size)) return;
    returned_columns_[index] = std::move(column);
    SubmitTasksAndUnlock(lock);
  }

  uint32_t GetCompleteSubEpochCount() {
    const std::lock_guard lock(mutex_);
    return segment_.GetCompleteSubEpochCount();
  }

  bool HasUpdate() {
    const std::lock_guard lock(mutex_);
    return has_update_;
  }

  EngineUpdate TakeUpdate() {
    const std::lock_guard lock(mutex_);
    return TakeUpdateLocked();
  }

  std::vector<Buffer> EncodeShards(const PassSpec& next, size_t first_index, size_t max_count) {
    return segment_.EncodeShards(next, first_index, max_count);
  }

  std::vector<Buffer> ListValidatedUsers() const { return segment_.ListValidatedUsers(); }
  std::vector<Buffer> ListItemRows() const { return segment_.ListItemRows(); }
  std::vector<StripeRows> TakeRows() { return segment_.TakeRows(); }

  void TakeSnapshot(SnapshotCallback done) {
    Lock lock(mutex_);
    DSGD_CHECK(!snapshot_callback_);
    snapshot_callback_ = std::move(done);
    SubmitTasksAndUnlock(lock);
  }

  void InstallSnapshot(std::vector<Buffer> snapshot) {
    Lock lock(mutex_);
    DSGD_CHECK(!segment_.HasPass());
    segment_.InstallSnapshot(std::move(snapshot));
    if (!segment_.HasPass()) return;
    LoadPassProgress();
    has_update_ = true;
    SubmitTasksAndUnlock(lock);
  }

 private:
  using Lock = std::unique_lock<SpinningMutex>;

  // Creating a pass may be expensive, so a task does it before any stripe runs.
  enum class PassStatus : uint8_t { kNeeded, kCreating, kCreated };

  // The methods from here to RunBatch are called with mutex_ held.

  void LoadPassProgress() {
    queue_.StartPass(segment_.GetSchedule());
    is_lent_ = false;
    waves_.clear();
    queue_.SetCompleteSubEpochCount(segment_.GetCompleteSubEpochCount());
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      queue_.Release(index, segment_.GetPhase(index), segment_.GetFinishedSubEpochs(index));
      queue_.SetSuppliedSubEpochCount(index, segment_.GetFinishedSubEpochs(index));
      if (segment_.GetPhase(index) != StripePhase::kFinished) ++unfinished_count_;
    }
    if (unfinished_count_ > 0 || LendsSegment(segment_.GetSchedule())) {
      pass_status_ = PassStatus::kNeeded;
    }
  }

  // No stripe can be running then, because its further work depends on the runner.
  void LendSegmentIfBegun() {
    if (is_lent_ || !LendsSegment(segment_.GetSchedule()) || !queue_.HaveAllBegun()) return;
    is_lent_ = true;
    if (segment_.SolvesColumns()) {
      for (uint32_t index = 0; index < stripe_count_; ++index) {
        queue_.SetSuppliedSubEpochCount(index, grid_.size);
      }
      return;
    }
    update_.lent = segment_.LendSegment();
    has_update_ = true;
  }

  bool IsWaveFinished(const Wave& wave) const {
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      if (queue_.GetFinishedSubEpochs(index) < wave.end_sub_epochs[index]) return false;
    }
    return true;
  }

  EngineUpdate TakeUpdateLocked() {
    has_update_ = false;
    is_notified_ = false;
    unreported_block_count_ = 0;
    EngineUpdate update = std::exchange(update_, {.error = update_.error});
    update.finished_sub_epochs.resize(stripe_count_);
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      update.finished_sub_epochs[index] = queue_.GetFinishedSubEpochs(index);
    }
    return update;
  }

  // Returns the number of tasks that could start to work on the pass now.
  size_t CountReadyWork() const {
    if (is_destroyed_ || update_.error || snapshot_callback_ || is_taking_snapshot_) return 0;
    if (pass_status_ == PassStatus::kCreated) return queue_.GetReadyCount();
    return pass_status_ == PassStatus::kNeeded ? 1 : 0;
  }

  bool IsSnapshotDue() const { return snapshot_callback_ && running_count_ == 0; }
  bool IsNotificationDue() const { return has_update_ && !is_notified_; }

  // Other replicas may be waiting for the unreported blocks, so an idle engine holds none back.
  bool IsProgressDue() const {
    const uint32_t batch_size = engine_options_.blocks_per_update;
    if (batch_size == 0 || unreported_block_count_ == 0) return false;
    return unreported_block_count_ >= batch_size || queue_.GetReadyCount() + running_count_ == 0;
  }

  // Accounts for the tasks that the available work needs, and returns their number.
  size_t ReserveTasks() {
    if (is_destroyed_) return 0;
    size_t work_count = CountReadyWork();
    if (work_count == 0 && (IsSnapshotDue() || IsNotificationDue())) work_count = 1;
    const size_t target = std::min(executor_.GetThreadCount(), running_count_ + work_count);
    const size_t new_count = target - std::min(target, task_count_);
    task_count_ += new_count;
    return new_count;
  }

  void SubmitTasksAndUnlock(Lock& lock) {
    const size_t new_count = ReserveTasks();
    lock.unlock();
    for (size_t task = 0; task < new_count; ++task) SubmitTask(kNoStripe);
  }

  // Runs `work` without the lock, after passing on pending tasks and notifications. Returns false
  // if it threw, which stops the engine.
  template <typename Work>
  bool RunUnlocked(Lock& lock, const Work& work) {
    ++running_count_;
    const bool notifies = IsNotificationDue();
    if (notifies) is_notified_ = true;
    SubmitTasksAndUnlock(lock);
    if (notifies) on_update_();
    std::optional<Error> error;
    try {
      work();
    } catch (...) {
      error = GetCurrentError();
    }
    lock.lock();
    --running_count_;
    if (error && !update_.error) {
      update_.error = error;
      has_update_ = true;
    }
    return !error;
  }

  void CreatePass(Lock& lock) {
    pass_status_ = PassStatus::kCreating;
    if (RunUnlocked(lock, [&] { segment_.CreatePass(); })) LendSegmentIfBegun();
    pass_status_ = PassStatus::kCreated;
  }

  void DeliverSnapshot(Lock& lock) {
    const SnapshotCallback done = std::exchange(snapshot_callback_, nullptr);
    is_taking_snapshot_ = true;
    EngineUpdate update = TakeUpdateLocked();
    const std::vector<Parcel> parcels = segment_.GetUnconsumedParcels();
    std::vector<Buffer> snapshot;
    if (!update.error) RunUnlocked(lock, [&] { snapshot = segment_.EncodeSnapshot(parcels); });
    update.error = update_.error;
    // Work resumes after `done`, so that no update overtakes the snapshot.
    if (!is_destroyed_) RunUnlocked(lock, [&] { done(std::move(snapshot), std::move(update)); });
    is_taking_snapshot_ = false;
  }

  void PublishBatch(Batch& batch, StripePhase phase, uint32_t finished_sub_epochs) {
    unreported_block_count_ += finished_sub_epochs - queue_.GetFinishedSubEpochs(batch.index);
    if (!batch.parcels.empty() && engine_options_.blocks_per_update == 0) has_update_ = true;
    std::ranges::move(batch.parcels, std::back_inserter(update_.parcels));
    if (phase == StripePhase::kFinished && --unfinished_count_ == 0) {
      update_.report = segment_.TakeReport();
      has_update_ = true;
    }
    queue_.Release(batch.index, phase, finished_sub_epochs);
    LendSegmentIfBegun();
    batch.wave.reset();
    while (!waves_.empty() && IsWaveFinished(*waves_.front())) {
      waves_.pop_front();
      has_update_ = true;  // The runner waits for its storage.
    }
    if (IsProgressDue()) has_update_ = true;
  }

  // Returns the work that it did, in bytes.
  uint64_t AdvanceStripe(Lock& lock, uint32_t index) {
    Batch batch{index, queue_.GetSubEpochBound(index), limit_version_};
    const auto wave = std::ranges::find_if(waves_, [&](const auto& candidate) {
      return candidate->end_sub_epochs[index] > queue_.GetFinishedSubEpochs(index);
    });
    if (wave != waves_.end()) batch.wave = *wave;
    if (auto entry = returned_columns_.extract(index)) batch.column = std::move(entry.mapped());
    if (RunUnlocked(lock, [&] { RunBatch(batch); })) {
      PublishBatch(batch, segment_.GetPhase(index), segment_.GetFinishedSubEpochs(index));
    }
    return batch.work_bytes;
  }

  // The remaining methods are called without the lock.

  void RunBatch(Batch& batch) {
    const StripeData& stripe = data_->stripes[batch.index];
    if (segment_.GetPhase(batch.index) == StripePhase::kNotBegun) {
      segment_.BeginStripe(batch.index);
    } else if (segment_.IsRotating() && segment_.GetFinishedSubEpochs(batch.index) < grid_.size) {
      RunBlocks(batch);
      return;
    } else if (batch.wave) {
      batch.work_bytes =
          kBlockOverheadBytes +
          row_bytes_ * segment_.RunWave(batch.index, *batch.wave, batch.sub_epoch_bound);
      return;
    } else {
      if (segment_.SolvesColumns()) segment_.SolveColumn(batch.index);
      if (batch.column) segment_.UnpackColumn(batch.index, *batch.column);
      segment_.FinishStripe(batch.index);
    }
    batch.work_bytes = (stripe.GetUserCount() + stripe.GetItemCount()) * row_bytes_;
  }

  void RunBlocks(Batch& batch) {
    const StripeData& stripe = data_->stripes[batch.index];
    uint32_t sub_epoch = segment_.GetFinishedSubEpochs(batch.index);
    do {
      const uint32_t column = grid_.GetColumn(stripe.index, sub_epoch);
      const size_t rating_count =
          stripe.training.GetRatingCount(column) + stripe.validation.GetRatingCount(column);
      segment_.RunBlock(batch.index, batch.parcels);
      batch.work_bytes += rating_count * row_bytes_ + kBlockOverheadBytes;
    } while (++sub_epoch < batch.sub_epoch_bound && batch.work_bytes < kBatchBytes &&
             batch.parcels.empty() && batch.limit_version == limit_version_);
  }

  void SubmitTask(uint32_t preferred) {
    executor_.Submit([self = shared_from_this(), preferred] { self->RunTask(preferred); });
  }

  void RunTask(uint32_t preferred) {
    Lock lock(mutex_);
    uint64_t work_bytes = 0;
    // Another replica's task would evict the rows of an unfinished tile from the cache.
    bool continues_tile = false;
    while (!is_destroyed_ && (work_bytes < kTaskBytes || continues_tile)) {
      if (IsSnapshotDue()) {
        DeliverSnapshot(lock);
      } else if (CountReadyWork() == 0) {
        break;
      } else if (pass_status_ == PassStatus::kNeeded) {
        CreatePass(lock);
      } else {
        const uint32_t index = queue_.Claim(preferred);
        work_bytes += AdvanceStripe(lock, index);
        preferred = queue_.GetPreferredSuccessor(index);
        continues_tile = queue_.CanContinueTile(index);
      }
    }
    const bool notifies = !is_destroyed_ && IsNotificationDue();
    if (notifies) is_notified_ = true;
    --task_count_;
    const size_t new_count = ReserveTasks();
    lock.unlock();
    if (notifies) on_update_();
    for (size_t task = 0; task < new_count; ++task) SubmitTask(task == 0 ? preferred : kNoStripe);
  }

  const Grid grid_;
  const uint32_t stripe_count_;
  const size_t row_bytes_;
  const std::shared_ptr<const SegmentData> data_;
  Executor& executor_;
  const std::function<void()> on_update_;
  const EngineOptions engine_options_;
  SegmentState segment_;

  // Increases when a sub-epoch limit decreases, which ends the running batches.
  alignas(64) std::atomic<uint64_t> limit_version_ = 0;

  alignas(64) SpinningMutex mutex_;  // Guards all fields below.
  StripeQueue queue_;
  size_t task_count_ = 0;                // Tasks that are queued in the executor or running.
  size_t running_count_ = 0;             // Tasks inside RunUnlocked.
  uint32_t unfinished_count_ = 0;        // Stripes that have not finished the current pass.
  uint32_t unreported_block_count_ = 0;  // Finished since the previous TakeUpdate.
  PassStatus pass_status_ = PassStatus::kCreated;
  std::deque<std::shared_ptr<const Wave>> waves_;
  std::map<uint32_t, SolvedColumn> returned_columns_;  // By stripe, until a task takes it.
  bool is_lent_ = false;
  bool is_taking_snapshot_ = false;
  bool is_destroyed_ = false;
  bool has_update_ = false;
  bool is_notified_ = false;
  EngineUpdate update_;  // Without finished_sub_epochs, which queue_ holds.
  SnapshotCallback snapshot_callback_;
};

SegmentEngine::SegmentEngine(const TrainingOptions& options,
                             std::shared_ptr<const SegmentData> data, Executor& executor,
                             std::function<void()> on_update, EngineOptions engine_options)
    : state_(std::make_shared<State>(options, std::move(data), executor, std::move(on_update),
                                     std::move(engine_options))) {}

SegmentEngine::~SegmentEngine() { Stop(); }

void SegmentEngine::Stop() { state_->Stop(); }

void SegmentEngine::StartPass(const PassSpec& spec) { state_->StartPass(spec); }

void SegmentEngine::SetSubEpochLimits(const std::vector<uint32_t>& limits) {
  state_->SetSubEpochLimits(limits);
}

void SegmentEngine::AddParcel(Parcel parcel) { state_->AddParcel(std::move(parcel)); }

void SegmentEngine::AddWave(std::shared_ptr<const Wave> wave) { state_->AddWave(std::move(wave)); }

void SegmentEngine::ReturnColumn(uint32_t index, SolvedColumn column) {
  state_->ReturnColumn(index, std::move(column));
}

uint32_t SegmentEngine::GetCompleteSubEpochCount() const {
  return state_->GetCompleteSubEpochCount();
}

bool SegmentEngine::HasUpdate() const { return state_->HasUpdate(); }

EngineUpdate SegmentEngine::TakeUpdate() { return state_->TakeUpdate(); }

std::vector<Buffer> SegmentEngine::EncodeShards(const PassSpec& next, size_t first_index,
                                                size_t max_count) {
  return state_->EncodeShards(next, first_index, max_count);
}

std::vector<Buffer> SegmentEngine::ListValidatedUsers() const {
  return state_->ListValidatedUsers();
}

std::vector<Buffer> SegmentEngine::ListItemRows() const { return state_->ListItemRows(); }

std::vector<StripeRows> SegmentEngine::TakeRows() { return state_->TakeRows(); }

void SegmentEngine::TakeSnapshot(SnapshotCallback done) { state_->TakeSnapshot(std::move(done)); }

void SegmentEngine::InstallSnapshot(std::vector<Buffer> snapshot) {
  state_->InstallSnapshot(std::move(snapshot));
}

}  // namespace dsgd
