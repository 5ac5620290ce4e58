// Divides the items of a column among threads.
#pragma once

#include <cstddef>
#include <vector>

#include "model/epochs/items/block_runs.h"

namespace dsgd {

struct ItemRange {
  size_t first = 0;
  size_t end = 0;
  size_t cost = 0;  // In proportion to the time of its runs in the sample.
};

// Returns at most `count` ranges of similar cost in `sample` that cover all item indices, by
// descending cost.
std::vector<ItemRange> PlanItemRanges(const BlockRuns& sample, size_t count);

}  // namespace dsgd
