#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "base/executor.h"

namespace dsgd {

// Runs its tasks on the thread that waits for them, and on all but one thread of `parent`. So a
// task of `parent` may wait. It must be owned by a shared_ptr, which its running tasks keep alive.
class BlockingExecutor final : public Executor,
                               public std::enable_shared_from_this<BlockingExecutor> {
 public:
  explicit BlockingExecutor(Executor& parent) : parent_(parent) {}

  void Submit(std::function<void()> task) override;
  size_t GetThreadCount() const override { return parent_.GetThreadCount(); }
  Executor& GetHostExecutor() override { return parent_.GetHostExecutor(); }

  // Thread-safe.
  void NotifyWaiter();
  // Runs tasks until NotifyWaiter has been called since the previous return.
  void WaitForNotification();

 private:
  void RunNextTask(std::unique_lock<std::mutex>& lock);

  Executor& parent_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  size_t parent_task_count_ = 0;
  bool is_notified_ = false;
};

}  // namespace dsgd
