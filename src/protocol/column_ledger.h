// The ledger that travels with a column in an item epoch (proto::visit::ColumnState.visits).
#pragma once

#include <cstdint>
#include <span>

#include "protocol/job.pb.h"

namespace dsgd {

inline constexpr size_t kValuesPerVisit = 3;

// Returns whether `visits` cover each position below `position` once, on nodes below `node_count`.
bool IsValidColumnLedger(std::span<const uint32_t> visits, uint32_t position, uint32_t node_count);

// Returns the counts and trainers of a valid ledger.
proto::job::StripeEntry DescribeColumnLedger(std::span<const uint32_t> visits);

}  // namespace dsgd
