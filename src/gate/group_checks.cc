// journal/design/user-groups.md has the measured false alarms.
#include "gate/group_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "gate/check_results.h"
#include "gate/metric_checks.h"

namespace dsgd {
namespace {

// The chance that noise fails one kind of check for any of a job's groups.
constexpr double kFalseAlarmRate = 0.002;
// The standard error of a metric is itself too uncertain on fewer users.
constexpr double kMinValidationUserCount = 30;

// Returns the standard errors that noise may explain, with Bonferroni's correction.
double GetNoiseMultiple(size_t group_count) {
  double multiple = 0;
  while (std::erfc(multiple / std::numbers::sqrt2) / 2 * static_cast<double>(group_count) >
         kFalseAlarmRate) {
    multiple += 1.0 / 16;
  }
  return multiple;
}

// `noise` is a share of the baseline, like `loss` and the threshold.
GateCheck DecideGroupCheck(GateCheck check, double noise, double loss, const std::string& message) {
  if (!(noise < 1)) return SkipCheck(check, kSmallGroupReason);
  check.threshold = std::max(check.threshold, noise);
  return DecideCheck(check, loss, message);
}

// Both counts vary like independent Poisson variables at most.
GateCheck CheckGroupCount(const QualityGate& gate, std::string name, double noise_multiple,
                          uint64_t count, double expected_count, const std::string& message) {
  return DecideGroupCheck({.name = std::move(name), .threshold = gate.limits.max_shrinkage},
                          noise_multiple * std::sqrt(2 / expected_count),
                          std::max(0.0, 1 - static_cast<double>(count) / expected_count), message);
}

double CountNewestUsers(const DatasetSummary& dataset) {
  double count = 0;
  for (const GroupCounts& group : dataset.groups)
    count += static_cast<double>(group.newest_user_count);
  return count;
}

GateCheck CheckGroupMetric(const QualityGate& gate, const GroupMetrics& group,
                           double noise_multiple) {
  const GateCheck check{.name = "metric_drop:" + group.name,
                        .threshold = std::max(kMaxMetricDrop, *gate.limits.max_regression)};
  const auto entry = gate.group_baselines.find(group.name);
  if (entry == gate.group_baselines.end())
    return SkipCheck(check, "no recent version with this job's validation method has the group");
  const GroupBaseline& baseline = entry->second;
  const auto user_count = static_cast<double>(group.validation_user_count);
  if (std::min(user_count, baseline.user_count) < kMinValidationUserCount)
    return SkipCheck(check, kSmallGroupReason);
  // The job's own standard error would shrink with a collapsed metric.
  const double standard_error =
      baseline.standard_error * std::sqrt(1 + baseline.user_count / user_count);
  const char* name = GetGatedMetricName(gate.options.objective);
  const double value = group.validation.at(name);
  return DecideGroupCheck(
      check, noise_multiple * standard_error / baseline.metric,
      ComputeRelativeLoss(gate.options.objective, value, baseline.metric),
      fmt::format("group {:?} has {} {:.4g} on {} users, and recent versions a median of {:.4g}; "
                  "check its newest rows",
                  group.name, name, value, group.validation_user_count, baseline.metric));
}

}  // namespace

void AddGroupCountChecks(const QualityGate& gate, const DatasetSummary& dataset,
                         std::vector<GateCheck>& checks) {
  if (dataset.groups.empty()) return;
  if (!gate.previous || gate.previous->metadata.dataset.groups.empty()) {
    checks.push_back(SkipCheck({.name = "groups", .threshold = gate.limits.max_shrinkage},
                               gate.previous
                                   ? fmt::format("version {} has no groups", gate.previous->number)
                                   : kNoVersionReason));
    return;
  }
  const uint64_t version = gate.previous->number;
  const DatasetSummary& previous = gate.previous->metadata.dataset;
  const double noise_multiple = GetNoiseMultiple(previous.groups.size());
  const double newest_count = CountNewestUsers(dataset);
  const double previous_newest_count = CountNewestUsers(previous);
  for (const GroupCounts& before : previous.groups) {
    const auto match = std::ranges::find(dataset.groups, before.name, &GroupCounts::name);
    const GroupCounts group = match == dataset.groups.end() ? GroupCounts() : *match;
    checks.push_back(CheckGroupCount(
        gate, "user_shrinkage:" + before.name, noise_multiple, group.user_count,
        static_cast<double>(before.user_count),
        fmt::format("group {:?} has {} users, and had {} in version {}; if that is intended, pass "
                    "--max-shrinkage 1",
                    before.name, group.user_count, before.user_count, version)));
    if (gate.limits.allows_empty_days || newest_count == 0) continue;
    GateCheck newest{.name = "newest_users:" + before.name};
    if (previous_newest_count == 0) {
      newest.threshold = gate.limits.max_shrinkage;
      checks.push_back(SkipCheck(newest, fmt::format("version {} has no newest day", version)));
      continue;
    }
    // A day on which all groups are less active is no fault of one.
    const double expected_count = static_cast<double>(before.newest_user_count) *
                                  std::min(1.0, newest_count / previous_newest_count);
    checks.push_back(CheckGroupCount(
        gate, newest.name, noise_multiple, group.newest_user_count, expected_count,
        fmt::format("group {:?} has {} users on the newest day, and had {} in version {}; if that "
                    "is intended, pass --allow-empty-days",
                    before.name, group.newest_user_count, before.newest_user_count, version)));
  }
}

void AddGroupMetricChecks(const QualityGate& gate, const TrainingProgress& progress,
                          std::vector<GateCheck>& checks) {
  // Without groups in the previous version, the check "groups" has been skipped.
  if (!gate.limits.max_regression || !gate.previous ||
      (gate.group_baselines.empty() && gate.previous->metadata.dataset.groups.empty())) {
    return;
  }
  const double noise_multiple = GetNoiseMultiple(progress.report.groups.size());
  for (const GroupMetrics& group : progress.report.groups)
    checks.push_back(CheckGroupMetric(gate, group, noise_multiple));
}

}  // namespace dsgd
