// One visit of an item epoch: a worker trains a part of a column on its next stripes. Its position
// is the number of stripes that have trained it, so its next one is (column + position) mod d.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "base/buffer.h"
#include "base/executor.h"
#include "engine/column_ledger.h"
#include "engine/column_part.h"
#include "engine/lent_segment.h"

namespace dsgd {

// A part at one position. All correct states of a position are equal, but for their ledgers.
struct PartState {
  uint32_t position = 0;
  Buffer packed;        // Empty at position 0, which the replicas of its home have.
  uint64_t digest = 0;  // Of `packed`.
  uint64_t rating_count = 0;
  ColumnLedger ledger;
};

// What another worker has computed for the stripes before `end_position`.
struct VisitAudit {
  uint32_t end_position = 0;
  uint64_t digest = 0;
};

struct Visit {
  ColumnPart part;
  PartState input;
  std::optional<VisitAudit> expected;  // It ends at or before end_position.
  uint32_t end_position = 0;
  // The stripes from end_position to here are computed only for the next trainer's audit.
  uint32_t audit_end_position = 0;
};

struct VisitOutput {
  PartState state;  // With the ledger of the input.
  std::optional<VisitAudit> audit;
};

using LentSegments = std::map<uint32_t, std::shared_ptr<const LentSegment>>;  // By segment.

// Throws kCorruption unless `state` matches its digest.
void VerifyState(uint32_t column, const PartState& state);

// `segments` have all stripes of `visit`. Throws kCorruption if the input or the audit does not
// match its digest.
VisitOutput RunVisit(const Visit& visit, const LentSegments& segments, Executor& executor);

}  // namespace dsgd
