#include "base/executor.h"

#include <algorithm>
#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>

namespace dsgd {
namespace {

struct ParallelLoop {
  // Runs indices until none is left. `body` is valid while any index is unclaimed or running.
  void RunIndices() {
    std::unique_lock lock(mutex);
    while (next_index < end_index) {
      const size_t index = next_index++;
      ++running_count;
      lock.unlock();
      std::exception_ptr thrown;
      try {
        (*body)(index);
      } catch (...) {
        thrown = std::current_exception();
      }
      lock.lock();
      --running_count;
      if (thrown && index < end_index) {
        end_index = index;
        exception = thrown;
      }
    }
    if (running_count == 0) finished.notify_all();
  }

  const std::function<void(size_t)>* body = nullptr;
  std::mutex mutex;
  std::condition_variable finished;
  size_t next_index = 0;
  size_t end_index = 0;
  size_t running_count = 0;
  std::exception_ptr exception;
};

}  // namespace

void RunParallelFor(Executor& executor, size_t count, const std::function<void(size_t)>& body) {
  auto loop = std::make_shared<ParallelLoop>();
  loop->body = &body;
  loop->end_index = count;
  for (size_t thread = 1; thread < std::min(count, executor.GetThreadCount()); ++thread) {
    executor.Submit([loop] { loop->RunIndices(); });
  }
  loop->RunIndices();
  std::unique_lock lock(loop->mutex);
  loop->finished.wait(lock, [&] { return loop->running_count == 0; });
  if (loop->exception) std::rethrow_exception(loop->exception);
}

}  // namespace dsgd
