// Orders the ring by the workers' speeds (journal/design/unequal-segments.md).
#pragma once

#include <vector>

#include "coordinator/membership/worker_speeds.h"
#include "protocol/job.pb.h"
#include "protocol/membership_view.h"

namespace dsgd {

proto::job::Node DescribeNode(const NodeRecord& record);

// Returns `nodes` in ring order: sorted by name, then interleaved. Any three neighbours are in
// different failure domains if none has over a third of the nodes, and in two up to two thirds.
std::vector<const NodeRecord*> OrderRing(std::vector<const NodeRecord*> nodes);

// Returns `workers` with their speeds, from the fastest to the slowest: a segment is only as fast
// as the slowest of its neighbouring holders. The order is that of OrderRing if that has a lower
// ComputeRingCost.
std::vector<proto::job::Node> ArrangeWorkers(std::vector<const NodeRecord*> workers,
                                             const WorkerSpeeds& speeds);

}  // namespace dsgd
