#include "model/schedule/warm_start.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "model/objectives/plays.h"
#include "model/rows/row_scorer.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/item_affinity.h"
#include "model/schedule/statistics.h"
#include "model/validation_leak.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

double ToShare(double explained_ratio) {
  constexpr double kColdRatio = 0.4;
  constexpr double kFullRatio = 0.9;
  return std::clamp((explained_ratio - kColdRatio) / (kFullRatio - kColdRatio), 0.0, 1.0);
}

bool SolvesSides(const TrainingOptions& options) {
  return GetTraits(options.objective).kernel.has_all_pairs_penalty;
}

// Returns the error that the factors remove from this job's pairs, over what they removed from
// their own. Unknown ids, ids of another meaning and factors near 0 all lower it.
double ComputeExplainedRatio(const schema::InitialErrors& errors, double recorded_loss) {
  // Factors that explain less hold little but noise, and grow only in a cold start's early epochs.
  constexpr double kMinExplainedVariance = 0.02;
  if (errors.pair_count() == 0) return 1;
  const auto count = static_cast<double>(errors.pair_count());
  const double bias_loss = FromFixedPoint(errors.without_factors()) / count;
  const double loss = FromFixedPoint(errors.with_factors()) / count;
  const double standard_error = loss * std::sqrt(2 / count);
  return (bias_loss - loss) /
         std::max(bias_loss - recorded_loss - standard_error, kMinExplainedVariance);
}

// The recorded loss shows what the resolved `options` can reach only if it comes from about the
// same penalty and not many fewer steps. A model that continued another has had that model's steps
// too.
bool HasComparableOptions(const ModelMetadata& metadata, const TrainingOptions& options) {
  constexpr double kMinRatio = 0.7;
  const double regularization = metadata.options.regularization.value_or(0);
  const auto [low, high] = std::minmax(regularization, *options.regularization);
  const double steps = static_cast<double>(metadata.metrics.history.size() -
                                           metadata.metrics.epochs_before_refit.value_or(0)) *
                       metadata.options.learning_rate.value_or(0);
  const bool had_earlier_steps =
      metadata.is_warm_start || metadata.options.initialization == Initialization::kCore;
  return low >= kMinRatio * high &&
         (had_earlier_steps || steps >= kMinRatio * *options.epochs * *options.learning_rate);
}

void DiscardWarmStart(std::string_view cause, schema::Schedule& schedule) {
  schedule.clear_warm_start();
  schedule.set_retained_share(0);
  schedule.add_warnings(
      fmt::format("training started from random rows, not from the warm-start model: {}", cause));
}

void WarnOfRotationOnly(std::string_view cause, schema::Schedule& schedule) {
  schedule.add_warnings(fmt::format(
      "training started from random rows, and only the rotation used the warm-start model: it {}",
      cause));
}

std::string DescribeOptionChange(const ModelMetadata& metadata, const TrainingOptions& options) {
  return fmt::format(
      "had regularization {:.3g} and {} epochs at learning_rate {:.3g}, and this job has {:.3g}, "
      "{} and {:.3g}",
      metadata.options.regularization.value_or(0),
      metadata.metrics.history.size() - metadata.metrics.epochs_before_refit.value_or(0),
      metadata.options.learning_rate.value_or(0), *options.regularization, *options.epochs,
      *options.learning_rate);
}

}  // namespace

bool StartsFromItems(const TrainingOptions& options, const DatasetSummary& summary) {
  return SolvesSides(options) && options.initialization == Initialization::kPrevious &&
         options.early_stopping_epochs == 0 && SuitsItemStart(options, summary);
}

// Solving epochs converge to the minimum of the loss, which can rank 10% worse than an early
// iterate, and a chain of such warm starts is one long run. So both sides are continued only
// if the job has too few epochs for a cold start.
bool MayContinueTraining(const TrainingOptions& options) {
  constexpr uint32_t kMinColdEpochs = 5;
  return !SolvesSides(options) || (options.epochs.value_or(kMinColdEpochs) < kMinColdEpochs &&
                                   options.initialization != Initialization::kPrevious);
}

bool StartsFromTrainedRows(const schema::Schedule& schedule) {
  return schedule.has_core_start() || schedule.warm_start().share() > 0;
}

bool MayRefitContinueTraining(const TrainingOptions& options, const DatasetSummary& summary) {
  // Solving epochs have shrunk the rows without training pairs, which then would not recover.
  if (SolvesSides(options)) return false;
  // Validation has not shown that explicit values suit random rows.
  if (options.epochs || options.learning_rate || options.regularization ||
      options.early_stopping_epochs > 0)
    return true;
  // Many pairs of new users and items need the early epochs of a cold start.
  const auto known_pair_count =
      static_cast<double>(summary.training_count + summary.validation_count);
  return ToShare(known_pair_count / static_cast<double>(summary.refit.value().training_count)) == 1;
}

void ReadWarmStart(const TrainingOptions& options, const DatasetSummary& summary,
                   const ModelMetadata& metadata, schema::Schedule& schedule) {
  const Json initial = ResolveOptions(metadata.options, metadata.dataset, 0);
  const TrainingOptions cold = ResolveOptions(options, summary, 0);
  const Json expected = cold;
  for (const char* key : {"objective", "rank"}) {
    if (initial.at(key) == expected.at(key)) continue;
    throw Error(ErrorCode::kInvalidArgument,
                "the warm-start model has {0} {1}, but the job has {0} {2}", key,
                initial.at(key).dump(), expected.at(key).dump());
  }
  const std::vector<EpochMetrics>& history = metadata.metrics.history;
  const size_t epoch = metadata.options.refit
                           ? history.size()
                           : metadata.metrics.best_epoch.value_or(history.size());
  if (epoch == 0 || epoch > history.size()) {
    throw Error(ErrorCode::kInvalidInput, "the history of the warm-start model lacks epoch {}",
                epoch);
  }
  schedule.mutable_warm_start()->set_training_loss(history[epoch - 1].training_loss /
                                                   (metadata.value_scale * metadata.value_scale));
  const bool is_core_start_complete =
      SolvesSides(options) && cold.initialization == Initialization::kCore &&
      cold.epochs >= GetDefinition(options.objective).GetDefaultOptions(summary).epochs_after_core;
  const bool starts_from_items = StartsFromItems(options, summary);
  if (!starts_from_items && (!MayContinueTraining(options) || is_core_start_complete)) return;
  // Each night's new items are one epoch closer to the minimum of the loss than the last one's.
  constexpr uint32_t kMaxWarmNightCount = 13;
  if (starts_from_items && metadata.warm_night_count >= kMaxWarmNightCount) return;
  if (const auto leak = FindValidationLeak(metadata, options, summary); !leak.empty())
    return WarnOfRotationOnly(leak, schedule);
  // For a job with few solving epochs, rows of any options are better than random ones.
  const bool has_few_epochs = SolvesSides(options) && options.epochs && !starts_from_items;
  if (!has_few_epochs && !HasComparableOptions(metadata, cold)) {
    const std::string change = DescribeOptionChange(metadata, cold);
    return starts_from_items ? WarnOfRotationOnly(change, schedule)
                             : DiscardWarmStart("it " + change, schedule);
  }
  if (starts_from_items && !metadata.item_affinity)
    return WarnOfRotationOnly("has no item_affinity, which releases up to 0.5.0 lack", schedule);
  schema::WarmStart& warm_start = *schedule.mutable_warm_start();
  warm_start.set_share(1);
  warm_start.set_starts_from_items(starts_from_items);
  if (starts_from_items) warm_start.set_night_count(metadata.warm_night_count + 1);
  warm_start.set_item_affinity(metadata.item_affinity.value_or(0));
}

void MeasureInitialRows(const TrainingOptions& options, const DatasetSummary& summary,
                        const StripeData& stripe, const StripeRows& rows,
                        schema::Statistics& statistics) {
  const auto compute_square = [](double residual) {
    constexpr double kMaxSquare = 100;  // It keeps the sums from overflowing.
    return std::min(kMaxSquare, residual * residual);
  };
  const ValueScale scale = GetDefinition(options.objective).GetValueScale(summary);
  RowScorer scorer(RowLayout(options.rank), rows.users, rows.items);
  double bias_error = 0;
  double error = 0;
  const auto add_errors = [&](uint32_t item, uint32_t user, float value) {
    const double target = SolvesSides(options) ? GetPreference(value)
                                               : (value - scale.global_bias) / scale.value_scale;
    bias_error += compute_square(target - scorer.SumBiases(user, item));
    error += compute_square(target - scorer.ComputeScore(user, item));
  };
  VisitRatings(stripe.training.DecodeBlock(stripe.index), add_errors);
  schema::InitialErrors& errors = *statistics.mutable_initial_errors();
  errors.set_pair_count(stripe.training.GetRatingCount(stripe.index));
  errors.set_without_factors(ToFixedPoint(bias_error));
  errors.set_with_factors(ToFixedPoint(error));
}

bool DecideWarmShare(const schema::Statistics& statistics, schema::Schedule& schedule) {
  schema::WarmStart& warm_start = *schedule.mutable_warm_start();
  if (warm_start.share() > 0) {
    const double ratio =
        ComputeExplainedRatio(statistics.initial_errors(), warm_start.training_loss());
    warm_start.set_share(ToShare(ratio));
    if (warm_start.share() == 0) {
      DiscardWarmStart(
          fmt::format(
              "its factors explain {:.0f}% as much of this input as of their own last epoch",
              100 * std::max(ratio, 0.0)),
          schedule);
      return true;
    }
  }
  if (warm_start.share() < 1) schedule.set_retained_share(warm_start.share());
  return schedule.has_retained_share();
}

bool AcceptInitialItems(const schema::Statistics& statistics, schema::Schedule& schedule) {
  constexpr double kMinRatio = 0.75;
  // A model of noise fits this input as badly as its own.
  constexpr double kMinAffinity = 0.02;
  constexpr double kToleratedErrors = 3;
  schema::WarmStart& warm_start = *schedule.mutable_warm_start();
  const ItemAffinity affinity = ComputeItemAffinity(statistics);
  const double expected = std::max(warm_start.item_affinity(), kMinAffinity);
  if (affinity.mean + kToleratedErrors * affinity.standard_error >= kMinRatio * expected)
    return true;
  const std::string cause = fmt::format("has items that fit this input {:.0f}% as well as its own",
                                        100 * std::max(affinity.mean / expected, 0.0));
  warm_start.set_share(0);
  warm_start.set_starts_from_items(false);
  warm_start.clear_night_count();
  schedule.set_retained_share(0);
  WarnOfRotationOnly(cause, schedule);
  return false;
}

}  // namespace dsgd
