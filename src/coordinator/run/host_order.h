// Orders a ring so that the workers of one host pass rows to each other
// (journal/design/shared-hosts.md).
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/placement.h"

namespace dsgd {

// Hosts are as in ListHostIndices. Returns at least 1.
uint32_t GetMaxWorkersPerHost(const std::vector<proto::job::Node>& workers);

// Returns `workers` with a ring of `segment_count` first, to which each host contributes in
// proportion to its speed. Position p holds the `replica_count` segments from p, so a host's
// workers are `replica_count` positions apart and hold one replica each of a run of consecutive
// segments. The hosts keep the order of their first workers, unless the order of their failure
// domains has a lower ComputeRingCost.
std::vector<proto::job::Node> OrderByHost(std::vector<proto::job::Node> workers,
                                          size_t segment_count, uint32_t replica_count);

}  // namespace dsgd
