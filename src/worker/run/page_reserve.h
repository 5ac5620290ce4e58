// Touches the memory of a job's replicas while the threads wait for the copies to the standbys, so
// that the first pass does not wait for new pages (journal/design/segment-copies.md).
#pragma once

#include <cstdint>

#include "base/executor.h"
#include "base/release_handle.h"
#include "engine/segment_data.h"

namespace dsgd {

// Resizes the huge page cache in tasks, to the rows of `replica_count` segments like `segment` and
// the data of all but one. Growth stops when the result is released, or at half of
// `memory_limit_bytes`.
[[nodiscard]] ReleaseHandle ReserveReplicaPages(const SegmentData& segment, size_t row_bytes,
                                                uint32_t replica_count, uint64_t memory_limit_bytes,
                                                Executor& executor);

}  // namespace dsgd
