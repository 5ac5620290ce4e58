// Runs an epoch that solves one side for a lent segment that has every stripe of the grid. Both
// functions work with RunParallelFor.
#pragma once

#include <memory>
#include <vector>

#include "base/executor.h"
#include "engine/lent_segment.h"

namespace dsgd {

// Returns one wave with all columns.
std::shared_ptr<const Wave> BuildWholeWave(const std::shared_ptr<const LentSegment>& lent,
                                           Executor& executor);

// Trains each column in one visit of all stripes.
std::vector<SolvedColumn> RunWholeVisits(const LentSegment& lent, Executor& executor);

}  // namespace dsgd
