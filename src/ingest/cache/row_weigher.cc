#include "ingest/cache/row_weigher.h"

#include <algorithm>

#include "model/objectives/objective.h"

namespace dsgd::shuffle {

RecordedRowWeigher::RecordedRowWeigher(const CachePlan& plan, const SnapshotHeader& header,
                                       const PairRules& rules, const TrainingOptions& options)
    : rules_(rules),
      is_refit_(options.refit),
      needs_weights_(GetTraits(options.objective).repeated_pairs != RepeatedPairs::kSum) {
  const RowFormat format(header);
  for (int index = 0; index < plan.partitions_size(); ++index) {
    const CachePlan::Partition& planned = plan.partitions(index);
    Partition& partition = partitions_.emplace_back();
    partition.series = planned.is_group() ? kGroupSeries
                                          : (planned.is_validation() ? kValidationSeries : 0) |
                                                (planned.is_rating() ? kRatingSeries : 0);
    partition.has_several_times = format.partitions[index].time_bytes > 0;
    const bool has_times =
        std::ranges::any_of(header.partitions(index).facts().cells(),
                            [](auto& entry) { return entry.second.has_times(); });
    partition.row_class = has_times
                              ? ClassifyRows(partition.series, format.partitions[index].first_time)
                              : RowClass{partition.series};
  }
}

RecordedRowWeigher::RowClass RecordedRowWeigher::ClassifyRows(ValueKind series,
                                                              RowTime time) const {
  const bool is_validation = (series & kValidationSeries) != 0 || time >= rules_.validation_after;
  const bool is_recent = !is_validation && rules_.recent_since && time >= *rules_.recent_since;
  RowClass result = {.value_kind = series | (is_validation ? kValidationSeries : 0) |
                                   (is_recent ? kRecentRow : kWholeRow),
                     .is_decayed = rules_.half_life && (is_refit_ || !is_validation),
                     .is_newest = rules_.newest_since && time >= *rules_.newest_since};
  if (result.is_decayed) result.weight = RowDecay(*rules_.half_life).ComputeWeight(time);
  return result;
}

void RecordedRowWeigher::AppendLoggedRows(std::span<const RecordedRow> rows,
                                          RowScratch<LoggedRow>& logged) const {
  LoggedRow* output = logged.Reserve(2 * rows.size() + 1);
  const uint32_t undecayed_mask = is_refit_ ? 0 : 1;  // The bit of a held-out pair.
  bool has_newest_row = false;
  for (const RecordedRow& row : rows) {
    const Partition& partition = partitions_[row.partition];
    if ((partition.series & kRatingSeries) != 0 && row.value == 0) {
      *output++ = {row.item, 0, kNeutralSeries};
      continue;
    }
    const RowClass row_class = partition.has_several_times
                                   ? ClassifyRows(partition.series, row.time)
                                   : partition.row_class;
    has_newest_row |= row_class.is_newest;
    const RowDecay::Weight weight =
        (row.item & undecayed_mask) != 0 ? RowDecay::Weight{0, 1} : row_class.weight;
    const ValueKind value_kind = row_class.value_kind | weight.series;
    if (needs_weights_ && row_class.is_decayed) {
      *output++ = {row.item, weight.Apply(row.value), value_kind | kValueSum};
      *output++ = {row.item, weight.Apply(1), value_kind | kWeightSum};
    } else {
      *output++ = {row.item, weight.Apply(row.value), value_kind};
    }
  }
  if (has_newest_row) *output++ = {0, 0, kNewestSeries};
  logged.Commit(output);
}

}  // namespace dsgd::shuffle
