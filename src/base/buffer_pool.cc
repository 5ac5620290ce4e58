#include "base/buffer_pool.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <mutex>
#include <utility>
#include <vector>

namespace dsgd {
namespace {

constexpr size_t kMinCapacity = 64;
constexpr size_t kClassesPerOctave = 4;

size_t RoundUpToCapacity(size_t size) {
  const size_t spacing = std::max(kMinCapacity, std::bit_floor(size) / kClassesPerOctave);
  return (size + spacing - 1) & ~(spacing - 1);
}

size_t GetSizeClass(size_t capacity) {
  const size_t octave = std::bit_width(capacity) - 1;
  return octave * kClassesPerOctave + (capacity * kClassesPerOctave >> octave) % kClassesPerOctave;
}

class Pool {
 public:
  // Buffers may be dropped while the process exits, so the pool is never destroyed.
  static Pool& Get() {
    static Pool& pool = *new Pool;
    return pool;
  }

  Buffer TakeBuffer(size_t capacity) {
    std::unique_lock lock(mutex_);
    used_bytes_ += capacity;
    peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_);
    std::vector<Buffer>& list = free_lists_[GetSizeClass(capacity)];
    if (list.empty()) {
      ShrinkToPeak();
      lock.unlock();
      return Buffer::Allocate(capacity);
    }
    Buffer buffer = std::move(list.back());
    list.pop_back();
    free_bytes_ -= capacity;
    return buffer;
  }

  void ReturnBuffer(Buffer buffer) {
    const std::lock_guard lock(mutex_);
    used_bytes_ -= buffer.size();
    if (handle_count_ == 0 || free_bytes_ + buffer.size() > peak_used_bytes_) return;
    free_bytes_ += buffer.size();
    free_lists_[GetSizeClass(buffer.size())].push_back(std::move(buffer));
  }

  void AddHandle() {
    const std::lock_guard lock(mutex_);
    if (handle_count_++ == 0) peak_used_bytes_ = used_bytes_;
  }

  // Returns whether it was the last one.
  bool RemoveHandle() {
    const std::lock_guard lock(mutex_);
    return --handle_count_ == 0;
  }

  // Returns the bytes that it has freed.
  size_t Clear() {
    FreeLists lists;  // Destroyed after the lock.
    const std::lock_guard lock(mutex_);
    lists.swap(free_lists_);
    return std::exchange(free_bytes_, 0);
  }

 private:
  using FreeLists = std::array<std::vector<Buffer>, 64 * kClassesPerOctave>;

  // Frees buffers of other sizes, so that the pool does not raise the peak size of all buffers.
  void ShrinkToPeak() {
    for (std::vector<Buffer>& list : free_lists_) {
      for (; !list.empty() && used_bytes_ + free_bytes_ > peak_used_bytes_; list.pop_back())
        free_bytes_ -= list.back().size();
    }
  }

  std::mutex mutex_;
  FreeLists free_lists_;
  size_t handle_count_ = 0;
  size_t free_bytes_ = 0;
  size_t used_bytes_ = 0;
  size_t peak_used_bytes_ = 0;
};

}  // namespace

ReleaseHandle RetainPooledBuffers() {
  Pool::Get().AddHandle();
  return MakeReleaseHandle([] {
    if (Pool::Get().RemoveHandle()) Pool::Get().Clear();
  });
}

Buffer AllocatePooledBuffer(size_t size) {
  if (size == 0) return {};
  Buffer storage = Pool::Get().TakeBuffer(RoundUpToCapacity(size));
  void* data = storage.mutable_data();
  std::shared_ptr<void> owner(data, [storage = std::move(storage)](void*) mutable {
    Pool::Get().ReturnBuffer(std::move(storage));
  });
  return {std::move(owner), data, size};
}

void ReleaseUnusedBuffers() {
  if (Pool::Get().Clear() > 0) malloc_trim(0);
}

}  // namespace dsgd
