// Whether the item epochs of a job are visits, and in how many parts (journal/design/visits.md).
// Neither changes a result.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/grid.h"

namespace dsgd {

// Returns the share of the visits that a second replica repeats, or nothing if every replica trains
// each block in the ring. `requested` is JobRequest::audit_fraction.
std::optional<double> ChooseAuditFraction(std::optional<double> requested, uint32_t segment_count,
                                          uint32_t replica_count);

// Returns the parts of each column, for a job with `rating_count` training pairs.
uint32_t CountColumnParts(const Grid& grid, uint64_t rating_count);

}  // namespace dsgd
