// Orders the copies of the segments whose workers are leaving, so that the scarcest go first.
#pragma once

#include <set>
#include <string>

#include "coordinator/run/placement_policy.h"
#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// Returns the leaving workers with a segment that has fewer than kHandoverCopyCount in-sync
// replicas on staying workers in `current`, and to which `plan` gives another.
//
// It also removes from `plan` the new members that would compete with those. A segment with a
// leaving member gets its second staying replica after all have their first, and its third after
// all have their second. A segment can be recomputed, so it gets none during an urgent handover of
// versions.
std::set<std::string> PlanSegmentHandover(const Placement& current, const WorkerView& workers,
                                          const BlobView& blobs, PlacementPlan& plan);

}  // namespace dsgd
