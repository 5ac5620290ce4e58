// Divides the stripes among workers of different speeds (journal/design/unequal-segments.md). Every
// node that calls it with the same arguments gets the same result.
#pragma once

#include <cstdint>
#include <span>

#include "engine/grid.h"

namespace dsgd {

// At least this many of the last workers get no segment and serve as spares. After a crash without
// a spare, some workers hold an additional segment and set the pace.
uint32_t GetMinSpareCount(size_t worker_count);

// Returns the number of workers before those that are spares in every large grid.
uint32_t CountSegmentWorkers(std::span<const uint32_t> speeds);

// Worker i will hold the `replica_count` segments from i. The plan minimizes the most stripes per
// speed on any worker. The segments are equal unless that gains at least 5%, or if the first speed
// is 0. A later speed of 0 selects the spares: that worker and all after it.
//
// With many stripes per worker, the segments have the same proportions for every `grid_size`.
// Ingest shuffles users before it knows that size, and moves those whose worker then differs.
Grid PlanSegments(uint32_t grid_size, std::span<const uint32_t> speeds, uint32_t replica_count);

// Returns the most stripes per speed that a worker holds, which is proportional to an epoch's time.
double ComputePeakLoad(const Grid& grid, std::span<const uint32_t> speeds, uint32_t replica_count);

}  // namespace dsgd
