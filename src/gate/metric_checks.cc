#include "gate/metric_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "gate/check_results.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

constexpr double kMinReferenceMetric = 1e-9;  // It keeps the shares of a metric of 0 finite.

double ComputeMetricMedian(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// Returns the allowed share by which a metric of `sample_size` users may be worse than `reference`,
// which was measured on other held-out rows. The variance of an NDCG is at most that of a coin.
double ComputeMaxDrop(const QualityGate& gate, double reference, uint64_t sample_size) {
  const double relative_variance = IsValidatedByRanking(gate.options.objective)
                                       ? 1 / std::max(reference, kMinReferenceMetric) - 1
                                       : 1;
  const double standard_error =
      std::sqrt(relative_variance / static_cast<double>(std::max<uint64_t>(sample_size, 1)));
  return std::max(
      {kMaxMetricDrop, *gate.limits.max_regression, kSignificantStandardErrors * standard_error});
}

GateCheck CheckRegression(const QualityGate& gate, const std::optional<ModelComparison>& paired) {
  const double limit = *gate.limits.max_regression;
  GateCheck check{.name = "regression", .threshold = limit};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  const uint64_t version = gate.previous->number;
  if (!paired) {
    return SkipCheck(check,
                     fmt::format("version {} has {}", version,
                                 gate.previous->metadata.options.objective != gate.options.objective
                                     ? "another objective"
                                     : "no record of the pairs that it trained on"));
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
  check.threshold = std::max(limit, noise);
  const std::string message = fmt::format(
      "{} {:.6g} is more than {:.6g}% worse than the current version's {:.6g} (version {}, on the "
      "same validation rows of {} users)",
      GetGatedMetricName(objective), paired->value, 100 * limit, paired->previous_value, version,
      paired->user_count);
  check = DecideCheck(check, ComputeRelativeLoss(objective, paired->value, paired->previous_value),
                      message);
  if (check.outcome == CheckOutcome::kPassed && check.value > limit)
    check.message = message + ", but that is within noise; hold out more rows";
  return check;
}

GateCheck CheckMetricDrop(const QualityGate& gate, const DatasetSummary& dataset, double value) {
  GateCheck check{.name = "metric_drop", .threshold = kMaxMetricDrop};
  if (!gate.previous) return SkipCheck(check, kNoVersionReason);
  if (gate.recent_metrics.empty())
    return SkipCheck(check, "no recent version has this job's validation method");
  const Objective objective = gate.options.objective;
  const double median = ComputeMetricMedian(gate.recent_metrics);
  check.threshold = ComputeMaxDrop(
      gate, median,
      IsValidatedByRanking(objective) ? dataset.sampled_user_count : dataset.validation_count);
  return DecideCheck(
      check, ComputeRelativeLoss(objective, value, median),
      fmt::format("{} {:.6g} is more than {:.3g}% worse than the median {:.6g} of {} recent "
                  "versions; check the newest rows of the input",
                  GetGatedMetricName(objective), value, 100 * check.threshold, median,
                  gate.recent_metrics.size()));
}

// Ratings on a reversed or shifted scale keep their pairs and the new model's RMSE. The version's
// RMSE shows them, since unlike an NDCG it hardly changes with the version's age.
GateCheck CheckRatingScale(const QualityGate& gate, const ModelComparison& paired) {
  GateCheck check{.name = "rating_scale", .threshold = kMaxMetricDrop};
  const ModelMetadata& previous = gate.previous->metadata;
  // A version without a record should at least predict as well as its mean.
  const auto record = previous.metrics.validation.find(GetGatedMetricName(gate.options.objective));
  const double expected = std::max(paired.value, record != previous.metrics.validation.end()
                                                     ? record->second
                                                     : previous.dataset.value_stddev);
  check.threshold = ComputeMaxDrop(gate, expected, paired.user_count);
  return DecideCheck(
      check, ComputeRelativeLoss(gate.options.objective, paired.previous_value, expected),
      fmt::format("version {} has rmse {:.6g} on this job's validation rows instead of about "
                  "{:.6g}, so the input's values seem to have changed their meaning",
                  gate.previous->number, paired.previous_value, expected));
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

ValidationMethod ValidationMethod::FromOptions(
    const TrainingOptions& options, const std::map<std::string, std::string>& time_options) {
  ValidationMethod method{options.objective, options.validation_fraction,
                          time_options.contains("validation_after")};
  if (method.holds_out_later_rows && time_options.contains("until")) {
    InputOptions input;
    input.validation_after = time_options.at("validation_after");
    input.until = time_options.at("until");
    const TimeWindow window = TimeWindow::FromOptions(input);
    method.held_out_day_count =
        (window.until - window.validation_after + kMicrosecondsPerDay / 2) / kMicrosecondsPerDay;
  }
  return method;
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
  if (gate.limits.max_regression) {
    checks.push_back(CheckRegression(gate, comparison));
    checks.push_back(CheckMetricDrop(gate, dataset, value));
    if (comparison && comparison->known_pair_count > 0 &&
        !IsValidatedByRanking(gate.options.objective))
      checks.push_back(CheckRatingScale(gate, *comparison));
  }
  if (gate.limits.threshold) checks.push_back(CheckThreshold(gate, value));
}

}  // namespace dsgd
