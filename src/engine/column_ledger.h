// The ledger of a column in an item epoch: who trained it on which stripes. It has the visits of
// each part in turn (engine/column_part.h).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/grid.h"

namespace dsgd {

struct LedgerVisit {
  bool operator==(const LedgerVisit&) const = default;

  uint32_t end_position = 0;  // It starts where the previous visit of its part ends.
  uint32_t node = 0;
  uint32_t generation = 0;
};

using ColumnLedger = std::vector<LedgerVisit>;

// Returns triples of a repeat count, an extent and a difference of nodes. An extent is a number of
// segments or, if it is negative, of stripes. A repeat count of 0 sets the generation to the
// extent. So the visits of a column that goes round the ring without a detour take a few values in
// all.
std::vector<int32_t> EncodeColumnLedger(const Grid& grid, uint32_t column,
                                        const ColumnLedger& ledger);
// Every visit of the result has stripes, and a node below `node_count`. Throws kCorruption.
ColumnLedger DecodeColumnLedger(const Grid& grid, uint32_t column, uint32_t node_count,
                                std::span<const int32_t> values);

}  // namespace dsgd
