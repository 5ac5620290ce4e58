// The scheduler: decides which stripe each executor task advances.
#include "engine/segment_engine.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <utility>

#include "engine/segment_state.h"

namespace dsgd {
namespace {

// Work is measured in bytes of rows accessed, because the simulator allows no real clock. One core
// handles about 10 MB per millisecond.
constexpr uint64_t kTaskBytes = 10 << 20;  // Then a task returns its thread to the executor.
constexpr uint64_t kBatchBytes = 1 << 20;  // Then a task takes the lock and publishes its progress.
constexpr uint64_t kBlockOverheadBytes = 2 << 10;

constexpr uint32_t kNoStripe = UINT32_MAX;

using SnapshotCallback = std::function<void(std::vector<Buffer>, EngineUpdate)>;

// The result of consecutive operations on one stripe.
struct Batch {
  uint64_t work_bytes = 0;
  EngineCounters counters;
  std::vector<Parcel> parcels;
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
        segment_(options, std::move(data), executor, engine_options_.create_pass),
        step_limits_(stripe_count_),
        slots_(stripe_count_) {
    update_.finished_steps.resize(stripe_count_);
  }

  void Stop() {
    const std::lock_guard lock(mutex_);
    is_destroyed_ = true;
    is_interrupted_ = true;
  }

  void StartPass(const PassSpec& spec) {
    Lock lock(mutex_);
    if (update_.error) return;
    DSGD_CHECK(unfinished_count_ == 0, "pass {} starts before the previous one ended", spec.index);
    segment_.StartPass(spec);
    LoadPassProgress();
    SubmitTasksAndUnlock(lock);
  }

  void SetStepLimits(const std::vector<uint32_t>& limits) {
    DSGD_CHECK(limits.size() == stripe_count_);
    Lock lock(mutex_);
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      if (step_limits_[index].load(std::memory_order_relaxed) == limits[index]) continue;
      step_limits_[index] = limits[index];
      EnqueueIfReady(index);
    }
    SubmitTasksAndUnlock(lock);
  }

  void AddParcel(Parcel parcel) {
    Lock lock(mutex_);
    if (update_.error) return;
    segment_.AddParcel(std::move(parcel));
    EnqueueIfReady(0);
    SubmitTasksAndUnlock(lock);
  }

  EngineUpdate TakeUpdate() {
    const std::lock_guard lock(mutex_);
    return TakeUpdateLocked();
  }

  EngineCounters GetCounters() {
    const std::lock_guard lock(mutex_);
    return counters_;
  }

  std::vector<Buffer> EncodeShards(const PassSpec& next) const {
    return segment_.EncodeShards(next);
  }

  void TakeSnapshot(SnapshotCallback done) {
    Lock lock(mutex_);
    DSGD_CHECK(!snapshot_callback_);
    snapshot_callback_ = std::move(done);
    is_interrupted_ = true;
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
  using Lock = std::unique_lock<std::mutex>;

  struct Slot {
    bool is_queued = false;
    bool is_running = false;
  };

  // The methods from here to RunBatch are called with mutex_ held.

  void LoadPassProgress() {
    for (uint32_t index = 0; index < stripe_count_; ++index) {
      step_limits_[index].store(0, std::memory_order_relaxed);
      update_.finished_steps[index] = segment_.GetFinishedSteps(index);
      if (segment_.GetPhase(index) != StripePhase::kFinished) ++unfinished_count_;
    }
    is_pass_created_ = false;
    needs_pass_ = unfinished_count_ > 0;
  }

  EngineUpdate TakeUpdateLocked() {
    has_update_ = false;
    is_notified_ = false;
    return {.finished_steps = update_.finished_steps,
            .parcels = std::exchange(update_.parcels, {}),
            .report = std::exchange(update_.report, std::nullopt),
            .error = update_.error};
  }

  // Returns the stripe's key in ready_, where the lowest key runs first. The low half is `index`.
  uint64_t GetPriority(uint32_t index) const {
    const uint32_t step = update_.finished_steps[index];
    // A single segment runs the lower triangle of the grid stripe by stripe and then the upper one,
    // so user rows are loaded into the cache twice per pass (journal/block-scheduling.md). In a
    // ring, the oldest sub-epoch holds up other nodes, and its last stripe produces their input.
    const uint64_t rank = grid_.segment_count == 1 ? (step > index ? 1 : 0)
                                                   : 2 * step + (index + 1 < stripe_count_ ? 1 : 0);
    return rank << 32 | index;
  }

  void EnqueueIfReady(uint32_t index) {
    Slot& slot = slots_[index];
    if (!is_pass_created_ || slot.is_queued || slot.is_running || !IsReady(index)) return;
    slot.is_queued = true;
    ready_.insert(GetPriority(index));
  }

  // Returns `preferred` if it is ready, or else the ready stripe with the lowest key.
  uint32_t ClaimStripe(uint32_t preferred) {
    while (!is_interrupted_ && !ready_.empty()) {
      const bool is_preferred = preferred != kNoStripe && slots_[preferred].is_queued;
      const uint64_t key = is_preferred ? GetPriority(preferred) : *ready_.begin();
      const auto index = static_cast<uint32_t>(key);
      ready_.erase(key);
      slots_[index].is_queued = false;
      if (!IsReady(index)) continue;  // Its step limit has decreased.
      slots_[index].is_running = true;
      return index;
    }
    return kNoStripe;
  }

  bool IsSnapshotDue() const { return snapshot_callback_ && running_count_ == 0; }
  bool IsNotificationDue() const { return has_update_ && !is_notified_; }

  // Accounts for the tasks that the available work needs, and returns their number.
  size_t ReserveTasks() {
    if (is_destroyed_) return 0;
    size_t work_count = is_interrupted_ ? 0 : ready_.size() + (needs_pass_ ? 1 : 0);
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
      is_interrupted_ = true;
    }
    return !error;
  }

  void CreatePass(Lock& lock) {
    needs_pass_ = false;
    is_pass_created_ = RunUnlocked(lock, [&] { segment_.CreatePass(); });
    for (uint32_t index = 0; index < stripe_count_; ++index) EnqueueIfReady(index);
  }

  void DeliverSnapshot(Lock& lock) {
    const SnapshotCallback done = std::exchange(snapshot_callback_, nullptr);
    EngineUpdate update = TakeUpdateLocked();
    const std::vector<Parcel> parcels = segment_.GetUnconsumedParcels();
    std::vector<Buffer> snapshot;
    if (!update.error) RunUnlocked(lock, [&] { snapshot = segment_.EncodeSnapshot(parcels); });
    update.error = update_.error;
    // Work resumes after `done`, so that no update overtakes the snapshot.
    if (!is_destroyed_) RunUnlocked(lock, [&] { done(std::move(snapshot), std::move(update)); });
    is_interrupted_ = is_destroyed_ || update_.error || snapshot_callback_;
  }

  void PublishBatch(uint32_t index, Batch& batch) {
    counters_.busy_time += batch.counters.busy_time;
    counters_.rating_count += batch.counters.rating_count;
    const uint32_t step = segment_.GetFinishedSteps(index);
    const bool has_advanced = std::exchange(update_.finished_steps[index], step) != step;
    if ((has_advanced && engine_options_.notifies_each_step) || !batch.parcels.empty()) {
      has_update_ = true;
    }
    std::ranges::move(batch.parcels, std::back_inserter(update_.parcels));
    if (segment_.GetPhase(index) == StripePhase::kFinished && --unfinished_count_ == 0) {
      update_.report = segment_.TakeReport();
      has_update_ = true;
    }
    slots_[index].is_running = false;
    EnqueueIfReady(index);
    EnqueueIfReady((index + 1) % stripe_count_);
  }

  // The remaining methods need no lock, provided that no other thread runs stripe `index`.

  Batch RunBatch(uint32_t index) {
    const StripeData& stripe = data_->stripes[index];
    const uint64_t stripe_bytes = (stripe.GetUserCount() + stripe.GetItemCount()) * row_bytes_;
    Batch batch;
    if (segment_.GetPhase(index) == StripePhase::kNotBegun) {
      segment_.BeginStripe(index);
      batch.work_bytes += stripe_bytes;
    } else if (!HasRemainingBlocks(index)) {
      segment_.FinishStripe(index);
      batch.work_bytes += stripe_bytes;
    } else {
      RunBlocks(index, batch);
    }
    return batch;
  }

  void RunBlocks(uint32_t index, Batch& batch) {
    const EventLoop* clock = engine_options_.clock;
    const TimePoint start_time = clock ? clock->GetTime() : TimePoint();
    const StripeData& stripe = data_->stripes[index];
    do {
      const uint32_t column = grid_.GetColumn(stripe.index, segment_.GetFinishedSteps(index));
      const size_t training_count = stripe.training.GetBlock(column).size();
      const size_t entry_count = training_count + stripe.validation.GetBlock(column).size();
      segment_.RunBlock(index, batch.parcels);
      batch.counters.rating_count += training_count;
      batch.work_bytes += entry_count * row_bytes_ + kBlockOverheadBytes;
    } while (batch.work_bytes < kBatchBytes && batch.parcels.empty() && !is_interrupted_ &&
             HasRemainingBlocks(index) && IsReady(index));
    if (clock) batch.counters.busy_time = clock->GetTime() - start_time;
  }

  bool HasRemainingBlocks(uint32_t index) const {
    return segment_.IsRotating() && segment_.GetFinishedSteps(index) < grid_.size;
  }

  // Returns whether the stripe's next operation may start.
  bool IsReady(uint32_t index) const {
    const StripePhase phase = segment_.GetPhase(index);
    if (phase != StripePhase::kRunning) return phase == StripePhase::kNotBegun;
    if (!segment_.IsRotating()) return true;
    return segment_.HasInput(index) &&
           (!HasRemainingBlocks(index) || segment_.GetFinishedSteps(index) < step_limits_[index]);
  }

  void SubmitTask(uint32_t preferred) {
    executor_.Submit([self = shared_from_this(), preferred] { self->RunTask(preferred); });
  }

  void RunTask(uint32_t preferred) {
    Lock lock(mutex_);
    uint64_t work_bytes = 0;
    while (!is_destroyed_ && work_bytes < kTaskBytes) {
      if (IsSnapshotDue()) {
        DeliverSnapshot(lock);
      } else if (needs_pass_ && !is_interrupted_) {
        CreatePass(lock);
      } else if (const uint32_t index = ClaimStripe(preferred); index != kNoStripe) {
        Batch batch;
        if (RunUnlocked(lock, [&] { batch = RunBatch(index); })) PublishBatch(index, batch);
        work_bytes += batch.work_bytes;
        if (grid_.segment_count == 1) preferred = index;
      } else {
        break;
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

  // Written under mutex_, and read between blocks without it.
  std::vector<std::atomic<uint32_t>> step_limits_;
  std::atomic<bool> is_interrupted_ = false;  // By a snapshot, an error or the destructor.

  alignas(64) std::mutex mutex_;  // Guards all fields below.
  std::vector<Slot> slots_;
  std::set<uint64_t> ready_;
  size_t task_count_ = 0;          // Tasks that are queued in the executor or running.
  size_t running_count_ = 0;       // Tasks inside RunUnlocked.
  uint32_t unfinished_count_ = 0;  // Stripes that have not finished the current pass.
  bool needs_pass_ = false;        // No task has started CreatePass for the current pass.
  bool is_pass_created_ = false;
  bool is_destroyed_ = false;
  bool has_update_ = false;
  bool is_notified_ = false;
  EngineUpdate update_;
  EngineCounters counters_;
  SnapshotCallback snapshot_callback_;
};

SegmentEngine::SegmentEngine(const TrainingOptions& options,
                             std::shared_ptr<const SegmentData> data, Executor& executor,
                             std::function<void()> on_update, EngineOptions engine_options)
    : state_(std::make_shared<State>(options, std::move(data), executor, std::move(on_update),
                                     std::move(engine_options))) {}

SegmentEngine::~SegmentEngine() { state_->Stop(); }

void SegmentEngine::StartPass(const PassSpec& spec) { state_->StartPass(spec); }

void SegmentEngine::SetStepLimits(const std::vector<uint32_t>& limits) {
  state_->SetStepLimits(limits);
}

void SegmentEngine::AddParcel(Parcel parcel) { state_->AddParcel(std::move(parcel)); }

EngineUpdate SegmentEngine::TakeUpdate() { return state_->TakeUpdate(); }

EngineCounters SegmentEngine::GetCounters() const { return state_->GetCounters(); }

std::vector<Buffer> SegmentEngine::EncodeShards(const PassSpec& next) {
  return state_->EncodeShards(next);
}

void SegmentEngine::TakeSnapshot(SnapshotCallback done) { state_->TakeSnapshot(std::move(done)); }

void SegmentEngine::InstallSnapshot(std::vector<Buffer> snapshot) {
  state_->InstallSnapshot(std::move(snapshot));
}

}  // namespace dsgd
