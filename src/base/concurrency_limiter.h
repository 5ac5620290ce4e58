#pragma once

#include <condition_variable>
#include <cstddef>
#include <mutex>

#include "base/release_handle.h"

namespace dsgd {

// A semaphore whose count each caller chooses. Thread-safe.
class ConcurrencyLimiter {
 public:
  // Blocks until fewer than `max_count` results exist. The limiter must outlive the result.
  [[nodiscard]] ReleaseHandle AcquirePermit(size_t max_count) {
    std::unique_lock lock(mutex_);
    has_released_.wait(lock, [&] { return permit_count_ < max_count; });
    ++permit_count_;
    return MakeReleaseHandle([this] {
      const std::lock_guard release_lock(mutex_);
      --permit_count_;
      has_released_.notify_all();
    });
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_released_;
  size_t permit_count_ = 0;
};

}  // namespace dsgd
