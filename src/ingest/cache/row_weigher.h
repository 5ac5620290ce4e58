// Applies a job's half-life, validation time and other rules to recorded rows.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "ingest/cache/snapshot.h"
#include "ingest/shuffle/row_decay.h"
#include "model/options.h"

namespace dsgd::shuffle {

// Thread-safe.
class RecordedRowWeigher {
 public:
  // `header` has the partitions of `plan`.
  RecordedRowWeigher(const CachePlan& plan, const SnapshotHeader& header, const PairRules& rules,
                     const TrainingOptions& options);

  // Appends what a RatingSender makes of one user's `rows` if they are not recorded.
  void AppendLoggedRows(std::span<const RecordedRow> rows, RowScratch<LoggedRow>& logged) const;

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

  RowClass ClassifyRows(ValueKind series, RowTime time) const;

  const PairRules rules_;
  const bool is_refit_;
  const bool needs_weights_;
  std::vector<Partition> partitions_;
};

}  // namespace dsgd::shuffle
