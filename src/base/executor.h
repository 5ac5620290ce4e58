// Background execution. Production uses ThreadPool; the simulator runs tasks on its own thread.
#pragma once

#include <cstddef>
#include <functional>

namespace dsgd {

class Executor {
 public:
  virtual ~Executor() = default;

  // Queues `task`, which must not throw and must not wait for another task. Thread-safe.
  virtual void Submit(std::function<void()> task) = 0;
  virtual size_t GetThreadCount() const = 0;
  // Returns the executor for work during which the other workers of this host are idle.
  // Thread-safe.
  virtual Executor& GetHostExecutor() { return *this; }
};

// Calls body(index) for every index in [0, count) on up to GetThreadCount() threads, and returns
// when all calls have ended. The caller takes part, so a task may call it. If calls throw, the
// exception of the lowest index is rethrown and higher indices may be skipped.
void RunParallelFor(Executor& executor, size_t count, const std::function<void(size_t)>& body);

}  // namespace dsgd
