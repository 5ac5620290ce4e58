// The hand-off between an engine and the runner of an epoch that solves one side. The engine begins
// every stripe and lends the segment. The runner then supplies waves of item rows for a user epoch,
// or the solved home columns of an item epoch, and the engine finishes the stripes.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "engine/segment_data.h"
#include "model/epochs/user_epoch.h"
#include "model/pass.h"

namespace dsgd {

// How the blocks of a pass meet their item rows.
enum class PassSchedule : uint8_t {
  kNone,    // The pass has no blocks.
  kRing,    // Parcels.
  kWaves,   // A user epoch, with Wave.
  kVisits,  // An item epoch, with SolvedColumn.
};

inline bool LendsSegment(PassSchedule schedule) {
  return schedule == PassSchedule::kWaves || schedule == PassSchedule::kVisits;
}

struct LentStripe {
  Buffer user_rows;  // Only in an item epoch.
  // The home column from PackColumn. It is empty if `is_solved`.
  Buffer packed_column;
  // These are set only after a snapshot.
  uint32_t finished_sub_epochs = 0;
  bool is_solved = false;
};

// It is immutable, so tasks may keep it.
struct LentSegment {
  uint32_t pass_index = 0;
  std::shared_ptr<const Pass> pass;
  std::shared_ptr<const SegmentData> data;
  std::vector<LentStripe> stripes;
};

// A home column that has visited every stripe. Its counts become its home stripe's ledger entry.
struct SolvedColumn {
  Buffer packed;
  uint32_t block_count = 0;
  uint32_t distinct_stripe_count = 0;
  uint64_t rating_count = 0;
};

// The input of one segment for consecutive sub-epochs of a user epoch.
struct Wave {
  // In descending cyclic order. A stripe starts at the first occurrence of its next column.
  std::vector<WaveColumn> columns;
  // For each stripe of the segment, its finished sub-epochs after this wave.
  std::vector<uint32_t> end_sub_epochs;
  Buffer storage;  // The table, which includes the item references of `columns`.
};

}  // namespace dsgd
