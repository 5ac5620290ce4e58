// Finds the time at which a log ends, although a few of its rows may have wrong, later times.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "ingest/shuffle/shuffle.pb.h"
#include "io/row_time.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

using TimeBins = google::protobuf::Map<int64_t, proto::ingest::TimeBin>;

// A bin is one half-life, or one day if that is longer.
int64_t GetTimeBinIndex(RowTime time, RowTime half_life);
// The rows are all in the bin of `newest_time`.
void AddTimeBinRows(uint64_t row_count, RowTime newest_time, RowTime half_life, TimeBins& bins);
void MergeTimeBins(const TimeBins& bins, TimeBins& sum);

struct LogEnd {
  RowTime time = 0;  // Of the newest row that is no outlier.
  uint64_t outlier_count = 0;
  std::vector<RowTime> outlier_times;  // The newest of each later bin, in ascending order.
  // The times around a gap at which the log may end as well.
  std::optional<std::pair<RowTime, RowTime>> ambiguous_gap;
};

// The log is followed from its 95th percentile until a gap that is over twice as long as any since
// its median. A nearly empty bin counts as a gap, since wrong clocks leave a few rows in every bin
// of a large log.
//
// Without `has_until`, a long gap before that percentile may be the end too. It is taken as such if
// it is very long, and a minority of the rows follows in fewer bins. Otherwise it is ambiguous.
LogEnd FindLogEnd(const TimeBins& bins, bool has_until);

// Throws kInvalidInput if `end` has an ambiguous_gap.
void RequireUnambiguousEnd(const LogEnd& end);

// Lists the bins of one day each that are within a year of the log's end, and sums the others.
DayCounts SummarizeDays(const TimeBins& day_bins, bool has_until);

// Returns a warning about the outliers of `end`, which must have one.
std::string DescribeTimeOutliers(const LogEnd& end);

}  // namespace dsgd::shuffle
