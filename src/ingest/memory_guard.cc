#include "ingest/memory_guard.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <list>
#include <mutex>
#include <thread>
#include <utility>

#include "base/huge_pages.h"
#include "base/resident_size.h"
#include "ingest/memory_limit.h"
#include "ingest/spill_space.h"

namespace dsgd {
namespace {

// The libraries' buffers dominate a small job.
constexpr uint64_t kMinEnforcedBytes = 256 << 20;
// A smaller allocation counts in the next measurement.
constexpr size_t kMinGuardedBytes = 256 << 10;
constexpr auto kReleasePollInterval = std::chrono::milliseconds(10);
constexpr int kMaxReleasePollCount = 100;

struct MemoryGuard {
  bool IsEnabled() const { return limit_bytes != UINT64_MAX; }

  bool IsWithinLimit(uint64_t bytes) const {
    return bytes <= kMinEnforcedBytes || bytes - kProcessBaseBytes <= limit_bytes;
  }

  uint64_t MeasureUsedBytes() const {
    // In this order, an allocation that ends meanwhile counts at least once.
    const uint64_t byte_count = pending_bytes;
    return byte_count + GetPrivateResidentBytes();
  }

  // Adds `byte_count` to pending_bytes.
  void ReserveBytes(size_t byte_count) {
    std::unique_lock lock(mutex);
    for (int poll_count = 0;; ++poll_count) {
      const uint64_t required_bytes = byte_count + transfer_bytes + MeasureUsedBytes();
      if (IsWithinLimit(required_bytes)) break;
      if (poll_count == kMaxReleasePollCount) {
        throw MakeMemoryError(required_bytes, limit_bytes, /*is_lower_bound=*/true);
      }
      if (poll_count > 0) {
        for (const auto& request_release : pressure_handlers) request_release();
      }
      lock.unlock();
      if (poll_count > 0) std::this_thread::sleep_for(kReleasePollInterval);
      ReleaseFreePages();
      lock.lock();
    }
    pending_bytes += byte_count;
  }

  std::atomic<uint64_t> limit_bytes = UINT64_MAX;
  std::atomic<uint64_t> pending_bytes = 0;  // Reserved, but not yet resident.
  std::atomic<uint64_t> transfer_bytes = 0;
  std::mutex mutex;
  std::list<std::function<void()>> pressure_handlers;
};

// It is never destroyed, so that it outlives every task.
MemoryGuard& GetMemoryGuard() {
  static auto* const guard = new MemoryGuard();
  return *guard;
}

}  // namespace

ReleaseHandle ReserveProcessMemory(size_t byte_count) {
  MemoryGuard& guard = GetMemoryGuard();
  if (byte_count < kMinGuardedBytes || !guard.IsEnabled()) return nullptr;
  guard.ReserveBytes(byte_count);
  return MakeReleaseHandle([&guard, byte_count] { guard.pending_bytes -= byte_count; });
}

void SetProcessMemoryLimit(uint64_t limit_bytes) { GetMemoryGuard().limit_bytes = limit_bytes; }

bool IsWithinProcessLimit(uint64_t byte_count) {
  return GetMemoryGuard().IsWithinLimit(byte_count);
}

void CheckProcessLimit(uint64_t byte_count) {
  if (!IsWithinProcessLimit(byte_count + kProcessBaseBytes))
    CheckMemoryLimit(byte_count, GetMemoryGuard().limit_bytes);
}

void SetReservedTransferBytes(uint64_t byte_count) { GetMemoryGuard().transfer_bytes = byte_count; }

bool TrySetReservedTransferBytes(uint64_t byte_count) {
  MemoryGuard& guard = GetMemoryGuard();
  const std::lock_guard lock(guard.mutex);
  const bool has_room = guard.IsWithinLimit(byte_count + guard.MeasureUsedBytes());
  if (has_room) guard.transfer_bytes = byte_count;
  return has_room;
}

void ReleaseFreePages() {
  ShrinkHugePageCache(SIZE_MAX);
  malloc_trim(0);
}

void AllocateWithinLimit(size_t byte_count, const std::function<void*()>& allocate) {
  const ReleaseHandle reservation = ReserveProcessMemory(byte_count);
  auto* const data = static_cast<volatile char*>(allocate());
  if (!reservation) return;
  const size_t page_size = getpagesize();
  for (size_t offset = 0; offset < byte_count; offset += page_size) data[offset] = 0;
}

Buffer AllocateSpillableBuffer(size_t size, size_t resident_bytes, AccessPattern pattern,
                               const std::function<void(Buffer&)>& initialize) {
  const MemoryGuard& guard = GetMemoryGuard();
  Buffer buffer;
  if (size >= kMinGuardedBytes && guard.IsEnabled() && HasSpillSpace()) {
    // A buffer stays where it was allocated, so this part of the limit is left for those that a
    // disk suits less or not at all.
    const uint64_t reserve_bytes =
        guard.limit_bytes / (pattern == AccessPattern::kSequential ? 3 : 8);
    const uint64_t used_bytes = guard.MeasureUsedBytes();
    const uint64_t live_bytes =
        used_bytes - std::min<uint64_t>(used_bytes, GetHugePageCacheBytes());
    if (!guard.IsWithinLimit(live_bytes + guard.transfer_bytes + resident_bytes + reserve_bytes))
      buffer = TryAllocateSpilledBuffer(size);
  }
  if (initialize) {
    const ReleaseHandle reservation = ReserveProcessMemory(buffer.empty() ? resident_bytes : 0);
    if (buffer.empty()) buffer = AllocateScratchBuffer(size);
    initialize(buffer);
  } else if (buffer.empty()) {
    AllocateWithinLimit(resident_bytes, [&] {
      buffer = AllocateScratchBuffer(size);
      return buffer.mutable_data();
    });
  }
  return buffer;
}

void CheckProcessMemory() {
  if (GetMemoryGuard().IsEnabled()) GetMemoryGuard().ReserveBytes(0);
}

ReleaseHandle AddMemoryPressureHandler(std::function<void()> request_release) {
  MemoryGuard& guard = GetMemoryGuard();
  const std::lock_guard lock(guard.mutex);
  guard.pressure_handlers.push_front(std::move(request_release));
  return MakeReleaseHandle([&guard, handler = guard.pressure_handlers.begin()] {
    const std::lock_guard erase_lock(guard.mutex);
    guard.pressure_handlers.erase(handler);
  });
}

}  // namespace dsgd
