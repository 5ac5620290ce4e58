// Applies a job's half-life, validation time and other rules to recorded rows.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "ingest/cache/snapshot.h"
#include "ingest/shuffle/plain_pairs.h"
#include "ingest/shuffle/row_decay.h"
#include "model/options.h"

namespace dsgd::shuffle {

// Each thread needs its own copy.
class RecordedRowWeigher {
 public:
  // `header` has the partitions of `plan`.
  RecordedRowWeigher(const CachePlan& plan, const SnapshotHeader& header, const PairRules& rules,
                     const TrainingOptions& options);

  // Appends what a RatingSender makes of one user's rows if they are not recorded.
  void AppendLoggedRows(const PairRows& pairs, RowScratch<LoggedRow>& logged) const;
  // For all rows of a user and an objective that sums. It has the effect of AppendLoggedRows and
  // then PlainPairSummer::SumRows, and appends only the other rows.
  PlainPairs SumPlainPairs(const PairRows& pairs, RowScratch<LoggedRow>& other_rows);

 private:
  // What the rows of one partition and time have in common.
  struct RowClass {
    ValueKind value_kind = 0;
    bool is_decayed = false;
    bool is_newest = false;
    RowDecay::Weight weight = {0, 1};
  };
  struct Partition {
    ValueKind series = 0;
    bool has_several_times = false;
    RowClass row_class;  // Otherwise that of all its rows.
  };

  // The sums over some rows. The fields of `counts` have 16 bits each.
  struct RowSums {
    static constexpr uint64_t kOldRow = 1;
    static constexpr uint64_t kOtherRow = 1
                                          << 16;  // It is not in plain_series_, and adds no value.
    static constexpr uint64_t kEarlierRow = uint64_t{1} << 32;  // It is not of kLatestRow.
    static constexpr uint64_t kNewestRow = uint64_t{1} << 48;

    // Returns the complement of the Term of the rows in plain_series_.
    static uint16_t GetInvertedAge(uint64_t counts) {
      return (static_cast<uint16_t>(counts) != 0 ? 1 : 0) |
             (static_cast<uint16_t>(counts / kEarlierRow) != 0 ? 2 : 0);
    }

    double value = 0;
    uint64_t counts = 0;
  };

  RowClass ClassifyRows(ValueKind series, RowTime time) const;
  // Returns nothing for a neutral rating.
  std::optional<RowClass> ClassifyRow(const PairRows& pairs, size_t row) const;
  RowSums GetRowSums(const std::optional<RowClass>& row_class, float value) const;
  // Both return whether one of the rows is of PairRules::newest_since.
  bool AppendRow(const PairRows& pairs, uint32_t item, size_t row, LoggedRow*& output) const;
  bool AppendPairRows(const PairRows& pairs, size_t pair, LoggedRow*& output) const;
  // It appends the sum of the pair's rows in plain_series_ instead of those. It needs exact
  // prefix_sums_.
  void AppendSummedPairRows(const PairRows& pairs, size_t pair, LoggedRow*& output) const;
  // Sets prefix_sums_, and returns whether all its values are exact.
  bool ComputePrefixSums(const PairRows& pairs);

  PairRules rules_;
  bool is_refit_;
  bool needs_weights_;
  std::vector<Partition> partitions_;
  ValueKind plain_series_ = kTrainingSeries;  // The training series with the most rows.
  std::vector<RowSums> unit_sums_;            // By partition, of a row without details.
  double min_unit_value_ = HUGE_VAL;          // The smallest one of those that is not 0.

  GuardedVector<RowSums> prefix_sums_;  // By row, of all earlier ones.
  GuardedVector<PlainPair> plain_pairs_;
  GuardedVector<uint32_t> other_indices_;
};

}  // namespace dsgd::shuffle
