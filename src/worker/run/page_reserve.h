// Touches a job's memory while its threads wait for the network, so that the next phase does not
// wait for new pages (journal/design/segment-copies.md).
#pragma once

#include <cstdint>

#include "base/executor.h"
#include "base/release_handle.h"
#include "engine/segment_data.h"

namespace dsgd {

// Grows the huge page cache by `byte_count`, in up to `task_count` tasks. Growth stops when the
// result is released, or at `max_resident_bytes`.
[[nodiscard]] ReleaseHandle ReservePages(uint64_t byte_count, uint64_t max_resident_bytes,
                                         size_t task_count, Executor& executor);

// Resizes the cache likewise, to the rows of `replica_count` segments like `segment` and the data
// of all but one, of which `copied_bytes` have arrived. The first pass needs those pages in any
// case, so growth stops only at three quarters of `memory_limit_bytes`.
[[nodiscard]] ReleaseHandle ReserveReplicaPages(const SegmentData& segment, size_t row_bytes,
                                                uint32_t replica_count, uint64_t copied_bytes,
                                                uint64_t memory_limit_bytes, Executor& executor);

}  // namespace dsgd
