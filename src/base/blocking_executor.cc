#include "base/blocking_executor.h"

#include <utility>

namespace dsgd {

void BlockingExecutor::Submit(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  changed_.notify_one();
  if (parent_task_count_ + 1 >= GetThreadCount()) return;
  ++parent_task_count_;
  lock.unlock();
  parent_.Submit([self = shared_from_this()] {
    std::unique_lock task_lock(self->mutex_);
    while (!self->tasks_.empty()) self->RunNextTask(task_lock);
    --self->parent_task_count_;
  });
}

void BlockingExecutor::NotifyWaiter() {
  const std::lock_guard lock(mutex_);
  is_notified_ = true;
  changed_.notify_one();
}

void BlockingExecutor::WaitForNotification() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_notified_ || !tasks_.empty(); });
    if (std::exchange(is_notified_, false)) return;
    RunNextTask(lock);
  }
}

void BlockingExecutor::RunNextTask(std::unique_lock<std::mutex>& lock) {
  std::function<void()> task = std::move(tasks_.front());
  tasks_.pop_front();
  lock.unlock();
  std::exchange(task, nullptr)();
  lock.lock();
}

}  // namespace dsgd
