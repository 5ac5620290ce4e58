// The storage of large buffers. The first touch of a new page costs up to 3 s per GB on a virtual
// machine, so freed pages can be kept for later buffers of any size
// (journal/design/ingest-cluster.md).
#pragma once

#include <cstddef>

#include "base/buffer.h"
#include "base/release_handle.h"

namespace dsgd {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

constexpr size_t RoundDownToHugePages(size_t size) { return size - size % kHugePageBytes; }

// All are thread-safe.

// Implements Buffer::Allocate for a `size` of at least kHugePageBytes.
Buffer AllocateHugePages(size_t size);
// As Buffer::Allocate, for a short-lived buffer. A large one occupies whole huge pages, so that it
// can reuse cached ones without a system call.
Buffer AllocateScratchBuffer(size_t size);

// While any such handle exists, the huge pages of released buffers are cached. An allocation takes
// cached pages before new ones, so the cache does not raise the peak size of all such buffers.
ReleaseHandle EnableHugePageCache();
size_t GetHugePageCacheBytes();
// In both, `size` is a positive multiple of kHugePageBytes. The first touches new pages, and
// returns false if it cannot map or cache them. The second also accepts SIZE_MAX.
bool TryGrowHugePageCache(size_t size);
void ShrinkHugePageCache(size_t size);

}  // namespace dsgd
