#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>

#include <utility>

#include <algorithm>
#include <cmath>

#include "base/cgroups.h"

namespace dsgd {

size_t CountCpusWithinQuota(double cpu_quota) {
  cpu_set_t cpus;
  const size_t cpu_count = sched_getaffinity(0, sizeof(cpus), &cpus) == 0
                               ? CPU_COUNT(&cpus)
                               : std::thread::hardware_concurrency();
  return static_cast<size_t>(std::min(static_cast<double>(cpu_count), std::ceil(cpu_quota)));
}

size_t GetAvailableCpuCount() { return CountCpusWithinQuota(GetCpuQuota()); }

ThreadPool::ThreadPool(size_t thread_count, int nice_increment, size_t host_thread_count)
    : thread_count_(thread_count),
      nice_increment_(nice_increment),
      host_thread_count_(host_thread_count) {
  for (size_t index = 0; index < thread_count; ++index) StartThread();
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  task_available_.notify_all();
  for (Thread& thread : threads_) thread.handle.join();
}

void ThreadPool::Submit(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  task_available_.notify_one();
}

Executor& ThreadPool::GetHostExecutor() {
  if (host_thread_count_ <= thread_count_) return *this;
  const std::lock_guard lock(mutex_);
  // Its threads inherit the nice value of the calling task.
  if (!host_pool_) host_pool_ = std::make_unique<ThreadPool>(host_thread_count_);
  return *host_pool_;
}

std::chrono::nanoseconds ThreadPool::GetCpuTime() {
  const std::lock_guard lock(mutex_);
  std::chrono::nanoseconds total{};
  for (Thread& thread : threads_) {
    clockid_t clock{};
    timespec time{};
    if (!thread.is_replaced && pthread_getcpuclockid(thread.handle.native_handle(), &clock) == 0) {
      clock_gettime(clock, &time);
    }
    total += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return total;
}

void ThreadPool::ReplaceBusyThreads() {
  const std::lock_guard lock(mutex_);
  for (size_t index = threads_.size(); index-- > 0;) {
    if (threads_[index].is_busy && !std::exchange(threads_[index].is_replaced, true)) StartThread();
  }
}

void ThreadPool::StartThread() {
  Thread& thread = threads_.emplace_back();
  thread.handle = std::thread([this, &thread] {
    // On Linux the nice value belongs to the calling thread.
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_increment_);
    RunTasks(thread);
  });
}

void ThreadPool::RunTasks(Thread& thread) {
  while (true) {
    std::function<void()> task;
    {
      std::unique_lock lock(mutex_);
      thread.is_busy = false;
      if (thread.is_replaced) return;
      task_available_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
      if (is_stopping_) return;
      task = std::move(tasks_.front());
      tasks_.pop_front();
      thread.is_busy = true;
    }
    task();
  }
}

}  // namespace dsgd
