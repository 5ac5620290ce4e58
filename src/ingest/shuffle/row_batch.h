// Rows with hashed ids, as they pass from a reader or the network to a PairStore or RecordWriter.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "ingest/shuffle/id_table.h"
#include "io/input_source.h"
#include "io/row_time.h"

namespace dsgd::shuffle {

// What a value means. The low bits are a Term, and the other bits name a series. A pair has a
// separate exact sum in each series, and only BuildRatingGroup combines different series.
using ValueKind = uint32_t;
inline constexpr int kValueKindBits = 24;

enum Term : uint8_t {
  kWholeRow = 0,   // Adds the value to the pair's sum, and 1 to its weight.
  kValueSum = 1,   // Adds only to the sum.
  kWeightSum = 2,  // Adds only to the weight, which divides the sum if the objective averages.
  // Plays have no weights, so their terms are all whole rows, and give a training row's age. That
  // of a pair, its oldest row's, is their bitwise AND.
  kRecentRow = 1,  // From PairRules::recent_since on.
  kLatestRow = 3,  // From PairRules::latest_since on.
};
inline constexpr ValueKind kTermMask = 3;
inline constexpr ValueKind kTrainingSeries = 0;
inline constexpr ValueKind kValidationSeries = 4;
// Such a series has its era (row_decay.h), modulo 2^19, in the bits above this flag.
inline constexpr ValueKind kDecayedSeries = 8;
// The values of RatingGroup::refit, while their user moves to another group.
inline constexpr ValueKind kRefitSeries = 16;
// The rows of RatingBatch::is_neutral.
inline constexpr ValueKind kNeutralSeries = 32;
// These two set UserTraits and are no pairs. The item of the first is the name of a group.
inline constexpr ValueKind kGroupSeries = 128;
inline constexpr ValueKind kNewestSeries = 256;
// A flag of any series: its rows are those of RatingBatch::is_rating.
inline constexpr ValueKind kRatingSeries = 1 << (kValueKindBits - 1);

// The rows of a recorded partition (cache/cache_plan.h) travel as they were read. Their value kind
// has no series, but the partition and whether they have times.
inline constexpr ValueKind kRecordedRows = 64;
inline constexpr ValueKind kRecordedTimes = 128;
inline constexpr int kRecordedPartitionShift = 8;

inline bool IsRecorded(ValueKind kind) {
  return (kind & (kRecordedRows | kDecayedSeries)) == kRecordedRows;
}
inline bool HasRecordedTimes(ValueKind kind) {
  return IsRecorded(kind) && (kind & kRecordedTimes) != 0;
}

// Returns the term of a whole row of `series`.
inline Term GetAgeTerm(const PairRules& rules, ValueKind series, RowTime time) {
  if ((series & kValidationSeries) != 0 || !rules.recent_since || time < *rules.recent_since)
    return kWholeRow;
  return time < rules.latest_since ? kRecentRow : kLatestRow;
}

inline constexpr uint32_t kMaxRunLength = 255;
// The arrays for this many rows stay in the L2 cache.
inline constexpr size_t kRowsPerBatch = 2048;

// Consecutive rows of one user and value kind: at least 1, and at most kMaxRunLength.
struct RowRun {
  HashedId user;  // Its payload is the value kind.
  uint32_t first_row;
  uint16_t row_count;
  uint16_t stripe;
};

struct RowBatch {
  void AppendRow(const IdView& item, uint64_t hash, float value) {
    rows.push_back(HashedId::Create(item, hash, std::bit_cast<uint32_t>(value)));
  }
  std::span<const HashedId> GetRows(const RowRun& run) const {
    return {rows.data() + run.first_row, run.row_count};
  }
  std::span<const RowTime> GetTimes(const RowRun& run) const {
    if (!HasRecordedTimes(run.user.payload)) return {};
    return {times.data() + run.first_row, run.row_count};
  }
  // Omits weights, since each belongs to another row and is no repeat of its pair.
  size_t CountValueRows() const {
    size_t count = 0;
    for (const RowRun& run : runs)
      count += (run.user.payload & kTermMask) != kWeightSum ? run.row_count : 0;
    return count;
  }
  void Clear() {
    rows.clear();
    runs.clear();
  }

  std::vector<HashedId> rows;  // The item of each row. Its payload is the bits of the value.
  std::vector<RowRun> runs;
  std::vector<RowTime> times;  // Like `rows`, for the runs with HasRecordedTimes.
};

inline float GetRowValue(const HashedId& row) { return std::bit_cast<float>(row.payload); }
inline uint64_t HashPair(const RowRun& run, const HashedId& row) {
  return HashCounter(run.user.hash, row.hash);
}

// Decides by their hashes which pairs options.validation_fraction holds out.
class HoldOut {
 public:
  explicit HoldOut(double fraction) : bound_(static_cast<uint64_t>(fraction * 0x1p53)) {}
  bool Contains(uint64_t pair_hash) const { return pair_hash >> 11 < bound_; }

 private:
  uint64_t bound_;
};

}  // namespace dsgd::shuffle
