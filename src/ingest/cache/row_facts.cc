#include "ingest/cache/row_facts.h"

#include <algorithm>
#include <utility>

#include "base/proto.h"
#include "ingest/shuffle/time_histogram.h"
#include "io/content_evidence.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::TimeCell;

constexpr int64_t kUntimedCell = INT64_MIN;  // Plus is_validation.

// A bin is at least a day, so a day is in at most two.
int64_t GetCellKey(RowTime time, std::optional<RowTime> half_life, bool is_validation) {
  const int64_t day = GetTimeBinIndex(time, kMicrosecondsPerDay);
  const int64_t bin = half_life ? GetTimeBinIndex(time, *half_life) : 0;
  return day * 4 + (bin & 1) * 2 + (is_validation ? 1 : 0);
}

WindowRange ParseWindowRange(const RowFacts& facts) {
  if (!facts.has_window_range()) return {};
  const auto& range = facts.window_range();
  return {range.min_since(), range.max_until(), range.first_time(), range.last_time()};
}

void SetWindowRange(const WindowRange& range, RowFacts& facts) {
  auto& result = *facts.mutable_window_range();
  result.set_min_since(range.min_since);
  result.set_max_until(range.max_until);
  result.set_first_time(range.first_time);
  result.set_last_time(range.last_time);
}

}  // namespace

RowTime GetMicroseconds(RowFacts::TimeUnit unit) {
  return unit == RowFacts::SECOND ? 1'000'000 : unit == RowFacts::MILLISECOND ? 1000 : 1;
}

FactCollector::FactCollector(const PairRules& rules, bool is_validation_split, bool is_recorded)
    : half_life_(rules.half_life),
      is_validation_split_(is_validation_split),
      is_recorded_(is_recorded) {}

void FactCollector::AddBatch(const RatingBatch& batch) {
  HashSampledPairs(batch, pair_hashes_);
  const uint64_t key = HashCounter(
      0, (is_validation_split_ ? 1 : 0) + (batch.is_rating ? 2 : 0) + (batch.is_group ? 4 : 0));
  uint64_t digest = 0;
  for (size_t row = 0; row < batch.values.size(); ++row) {
    const uint64_t time = batch.times.empty() ? 0 : batch.times[row];
    digest +=
        HashCounter(key + pair_hashes_[row] + std::bit_cast<uint32_t>(batch.values[row]), time);
  }
  facts_.set_content_digest(facts_.content_digest() + digest);
  if (is_recorded_) MeasureWidths(batch);
  if (batch.is_group || batch.is_neutral || batch.values.empty()) return;
  if (!is_validation_split_) pair_sampler_.AddRows(pair_hashes_, batch.times);
  if (!batch.times.empty()) return AddTimes(batch.times, batch.is_validation);
  cells_[kUntimedCell + (batch.is_validation ? 1 : 0)].row_count += batch.values.size();
}

void FactCollector::AddTimes(std::span<const RowTime> times, bool is_validation) {
  const auto [first, last] = std::ranges::minmax(times);
  const int64_t key = GetCellKey(first, half_life_, is_validation);
  if (key == GetCellKey(last, half_life_, is_validation))
    return cells_[key].AddRows(times.size(), first, last);
  for (const RowTime time : times)
    cells_[GetCellKey(time, half_life_, is_validation)].AddRows(1, time, time);
}

void FactCollector::MeasureWidths(const RatingBatch& batch) {
  uint32_t value_bytes = facts_.value_bytes();
  for (const float value : batch.values)
    value_bytes = std::max(value_bytes, GetValueByteCount(value));
  facts_.set_value_bytes(value_bytes);
  RowTime previous_time = 0;
  for (const RowTime time : batch.times) {
    if (std::exchange(previous_time, time) == time) continue;
    while (time % GetMicroseconds(facts_.time_unit()) != 0)
      facts_.set_time_unit(static_cast<RowFacts::TimeUnit>(facts_.time_unit() + 1));
  }
}

RowFacts FactCollector::Finish(const SplitSummary& summary) {
  for (const auto& [key, cell] : cells_) {
    TimeCell& result = (*facts_.mutable_cells())[key];
    result.set_row_count(cell.row_count);
    result.set_is_validation((key & 1) != 0);
    if (key <= kUntimedCell + 1) continue;
    result.set_has_times(true);
    result.set_first_time(cell.first_time);
    result.set_last_time(cell.last_time);
  }
  const PairSample pair_sample = pair_sampler_.TakeSample();
  facts_.mutable_pair_sample()->Assign(pair_sample.begin(), pair_sample.end());
  facts_.set_skipped_row_count(summary.skipped_row_count);
  facts_.set_skip_reason(summary.first_skip_reason);
  facts_.set_has_string_users(summary.has_string_users);
  facts_.set_has_string_items(summary.has_string_items);
  facts_.set_has_float_users(summary.has_float_users);
  facts_.set_has_float_items(summary.has_float_items);
  *facts_.mutable_content_evidence() = ParseProto<ContentEvidence>(summary.content_evidence);
  facts_.set_depends_on_other_files(summary.depends_on_other_files);
  SetWindowRange(summary.window_range, facts_);
  return std::move(facts_);
}

void MergeCell(const TimeCell& cell, TimeCell& sum) {
  if (sum.row_count() == 0) return sum.CopyFrom(cell);
  sum.set_row_count(sum.row_count() + cell.row_count());
  sum.set_first_time(std::min(sum.first_time(), cell.first_time()));
  sum.set_last_time(std::max(sum.last_time(), cell.last_time()));
}

void MergeRowFacts(const RowFacts& facts, RowFacts& sum) {
  for (const auto& [key, cell] : facts.cells()) MergeCell(cell, (*sum.mutable_cells())[key]);
  sum.set_cell_pool(std::max(sum.cell_pool(), facts.cell_pool()));
  sum.set_time_unit(std::max(sum.time_unit(), facts.time_unit()));
  sum.set_value_bytes(std::max(sum.value_bytes(), facts.value_bytes()));
  MergeSplitFacts(facts, sum);
  sum.set_depends_on_other_files(sum.depends_on_other_files() || facts.depends_on_other_files());
  const WindowRange left = ParseWindowRange(facts);
  const WindowRange right = ParseWindowRange(sum);
  SetWindowRange(
      {std::max(left.min_since, right.min_since), std::min(left.max_until, right.max_until),
       std::min(left.first_time, right.first_time), std::max(left.last_time, right.last_time)},
      sum);
}

bool CanReuse(const RowFacts& facts, const TimeWindow& window, std::optional<RowTime> half_life) {
  const auto get_key = [&](RowTime time) {
    return GetCellKey(time, half_life, window.IsValidation(time));
  };
  return !facts.depends_on_other_files() && ParseWindowRange(facts).Contains(window) &&
         std::ranges::all_of(facts.cells(), [&](const auto& entry) {
           return entry.first == kPooledCell ||
                  get_key(entry.second.first_time()) == get_key(entry.second.last_time());
         });
}

RowFacts AdaptRowFacts(RowFacts facts, const PairRules& rules, const std::string& layout_location) {
  for (auto [key, cell] : std::exchange(*facts.mutable_cells(), {})) {
    int64_t new_key = key;
    if (cell.has_times() && key != kPooledCell) {
      cell.set_is_validation(cell.first_time() >= rules.validation_after);
      new_key = GetCellKey(cell.first_time(), rules.half_life, cell.is_validation());
    }
    MergeCell(cell, (*facts.mutable_cells())[new_key]);
  }
  ContentEvidence& evidence = *facts.mutable_content_evidence();
  for (auto [key, times] : std::exchange(*evidence.mutable_times_by_input(), {})) {
    times.set_location(layout_location);
    AddTimeEvidence(times, evidence);
  }
  return facts;
}

proto::ingest::Totals ComputeReadTotals(const RowFacts& facts, RowOrigin origin,
                                        const PairRules& rules, bool is_refit) {
  proto::ingest::Totals totals;
  MergeSplitFacts(facts, totals);
  RowTime first_validation_time = INT64_MAX;
  RowTime last_row_time = INT64_MIN;
  for (const auto& [key, cell] : facts.cells()) {
    if (key == kPooledCell) continue;
    const bool is_validation = origin.is_validation || cell.is_validation();
    const bool is_trained = is_refit || !is_validation;
    if (is_validation) {
      if (origin.is_validation) totals.set_has_validation_input_rows(true);
      totals.set_validation_row_count(totals.validation_row_count() + cell.row_count());
      first_validation_time =
          std::min(first_validation_time, cell.has_times() ? cell.first_time() : INT64_MIN);
    } else {
      totals.set_input_row_count(totals.input_row_count() + cell.row_count());
    }
    // Ratings without times are training rows of every job, so none can validate on them.
    if (is_trained && (cell.has_times() || !origin.is_rating))
      last_row_time = std::max(last_row_time, cell.has_times() ? cell.last_time() : INT64_MAX);
    if (!cell.has_times()) continue;
    if (!origin.is_validation) {
      AddTimeBinRows(
          cell.row_count(), cell.last_time(), kMicrosecondsPerDay,
          origin.is_rating ? *totals.mutable_rating_day_bins() : *totals.mutable_day_bins());
    }
    if (rules.half_life && is_trained) {
      AddTimeBinRows(cell.row_count(), cell.last_time(), *rules.half_life,
                     *totals.mutable_time_bins());
    }
  }
  totals.set_first_validation_time(first_validation_time);
  totals.set_last_row_time(last_row_time);
  if (origin.is_validation) {
    totals.mutable_content_evidence()->clear_unnamed_user_location();
    totals.clear_has_string_users();
    totals.clear_has_string_items();
  }
  return totals;
}

}  // namespace dsgd::shuffle
