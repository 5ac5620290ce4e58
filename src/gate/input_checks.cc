#include "gate/input_checks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "gate/check_results.h"
#include "gate/empty_days.h"
#include "gate/metric_checks.h"
#include "gate/pair_sample.h"

namespace dsgd {
namespace {

// Fewer sampled pairs say too little about the share of lost ones.
constexpr size_t kMinOlderPairCount = 100;
// A repair of more days improves the model by more than the noise, and a faulty backfill does not.
constexpr size_t kMaxUnprovenRepairDays = 3;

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
  const std::vector<std::string> dates = FindEmptyDays(
      dataset.*field, previous_days, gate.window, GetVersionWindow(gate.previous->metadata).until);
  return DecideCheck(
      check, static_cast<double>(dates.size()),
      fmt::format(
          "the {} is empty, or nearly so, on {}, where the days of version {} predict a normal "
          "share of its rows; if that is intended, pass --allow-empty-days",
          input_name, fmt::join(dates, ", "), gate.previous->number));
}

GateCheck CheckWindowEnd(const QualityGate& gate) {
  const GateCheck check{.name = "window_end", .threshold = 0};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const ModelMetadata& previous = gate.previous->metadata;
  std::optional<RowTime> last_time = FindLastDay(previous.dataset.rows_per_day);
  if (!last_time)
    return SkipCheck(check, fmt::format("version {} has no rows per day", gate.previous->number));
  // A time after the last day is that of a wrong clock.
  last_time = std::clamp(previous.dataset.last_row_time.value_or(*last_time), *last_time,
                         *last_time + kMicrosecondsPerDay - 1);
  const RowTime cut_time = std::max<RowTime>(*last_time + 1 - gate.window.until, 0);
  return DecideCheck(check, std::ceil(static_cast<double>(cut_time) / kMicrosecondsPerDay),
                     fmt::format("version {} has rows from after this job's --until, so it is the "
                                 "more recent model",
                                 gate.previous->number));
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

GateCheck CheckLostPairs(const QualityGate& gate, const DatasetSummary& dataset,
                         bool is_model_worse) {
  const GateCheck check{.name = "lost_pairs", .threshold = gate.limits.GetMaxLostPairs()};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const uint64_t version = gate.previous->number;
  const PairSample previous = DecodePairSample(gate.previous->metadata.dataset.pair_sample);
  if (previous.empty())
    return SkipCheck(check, fmt::format("version {} has no sample of its pairs", version));
  const PairSample current = DecodePairSample(dataset.pair_sample);
  const TimeWindow window = GetSharedWindow(gate, dataset);
  // A repair replaces the pairs of recent days, but loses no rows and few older pairs. The checks
  // of the held-out rows judge the new pairs.
  PairOverlap overlap = ComparePairSamples(
      previous, current, window,
      ListCompleteRecentDays(dataset.rows_per_day, gate.previous->metadata.dataset.rows_per_day,
                             window, is_model_worse ? kMaxUnprovenRepairDays : SIZE_MAX));
  if (ComputeShare(overlap.lost_count, overlap.expected_count) > check.threshold / 2 ||
      overlap.expected_count < kMinOlderPairCount)
    overlap = ComparePairSamples(previous, current, window);
  const auto [expected_count, lost_count] = overlap;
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

// Both counts vary like independent Poisson variables at most.
GateCheck CheckGroupCount(const QualityGate& gate, std::string name, double noise_multiple,
                          double count, double expected_count, const std::string& message) {
  const double noise = noise_multiple * std::sqrt(2 / expected_count);
  GateCheck check{.name = std::move(name), .threshold = gate.limits.max_shrinkage};
  if (!(noise < 1)) return SkipCheck(check, kSmallGroupReason);
  check.threshold = std::max(check.threshold, noise);
  return DecideCheck(check, std::max(0.0, 1 - count / expected_count), message);
}

// Checks the users of each group of the previous version, and those of the newest day.
void AddGroupCountChecks(const QualityGate& gate, const DatasetSummary& dataset,
                         std::vector<GateCheck>& checks) {
  if (!gate.previous || gate.previous->metadata.dataset.groups.empty()) {
    checks.push_back(SkipCheck({.name = "groups", .threshold = gate.limits.max_shrinkage},
                               gate.previous
                                   ? fmt::format("version {} has no groups", gate.previous->number)
                                   : kNoVersionReason));
    return;
  }
  const std::vector<GroupCounts>& previous_groups = gate.previous->metadata.dataset.groups;
  const double noise_multiple = GetNoiseMultiple(previous_groups.size());
  const VersionRecord job = VersionRecord::Create(gate.options, gate.window, dataset, {});
  VersionRecord baseline = ComputeBaseline(gate.history, job.method);
  const std::optional<double> total_count = job.all_users.newest_user_count;
  const std::optional<double> usual_total_count = baseline.all_users.newest_user_count;
  for (const GroupCounts& before : previous_groups) {
    const auto match = std::ranges::find(dataset.groups, before.name, &GroupCounts::name);
    const GroupCounts group = match == dataset.groups.end() ? GroupCounts() : *match;
    checks.push_back(CheckGroupCount(
        gate, "user_shrinkage:" + before.name, noise_multiple,
        static_cast<double>(group.user_count),
        std::min(static_cast<double>(before.user_count),
                 baseline.groups[before.name].trained_user_count.value_or(0)),
        fmt::format("group {:?} has {} users, and had {} in version {}; if that is intended, pass "
                    "--max-shrinkage 1",
                    before.name, group.user_count, before.user_count, gate.previous->number)));
    if (gate.limits.allows_empty_days || !total_count) continue;
    const std::string name = "newest_users:" + before.name;
    if (!usual_total_count) {
      checks.push_back(SkipCheck({.name = name, .threshold = gate.limits.max_shrinkage},
                                 "no recent version has a newest day"));
      continue;
    }
    // A day on which all groups are less active is no fault of one.
    const double usual_count = baseline.groups[before.name].newest_user_count.value_or(0);
    checks.push_back(CheckGroupCount(
        gate, name, noise_multiple, static_cast<double>(group.newest_user_count),
        usual_count * std::min(1.0, *total_count / *usual_total_count),
        fmt::format("group {:?} has {} users on the newest day, instead of about {}; if that is "
                    "intended, pass --allow-empty-days",
                    before.name, group.newest_user_count, usual_count)));
  }
}

}  // namespace

void AddInputChecks(const QualityGate& gate, const DatasetSummary& dataset, bool is_model_worse,
                    std::vector<GateCheck>& checks) {
  const QualityLimits& limits = gate.limits;
  if (gate.window.until != INT64_MAX) checks.push_back(CheckWindowEnd(gate));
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
    checks.push_back(CheckLostPairs(gate, dataset, is_model_worse));
  if (!dataset.groups.empty()) AddGroupCountChecks(gate, dataset, checks);
}

}  // namespace dsgd
