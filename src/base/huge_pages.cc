#include "base/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"

namespace dsgd {
namespace {

// Whole huge pages within one of the kernel's memory areas, which is what mremap can move.
using Extent = std::span<std::byte>;

void UnmapRange(std::span<std::byte> range) {
  if (!range.empty()) munmap(range.data(), range.size());
}

struct PageCache {
  // Returns extents of at most `byte_count` bytes in all.
  std::vector<Extent> TakeExtents(size_t byte_count) {
    const std::lock_guard lock(mutex);
    std::vector<Extent> taken;
    for (; byte_count > 0 && !extents.empty(); byte_count -= taken.back().size()) {
      Extent& extent = extents.back();
      taken.push_back(extent.first(std::min(byte_count, extent.size())));
      extent = extent.subspan(taken.back().size());
      if (extent.empty()) extents.pop_back();
    }
    return taken;
  }

  void ReleaseExtent(Extent extent) {
    std::unique_lock lock(mutex);
    if (handle_count > 0) return extents.push_back(extent);
    lock.unlock();
    UnmapRange(extent);
  }

  size_t AddHandles(int count) {
    const std::lock_guard lock(mutex);
    return handle_count += count;
  }

  std::mutex mutex;
  std::vector<Extent> extents;
  size_t handle_count = 0;
};

// It is never destroyed, so that it outlives every buffer.
PageCache& GetCache() {
  static auto* const cache = new PageCache();
  return *cache;
}

// Aligned huge pages within a larger range. The tail keeps small pages, so that it does not occupy
// a whole huge page.
class Mapping {
 public:
  explicit Mapping(size_t size) {
    size_t mapped_size = size + kHugePageBytes;
    void* start =
        mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) ThrowOutOfMemory(size);
    range_ = {static_cast<std::byte*>(start), mapped_size};
    pages_ = {static_cast<std::byte*>(std::align(kHugePageBytes, size, start, mapped_size)),
              size / kHugePageBytes * kHugePageBytes};
    Extent rest = pages_;
    for (const Extent cached : GetCache().TakeExtents(pages_.size())) {
      // A failure may leave a hole that another thread then maps, so the range is not unmapped.
      if (mremap(cached.data(), cached.size(), cached.size(), MREMAP_MAYMOVE | MREMAP_FIXED,
                 rest.data()) == MAP_FAILED) {
        ThrowOutOfMemory(size);
      }
      extents_.push_back(rest.first(cached.size()));
      rest = rest.subspan(cached.size());
    }
    if (rest.empty()) return;
    madvise(rest.data(), rest.size(), MADV_HUGEPAGE);
    extents_.push_back(rest);
  }

  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;

  ~Mapping() {
    UnmapRange({range_.begin(), pages_.begin()});
    UnmapRange({pages_.end(), range_.end()});
    for (const Extent extent : extents_) GetCache().ReleaseExtent(extent);
  }

  std::byte* GetData() const { return pages_.data(); }

 private:
  [[noreturn]] static void ThrowOutOfMemory(size_t size) {
    throw Error(ErrorCode::kResourceExhausted, "out of memory: cannot allocate {} bytes", size);
  }

  std::span<std::byte> range_;
  std::span<std::byte> pages_;
  std::vector<Extent> extents_;  // They tile pages_.
};

}  // namespace

Buffer AllocateHugePages(size_t size) {
  const auto mapping = std::make_shared<Mapping>(size);
  return {mapping, mapping->GetData(), size};
}

ReleaseHandle EnableHugePageCache() {
  GetCache().AddHandles(1);
  return MakeReleaseHandle([] {
    if (GetCache().AddHandles(-1) == 0) ClearHugePageCache();
  });
}

void ClearHugePageCache() { std::ranges::for_each(GetCache().TakeExtents(SIZE_MAX), UnmapRange); }

}  // namespace dsgd
