// Memory that is backed by a local disk, for the arrays of an ingest that exceeds its memory limit
// (journal/design/ingest-spill.md). The kernel writes its pages back and drops them when memory is
// short, so a job that uses it is slower but is not killed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>

#include "base/buffer.h"

namespace dsgd {

// Lets this process have up to `max_bytes` in an unnamed file of `directory`. It has no effect if
// the directory is itself in memory. Call it before any thread allocates.
void SetSpillSpace(std::filesystem::path directory, uint64_t max_bytes);

// These are thread-safe.
bool HasSpillSpace();
// Returns an empty buffer if `size` exceeds the remaining budget, if the file system fails, or if
// its free space would fall below both a tenth of it and the larger of `max_bytes` and 1 GiB.
Buffer TryAllocateSpilledBuffer(size_t size);
// Throws kCorruption if the disk has failed to write a spilled page since the last call. The kernel
// may drop such a page, which then reads as zeros, so no result may be used before this call.
void CheckSpillWrites();

}  // namespace dsgd
