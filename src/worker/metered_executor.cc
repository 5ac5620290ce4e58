#include "worker/metered_executor.h"

#include <mutex>
#include <utility>

namespace dsgd {

// Integrates the number of running tasks over time.
class MeteredExecutor::Meter {
 public:
  explicit Meter(EventLoop& clock) : clock_(clock) {}

  // Returns the integral up to now.
  Duration AddRunningTasks(int count) {
    const std::lock_guard lock(mutex_);
    const TimePoint now = clock_.GetTime();
    task_time_ += (now - std::exchange(updated_at_, now)) * running_count_;
    running_count_ += count;
    return task_time_;
  }

  std::atomic<uint64_t> submitted_count = 0;
  std::atomic<uint64_t> finished_count = 0;

 private:
  EventLoop& clock_;
  std::mutex mutex_;
  TimePoint updated_at_;
  Duration task_time_{};
  int running_count_ = 0;
};

MeteredExecutor::MeteredExecutor(Executor& executor, EventLoop& clock)
    : executor_(executor), clock_(clock), meter_(std::make_shared<Meter>(clock)) {}

void MeteredExecutor::Submit(std::function<void()> task) {
  std::shared_ptr<Meter> meter = meter_.load();
  ++meter->submitted_count;
  executor_.Submit([meter = std::move(meter), task = std::move(task)] {
    meter->AddRunningTasks(1);
    task();
    meter->AddRunningTasks(-1);
    ++meter->finished_count;
  });
}

Duration MeteredExecutor::GetTaskTime() const { return meter_.load()->AddRunningTasks(0); }

uint64_t MeteredExecutor::CountFinishedTasks() const { return meter_.load()->finished_count; }

bool MeteredExecutor::HasUnfinishedTasks() const {
  const std::shared_ptr<Meter> meter = meter_.load();
  return meter->finished_count < meter->submitted_count;
}

void MeteredExecutor::ResetMeter() { meter_ = std::make_shared<Meter>(clock_); }

}  // namespace dsgd
