// Lets a working node leave an item epoch without the loss of a visit or of a column's copy.
#pragma once

#include <set>
#include <string>

#include "coordinator/run/placement_policy.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// Marks the nodes that are about to leave as retiring in `plan`, so that columns avoid them. Such a
// node keeps its last replicas until it has reported that no column depends on it. Returns the
// leaving workers for which that report is outstanding.
std::set<std::string> PlanVisitHandover(const Placement& current, const WorkerView& workers,
                                        PlacementPlan& plan);

}  // namespace dsgd
