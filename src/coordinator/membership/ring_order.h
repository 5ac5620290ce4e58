// Orders the ring by the workers' speeds (journal/design/unequal-segments.md).
#pragma once

#include <vector>

#include "coordinator/membership/worker_speeds.h"
#include "protocol/job.pb.h"
#include "protocol/membership_view.h"

namespace dsgd {

proto::job::Node DescribeNode(const NodeRecord& record);

// Returns `nodes` in ring order: sorted by name, then interleaved so that three neighbours are in
// different failure domains where possible.
std::vector<const NodeRecord*> OrderRing(std::vector<const NodeRecord*> nodes);

// Returns `workers` with their speeds, from the fastest to the slowest: a segment is only as fast
// as the slowest of its neighbouring holders. Neighbours are in different failure domains where
// possible, and the order is that of OrderRing if one domain would otherwise hold a whole segment.
std::vector<proto::job::Node> ArrangeWorkers(std::vector<const NodeRecord*> workers,
                                             const WorkerSpeeds& speeds);

}  // namespace dsgd
