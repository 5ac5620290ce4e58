// journal/design/quality-gate.md has the measured false alarms.
#include "gate/history_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string>

#include "gate/check_results.h"
#include "gate/empty_days.h"
#include "gate/metric_checks.h"
#include "gate/turnover_check.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

constexpr double kMinUserCount = 30;  // The noise is itself too uncertain on fewer.
// No release or launch takes the known pairs of all users below this share of their usual share.
constexpr double kMinKnownShareRatio = 0.4;
constexpr double kMinRepeatRatio = 0.1;  // Rarer repeats may be those of a few items or users.
// An RMSE is mostly the ratings' own noise, so it moves less than a recall.
constexpr double kMaxErrorRise = 0.1;
// The version's metric as a share of that of a sampled holdout, unless the history has one.
constexpr double kDefaultVersionShare = 0.9;
// What a day of age costs a version's metric, besides the turnover of the items.
constexpr double kDailyDrift = 0.01;
// The version is scored on the items that it has, so only those that have lost their audience cost.
constexpr double kMetricTurnoverExponent = 0.25;
constexpr const char* kNoHistoryReason =
    "no recent version with this validation method has the data";
constexpr const char* kAdvice = "check the newest rows of the input";

class HistoryChecker {
 public:
  HistoryChecker(const QualityGate& gate, const DatasetSummary& dataset,
                 const VersionRecord& baseline)
      : gate_(gate),
        objective_(gate.options.objective),
        is_ranked_(IsValidatedByRanking(objective_)),
        holds_out_later_rows_(baseline.method.holds_out_later_rows),
        version_share_(dataset.holdout_user_fraction > 0
                           ? baseline.previous_version_share.value_or(kDefaultVersionShare)
                           : 1),
        activity_(ComputeHeldOutActivity(dataset.rows_per_day, gate.window)),
        age_days_(ComputeAgeDays(gate, dataset)),
        turnover_(gate) {}

  void AddChecks(Slice slice, std::vector<GateCheck>& checks) const {
    const Excess arrived = turnover_.MeasureArrivals(slice);
    if (is_ranked_ && !arrived.IsSignificant()) ApplyHits(slice);
    checks.push_back(CheckMetricDrop(slice));
    if (holds_out_later_rows_ && slice.job.known_pair_share)
      checks.push_back(CheckUnknownRows(slice, arrived));
    std::optional<GateCheck> newest_rows = CheckRepeatedPairs(slice);
    if ((holds_out_later_rows_ || !is_ranked_) && slice.version.user_count > 0) {
      const GateCheck check = CheckVersionMetric(slice);
      if (!newest_rows || (check.value && !(*check.value / check.threshold <=
                                            *newest_rows->value / newest_rows->threshold)))
        newest_rows = check;
    }
    if (newest_rows) checks.push_back(*newest_rows);
  }

 private:
  // Returns by how many days the version is further from the held-out rows than on a regular night.
  static double ComputeAgeDays(const QualityGate& gate, const DatasetSummary& dataset) {
    const double extra_days = std::max(CountHeldOutDays(gate.window) - 1, 0.0) / 2;
    if (!gate.previous || !dataset.first_validation_time) return extra_days;
    const std::optional<RowTime> version_end = gate.previous->metadata.dataset.last_row_time;
    if (!version_end || *version_end >= *dataset.first_validation_time) return extra_days;
    const int64_t day_count =
        (*dataset.first_validation_time - *version_end - 1) / kMicrosecondsPerDay;
    return extra_days + static_cast<double>(day_count);
  }

  // Returns the share of the held-out pairs that the version's age leaves it of those that it would
  // know on a regular night.
  double ComputeRetention(const Slice& slice, double turnover_exponent = 1) const {
    return std::pow(std::pow(slice.baseline.known_pair_share.value_or(1), turnover_exponent) *
                        (1 - kDailyDrift),
                    age_days_);
  }

  // `metric` is of `user_count` users, and should be `expected`, which is derived from the
  // baseline.
  GateCheck CompareMetric(const Slice& slice, const char* name, double metric, double user_count,
                          double expected, const std::string& message) const {
    const double baseline_count = slice.baseline.user_count.value_or(user_count);
    const double median_count =
        baseline_count * std::max(1.0, static_cast<double>(gate_.history.size()) / 2);
    const double noise = slice.noise_multiple / kSignificantStandardErrors *
                         std::hypot(BoundMetricNoise(objective_, expected, ToCount(user_count)),
                                    BoundMetricNoise(objective_, expected, ToCount(median_count)));
    const GateCheck check{.name = name + slice.name_suffix,
                          .threshold = std::max({is_ranked_ ? kMaxMetricDrop : kMaxErrorRise,
                                                 *gate_.limits.max_regression, noise})};
    const bool is_group = !slice.name_suffix.empty();
    if ((is_group && std::min(baseline_count, 4 * user_count) < kMinUserCount) ||
        (is_ranked_ && noise >= 1)) {
      return SkipCheck(check, kSmallGroupReason);
    }
    return DecideCheck(
        check, ComputeRelativeLoss(objective_, metric, expected),
        fmt::format("{} {} {:.4g} for {} instead of about {:.4g}; {}", message,
                    GetRecordedMetricName(objective_), metric, slice.subject, expected, kAdvice));
  }

  static uint64_t ToCount(double count) { return static_cast<uint64_t>(count); }

  GateCheck CheckMetricDrop(const Slice& slice) const {
    const GateCheck check{.name = "metric_drop" + slice.name_suffix, .threshold = kMaxMetricDrop};
    if (!gate_.previous) return SkipCheck(check, kNoVersionReason);
    if (!slice.baseline.metric) return SkipCheck(check, kNoHistoryReason);
    const double user_count = slice.job.user_count.value_or(0);
    const double usual_count = slice.baseline.user_count.value_or(user_count);
    if (!slice.job.metric || user_count <= kMaxEmptyDayShare * usual_count) {
      if (usual_count < kMinUserCount) return SkipCheck(check, kSmallGroupReason);
      // These options accept that rows are missing, but not that they are unknown.
      if (gate_.limits.allows_empty_days || gate_.limits.max_shrinkage >= 1)
        return SkipCheck(check, "the job allows missing rows");
      return FailUndecidedCheck(
          check,
          fmt::format("only {} users have usable validation rows among {}, instead of about {}; {}",
                      user_count, slice.subject, usual_count, kAdvice));
    }
    const double sample_size = std::max(user_count, usual_count / 4);
    return CompareMetric(slice, "metric_drop", *slice.job.metric, sample_size,
                         *slice.baseline.metric, "the job has");
  }

  // Relaxes the baseline if a hit ends, since it has made its days easy to predict. Exchanged ids
  // keep the top share. A rise excuses nothing: a few wrong ids look like an album.
  static void ApplyHits(Slice& slice) {
    SliceRecord& baseline = slice.baseline;
    if (!slice.job.top_pair_share || !baseline.top_pair_share) return;
    const double share = *slice.job.top_pair_share;
    const double usual_share = *baseline.top_pair_share;
    if (share >= (1 - kMaxMetricDrop) * usual_share) return;
    const double factor = share / usual_share;
    if (baseline.metric) *baseline.metric *= factor;
    // Exchanged users dilute a small top share, which is no sign of a hit that had many repeats.
    constexpr double kMaxRepeatsPerHitPair = 5;
    if (baseline.repeat_ratio)
      *baseline.repeat_ratio *= std::max(factor, 1 - kMaxRepeatsPerHitPair * (usual_share - share));
  }

  // A release or a launch adds unknown pairs, and a holiday removes known ones. Only wrong ids turn
  // the ones into the others. Pairs count as unknown if the version lacks their item, since the job
  // may have learned a wrong id from the days that were refused.
  GateCheck CheckUnknownRows(const Slice& slice, const Excess& arrived) const {
    GateCheck check{.name = "unknown_rows" + slice.name_suffix, .threshold = kMaxMetricDrop};
    if (!gate_.previous) return SkipCheck(check, kNoVersionReason);
    const SliceRecord& baseline = slice.baseline;
    if (!baseline.user_count) return SkipCheck(check, kNoHistoryReason);
    if (*baseline.user_count < kMinUserCount) return SkipCheck(check, kSmallGroupReason);
    if (const auto failure = turnover_.FindReplacedItems(slice, arrived, check.name))
      return *failure;
    if (!baseline.known_pair_share || !baseline.known_pair_rate)
      return SkipCheck(check, kNoHistoryReason);
    check.threshold =
        std::max(check.threshold, slice.noise_multiple / std::sqrt(*baseline.user_count));
    // The prior of kMinUserCount pairs matters if few of the slice's users are compared.
    const double version_share =
        (static_cast<double>(slice.version.known_pair_count) + kMinUserCount) /
        (static_cast<double>(slice.version.pair_count) + kMinUserCount);
    const double share = version_share * slice.job.known_pair_share.value_or(1);
    const double rate = version_share * slice.job.known_pair_rate.value_or(0) / activity_;
    double kept_share = share / *baseline.known_pair_share;
    if (!slice.name_suffix.empty() || kept_share >= kMinKnownShareRatio * ComputeRetention(slice))
      kept_share = std::max(kept_share, rate / *baseline.known_pair_rate);
    return DecideCheck(
        check, std::max(0.0, 1 - kept_share / ComputeRetention(slice)),
        fmt::format("version {} lacks the user or item of {:.3g}% of the held-out pairs of {}, "
                    "instead of about {:.3g}%; check the ids in the newest rows of the input",
                    gate_.previous->number, 100 * (1 - share), slice.subject,
                    100 * (1 - *baseline.known_pair_share * ComputeRetention(slice))));
  }

  // Exchanged ids turn repeated pairs into new ones. Unlike a recall, those are counted for all
  // users.
  std::optional<GateCheck> CheckRepeatedPairs(const Slice& slice) const {
    const SliceRecord& baseline = slice.baseline;
    if (!is_ranked_ || !slice.job.repeat_ratio ||
        baseline.repeat_ratio.value_or(0) < kMinRepeatRatio ||
        baseline.user_count.value_or(0) < kMinUserCount ||
        baseline.known_pair_rate.value_or(0) == 0) {
      return std::nullopt;
    }
    // A pair that is repeated on several held-out days counts once.
    const double expected =
        *baseline.repeat_ratio * std::pow(std::max(1.0, CountHeldOutDays(gate_.window)), -0.25);
    const double rate_ratio =
        slice.job.known_pair_rate.value_or(0) / activity_ / *baseline.known_pair_rate;
    const double user_count = std::min(1.0, expected) *
                              std::max(static_cast<double>(slice.counts.user_count), kMinUserCount);
    return DecideCheck(
        {.name = "newest_rows" + slice.name_suffix,
         .threshold = std::max({kMaxMetricDrop, *gate_.limits.max_regression,
                                slice.noise_multiple * std::sqrt(2 / user_count)})},
        1 - *slice.job.repeat_ratio / expected * std::max(1.0, rate_ratio),
        fmt::format("{} repeat {:.3g} pairs per new held-out pair instead of about {:.3g}; {}",
                    slice.subject, *slice.job.repeat_ratio, expected, kAdvice));
  }

  // A job learns exchanged ids from the days that were refused, and with a sampled holdout from the
  // other users, so its own metric may not drop. The version has never seen them, so its metric
  // does. It also shows ratings on a reversed or shifted scale, with any holdout.
  GateCheck CheckVersionMetric(const Slice& slice) const {
    std::optional<double> expected = slice.baseline.metric;
    // A version without a record should at least predict as well as its mean.
    if (!expected && !is_ranked_ && slice.name_suffix.empty())
      expected =
          std::max(slice.job.metric.value_or(0), gate_.previous->metadata.dataset.value_stddev);
    if (!expected)
      return SkipCheck({.name = "newest_rows" + slice.name_suffix, .threshold = kMaxMetricDrop},
                       kNoHistoryReason);
    *expected *= is_ranked_ ? version_share_ * ComputeRetention(slice, kMetricTurnoverExponent)
                            : 1 / ComputeRetention(slice, 0);
    return CompareMetric(
        slice, "newest_rows", slice.version.metric, static_cast<double>(slice.version.user_count),
        *expected,
        fmt::format("on this job's validation rows, version {} has", gate_.previous->number));
  }

  const QualityGate& gate_;
  const Objective objective_;
  const bool is_ranked_;
  const bool holds_out_later_rows_;
  const double version_share_;
  const double activity_;
  const double age_days_;
  const TurnoverChecker turnover_;
};

// The history has no trends, since their exponent changes. A job counts with them where they help,
// since that model is served, and since it misses a recent hit without them.
void ApplyTrends(const TrainingProgress& progress, VersionRecord& job) {
  const char* name = GetRecordedMetricName(job.method.objective);
  const auto raise_metric = [&](const Metrics& metrics, SliceRecord& slice) {
    if (slice.metric && metrics.contains(name))
      slice.metric = std::max(*slice.metric, metrics.at(name));
  };
  raise_metric(progress.validation, job.all_users);
  for (const GroupMetrics& group : progress.report.groups)
    raise_metric(group.validation, job.groups[group.name]);
}

// Relaxes the metric of all users to that of the job's mix of groups, which a launch changes.
void ApplyGroupMix(const DatasetSummary& dataset, const VersionRecord& job,
                   VersionRecord& baseline) {
  std::optional<double>& metric = baseline.all_users.metric;
  if (!metric || dataset.held_out.user_count == 0) return;
  double change = 0;
  for (const GroupCounts& group : dataset.groups) {
    const double expected = baseline.groups[group.name].metric.value_or(
        job.groups.at(group.name).metric.value_or(*metric));
    change += (expected - *metric) * static_cast<double>(group.held_out.user_count) /
              static_cast<double>(dataset.held_out.user_count);
  }
  if (ComputeRelativeLoss(job.method.objective, *metric + change, *metric) > 0) *metric += change;
}

// The users of a group that the model has not had are unknown because of its launch.
void ExcludeLaunchedGroups(const DatasetSummary& dataset, VersionRecord& baseline,
                           VersionRecord& job) {
  uint64_t count = dataset.held_out.known_pair_count + dataset.held_out.unknown_pair_count;
  for (const GroupCounts& group : dataset.groups) {
    if (baseline.groups[group.name].trained_user_count.value_or(0) == 0)
      count -= group.held_out.unknown_pair_count;
  }
  if (dataset.held_out.known_pair_count == 0) return;
  job.all_users.known_pair_share =
      static_cast<double>(dataset.held_out.known_pair_count) / static_cast<double>(count);
}

}  // namespace

void AddHistoryChecks(const QualityGate& gate, const DatasetSummary& dataset,
                      const TrainingProgress& progress,
                      const std::optional<ModelComparison>& comparison,
                      std::vector<GateCheck>& checks) {
  if (!gate.limits.max_regression || dataset.validation_count == 0) return;
  VersionRecord job = VersionRecord::Create(gate.options, gate.window, dataset, progress);
  VersionRecord baseline = ComputeBaseline(gate.history, job.method);
  const bool has_group_history = !baseline.groups.empty();
  ApplyTrends(progress, job);
  if (has_group_history) {
    ApplyGroupMix(dataset, job, baseline);
    ExcludeLaunchedGroups(dataset, baseline, job);
  }
  const HistoryChecker checker(gate, dataset, baseline);
  ModelComparison scores = comparison.value_or(ModelComparison());
  checker.AddChecks({"", "all users", kSignificantStandardErrors, job.all_users, baseline.all_users,
                     scores.previous_score, dataset.held_out},
                    checks);
  if (!has_group_history) return;  // The check "groups" has been skipped.
  scores.previous_group_scores.resize(dataset.groups.size());
  const double noise_multiple = GetNoiseMultiple(dataset.groups.size());
  for (size_t index = 0; const GroupCounts& group : dataset.groups) {
    checker.AddChecks({":" + group.name, fmt::format("the users of group {:?}", group.name),
                       noise_multiple, job.groups[group.name], baseline.groups[group.name],
                       scores.previous_group_scores[index++], group.held_out},
                      checks);
  }
}

}  // namespace dsgd
