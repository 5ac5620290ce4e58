// Reuses the buffers of columns and parcels, so that a sub-epoch causes no mmap or page fault.
#pragma once

#include <cstddef>

#include "base/buffer.h"
#include "base/release_handle.h"

namespace dsgd {

// The process has one thread-safe pool, which its replicas and its connections share. It keeps
// unused buffers only while a result of this function exists. With those in use, they never exceed
// the most bytes that were in use at one time.
ReleaseHandle RetainPooledBuffers();

// As Buffer::Allocate. The storage returns to the pool when its last reference is dropped.
Buffer AllocatePooledBuffer(size_t size);

// Returns the unused buffers to the operating system.
void ReleaseUnusedBuffers();

}  // namespace dsgd
