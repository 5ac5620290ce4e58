// Keeps ingest within the memory limit of the process where the estimate is too low, as it is for
// skewed input: each large allocation is first compared with the measured memory of the process.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/release_handle.h"

namespace dsgd {

// Estimates leave out the process itself.
inline constexpr uint64_t kProcessBaseBytes = 32 << 20;

// All are thread-safe.

// Without this call, nothing is measured or refused.
void SetProcessMemoryLimit(uint64_t limit_bytes);

// Whether the process may have `byte_count` bytes of private memory in total.
bool IsWithinProcessLimit(uint64_t byte_count);

// Throws kResourceExhausted unless an idle process may allocate `byte_count` bytes.
void CheckProcessLimit(uint64_t byte_count);

// Sets the memory that the tasks of a transfer may still allocate. AllocateWithinLimit and
// CheckProcessMemory count it as used.
void SetReservedTransferBytes(uint64_t byte_count);
// As above, if the process has room for `byte_count` more bytes. Otherwise it returns false.
bool TrySetReservedTransferBytes(uint64_t byte_count);

// Returns the free pages of the heap and of the huge page cache to the operating system.
void ReleaseFreePages();

// Calls `allocate` if the process has room for `byte_count` more bytes, and makes that many bytes
// of its result resident, with undefined content. Otherwise it waits briefly for other threads to
// release memory, and throws kResourceExhausted.
void AllocateWithinLimit(size_t byte_count, const std::function<void*()>& allocate);

// As AllocateWithinLimit, for allocations that the caller makes while it holds the result.
[[nodiscard]] ReleaseHandle ReserveProcessMemory(size_t byte_count);

// Returns a buffer of `size` bytes, of which the first `resident_bytes` are needed at once. Near
// the limit it comes from the spill space (spill_space.h), which takes sequential ones first.
// Otherwise this throws as AllocateWithinLimit does.
enum class AccessPattern : uint8_t { kRandom, kSequential };
// `initialize`, if set, must write those bytes, which saves one thread from touching all pages.
Buffer AllocateSpillableBuffer(size_t size, size_t resident_bytes, AccessPattern pattern,
                               const std::function<void(Buffer&)>& initialize = nullptr);

// As AllocateWithinLimit, for the memory that the process already has.
void CheckProcessMemory();

// While the result exists, a thread that waits for memory calls `request_release`, which must not
// block or call a function of this file.
[[nodiscard]] ReleaseHandle AddMemoryPressureHandler(std::function<void()> request_release);

template <typename T>
struct GuardedAllocator {
  using value_type = T;

  GuardedAllocator() = default;
  template <typename Other>
  explicit GuardedAllocator(const GuardedAllocator<Other>& /*other*/) {}

  T* allocate(size_t count) {
    T* data = nullptr;
    AllocateWithinLimit(count * sizeof(T),
                        [&] { return data = std::allocator<T>().allocate(count); });
    return data;
  }
  void deallocate(T* data, size_t count) { std::allocator<T>().deallocate(data, count); }
  bool operator==(const GuardedAllocator&) const = default;
};

template <typename T>
using GuardedVector = std::vector<T, GuardedAllocator<T>>;

}  // namespace dsgd
