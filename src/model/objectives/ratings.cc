// journal/design/ratings-penalties.md has the measurements behind the constants.
#include "model/objectives/ratings.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/schedule/hyperparameters.h"
#include "model/schedule/statistics.h"

namespace dsgd {
namespace {

using proto::model::Schedule;

double GetRatingCount(const DatasetSummary& summary) {
  return static_cast<double>(std::max<uint64_t>(summary.training_count, 1));
}

double GetRowsPerRating(const DatasetSummary& summary) {
  return static_cast<double>(summary.user_count + summary.item_count) / GetRatingCount(summary);
}

// Returns the divisor of the users' Gramian; it is 1 unless users far outnumber items or the
// reverse. Equal Gramians would then give the smaller side rows so long that the other side's steps
// overshoot. The penalties compensate, so the best scores stay the same.
double GetSideImbalance(const DatasetSummary& summary) {
  const double ratio = std::sqrt(GetAspectRatio(summary));
  return ratio / std::clamp(ratio, 0.03, 3.0);
}

double GetStrengthScale(const DatasetSummary& summary) {
  return std::sqrt(GetSideImbalance(summary) / GetPairCount(summary));
}

// Returns the singular values of the factors' scores, one per padded dimension, after each row and
// column is divided by the fourth root of its count. The penalties have the same unit.
std::vector<double> GetStrengths(const DatasetSummary& summary, const Schedule& schedule,
                                 uint32_t rank) {
  const double scale = GetStrengthScale(summary);
  std::vector<double> strengths(PadToGroups(rank));
  std::ranges::transform(schedule.spectrum(), strengths.begin(),
                         [scale](double value) { return scale * value; });
  return strengths;
}

// Returns the largest singular value of noise with deviation 1: 2 for a square matrix, and more for
// a tall or wide one. Rows with few ratings get only part of that excess, as their signal is barely
// above it.
double EstimateNoiseNorm(const DatasetSummary& summary) {
  constexpr double kExcessScale = 1.3;
  constexpr double kHalfExcessRatings = 2.6;  // Per row.
  const double root = ComputeFourthRoot(GetAspectRatio(summary));
  return 2 + (root + 1 / root - 2) * kExcessScale /
                 (1 + kHalfExcessRatings * GetRowsPerRating(summary));
}

// Returns the deviation of the noise. The training error understates it by the degrees of freedom
// per rating; uncorrected, the error and the penalties would lower each other to 0.
double CorrectNoise(const DatasetSummary& summary, double training_error,
                    std::span<const double> strengths) {
  constexpr double kDegreesWeight = 0.5;
  const double threshold = training_error * EstimateNoiseNorm(summary);
  double degrees_per_row = 0;
  for (const double strength : strengths) {
    if (strength > 0) degrees_per_row += strength / (strength + threshold);
  }
  return std::min(
      training_error * (1 + kDegreesWeight * degrees_per_row * GetRowsPerRating(summary)), 1.0);
}

// Shorter runs gain nothing from larger steps or a lower threshold.
constexpr uint32_t kMinScheduleEpochs = 6;

// Where an epoch lies in the schedule of a cold start.
struct Position {
  double epoch_count;  // Of that schedule, and at least kMinScheduleEpochs.
  double progress;     // From 0 to 1.
  double warm_share;
};

// Returns the finished share of the job's epochs after `further_epoch_count` more of them.
double GetProgress(const TrainingOptions& options, const Schedule& schedule,
                   int further_epoch_count) {
  const double finished_epochs = schedule.history_size() + further_epoch_count;
  return finished_epochs / *options.epochs;
}

// Returns 1 while the dimensions are growing, and tends to 0 in a long run or a chain of warm
// starts.
double GetGrowthShare(Position position) {
  constexpr double kGrowthEpochs = 8;
  return (1 - position.warm_share) *
         std::min(kGrowthEpochs / (1 + position.progress * position.epoch_count), 1.0);
}

// Returns the penalty of an empty dimension: the largest singular value of the noise, so that only
// signal can fill it.
double ComputeThreshold(const DatasetSummary& summary, double noise, Position position) {
  // Below kLowNoise, most of the error is signal that has not been learned yet.
  constexpr double kLowNoise = 0.2;
  constexpr double kMinNoise = 0.038;
  // Dimensions grow at a rate that is their excess over the threshold, so early epochs and short
  // runs use a lower one. A chain of warm starts is a long run.
  constexpr double kFirstEpochShare = 0.41;
  constexpr double kEarlyDiscount = 0.35;
  constexpr double kShortRunDiscount = 0.8;
  // ComputePenalty restrains weak dimensions once they have stopped growing.
  constexpr double kGrowthMargin = 0.07;
  const double margin = 0.966 + kGrowthMargin * GetGrowthShare(position);
  const double discount = kEarlyDiscount / (1 + position.progress * position.epoch_count) +
                          kShortRunDiscount / position.epoch_count;
  const double share =
      position.progress == 0 ? kFirstEpochShare : 1 - (1 - position.warm_share) * discount;
  return margin * share * EstimateNoiseNorm(summary) *
         (noise * noise / (noise + kLowNoise) + kMinNoise);
}

// Returns the amount by which a singular value must shrink for the least squared error, given what
// remains of it (Gavish and Donoho, "Optimal Shrinkage of Singular Values"). Real spectra have no
// gap at the threshold, so a weak dimension that has stopped growing counts as weaker still.
double ComputePenalty(double strength, double threshold, double growth_share) {
  if (strength == 0) return threshold;
  const double weak_strength = 2 * threshold;
  strength *= (strength + growth_share * weak_strength) / (strength + weak_strength);
  constexpr double kMinShare = 0.075;  // For rows with fewer ratings than the typical one.
  const double shrinkage = std::sqrt(strength * strength + threshold * threshold) - strength;
  return kMinShare * threshold + (1 - kMinShare) * shrinkage;
}

// Returns the variance of the noise over that of one side's biases, by MacKay's evidence update.
double EstimateBiasPenalty(const proto::model::BiasSums& sums, double noise) {
  constexpr double kPriorVariance = 0.15;  // It counts as one row.
  return noise * noise * (FromFixedPoint(sums.degrees_of_freedom()) + 1) /
         (FromFixedPoint(sums.squared_sum()) + kPriorVariance);
}

// Where users choose the items that they will like, a pair's presence is evidence of a high score.
// The factors' mean score over the training pairs measures that: it is 0 if pairs are missing at
// random, and the biases cancel it.
void PlanObservationWeights(const DatasetSummary& summary, const Schedule& schedule, double noise,
                            KernelParameters& kernel) {
  constexpr double kFullMeanScore = 0.04;
  // The first is a singular value, like the threshold. The second limits the noise that it adds.
  constexpr double kScale = 2.6;
  constexpr double kMaxWeight = 0.175;
  const double mean_score = -(FromFixedPoint(schedule.user_biases().weighted_sum()) +
                              FromFixedPoint(schedule.item_biases().weighted_sum())) /
                            GetRatingCount(summary);
  // A dimension that is constant gains from the weights without bound, and raises the mean score.
  constexpr double kMaxMeanScore = 0.25;
  const double unit = noise * std::clamp(mean_score / kFullMeanScore, 0.0, 1.0) /
                      std::max(mean_score / kMaxMeanScore, 1.0);
  kernel.observation_scale = static_cast<float>(kScale * unit);
  kernel.max_observation_weight = static_cast<float>(kMaxWeight * unit);
}

// The rate falls linearly, from a start that is lower in a longer run. It rises as the error falls,
// because the errors of the first epoch dominate the accumulators.
double GetLearningRateShare(double training_error, Position position) {
  constexpr double kFirstEpochShare = 0.53;
  constexpr double kDecay = 0.9;
  constexpr double kReferenceEpochs = 8;
  constexpr double kReferenceError = 0.6;
  constexpr double kMinError = 0.05;
  // The accumulators stay small if the biases or a few steps remove the error, and a higher rate is
  // then unstable (journal/bugs/model/low-noise-instability.md).
  constexpr double kMaxRateFactor = 1.35;
  const double share = ComputeFourthRoot(kReferenceEpochs / position.epoch_count);
  if (position.progress == 0) return share * kFirstEpochShare;
  const double gain = kReferenceError / (training_error + kMinError);
  return std::min(share * (1 - kDecay * position.progress) * gain / ComputeFourthRoot(gain),
                  share * kMaxRateFactor);
}

// Returns the Position::progress that gives the learning rate at `progress` of the epochs after a
// core start. The rate is constant in their first half, and then falls with every sub-epoch.
double GetRateProgressAfterCore(double progress) { return std::max(1 + 2 * progress, 2.0) / 3; }

// Returns one penalty for all dimensions: the geometric mean of the strong dimensions' and the
// weakest one's.
double ComputeFoldInPenalty(std::span<const double> penalties, std::span<const double> spectrum) {
  if (spectrum.empty()) return penalties[0];
  constexpr double kFewRatingsFactor = 1.2;  // The strong dimensions' penalty suits trained users.
  const double strong =
      std::inner_product(spectrum.begin(), spectrum.end(), penalties.begin(), 0.0) /
      std::accumulate(spectrum.begin(), spectrum.end(), 0.0);
  return kFewRatingsFactor * std::sqrt(strong * std::ranges::max(penalties));
}

// Releases before 0.3.0 trained without it.
double GetObservationWeight(const FoldInWeights& weights) {
  return weights.contains("observation_weight") ? weights.at("observation_weight") : 0;
}

}  // namespace

bool RatingsObjective::IsEvaluatedValue(double /*value*/) const { return true; }

ValueScale RatingsObjective::GetValueScale(const DatasetSummary& summary) const {
  // Constant values get a scale so small that the random initial rows do not show in the scores.
  const double min_scale = std::max(std::abs(summary.value_mean) * 0x1p-24, 1e-30);
  return {static_cast<float>(summary.value_mean),
          static_cast<float>(std::max(summary.value_stddev, min_scale))};
}

DefaultOptions RatingsObjective::GetDefaultOptions(const DatasetSummary& summary) const {
  return {.epochs = static_cast<uint32_t>(GetAffordableEpochs(summary)),
          .epochs_after_core = 2,
          .learning_rate = 2,
          .regularization = 1};
}

InitialValues RatingsObjective::GetInitialValues(const DatasetSummary& /*summary*/, Side side,
                                                 float rating_count) const {
  // This bounds a user's summed steps in an epoch. Otherwise a few very heavy users drift within
  // an epoch, away from the items that were trained early in it.
  const float min_root = side == Side::kUsers ? 0.006F * rating_count : 0;
  return {.factor_norm = 0.07F,
          .factor_accumulator = 0.24F + min_root * min_root,
          .bias_accumulator = 7,
          .warm_factor_accumulator = 6 * rating_count,
          .warm_bias_accumulator = rating_count};
}

BasisRule RatingsObjective::GetBasisRule(const DatasetSummary& summary) const {
  return {.precedes_first_epoch = false,
          .user_mean_sqrt_count = GetSideImbalance(summary),
          .item_mean_sqrt_count = 1};
}

// Most items are still untrained, so the dataset's own statistics would understate their side.
void RatingsObjective::AdoptCoreStatistics(const DatasetSummary& core_summary,
                                           const DatasetSummary& summary,
                                           Schedule& schedule) const {
  const double spectrum_scale = GetStrengthScale(core_summary) / GetStrengthScale(summary);
  for (double& value : *schedule.mutable_spectrum()) value *= spectrum_scale;
  *schedule.mutable_user_biases() = schedule.head().schedule().user_biases();
  *schedule.mutable_item_biases() = schedule.head().schedule().item_biases();
  for (auto* sums : {schedule.mutable_user_biases(), schedule.mutable_item_biases()}) {
    sums->set_weighted_sum(ToFixedPoint(FromFixedPoint(sums->weighted_sum()) *
                                        GetRatingCount(summary) / GetRatingCount(core_summary)));
  }
}

EpochPlan RatingsObjective::PlanEpoch(const TrainingOptions& options, const DatasetSummary& summary,
                                      const Schedule& schedule) const {
  // A warm start repeats the last third of the default schedule. The core replaces the first half.
  const double warm_share = schedule.warm_start().share();
  const double progress = GetProgress(options, schedule, 0);
  const double start = schedule.has_core_start() ? 0.5 : warm_share * 2 / 3;
  const uint32_t epoch_count = warm_share > 0 ? GetDefaultOptions(summary).epochs : *options.epochs;
  const Position position{.epoch_count = std::max<double>(epoch_count, kMinScheduleEpochs),
                          .progress = progress + (1 - progress) * start,
                          .warm_share = warm_share};
  const std::vector<double> strengths = GetStrengths(summary, schedule, options.rank);
  const double training_error = EstimateNoise(schedule);
  const double noise = CorrectNoise(summary, training_error, strengths);
  // The dimensions that the core was too small to find have only these epochs to grow.
  constexpr double kCoreThresholdShare = 0.8;
  const double threshold = *options.regularization * ComputeThreshold(summary, noise, position) *
                           (UsesCoreLoss(schedule) ? kCoreThresholdShare : 1);
  std::vector<double> penalties(strengths.size());
  std::ranges::transform(strengths, penalties.begin(), [&](double strength) {
    return ComputePenalty(strength, threshold, GetGrowthShare(position));
  });
  const double side_scale = std::sqrt(GetSideImbalance(summary));
  EpochPlan plan{.user_penalties = ScalePenalties(penalties, 1 / side_scale, options.rank),
                 .item_penalties = ScalePenalties(penalties, side_scale, options.rank)};

  KernelParameters& kernel = plan.kernel;
  const ValueScale scale = GetValueScale(summary);
  kernel.has_weights = summary.has_rating_weights;
  kernel.value_offset = scale.global_bias;
  kernel.value_multiplier = 1 / scale.value_scale;
  // The accumulators after a core start hold no large errors, which would restrain a higher rate.
  constexpr double kMinErrorAfterCore = 0.35;
  const double rate_error =
      std::max(training_error, UsesCoreLoss(schedule) ? kMinErrorAfterCore : 0);
  const auto get_learning_rate = [&](double rate_progress) {
    return static_cast<float>(
        *options.learning_rate *
        GetLearningRateShare(rate_error, {position.epoch_count, rate_progress, warm_share}));
  };
  kernel.learning_rate = get_learning_rate(position.progress);
  if (schedule.has_core_start()) {
    kernel.learning_rate = get_learning_rate(GetRateProgressAfterCore(progress));
    plan.learning_rate_decrease =
        kernel.learning_rate -
        get_learning_rate(GetRateProgressAfterCore(GetProgress(options, schedule, 1)));
  }
  kernel.regularization =
      static_cast<float>(ComputeFoldInPenalty(penalties, schedule.spectrum()) / side_scale);
  kernel.user_bias_penalty = static_cast<float>(EstimateBiasPenalty(schedule.user_biases(), noise));
  kernel.item_bias_penalty = static_cast<float>(EstimateBiasPenalty(schedule.item_biases(), noise));
  // The noise of a hit item alone exceeds the threshold. The addend keeps a long tail of items with
  // one rating from raising the hit items' penalty.
  const double mean_item_ratings =
      GetRatingCount(summary) / static_cast<double>(std::max<uint64_t>(summary.item_count, 1));
  kernel.item_count_weight = static_cast<float>(0.15 / std::sqrt(mean_item_ratings + 100));
  PlanObservationWeights(summary, schedule, noise, kernel);
  return plan;
}

FoldInWeights RatingsObjective::DescribeFoldIn(const DatasetSummary& summary,
                                               const EpochPlan& plan) const {
  const KernelParameters& kernel = plan.kernel;
  // That of a typical pair, since a model does not store the counts.
  const double observation_weight = std::min<double>(
      kernel.max_observation_weight,
      kernel.observation_scale /
          std::sqrt(summary.mean_sqrt_user_ratings * std::sqrt(summary.weighted_item_ratings)));
  return {{"regularization", kernel.regularization / kernel.value_multiplier},
          {"bias_regularization", kernel.user_bias_penalty},
          {"observation_weight", observation_weight / kernel.value_multiplier}};
}

// The linear term of the factors' scores raises the target, and the bias pays for its part of that.
FoldInTerm RatingsObjective::GetFoldInTerm(const FoldInWeights& weights, double value) const {
  return {.target = value + GetObservationWeight(weights), .weight = 1};
}

FoldInPenalties RatingsObjective::GetFoldInPenalties(const FoldInWeights& weights,
                                                     size_t item_count) const {
  const auto count = static_cast<double>(item_count);
  const double bias_penalty = weights.at("bias_regularization");
  return {
      .factors = weights.at("regularization") * std::sqrt(count),
      .bias = bias_penalty,
      .bias_target = bias_penalty > 0 ? -GetObservationWeight(weights) * count / bias_penalty : 0};
}

}  // namespace dsgd
