#include "gate/metric_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "gate/check_results.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

constexpr double kMinReferenceMetric = 1e-9;  // It keeps the shares of a metric of 0 finite.

// Returns the share of its NDCG that the compared model may lack only because it has not had its
// refit, while the version has. NDCG grows at most with the square root of the pairs. A job that
// sets other hyperparameters gets no such allowance, since they are then the likelier cause.
double ComputeRefitAllowance(const QualityGate& gate, const DatasetSummary& dataset) {
  const ModelMetadata& version = gate.previous->metadata;
  const TrainingOptions& job = gate.options;
  const TrainingOptions& previous = version.options_before_refit.value_or(version.options);
  const auto is_same = [&](auto field) { return !(job.*field) || job.*field == previous.*field; };
  if (!IsValidatedByRanking(job.objective) || !dataset.refit || job.rank != previous.rank ||
      !is_same(&TrainingOptions::epochs) || !is_same(&TrainingOptions::learning_rate) ||
      !is_same(&TrainingOptions::regularization)) {
    return 0;
  }
  const uint64_t count = std::min(dataset.refit->training_count, version.dataset.training_count);
  return std::max(
      0.0, 1 - std::sqrt(static_cast<double>(dataset.training_count) / static_cast<double>(count)));
}

GateCheck CheckRegression(const QualityGate& gate, const DatasetSummary& dataset,
                          const std::optional<ModelComparison>& paired) {
  const double limit = *gate.limits.max_regression;
  GateCheck check{.name = "regression", .threshold = limit};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const uint64_t version = gate.previous->number;
  const ModelMetadata& previous = gate.previous->metadata;
  if (previous.options.objective != gate.options.objective)
    return SkipCheck(check, fmt::format("version {} has another objective", version));
  // The release that began to store trained pairs also began to store a sample of pairs.
  if (!paired && (gate.previous->is_imported || previous.dataset.pair_sample.empty())) {
    return SkipCheck(
        check, fmt::format("version {} has no record of the pairs that it trained on", version));
  }
  if (!paired) {
    return FailUndecidedCheck(
        check, fmt::format("no running worker has the pairs that version {} trained on, so it "
                           "cannot be compared; start their holders and submit the job again",
                           version));
  }
  if (paired->known_pair_count == 0) {
    return FailUndecidedCheck(
        check, fmt::format("version {} knows none of the validation rows, or has trained on them; "
                           "check the input's ids, and hold out rows that are later than its own",
                           version));
  }
  const Objective objective = gate.options.objective;
  const double noise = kSignificantStandardErrors * paired->regression_standard_error /
                       std::max(paired->previous_value, kMinReferenceMetric);
  const double allowance = ComputeRefitAllowance(gate, dataset);
  check.threshold = std::max(limit, std::min(noise, kMaxMetricDrop)) + allowance;
  const std::string message = fmt::format(
      "{} {:.6g} is more than {:.6g}% worse than the current version's {:.6g} (version {}, on the "
      "same {} of {} users)",
      GetGatedMetricName(objective), paired->value, 100 * limit, paired->previous_value, version,
      paired->uses_compared_pairs ? "held-out pairs" : "validation rows", paired->user_count);
  check = DecideCheck(check, ComputeRelativeLoss(objective, paired->value, paired->previous_value),
                      message);
  if (check.outcome == CheckOutcome::kPassed && check.value > limit + allowance)
    check.message = message + ", but that is within noise; hold out more rows";
  if (check.message.empty() && dataset.holdout_user_fraction > 0 && !paired->uses_compared_pairs) {
    check.message = fmt::format(
        "version {} has no sampled holdout, so the check regression used the validation rows, "
        "which favor this job's model by up to about 10%; the next job's comparison is unbiased",
        version);
  }
  return check;
}

// The other checks score the model before its refit. The refitted one is committed, and has trained
// on the held-out pairs, so it should score at least as well on them.
GateCheck CheckRefit(const QualityGate& gate, double validated_value, double value,
                     uint64_t user_count) {
  const Objective objective = gate.options.objective;
  const double noise = BoundMetricNoise(objective, validated_value, user_count);
  return DecideCheck(
      {.name = "refit", .threshold = std::max(gate.limits.max_regression.value_or(0), noise)},
      ComputeRelativeLoss(objective, value, validated_value),
      fmt::format("the refitted model has {} {:.6g} on the held-out pairs, which it trained on, "
                  "and the model before it had {:.6g}; check the newest rows of the input",
                  GetGatedMetricName(objective), value, validated_value));
}

GateCheck CheckThreshold(const QualityGate& gate, double value) {
  const Objective objective = gate.options.objective;
  GateCheck check{.name = "quality_threshold", .value = value, .threshold = *gate.limits.threshold};
  if (ComputeRelativeLoss(objective, value, check.threshold) <= 0) return check;
  check.outcome = CheckOutcome::kFailed;
  check.message = fmt::format("{} {:.6g} is worse than the threshold {:.6g}",
                              GetGatedMetricName(objective), value, check.threshold);
  return check;
}

}  // namespace

double BoundMetricNoise(Objective objective, double reference, uint64_t user_count) {
  const double relative_variance =
      IsValidatedByRanking(objective) ? 1 / std::max(reference, kMinReferenceMetric) - 1 : 1;
  return kSignificantStandardErrors *
         std::sqrt(relative_variance / static_cast<double>(std::max<uint64_t>(user_count, 1)));
}

// It applies Bonferroni's correction.
double GetNoiseMultiple(size_t group_count) {
  constexpr double kFalseAlarmRate = 0.002;  // Of one kind of check, for any of a job's groups.
  double multiple = 0;
  while (std::erfc(multiple / std::numbers::sqrt2) / 2 * static_cast<double>(group_count) >
         kFalseAlarmRate) {
    multiple += 1.0 / 16;
  }
  return multiple;
}

const char* GetGatedMetricName(Objective objective) {
  return IsValidatedByRanking(objective) ? "ndcg_at_10" : "rmse";
}

double ComputeRelativeLoss(Objective objective, double value, double reference) {
  return (IsValidatedByRanking(objective) ? reference - value : value - reference) /
         std::max(reference, kMinReferenceMetric);
}

void AddMetricChecks(const QualityGate& gate, const DatasetSummary& dataset,
                     const TrainingProgress& progress,
                     const std::optional<ModelComparison>& comparison,
                     std::vector<GateCheck>& checks) {
  if (!gate.limits.NeedsValidation()) return;
  const char* name = GetGatedMetricName(gate.options.objective);
  if (dataset.validation_count == 0) {
    checks.push_back(FailUndecidedCheck(
        {.name = "validation_rows", .threshold = 1},
        fmt::format("the validation data gave no {}: it has no usable row", name)));
    return;
  }
  const double value = progress.validation.at(name);
  const bool is_ranked = IsValidatedByRanking(gate.options.objective);
  // Only a comparison counts the users with held-out ratings.
  const bool has_compared_ratings = !is_ranked && comparison && comparison->user_count > 0;
  uint64_t user_count = std::min(dataset.validation_count, dataset.user_count);
  if (is_ranked) user_count = dataset.sampled_user_count;
  if (has_compared_ratings) user_count = comparison->user_count;
  if (gate.limits.max_regression) checks.push_back(CheckRegression(gate, dataset, comparison));
  if (gate.limits.threshold) checks.push_back(CheckThreshold(gate, value));
  if (progress.refit_validation)
    checks.push_back(CheckRefit(gate, value, progress.refit_validation->at(name), user_count));
}

}  // namespace dsgd
