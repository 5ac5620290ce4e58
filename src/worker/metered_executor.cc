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
  executor_.Submit([meter = meter_.load(), task = std::move(task)] {
    meter->AddRunningTasks(1);
    task();
    meter->AddRunningTasks(-1);
  });
}

Duration MeteredExecutor::GetTaskTime() const { return meter_.load()->AddRunningTasks(0); }

void MeteredExecutor::ResetMeter() { meter_ = std::make_shared<Meter>(clock_); }

}  // namespace dsgd
