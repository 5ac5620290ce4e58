// The size of the grid, and the smallest largest block that a grid of that size permits.
#pragma once

#include <cstdint>

namespace dsgd {

// Returns the default grid size for `rating_count` distinct pairs: a multiple of 16 that gives
// blocks of 6,000 to 25,000 ratings, and less than 16 only below 1,024 ratings.
uint32_t GetDefaultGridSize(uint64_t rating_count);

// Returns the size that the largest block reaches under any partition that does not look at
// individual pairs. A row is never split, so the d blocks of the heaviest row's stripe or column
// average at least max_row_ratings / d, and all d * d blocks average training_count / (d * d).
// Each average is raised to the expected maximum of that many Poisson counts.
uint64_t ComputeForcedBlockRatings(uint64_t training_count, uint64_t max_row_ratings,
                                   uint32_t grid_size);

}  // namespace dsgd
