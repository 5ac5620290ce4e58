// Keeps the neighbours of a ring, which hold the replicas of a segment, on different hosts and in
// different failure domains (journal/design/failure-domains.md).
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/placement.h"

namespace dsgd {

// Whether `spare` in the position of `failed` is faster than an additional replica on its
// neighbours. That is assumed if its speed is unknown.
bool IsFastEnoughSpare(const proto::job::Node& spare, const proto::job::Node& failed,
                       uint32_t replica_count);

// Returns 0 if any `replica_count` neighbours are in different domains. A segment in one domain
// outweighs all others, and two replicas on one host outweigh those that share only a domain.
int64_t ComputeRingCost(const std::vector<proto::job::Node>& ring, uint32_t replica_count);

// `workers` are a ring of `ring_size` positions and then its spares. Exchanges two of them for as
// long as that lowers ComputeRingCost, and returns their indices in the new order. A position gets
// a much slower worker only if that is a spare, and takes a segment out of a single domain. The
// `fixed_positions` keep their workers.
std::vector<size_t> SpreadRing(const std::vector<proto::job::Node>& workers, size_t ring_size,
                               uint32_t replica_count,
                               const std::vector<size_t>& fixed_positions = {});

}  // namespace dsgd
