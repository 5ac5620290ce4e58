// Chooses the nodes that should hold each segment (journal/design/failure-domains.md).
#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/run/placement_policy.h"

namespace dsgd {

// Returns the nodes of each segment, preferred owner first: the healthy ones at and before its
// position in the ring, and in place of the rest those with the least load. In order of priority:
//
// 1. No node exceeds its capacity, including the replicas that it has yet to drop.
// 2. A segment is in two failure domains, if the nodes outside each domain can hold all segments.
// 3. Its replicas are on different hosts, if that costs a node at most one further replica.
// 4. The load is even, so it stays within GetReservedReplicaCount during two repairs.
// 5. Its replicas are in different failure domains.
// 6. Current members stay.
//
// With tolerates_late_replicas, overloaded nodes are not neighbours in the ring, and one replica
// too many on a node moves only to improve the spread, since a join would cost more.
std::vector<std::vector<uint32_t>> ComputeTargets(const PlacementInput& input);

}  // namespace dsgd
