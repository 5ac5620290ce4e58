#include "base/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <utility>

#include "base/error.h"

namespace dsgd {
namespace {

using PageRange = std::span<std::byte>;

// From this size on, the unused part of a buffer's last huge page is small.
constexpr size_t kMinRoundedBytes = 4 * kHugePageBytes;

void UnmapRange(PageRange range) {
  if (!range.empty()) munmap(range.data(), range.size());
}

[[noreturn]] void ThrowOutOfMemory(size_t size) {
  throw Error(ErrorCode::kResourceExhausted, "out of memory: cannot allocate {} bytes", size);
}

size_t RoundUpToPages(size_t size, size_t page_size) {
  return (size + page_size - 1) / page_size * page_size;
}

// Maps `size` bytes at the start of a huge page. The tail keeps small pages, so that it does
// not occupy a whole huge page. Returns null on failure.
std::byte* MapNewPages(size_t size) {
  const size_t mapped_size = RoundUpToPages(size, getpagesize());
  void* const start = mmap(nullptr, mapped_size + kHugePageBytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return nullptr;
  const PageRange range(static_cast<std::byte*>(start), mapped_size + kHugePageBytes);
  // A gap remains after it. The kernel would merge it with its neighbour, and any change of a
  // memory area waits for the page faults in it.
  const size_t offset = -reinterpret_cast<uintptr_t>(start) % kHugePageBytes;
  UnmapRange(range.first(offset));
  UnmapRange(range.subspan(offset + mapped_size));
  madvise(&range[offset], RoundDownToHugePages(size), MADV_HUGEPAGE);
  return &range[offset];
}

// Ranges of whole huge pages.
struct PageCache {
  // Returns up to `max_size` bytes of the smallest range that has `min_size`, or else none.
  PageRange TakeRange(size_t min_size, size_t max_size) {
    const std::lock_guard lock(mutex);
    PageRange best;
    for (const auto [start, size] : range_sizes) {
      if (size >= min_size && (best.empty() || size < best.size())) best = {start, size};
      if (size == min_size) break;
    }
    range_sizes.erase(best.data());
    if (best.size() > max_size) range_sizes[best.data() + max_size] = best.size() - max_size;
    best = best.first(std::min(best.size(), max_size));
    byte_count -= best.size();
    return best;
  }

  // Returns `size` bytes of untouched pages, or null. They come from a larger mapping, because mmap
  // waits for the page faults in a neighbouring memory area.
  std::byte* TakeNewPages(size_t size) {
    constexpr size_t kMappingBytes = 128 * kHugePageBytes;
    const std::lock_guard lock(mutex);
    if (handle_count == 0) return nullptr;
    if (new_pages.size() < size) {
      UnmapRange(std::exchange(new_pages, {}));
      std::byte* const data = MapNewPages(std::max(size, kMappingBytes));
      if (data == nullptr) return nullptr;
      new_pages = {data, std::max(size, kMappingBytes)};
    }
    return std::exchange(new_pages, new_pages.subspan(size)).data();
  }

  // Returns whether it is cached.
  bool ReleaseRange(PageRange range) {
    std::unique_lock lock(mutex);
    if (handle_count == 0) {
      lock.unlock();
      UnmapRange(range);
      return false;
    }
    byte_count += range.size();
    const auto join_next = [this](auto entry) {
      const auto next = range_sizes.extract(entry->first + entry->second);
      if (next) entry->second += next.mapped();
    };
    const auto entry = range_sizes.emplace(range.data(), range.size()).first;
    join_next(entry);
    if (entry != range_sizes.begin()) join_next(std::prev(entry));
    return true;
  }

  size_t AddHandles(int count) {
    const std::lock_guard lock(mutex);
    return handle_count += count;
  }

  std::mutex mutex;
  std::map<std::byte*, size_t> range_sizes;  // By start.
  size_t byte_count = 0;
  PageRange new_pages;
  size_t handle_count = 0;
};

// It is never destroyed, so that it outlives every buffer.
PageCache& GetCache() {
  static auto* const cache = new PageCache();
  return *cache;
}

// Moving a page interrupts every thread of the process, so a cached range is used where it is if
// possible.
std::byte* AcquirePages(size_t size) {
  const size_t whole_size = RoundUpToPages(size, kHugePageBytes);
  if (size == whole_size || size >= kMinRoundedBytes) {
    if (const PageRange cached = GetCache().TakeRange(whole_size, whole_size); !cached.empty()) {
      UnmapRange(cached.subspan(RoundUpToPages(size, getpagesize())));
      return cached.data();
    }
  }
  std::byte* const data = MapNewPages(size);
  if (data == nullptr) ThrowOutOfMemory(size);
  // A cached range may span several of the kernel's memory areas, which mremap cannot move at once.
  for (size_t offset = 0; offset < RoundDownToHugePages(size); offset += kHugePageBytes) {
    const PageRange page = GetCache().TakeRange(kHugePageBytes, kHugePageBytes);
    if (page.empty()) break;
    // A failure may leave a hole that another thread then maps, so the range is not unmapped.
    if (mremap(page.data(), page.size(), page.size(), MREMAP_MAYMOVE | MREMAP_FIXED,
               data + offset) == MAP_FAILED) {
      ThrowOutOfMemory(size);
    }
  }
  return data;
}

}  // namespace

Buffer AllocateHugePages(size_t size) {
  const std::shared_ptr<std::byte> pages(AcquirePages(size), [size](std::byte* data) {
    const PageRange range(data, size);
    UnmapRange(range.subspan(RoundDownToHugePages(size)));
    GetCache().ReleaseRange(range.first(RoundDownToHugePages(size)));
  });
  return {pages, pages.get(), size};
}

Buffer AllocateScratchBuffer(size_t size) {
  if (size < kMinRoundedBytes) return Buffer::Allocate(size);
  return AllocateHugePages(RoundUpToPages(size, kHugePageBytes)).Slice(0, size);
}

ReleaseHandle EnableHugePageCache() {
  GetCache().AddHandles(1);
  return MakeReleaseHandle([] {
    if (GetCache().AddHandles(-1) == 0) ShrinkHugePageCache(SIZE_MAX);
  });
}

void ShrinkHugePageCache(size_t size) {
  while (size > 0) {
    const PageRange range = GetCache().TakeRange(kHugePageBytes, size);
    if (range.empty()) return;
    UnmapRange(range);
    size -= range.size();
  }
}

size_t GetHugePageCacheBytes() {
  const std::lock_guard lock(GetCache().mutex);
  return GetCache().byte_count;
}

bool TryGrowHugePageCache(size_t size) {
  // The cached pages of a shared mapping could not be moved while the others are being touched.
  std::byte* const data =
      size >= kMinRoundedBytes ? MapNewPages(size) : GetCache().TakeNewPages(size);
  if (data == nullptr) return false;
  for (size_t offset = 0; offset < size; offset += getpagesize()) data[offset] = std::byte{0};
  return GetCache().ReleaseRange({data, size});
}

}  // namespace dsgd
