#include "coordinator/run/quality_gate.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <tuple>

#include "coordinator/run/empty_days.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

// Two models of equal quality differ by more than this in 0.6% of all samples.
constexpr double kSignificantStandardErrors = 2.5;
// A job with less than this share of the previous version's pairs, in total and per user, is known
// to lack pairs that the previous version trained on.
constexpr double kMinPairShare = 0.8;
// Rows have lost their structure if a model keeps less than this share of the previous version's
// gain over the baseline.
constexpr double kMinGainShare = 0.25;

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

bool IsSignificant(double difference, const ModelComparison& comparison) {
  return difference > kSignificantStandardErrors * comparison.regression_standard_error;
}

bool FailsLimit(const ModelComparison& comparison, double max_regression) {
  return ExceedsLimit(comparison, max_regression) &&
         IsSignificant(comparison.regression, comparison);
}

// A fraction holds out the pairs whose seeded hash is below it.
bool MayHaveTrainedOnValidationRows(const TrainingOptions& previous, const TrainingOptions& job) {
  return job.validation_fraction > 0 &&
         (previous.seed != job.seed || previous.validation_fraction < job.validation_fraction);
}

// A refitted version has trained on all of its rows, so only later rows are known to be new to it.
bool MayHaveRefittedValidationRows(const QualityGate& gate, const DatasetSummary& dataset) {
  const ModelMetadata& previous = gate.previous->metadata;
  return previous.options.refit && (gate.options.validation_fraction > 0 ||
                                    dataset.first_validation_time.value_or(INT64_MIN) <=
                                        previous.dataset.last_row_time.value_or(INT64_MAX));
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

// Returns the bias of the previous version's score on the job's rows that could explain the outcome
// of the `paired` test, or an empty string.
std::string FindBias(const QualityGate& gate, const DatasetSummary& dataset,
                     const TrainingProgress& progress, const ModelComparison& paired,
                     const std::optional<ModelComparison>& recorded) {
  const ModelMetadata& previous = gate.previous->metadata;
  if (MayHaveRefittedValidationRows(gate, dataset)) {
    return "was refitted, and the validation rows are not known to be later than all of its rows";
  }
  if (FailsLimit(paired, *gate.limits.max_regression)) {
    if (!MayHaveTrainedOnValidationRows(previous.options, gate.options)) return "";
    return "may have trained on the validation rows, since its seed or validation_fraction differs";
  }
  const bool is_same_model = paired.regression == 0 && paired.value > 0;
  if (!recorded || is_same_model) return "";
  // A ranking leaves out only this job's training items, so the version's others fill its first
  // ranks.
  if (!IsLowerBetter(gate.options) && LacksTrainedPairs(previous.dataset, dataset)) {
    return fmt::format("had {} pairs to this job's {}", previous.dataset.rating_count,
                       dataset.rating_count);
  }
  // Rows without structure, as after a wrong join, defeat both models.
  const double gain = ComputeBaselineGain(gate.options, dataset, progress);
  const double previous_gain =
      ComputeBaselineGain(gate.options, previous.dataset, previous.metrics);
  if (IsSignificant(previous_gain * recorded->previous_value, *recorded) &&
      gain < kMinGainShare * previous_gain) {
    return fmt::format(
        "found structure, but this model is hardly better than {}, so check that the input's "
        "columns belong together",
        IsLowerBetter(gate.options) ? "predicting the mean" : "ranking by popularity");
  }
  return "";
}

GateVerdict CheckRegression(const QualityGate& gate, const DatasetSummary& dataset,
                            const TrainingProgress& progress,
                            const std::optional<ModelComparison>& paired) {
  const double limit = *gate.limits.max_regression;
  const uint64_t version = gate.previous->number;
  const auto skip = [&](std::string_view cause) {
    return GateVerdict{
        .warnings = {fmt::format("max_regression was not checked: version {} {}", version, cause)}};
  };
  const auto describe = [&](const ModelComparison& result, std::string_view rows) {
    return fmt::format(
        "{} {:.6g} is more than {:.6g}% worse than the current version's {:.6g} (version {}, {})",
        GetMetricName(gate.options), result.value, 100 * limit, result.previous_value, version,
        rows);
  };
  if (!paired) return skip("has another objective");
  if (paired->known_pair_count == 0) {
    return {.error = fmt::format(
                "version {} knows none of the validation rows; check the input's user and item "
                "ids, or submit once without --max-regression if they have changed on purpose",
                version)};
  }
  const std::optional<ModelComparison> recorded =
      UseRecordedMetric(*paired, gate.previous->metadata);
  const std::string bias = FindBias(gate, dataset, progress, *paired, recorded);
  if (bias.empty()) {
    const std::string text = describe(
        *paired, fmt::format("on the same validation rows of {} users", paired->user_count));
    if (FailsLimit(*paired, limit)) return {.error = text};
    if (!ExceedsLimit(*paired, limit)) return {};
    return {.warnings = {fmt::format(
                "{}, but that is within noise: the standard error is {:.2g}; hold out more rows",
                text, paired->regression_standard_error)}};
  }
  if (!recorded) return skip(bias);
  if (FailsLimit(*recorded, limit)) {
    return {.error = fmt::format("{}: that version {}",
                                 describe(*recorded, "as its own job measured"), bias)};
  }
  return {.warnings = {fmt::format("max_regression used the metric that version {} recorded: it {}",
                                   version, bias)}};
}

std::string CheckThreshold(const QualityGate& gate, const Metrics& validation) {
  if (!gate.limits.threshold) return "";
  const double value = validation.at(GetMetricName(gate.options));
  if (GetRegression(gate.options, value, *gate.limits.threshold) <= 0) return "";
  return fmt::format("{} {:.6g} is worse than the threshold {:.6g}", GetMetricName(gate.options),
                     value, *gate.limits.threshold);
}

std::string CheckDays(const QualityGate& gate, const DatasetSummary& dataset) {
  if (!gate.previous || gate.limits.allows_empty_days) return "";
  for (const auto& [name, days] :
       {std::pair("input", &DatasetSummary::rows_per_day),
        std::pair("--with-ratings input", &DatasetSummary::ratings_per_day)}) {
    if (days == &DatasetSummary::ratings_per_day && !gate.has_timed_ratings) continue;
    const std::vector<std::string> dates =
        FindEmptyDays(dataset.*days, gate.previous->metadata.dataset.*days, gate.window);
    if (dates.empty()) continue;
    return fmt::format(
        "quality gate failed: the {} is empty, or nearly so, on {}, where version {} had a normal "
        "share of its rows; if that is intended, pass --allow-empty-days",
        name, fmt::join(dates, ", "), gate.previous->number);
  }
  return "";
}

}  // namespace

bool QualityGate::NeedsComparison() const {
  return limits.max_regression && previous &&
         previous->metadata.options.objective == options.objective;
}

std::string QualityGate::CheckDataset(const DatasetSummary& dataset) const {
  if (std::string error = CheckDays(*this, dataset); !error.empty()) return error;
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

GateVerdict QualityGate::CheckModel(const DatasetSummary& dataset, const TrainingProgress& progress,
                                    const std::optional<ModelComparison>& comparison) const {
  GateVerdict verdict;
  if (limits.max_regression && previous)
    verdict = CheckRegression(*this, dataset, progress, comparison);
  if (verdict.error.empty()) verdict.error = CheckThreshold(*this, progress.validation);
  if (!verdict.error.empty()) verdict.error.insert(0, "quality gate failed: ");
  verdict.comparison = comparison;
  if (comparison && previous && MayHaveRefittedValidationRows(*this, dataset)) {
    verdict.comparison = UseRecordedMetric(*comparison, previous->metadata);
  }
  return verdict;
}

}  // namespace dsgd
