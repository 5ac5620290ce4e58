#include "coordinator/run/quality_gate.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "coordinator/run/empty_days.h"
#include "coordinator/run/expired_rows.h"
#include "model/history_sample.h"
#include "model/objectives/objective.h"
#include "model/validation_leak.h"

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
// The input has changed if the version loses more than this share of its quality on it, which a
// week of age did not cause in journal/design/refit.md...
constexpr double kMaxVersionLoss = 0.25;
// ...or if new ids have replaced more than this share of its users or items.
constexpr double kMaxReplacedIdShare = 0.2;
// Ids have kept their meaning if ModelComparison::training_fit_ratio is at least this.
constexpr double kMinTrainingFitRatio = 0.9;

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

bool LacksTrainedPairs(const DatasetSummary& previous, const DatasetSummary& job) {
  const auto get_share = [](uint64_t count, uint64_t previous_count) {
    return static_cast<double>(count) / static_cast<double>(previous_count);
  };
  return get_share(job.rating_count, previous.rating_count) <
         kMinPairShare * std::min(1.0, get_share(job.user_count, previous.user_count));
}

// Returns the share of its NDCG that a model may lack until its refit, if the version has had one.
// It takes NDCG to grow with the square root of the pairs
// (journal/bugs/gate/gate-sliding-window.md).
double BoundRefitAdvantage(const QualityGate& gate, const DatasetSummary& dataset) {
  const ModelMetadata& previous = gate.previous->metadata;
  if (IsLowerBetter(gate.options) || !previous.options.refit || !dataset.refit) return 0;
  const uint64_t count = std::min(dataset.refit->training_count, previous.dataset.training_count);
  return 1 - std::sqrt(static_cast<double>(dataset.training_count) / static_cast<double>(count));
}

// `version` has its defaults resolved, so only the options that `job` sets are compared.
bool HasSameHyperparameters(TrainingOptions job, const ModelMetadata& version) {
  TrainingOptions previous = version.options_before_refit.value_or(version.options);
  // Plays train alike with any learning rate from 1 on, and record it as 1.
  for (TrainingOptions* options : {&job, &previous}) {
    if (GetTraits(options->objective).kernel.has_all_pairs_penalty && options->learning_rate > 1)
      options->learning_rate = 1;
  }
  const auto is_same = [&](auto field) { return !(job.*field) || job.*field == previous.*field; };
  return job.rank == previous.rank && is_same(&TrainingOptions::epochs) &&
         is_same(&TrainingOptions::learning_rate) && is_same(&TrainingOptions::regularization);
}

// Returns whether the version's refit replaced options, and the job's refit will replace them too.
bool RefitReplacesSameOptions(const QualityGate& gate) {
  const ModelMetadata& version = gate.previous->metadata;
  const TrainingOptions& job = gate.options;
  if (!version.options_before_refit || !gate.refit_options) return false;
  // A refit only raises the learning rate and lowers the regularization.
  const auto list_replacements = [](const TrainingOptions& original, const TrainingOptions& refit) {
    return std::pair(refit.learning_rate > original.learning_rate,
                     original.regularization > refit.regularization);
  };
  return list_replacements(*version.options_before_refit, version.options) ==
         list_replacements(job, *gate.refit_options);
}

// Returns whether the version's refit can explain that `paired` fails the limit. The bound is also
// subtracted from the regression, unless changed hyperparameters are the likelier cause.
bool IsExplainedByRefit(const QualityGate& gate, const DatasetSummary& dataset,
                        ModelComparison paired) {
  const double advantage = BoundRefitAdvantage(gate, dataset);
  if (!HasSameHyperparameters(gate.options, gate.previous->metadata))
    return !ExceedsLimit(paired, advantage);
  if (RefitReplacesSameOptions(gate)) return true;  // Other options have no bound.
  paired.regression -= advantage * paired.previous_value;
  return !FailsLimit(paired, *gate.limits.max_regression);
}

// Returns the share of the rows of `job` that are later than all rows of `previous`.
double ComputeLaterRowShare(const DayCounts& previous, const DayCounts& job) {
  const auto dates_end = previous.lower_bound(kEarlierDaysKey);  // Dates sort before both keys.
  if (dates_end == previous.begin()) return 0;
  const auto& [last_date, last_count] = *std::prev(dates_end);
  uint64_t row_count = 0;
  uint64_t later_count = 0;
  for (const auto& [date, count] : job) {
    row_count += count;
    if (date == last_date) later_count += count - std::min(count, last_count);
    if (date > last_date && date < kEarlierDaysKey) later_count += count;
  }
  return static_cast<double>(later_count) / static_cast<double>(std::max<uint64_t>(row_count, 1));
}

// Returns the share of the rows of `previous` that are from days before the first one of `job`.
// `includes_first_day` adds the rows that `job` lacks on that day.
double ComputeExpiredRowShare(const DayCounts& previous, const DayCounts& job,
                              bool includes_first_day = false) {
  if (job.empty() || job.contains(kEarlierDaysKey)) return 0;
  uint64_t row_count = 0;
  uint64_t expired_count = 0;
  const auto& [first_date, first_count] = *job.begin();
  for (const auto& [date, count] : previous) {
    row_count += count;
    if (date < first_date) expired_count += count;
    if (date == first_date && includes_first_day)
      expired_count += count - std::min(count, first_count);
  }
  return static_cast<double>(expired_count) / static_cast<double>(std::max<uint64_t>(row_count, 1));
}

// Returns the held-out share of the pairs of `job` over that of `previous`.
double ComputeHeldOutRatio(const DatasetSummary& previous, const DatasetSummary& job) {
  const auto get_share = [](const DatasetSummary& summary) {
    return static_cast<double>(summary.validation_count) /
           static_cast<double>(summary.rating_count);
  };
  return get_share(job) / get_share(previous);
}

// NDCG grows with the share of a user's pairs that is held out.
bool HasOtherHeldOutShare(const QualityGate& gate, const DatasetSummary& dataset) {
  if (IsLowerBetter(gate.options)) return false;
  const ModelMetadata& previous = gate.previous->metadata;
  if (gate.options.validation_fraction > 0 || previous.options.validation_fraction > 0) {
    return gate.options.validation_fraction != previous.options.validation_fraction;
  }
  const double ratio = ComputeHeldOutRatio(previous.dataset, dataset);
  return ratio < 0.5 || ratio > 2;
}

// Replaces the previous model's score by the one from its own job, on an independent sample. For
// another held-out share, that is scaled as the score of the ranking by popularity has changed.
std::optional<ModelComparison> UseRecordedMetric(ModelComparison comparison,
                                                 const QualityGate& gate,
                                                 const DatasetSummary& dataset,
                                                 const TrainingProgress& progress) {
  const ModelMetadata& previous = gate.previous->metadata;
  const char* name = GetMetricName(previous.options);
  if (!previous.metrics.validation.contains(name)) return std::nullopt;
  double recorded = previous.metrics.validation.at(name);
  const std::optional<Metrics>& popularity = previous.metrics.popularity;
  const double popularity_ratio =
      !IsLowerBetter(gate.options) && popularity && progress.popularity && popularity->at(name) > 0
          ? progress.popularity->at(name) / popularity->at(name)
          : 0;
  double variance_factor = 1;
  if (HasOtherHeldOutShare(gate, dataset)) {
    if (popularity_ratio == 0) return std::nullopt;
    // Popularity has fewer hits, and its relative variance is larger in proportion. The upper
    // bound keeps a baseline near 0 from excusing every regression.
    constexpr double kMaxVarianceFactor = 4;
    variance_factor = std::clamp(recorded / popularity->at(name), 1.0, kMaxVarianceFactor);
    recorded *= popularity_ratio;
  } else if (popularity_ratio > 0 && dataset.has_validation_time) {
    // A day with fewer rows lowers NDCG, at most in proportion.
    recorded *=
        std::min(1.0, std::max(popularity_ratio, ComputeHeldOutRatio(previous.dataset, dataset)));
  }
  const uint32_t sample_size = previous.dataset.sampled_user_count;
  const double variance_ratio =
      sample_size > 0 ? static_cast<double>(comparison.user_count) / sample_size : 1;
  comparison.previous_value = recorded;
  comparison.regression = GetRegression(previous.options, comparison.value, recorded);
  comparison.regression_standard_error =
      comparison.value_standard_error * std::sqrt(variance_factor * (1 + variance_ratio));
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
  const std::string_view leak = FindValidationLeak(previous, gate.options, dataset);
  if (!leak.empty() && previous.options.refit && recorded) return std::string(leak);
  if (FailsLimit(paired, *gate.limits.max_regression)) {
    if (leak.empty() && IsExplainedByRefit(gate, dataset, paired)) {
      return "was refitted, and so had more pairs than this model has before its refit";
    }
    return std::string(leak);
  }
  const bool is_same_model = paired.regression == 0 && paired.value > 0;
  if (!recorded || is_same_model) return "";
  // A ranking leaves out only this job's training items, so the version's others fill its first
  // ranks.
  if (!IsLowerBetter(gate.options) && LacksTrainedPairs(previous.dataset, dataset)) {
    return fmt::format("had {} pairs to this job's {}", previous.dataset.rating_count,
                       dataset.rating_count);
  }
  // Expired rows that the job cannot read lower the version's NDCG by up to their share.
  const double expired_share =
      ComputeExpiredRowShare(previous.dataset.rows_per_day, dataset.rows_per_day);
  if (!IsLowerBetter(gate.options) && paired.expired_pair_count == 0 && expired_share > 0.01 &&
      ExceedsLimit(paired, *gate.limits.max_regression - expired_share)) {
    return "trained on days that the input no longer has, or that are too large to compare; keep "
           "them for one more job, and select the window with --since";
  }
  // Rows without structure, as after a wrong join, defeat both models.
  double gain = ComputeBaselineGain(gate.options, dataset, progress);
  const double previous_gain =
      ComputeBaselineGain(gate.options, previous.dataset, previous.metrics);
  // Wrong item ids defeat the ranking by popularity too, so the gain is a share of the record. A
  // hard day also lowers both scores, but the model keeps its multiple of popularity's.
  if (!IsLowerBetter(gate.options) && gain > 0 && recorded->value < recorded->previous_value) {
    const double popularity_share = 1 - gain + recorded->value_standard_error / recorded->value;
    // A few correct rows keep that multiple too, so it at most doubles the share of the record.
    const double share = recorded->value / recorded->previous_value;
    gain *= std::clamp((1 - previous_gain) / popularity_share, share, std::min(1.0, 2 * share));
  }
  if (IsSignificant(previous_gain * recorded->previous_value, *recorded) &&
      gain < kMinGainShare * previous_gain) {
    return fmt::format(
        "found structure, but this model is hardly better than {}, so check that the input's "
        "columns belong together",
        IsLowerBetter(gate.options) ? "predicting the mean" : "ranking by popularity");
  }
  return "";
}

// Returns the evidence that the input's ids or values mean something else than they did for the
// previous version, or an empty string. That lowers only the version's score.
std::string FindInputChange(const QualityGate& gate, const DatasetSummary& dataset,
                            const TrainingProgress& progress, const ModelComparison& paired,
                            const std::optional<ModelComparison>& recorded) {
  const DatasetSummary& old = gate.previous->metadata.dataset;
  // New ids are normal in the rows that are later than the version's.
  const double later_share = ComputeLaterRowShare(old.rows_per_day, dataset.rows_per_day);
  const double max_share = std::lerp(kMaxReplacedIdShare, 1.0, later_share);
  const double user_share = paired.users.ComputeReplacedShare(dataset.user_count, old.user_count);
  const double item_share = paired.items.ComputeReplacedShare(dataset.item_count, old.item_count);
  for (const auto& [side, share] : {std::pair("user", user_share), std::pair("item", item_share)}) {
    if (share <= max_share || gate.limits.max_shrinkage >= 1) continue;
    return fmt::format(
        "new {0} ids have replaced {1:.0f}% of those of version {2}; check the input's "
        "{0} ids, or pass --max-shrinkage 1 if that is intended",
        side, 100 * share, gate.previous->number);
  }
  // Renamed ids of each side change the histories of the other, which leaves too few matches for
  // CheckHistories. So the limit also applies to the pairs with either id replaced, if the
  // remaining matches contradict a real turnover (journal/bugs/gate/gate-both-sides-renamed.md).
  const HistoryMatches users = MatchHistories(old.user_histories, dataset.user_histories);
  const HistoryMatches items = MatchHistories(old.item_histories, dataset.item_histories);
  const auto compute_kept_share = [&](double replaced_share) {
    return replaced_share > later_share ? (1 - replaced_share) / (1 - later_share) : 1;
  };
  if (1 - compute_kept_share(user_share) * compute_kept_share(item_share) > kMaxReplacedIdShare &&
      (users.SuggestsChangedIds() || items.SuggestsChangedIds()) && gate.limits.max_shrinkage < 1) {
    return fmt::format(
        "new ids have replaced {:.0f}% of the users and {:.0f}% of the items of version {}, and {} "
        "of {} that were recognized by their pairs have another id; check the input's ids, or pass "
        "--max-shrinkage 1 if that is intended",
        100 * user_share, 100 * item_share, gate.previous->number,
        users.moved_count + items.moved_count, users.count + items.count);
  }
  // A version that still fits the training pairs has only aged, as with short-lived items.
  // Other hyperparameters can raise the ratio, so the histories must then confirm it.
  if (paired.training_fit_ratio >= kMinTrainingFitRatio &&
      (HasSameHyperparameters(gate.options, gate.previous->metadata) ||
       (users.ShowsUnchangedIds() && items.ShowsUnchangedIds())))
    return "";
  // A version without a record is expected to reach its baseline.
  const char* name = GetMetricName(gate.options);
  const double baseline = progress.popularity ? progress.popularity->at(name) : old.value_stddev;
  const double expected = recorded ? recorded->previous_value : baseline;
  constexpr double kMinQualityOfRatings = 0.2;  // In standard deviations of the values.
  const double quality = IsLowerBetter(gate.options)
                             ? std::max(baseline - expected, kMinQualityOfRatings * baseline)
                             : expected;
  // Harder validation rows lower the new model's score too.
  const double loss =
      std::min(GetRegression(gate.options, paired.previous_value, expected), -paired.regression);
  if (loss <= std::max(kMaxVersionLoss * quality, *gate.limits.max_regression * expected) ||
      !IsSignificant(-paired.regression, paired)) {
    return "";
  }
  return fmt::format(
      "version {} has {} {:.6g} on this job's validation rows instead of about {:.6g}, so the "
      "input's ids or values seem to have changed their meaning; if that is intended, submit once "
      "without --max-regression",
      gate.previous->number, name, paired.previous_value, expected);
}

GateVerdict CheckRegression(const QualityGate& gate, const DatasetSummary& dataset,
                            const TrainingProgress& progress,
                            const std::optional<ModelComparison>& paired) {
  const double limit = *gate.limits.max_regression;
  const uint64_t version = gate.previous->number;
  const auto describe = [&](const ModelComparison& result, std::string_view rows) {
    return fmt::format(
        "{} {:.6g} is more than {:.6g}% worse than the current version's {:.6g} (version {}, {})",
        GetMetricName(gate.options), result.value, 100 * limit, result.previous_value, version,
        rows);
  };
  if (!paired) {
    return {.warnings = {fmt::format(
                "max_regression was not checked: version {} has another objective", version)}};
  }
  if (paired->known_pair_count == 0) {
    return {.error = fmt::format(
                "version {} knows none of the validation rows; check the input's user and item "
                "ids, or submit once without --max-regression if they have changed on purpose",
                version)};
  }
  const std::optional<ModelComparison> recorded =
      UseRecordedMetric(*paired, gate, dataset, progress);
  const std::string change = FindInputChange(gate, dataset, progress, *paired, recorded);
  const std::string bias = FindBias(gate, dataset, progress, *paired, recorded);
  if (bias.empty()) {
    if (!change.empty()) return {.error = change};
    const std::string text = describe(
        *paired, fmt::format("on the same validation rows of {} users", paired->user_count));
    if (FailsLimit(*paired, limit)) return {.error = text};
    if (!ExceedsLimit(*paired, limit)) return {};
    return {.warnings = {fmt::format(
                "{}, but that is within noise: the standard error is {:.2g}; hold out more rows",
                text, paired->regression_standard_error)}};
  }
  if (!recorded) {
    return {.error = fmt::format("version {} cannot be compared fairly: it {}, and recorded no "
                                 "metric on such validation rows; "
                                 "validate as its job did, or submit once without --max-regression",
                                 version, bias)};
  }
  // A scaled record is too rough to excuse the regression of changed hyperparameters as noise.
  const bool allows_noise = HasSameHyperparameters(gate.options, gate.previous->metadata);
  if (HasOtherHeldOutShare(gate, dataset) &&
      (allows_noise ? FailsLimit(*recorded, limit) : ExceedsLimit(*recorded, limit))) {
    return {.error = fmt::format(
                "{}; the models cannot be compared fairly on the same rows: that version {}; "
                "validate as its job did, or submit once without --max-regression",
                describe(*recorded, "its recorded metric scaled to this held-out share"), bias)};
  }
  if (FailsLimit(*recorded, limit)) {
    return {.error = fmt::format("{}: that version {}",
                                 describe(*recorded, "as its own job measured"), bias)};
  }
  if (!change.empty()) return {.error = change};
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

std::string CheckHistories(const QualityGate& gate, const DatasetSummary& dataset) {
  if (!gate.NeedsComparison()) return "";
  const DatasetSummary& old = gate.previous->metadata.dataset;
  // Without times, only max_shrinkage can state that ids expire.
  const bool has_times = !old.rows_per_day.empty() && !dataset.rows_per_day.empty();
  if (!has_times && gate.limits.max_shrinkage >= 1) return "";
  const double expired_share =
      ComputeExpiredRowShare(old.rows_per_day, dataset.rows_per_day, /*includes_first_day=*/true);
  const double later_share = ComputeLaterRowShare(old.rows_per_day, dataset.rows_per_day);
  for (const auto& [side, sample] : {std::pair("user", &DatasetSummary::user_histories),
                                     std::pair("item", &DatasetSummary::item_histories)}) {
    const HistoryMatches matches = MatchHistories(old.*sample, dataset.*sample);
    if (!matches.ShowsChangedIds(expired_share, later_share)) continue;
    return fmt::format(
        "quality gate failed: {0} ids have changed their meaning: of {1} {0}s of version {2} that "
        "were recognized by their pairs, {3} have another id; if that is intended, submit once "
        "without --max-regression{4}",
        side, matches.count, gate.previous->number, matches.moved_count,
        has_times ? ""
                  : "; if new ids regularly replace expired ones, give every job --time-column or "
                    "--max-shrinkage 1");
  }
  return "";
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

void QualityGate::RequestExpiredRows(InputOptions& input) const {
  if (NeedsComparison() && !IsLowerBetter(options)) SetExpiredRowOptions(previous->metadata, input);
}

std::string QualityGate::CheckDataset(const DatasetSummary& dataset) const {
  if (std::string error = CheckDays(*this, dataset); !error.empty()) return error;
  if (std::string error = CheckHistories(*this, dataset); !error.empty()) return error;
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
  if (comparison && previous && previous->metadata.options.refit &&
      !FindValidationLeak(previous->metadata, options, dataset).empty()) {
    verdict.comparison = UseRecordedMetric(*comparison, *this, dataset, progress);
  }
  return verdict;
}

}  // namespace dsgd
