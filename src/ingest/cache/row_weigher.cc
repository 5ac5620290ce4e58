#include "ingest/cache/row_weigher.h"

#include <algorithm>
#include <bit>
#include <cfloat>
#include <map>

#include "model/objectives/objective.h"

namespace dsgd::shuffle {

RecordedRowWeigher::RecordedRowWeigher(const CachePlan& plan, const SnapshotHeader& header,
                                       const PairRules& rules, const TrainingOptions& options)
    : rules_(rules),
      is_refit_(options.refit),
      needs_weights_(GetTraits(options.objective).repeated_pairs != RepeatedPairs::kSum) {
  const RowFormat format(header);
  std::map<ValueKind, uint64_t> row_counts = {{kTrainingSeries, 0}};  // By series.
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
    for (const auto& [key, cell] : header.partitions(index).facts().cells()) {
      const RowClass row_class =
          has_times ? ClassifyRows(partition.series, cell.first_time()) : partition.row_class;
      if ((row_class.value_kind & ~kTermMask) == kTrainingSeries)
        row_counts[row_class.weight.series] += cell.row_count();
    }
  }
  plain_series_ =
      std::ranges::max_element(row_counts, {}, [](auto& entry) { return entry.second; })->first;
  for (const Partition& partition : partitions_) {
    const double value = unit_sums_.emplace_back(GetRowSums(partition.row_class, 1)).value;
    if (value > 0) min_unit_value_ = std::min(min_unit_value_, value);
  }
}

RecordedRowWeigher::RowClass RecordedRowWeigher::ClassifyRows(ValueKind series,
                                                              RowTime time) const {
  const bool is_validation = (series & kValidationSeries) != 0 || time >= rules_.validation_after;
  series |= is_validation ? kValidationSeries : 0;
  RowClass result = {.value_kind = series | GetAgeTerm(rules_, series, time),
                     .is_decayed = rules_.half_life && (is_refit_ || !is_validation),
                     .is_newest = rules_.newest_since && time >= *rules_.newest_since};
  if (result.is_decayed) result.weight = RowDecay(*rules_.half_life).ComputeWeight(time);
  return result;
}

[[gnu::always_inline]] inline std::optional<RecordedRowWeigher::RowClass>
RecordedRowWeigher::ClassifyRow(const PairRows& pairs, size_t row) const {
  const Partition& partition = partitions_[pairs.partitions[row]];
  if ((partition.series & kRatingSeries) != 0 && pairs.values[row] == 0) return std::nullopt;
  return partition.has_several_times ? ClassifyRows(partition.series, pairs.times[row])
                                     : partition.row_class;
}

RecordedRowWeigher::RowSums RecordedRowWeigher::GetRowSums(const std::optional<RowClass>& row_class,
                                                           float value) const {
  if (!row_class) return {0, RowSums::kOtherRow};
  const ValueKind kind = row_class->value_kind | row_class->weight.series;
  const uint64_t counts = row_class->is_newest ? RowSums::kNewestRow : 0;
  if ((kind & ~kTermMask) != plain_series_) return {0, counts + RowSums::kOtherRow};
  return {row_class->weight.Apply(value),
          counts + ((kind & kTermMask) == kWholeRow ? RowSums::kOldRow : 0) +
              ((kind & kTermMask) != kLatestRow ? RowSums::kEarlierRow : 0)};
}

[[gnu::always_inline]] inline bool RecordedRowWeigher::AppendRow(const PairRows& pairs,
                                                                 uint32_t item, size_t row,
                                                                 LoggedRow*& output) const {
  const auto append = [&](const RowClass& row_class, float input_value) {
    const bool is_undecayed = !is_refit_ && item % 2 != 0;  // It is held out.
    const RowDecay::Weight weight = is_undecayed ? RowDecay::Weight{0, 1} : row_class.weight;
    const ValueKind value_kind = row_class.value_kind | weight.series;
    const float value = weight.Apply(input_value);
    if (needs_weights_ && row_class.is_decayed) {
      *output++ = {item, value, value_kind | kValueSum};
      *output++ = {item, weight.Apply(1), value_kind | kWeightSum};
    } else {
      *output++ = {item, value, value_kind};
    }
    return row_class.is_newest;
  };
  if (!pairs.has_details) return append(partitions_[pairs.partitions[row]].row_class, 1);
  if (const std::optional<RowClass> row_class = ClassifyRow(pairs, row))
    return append(*row_class, pairs.values[row]);
  *output++ = {item, 0, kNeutralSeries};
  return false;
}

[[gnu::always_inline]] inline bool RecordedRowWeigher::AppendPairRows(const PairRows& pairs,
                                                                      size_t pair,
                                                                      LoggedRow*& output) const {
  bool has_newest_row = false;
  for (size_t row = pairs.offsets[pair], end = pairs.offsets[pair + 1]; row < end; ++row)
    has_newest_row |= AppendRow(pairs, pairs.items[pair], row, output);
  return has_newest_row;
}

[[gnu::always_inline]] inline void RecordedRowWeigher::AppendSummedPairRows(
    const PairRows& pairs, size_t pair, LoggedRow*& output) const {
  const uint32_t item = pairs.items[pair];
  const size_t first_row = pairs.offsets[pair];
  size_t row = pairs.offsets[pair + 1];
  const RowSums* const prefix_sums = prefix_sums_.data();
  double sum = prefix_sums[row].value - prefix_sums[first_row].value;
  if ((!is_refit_ && item % 2 != 0) || std::abs(sum) > FLT_MAX) [[unlikely]] {
    AppendPairRows(pairs, pair, output);
    return;
  }
  const uint64_t counts = prefix_sums[row].counts - prefix_sums[first_row].counts;
  const auto count_other_rows = [&](size_t end) {
    return static_cast<uint16_t>((prefix_sums[end].counts - prefix_sums[first_row].counts) /
                                 RowSums::kOtherRow);
  };
  if (count_other_rows(row) < row - first_row) {
    // The sum of n floats has at most n parts.
    const ValueKind value_kind = plain_series_ | (~RowSums::GetInvertedAge(counts) & kTermMask);
    do {
      const auto part = static_cast<float>(sum);
      *output++ = {item, part, value_kind};
      sum -= part;
    } while (sum != 0);
  }
  // The other rows are mostly the newest ones, which are last.
  for (; count_other_rows(row) > 0; --row) {
    if (count_other_rows(row - 1) != count_other_rows(row)) AppendRow(pairs, item, row - 1, output);
  }
}

void RecordedRowWeigher::AppendLoggedRows(const PairRows& pairs,
                                          RowScratch<LoggedRow>& logged) const {
  LoggedRow* output = logged.Reserve(2 * pairs.GetRowCount() + 1);
  bool has_newest_row = false;
  for (size_t pair = 0; pair < pairs.pair_count; ++pair)
    has_newest_row |= AppendPairRows(pairs, pair, output);
  if (has_newest_row) *output++ = {0, 0, kNewestSeries};
  logged.Commit(output);
}

// Every value is a multiple of 2^-24 of the smallest one's power of two, and a double has 53 bits.
bool RecordedRowWeigher::ComputePrefixSums(const PairRows& pairs) {
  const size_t row_count = pairs.GetRowCount();
  RowSums* const prefix_sums = prefix_sums_.data();
  RowSums sums;
  if (!pairs.has_details) {
    const RowSums* const unit_sums = unit_sums_.data();
    const uint16_t* const partitions = pairs.partitions.data();
#pragma GCC unroll 4
    for (size_t row = 0; row < row_count; ++row) {
      const RowSums& added = unit_sums[partitions[row]];
      sums = prefix_sums[row + 1] = {sums.value + added.value, sums.counts + added.counts};
    }
    return sums.value < min_unit_value_ * 0x1p29;
  }
  double min_magnitude = HUGE_VAL;
  double magnitude_sum = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const RowSums added = GetRowSums(ClassifyRow(pairs, row), pairs.values[row]);
    sums = prefix_sums[row + 1] = {sums.value + added.value, sums.counts + added.counts};
    magnitude_sum += std::abs(added.value);
    min_magnitude = std::min(min_magnitude, added.value == 0 ? HUGE_VAL : std::abs(added.value));
  }
  return magnitude_sum < min_magnitude * 0x1p29;
}

PlainPairs RecordedRowWeigher::SumPlainPairs(const PairRows& pairs,
                                             RowScratch<LoggedRow>& other_rows) {
  const size_t row_count = pairs.GetRowCount();
  if (prefix_sums_.size() <= row_count) {
    prefix_sums_.resize(row_count + 1);
    plain_pairs_.resize(row_count);
    other_indices_.resize(row_count + 1);
  }
  if (!ComputePrefixSums(pairs)) {
    AppendLoggedRows(pairs, other_rows);
    return {};
  }
  const RowSums* const prefix_sums = prefix_sums_.data();
  const uint32_t* const offsets = pairs.offsets.data();
  const uint32_t* const items = pairs.items.data();
  PlainPair* const plain_pairs = plain_pairs_.data();
  uint32_t* const other_indices = other_indices_.data();
  size_t other_count = 0;
  // The bits of magnitudes are ordered like their values.
  uint64_t largest_bits = 0;
  uint32_t largest = 0;
  RowSums first;
  PlainPair* plain_pair = plain_pairs;
  const uint32_t pair_count = pairs.pair_count;
  for (uint32_t pair = 0; pair < pair_count; ++pair) {
    const RowSums end = prefix_sums[offsets[pair + 1]];
    const double sum = end.value - first.value;
    const uint64_t counts = end.counts - first.counts;
    first = end;
    const uint64_t is_other =
        (static_cast<uint32_t>(counts) >= RowSums::kOtherRow ? 1 : 0) | items[pair] % 2;
    *plain_pair = {sum, items[pair], RowSums::GetInvertedAge(counts)};
    other_indices[other_count] = pair;
    // The lowest bit makes a plain pair whose sum is 0 exceed the other pairs.
    const uint64_t bits = (std::bit_cast<uint64_t>(sum) << 1 | 1) & (is_other - 1);
    largest = bits > largest_bits ? pair : largest;
    largest_bits = std::max(largest_bits, bits);
    plain_pair += 1 - is_other;
    other_count += is_other;
  }
  if (plain_pair != plain_pairs) {
    const size_t earlier_other_count = std::ranges::count_if(
        std::span(other_indices, other_count), [&](uint32_t pair) { return pair < largest; });
    plain_pairs[largest - earlier_other_count] = *--plain_pair;
    other_indices[other_count++] = largest;
  }
  LoggedRow* output = other_rows.Reserve(row_count + 1);
  for (const uint32_t pair : std::span(other_indices, other_count))
    AppendSummedPairRows(pairs, pair, output);
  if (first.counts >= RowSums::kNewestRow) *output++ = {0, 0, kNewestSeries};
  other_rows.Commit(output);
  return {plain_series_, {plain_pairs, plain_pair}};
}

}  // namespace dsgd::shuffle
