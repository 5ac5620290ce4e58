#include "gate/input_checks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "gate/check_results.h"
#include "gate/empty_days.h"
#include "gate/pair_sample.h"

namespace dsgd {
namespace {

double ComputeShare(uint64_t part, uint64_t total) {
  return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(total, 1));
}

GateCheck CheckShrinkage(const QualityGate& gate, const DatasetSummary& dataset,
                         std::string_view side, uint64_t DatasetSummary::* field) {
  const GateCheck check{.name = fmt::format("{}_shrinkage", side),
                        .threshold = gate.limits.max_shrinkage};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const uint64_t count = dataset.*field;
  const uint64_t previous_count = gate.previous->metadata.dataset.*field;
  const double shrinkage =
      ComputeShare(previous_count - std::min(count, previous_count), previous_count);
  return DecideCheck(
      check, shrinkage,
      fmt::format("the input has {} {}s, {:.3g}% fewer than the {} of version {}, and "
                  "max_shrinkage is {}; if that is intended, pass --max-shrinkage 1",
                  count, side, 100 * shrinkage, previous_count, gate.previous->number,
                  check.threshold));
}

GateCheck CheckEmptyDays(const QualityGate& gate, const DatasetSummary& dataset, const char* name,
                         std::string_view input_name, DayCounts DatasetSummary::* field) {
  const GateCheck check{.name = name, .threshold = 0};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const DayCounts& previous_days = gate.previous->metadata.dataset.*field;
  if (previous_days.empty()) {
    return SkipCheck(check, fmt::format("version {} has no rows per day", gate.previous->number));
  }
  const std::vector<std::string> dates = FindEmptyDays(dataset.*field, previous_days, gate.window);
  return DecideCheck(
      check, static_cast<double>(dates.size()),
      fmt::format("the {} is empty, or nearly so, on {}, where version {} had a normal share of "
                  "its rows; if that is intended, pass --allow-empty-days",
                  input_name, fmt::join(dates, ", "), gate.previous->number));
}

// Returns the times of the previous version's rows that the job should have read. Without a start
// of the window, old rows may have expired: up to and including a part of the job's first day.
TimeWindow GetSharedWindow(const QualityGate& gate, const DatasetSummary& dataset) {
  TimeWindow window = gate.window;
  if (window.since != INT64_MIN || dataset.rows_per_day.contains(kEarlierDaysKey)) return window;
  const std::optional<RowTime> first_day = FindFirstNormalDay(dataset.rows_per_day);
  if (first_day && first_day > FindFirstNormalDay(gate.previous->metadata.dataset.rows_per_day))
    window.since = *first_day + kMicrosecondsPerDay;
  return window;
}

GateCheck CheckLostPairs(const QualityGate& gate, const DatasetSummary& dataset) {
  const GateCheck check{.name = "lost_pairs", .threshold = gate.limits.GetMaxLostPairs()};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const uint64_t version = gate.previous->number;
  const PairSample previous = DecodePairSample(gate.previous->metadata.dataset.pair_sample);
  if (previous.empty())
    return SkipCheck(check, fmt::format("version {} has no sample of its pairs", version));
  const auto [expected_count, lost_count] = ComparePairSamples(
      previous, DecodePairSample(dataset.pair_sample), GetSharedWindow(gate, dataset));
  if (expected_count == 0) {
    return FailUndecidedCheck(
        check, fmt::format("no sampled pair of version {} is from a whole day that this job reads, "
                           "so the input cannot be checked; if that is intended, pass "
                           "--max-lost-pairs 1",
                           version));
  }
  return DecideCheck(
      check, ComputeShare(lost_count, expected_count),
      fmt::format("the input lacks {} of {} sampled pairs of version {}, and max_lost_pairs is {}; "
                  "check it for missing rows and changed ids; if rows expire, {}raise "
                  "--max-lost-pairs",
                  lost_count, expected_count, version, check.threshold,
                  dataset.rows_per_day.empty() ? "pass --time-column or " : ""));
}

}  // namespace

void AddInputChecks(const QualityGate& gate, const DatasetSummary& dataset,
                    std::vector<GateCheck>& checks) {
  const QualityLimits& limits = gate.limits;
  if (!limits.allows_empty_days && !dataset.rows_per_day.empty()) {
    checks.push_back(
        CheckEmptyDays(gate, dataset, "empty_days", "input", &DatasetSummary::rows_per_day));
  }
  if (!limits.allows_empty_days && gate.has_timed_ratings) {
    checks.push_back(CheckEmptyDays(gate, dataset, "empty_rating_days", "--with-ratings input",
                                    &DatasetSummary::ratings_per_day));
  }
  checks.push_back(CheckShrinkage(gate, dataset, "user", &DatasetSummary::user_count));
  checks.push_back(CheckShrinkage(gate, dataset, "item", &DatasetSummary::item_count));
  if (limits.max_regression && limits.GetMaxLostPairs() < 1)
    checks.push_back(CheckLostPairs(gate, dataset));
}

}  // namespace dsgd
