#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <functional>
#include <span>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/huge_pages.h"
#include "ingest/memory_guard.h"

namespace dsgd::shuffle {

// A fixed-size array of trivial values. Unlike std::vector it is not initialized, and a large one
// uses huge pages and returns to the operating system when it is destroyed.
template <typename T>
class Array {
 public:
  Array() = default;
  // Both are as AllocateSpillableBuffer. The values after `resident_count` are filled gradually.
  explicit Array(size_t size, AccessPattern pattern = AccessPattern::kRandom)
      : buffer_(AllocateSpillableBuffer(size * sizeof(T), size * sizeof(T), pattern)) {}
  Array(size_t size, size_t resident_count, const std::function<void(Buffer&)>& initialize)
      : buffer_(AllocateSpillableBuffer(size * sizeof(T), resident_count * sizeof(T),
                                        AccessPattern::kRandom, initialize)) {}

  // All threads share the first touch of the pages, which takes longer than most uses of an array.
  static Array CreateFilled(size_t size, const T& value, Executor& executor) {
    constexpr size_t kPartSize = kHugePageBytes / sizeof(T);
    return Array(size, size, [&](Buffer& buffer) {
      T* const values = reinterpret_cast<T*>(buffer.mutable_data());
      RunParallelFor(executor, (size + kPartSize - 1) / kPartSize, [&](size_t part) {
        std::fill_n(values + part * kPartSize, std::min(kPartSize, size - part * kPartSize), value);
      });
    });
  }
  static Array CreateZeroed(size_t size) {
    Array array(size);
    if (size > 0) std::memset(static_cast<void*>(array.data()), 0, size * sizeof(T));
    return array;
  }

  size_t size() const { return buffer_.size() / sizeof(T); }
  T* data() { return reinterpret_cast<T*>(buffer_.mutable_data()); }
  const T* data() const { return reinterpret_cast<const T*>(buffer_.data()); }
  T& operator[](size_t index) { return data()[index]; }
  const T& operator[](size_t index) const { return data()[index]; }
  T* begin() { return data(); }
  T* end() { return data() + size(); }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size(); }

  const Buffer& GetBuffer() const { return buffer_; }

 private:
  Buffer buffer_;
};

}  // namespace dsgd::shuffle
