#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "base/executor.h"

namespace dsgd {

// Returns the number of CPUs on which this process may run, up to `cpu_quota` rounded up.
size_t CountCpusWithinQuota(double cpu_quota);
// Returns that number for the quota of this process's cgroups.
size_t GetAvailableCpuCount();

// Runs tasks in submission order. The destructor waits for running tasks and drops queued ones.
class ThreadPool : public Executor {
 public:
  // A positive `nice_increment` keeps compute threads from delaying heartbeats on a busy host.
  // If `host_thread_count` exceeds `thread_count`, GetHostExecutor starts a pool of that size.
  explicit ThreadPool(size_t thread_count, int nice_increment = 0, size_t host_thread_count = 0);
  ~ThreadPool() override;

  void Submit(std::function<void()> task) override;
  size_t GetThreadCount() const override { return thread_count_; }
  Executor& GetHostExecutor() override;

  // Returns the CPU time that the pool's threads have used, without replaced ones.
  std::chrono::nanoseconds GetCpuTime();

  // Starts a thread in place of each one that is running a task, for tasks that may never end. A
  // replaced thread exits after its task.
  void ReplaceBusyThreads();

 private:
  struct Thread {
    std::thread handle;
    bool is_busy = false;
    bool is_replaced = false;
  };

  void StartThread();
  void RunTasks(Thread& thread);

  const size_t thread_count_;
  const int nice_increment_;
  const size_t host_thread_count_;
  std::mutex mutex_;
  std::unique_ptr<ThreadPool> host_pool_;
  std::condition_variable task_available_;
  std::deque<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  std::deque<Thread> threads_;
};

}  // namespace dsgd
