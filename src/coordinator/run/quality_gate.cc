#include "coordinator/run/quality_gate.h"

#include <fmt/format.h>

#include <cmath>
#include <tuple>

#include "model/objectives/objective.h"

namespace dsgd {
namespace {

// Two models of equal quality differ by more than this in 0.6% of all samples.
constexpr double kSignificantStandardErrors = 2.5;
// A job with less than this share of the previous version's pairs, in total and per user, is known
// to lack pairs that the previous version trained on.
constexpr double kMinPairShare = 0.8;

// A model has lost its structure if it keeps less than this share of a gain of at least kClearGain.
constexpr double kMinGainShare = 0.25;
constexpr double kClearGain = 0.1;

bool IsLowerBetter(const TrainingOptions& options) {
  return !IsValidatedByRanking(options.objective);
}

const char* GetMetricName(const TrainingOptions& options) {
  return IsLowerBetter(options) ? "rmse" : "ndcg_at_10";
}

double GetRegression(const TrainingOptions& options, double value, double reference) {
  return IsLowerBetter(options) ? value - reference : reference - value;
}

bool ExceedsLimit(const ModelComparison& comparison, double max_regression) {
  return comparison.regression > max_regression * comparison.previous_value;
}

bool FailsLimit(const ModelComparison& comparison, double max_regression) {
  return ExceedsLimit(comparison, max_regression) &&
         comparison.regression > kSignificantStandardErrors * comparison.regression_standard_error;
}

// A fraction holds out the pairs whose seeded hash is below it.
bool MayHaveTrainedOnValidationRows(const TrainingOptions& previous, const TrainingOptions& job) {
  return job.validation_fraction > 0 &&
         (previous.seed != job.seed || previous.validation_fraction < job.validation_fraction);
}

bool LacksTrainedPairs(const DatasetSummary& previous, const DatasetSummary& job) {
  const auto get_share = [](uint64_t count, uint64_t previous_count) {
    return static_cast<double>(count) / static_cast<double>(previous_count);
  };
  return get_share(job.rating_count, previous.rating_count) <
         kMinPairShare * std::min(1.0, get_share(job.user_count, previous.user_count));
}

// Replaces the previous model's score by the one from its own job, on an independent sample.
std::optional<ModelComparison> UseRecordedMetric(ModelComparison comparison,
                                                 const ModelMetadata& previous) {
  const auto recorded = previous.metrics.validation.find(GetMetricName(previous.options));
  if (recorded == previous.metrics.validation.end()) return std::nullopt;
  const uint32_t sample_size = previous.dataset.sampled_user_count;
  const double variance_ratio =
      sample_size > 0 ? static_cast<double>(comparison.user_count) / sample_size : 1;
  comparison.previous_value = recorded->second;
  comparison.regression = GetRegression(previous.options, comparison.value, recorded->second);
  comparison.regression_standard_error =
      comparison.value_standard_error * std::sqrt(1 + variance_ratio);
  return comparison;
}

// Returns the share by which the model is better than the mean or the ranking by popularity.
double ComputeBaselineGain(const TrainingOptions& options, const DatasetSummary& dataset,
                           const TrainingProgress& progress) {
  const char* name = GetMetricName(options);
  const double value = progress.validation.at(name);
  if (IsLowerBetter(options)) return 1 - value / dataset.value_stddev;
  return progress.popularity ? 1 - progress.popularity->at(name) / value : 0;
}

}  // namespace

std::string QualityGate::CheckBaseline(const DatasetSummary& dataset,
                                       const TrainingProgress& progress,
                                       const ModelComparison& comparison) const {
  if (comparison.regression == 0) return "";  // It is the same model, or there are no common rows.
  const ModelMetadata& metadata = previous->metadata;
  const std::optional<ModelComparison> recorded = UseRecordedMetric(comparison, metadata);
  if (!recorded || !FailsLimit(*recorded, *limits.max_regression)) return "";
  const double gain = ComputeBaselineGain(options, dataset, progress);
  const double previous_gain = ComputeBaselineGain(options, metadata.dataset, metadata.metrics);
  if (!(previous_gain >= kClearGain && gain < kMinGainShare * previous_gain)) return "";
  return fmt::format(
      "quality gate failed: {} {:.6g} is hardly better than {}, and worse than the current "
      "version's "
      "{:.6g} (version {}, as its own job measured); check that the input's columns belong "
      "together",
      GetMetricName(options), comparison.value,
      IsLowerBetter(options) ? "predicting the mean" : "ranking by popularity",
      recorded->previous_value, previous->number);
}

bool QualityGate::NeedsComparison() const {
  return limits.max_regression && previous &&
         previous->metadata.options.objective == options.objective;
}

std::string QualityGate::CheckDataset(const DatasetSummary& dataset) const {
  if (previous) {
    const DatasetSummary& old = previous->metadata.dataset;
    for (const auto& [side, count, old_count] :
         {std::tuple("users", dataset.user_count, old.user_count),
          std::tuple("items", dataset.item_count, old.item_count)}) {
      if (count >= old_count) continue;
      const double shrinkage =
          static_cast<double>(old_count - count) / static_cast<double>(old_count);
      if (shrinkage <= limits.max_shrinkage) continue;
      return fmt::format(
          "quality gate failed: the input has {} {}, {:.3g}% fewer than the {} of version {}, and "
          "max_shrinkage is {}; if that is intended, pass --max-shrinkage 1",
          count, side, 100 * shrinkage, old_count, previous->number, limits.max_shrinkage);
    }
  }
  if (!limits.NeedsValidation() || dataset.validation_count > 0) return "";
  return fmt::format("quality gate failed: the validation data gave no {}: it has no usable row",
                     GetMetricName(options));
}

std::string QualityGate::CheckThreshold(const Metrics& validation) const {
  if (!limits.threshold) return "";
  const double value = validation.at(GetMetricName(options));
  if (GetRegression(options, value, *limits.threshold) <= 0) return "";
  return fmt::format("quality gate failed: {} {:.6g} is worse than the threshold {:.6g}",
                     GetMetricName(options), value, *limits.threshold);
}

GateVerdict QualityGate::CheckRegression(const DatasetSummary& dataset,
                                         const std::optional<ModelComparison>& comparison) const {
  if (!limits.max_regression || !previous) return {};
  const double limit = *limits.max_regression;
  const auto skip = [&](const char* cause) {
    return GateVerdict{.warnings = {fmt::format("max_regression was not checked: version {} {}",
                                                previous->number, cause)}};
  };
  if (!comparison) return skip("has another objective");
  if (comparison->known_pair_count == 0) {
    return {.error = fmt::format(
                "quality gate failed: version {} knows none of the validation rows; check the "
                "input's user and item ids, or submit once without --max-regression if they have "
                "changed on purpose",
                previous->number)};
  }
  const auto describe = [&](const ModelComparison& result, const std::string& rows) {
    return fmt::format(
        "{} {:.6g} is more than {:.6g}% worse than the current version's {:.6g} (version {}, {})",
        GetMetricName(options), result.value, 100 * limit, result.previous_value, previous->number,
        rows);
  };
  const auto fail = [](const std::string& text) {
    return GateVerdict{.error = "quality gate failed: " + text};
  };
  const ModelMetadata& metadata = previous->metadata;
  const std::optional<ModelComparison> recorded = UseRecordedMetric(*comparison, metadata);
  const std::string scored = describe(
      *comparison, fmt::format("on the same validation rows of {} users", comparison->user_count));

  if (FailsLimit(*comparison, limit)) {
    if (!MayHaveTrainedOnValidationRows(metadata.options, options)) return fail(scored);
    const char* cause =
        "may have trained on the validation rows, since its seed or validation_fraction differs";
    if (!recorded) return skip(cause);
    if (FailsLimit(*recorded, limit)) return fail(describe(*recorded, "as its own job measured"));
    return {
        .warnings = {fmt::format("max_regression used the metric that version {} recorded: it {}",
                                 previous->number, cause)}};
  }
  // A ranking leaves out only this job's training items. The previous model's other training items
  // then fill its first ranks, which hides a regression.
  if (!IsLowerBetter(options) && LacksTrainedPairs(metadata.dataset, dataset) && recorded &&
      FailsLimit(*recorded, limit)) {
    return fail(
        describe(*recorded, fmt::format("as its own job measured, with {} pairs to this job's {}",
                                        metadata.dataset.rating_count, dataset.rating_count)));
  }
  if (!ExceedsLimit(*comparison, limit)) return {};
  return {.warnings = {fmt::format(
              "{}, but that is within noise: the standard error is {:.2g}; hold out more rows",
              scored, comparison->regression_standard_error)}};
}

}  // namespace dsgd
