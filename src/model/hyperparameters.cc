#include "model/hyperparameters.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/row.h"

namespace dsgd {
namespace {

double ComputeFourthRoot(double value) { return std::sqrt(std::sqrt(value)); }

// Small data can afford many small steps, which generalize slightly better.
uint32_t GetDefaultEpochs(Objective objective, const DatasetSummary& summary, bool is_warm_start) {
  const double million_ratings = std::max(static_cast<double>(summary.training_count), 1.0) / 1e6;
  const double ratings_epochs =
      std::clamp(12 / std::sqrt(ComputeFourthRoot(million_ratings)), 6., 20.);
  const auto epochs =
      static_cast<uint32_t>(ratings_epochs * (objective == Objective::kPlays ? 2 : 1));
  return is_warm_start ? (epochs + 2) / 3 : epochs;
}

// The largest singular value of the noise, which the penalty must exceed, grows with the imbalance.
double GetRegularization(const TrainingOptions& resolved_options, const DatasetSummary& summary) {
  const double imbalance = GetSideImbalance(summary);
  const double growth = std::sqrt(std::max(imbalance, 1 / imbalance));
  return *resolved_options.regularization *
         (resolved_options.objective == Objective::kPlays ? growth : std::sqrt(growth));
}

// Returns the root mean squared error of the latest epoch, in normalized units.
double EstimateNoise(const proto::model::Schedule& schedule, double value_scale) {
  if (!schedule.history().empty()) {
    return std::min(std::sqrt(schedule.history().rbegin()->training_loss()), 1.0);
  }
  if (schedule.has_warm_start()) {
    return std::min(std::sqrt(schedule.warm_start().squared_error()) / value_scale, 1.0);
  }
  return 0.55;
}

// Returns the regularization of each dimension: `regularization` for a typical strong one, and up
// to (1 + offset) / offset times as much for a weak one, which would mostly fit noise.
std::vector<float> ComputeRatingsPenalties(std::span<const double> spectrum, uint32_t rank,
                                           double regularization, double offset) {
  std::vector<float> penalties(PadToLanes(rank), static_cast<float>(regularization));
  if (spectrum.empty()) return penalties;
  const double sum = std::accumulate(spectrum.begin(), spectrum.end(), 0.0);
  const double squares =
      std::inner_product(spectrum.begin(), spectrum.end(), spectrum.begin(), 0.0);
  // At a high rank the median dimension holds only noise, and a strong one must stand well above
  // it.
  const double rank_share = std::min(rank / 128.0, 1.0);
  const double strong = std::max(squares / sum, 14 * rank_share * rank_share * spectrum[rank / 2]);
  for (size_t k = 0; k < spectrum.size(); ++k) {
    penalties[k] =
        static_cast<float>(regularization * (1 + offset) / (spectrum[k] / strong + offset));
  }
  return penalties;
}

}  // namespace

ValueScale GetValueScale(Objective objective, const DatasetSummary& summary) {
  if (objective == Objective::kPlays) return {};
  // Constant values get a scale so small that the random initial rows do not show in the scores.
  const double min_scale = std::max(std::abs(summary.value_mean) * 0x1p-24, 1e-30);
  return {static_cast<float>(summary.value_mean),
          static_cast<float>(std::max(summary.value_stddev, min_scale))};
}

TrainingOptions ResolveOptions(TrainingOptions options, const DatasetSummary& summary,
                               bool is_warm_start) {
  const bool is_plays = options.objective == Objective::kPlays;
  options.grid_size = summary.grid_size;
  options.epochs =
      options.epochs.value_or(GetDefaultEpochs(options.objective, summary, is_warm_start));
  options.learning_rate = options.learning_rate.value_or(is_plays ? 0.5 : 1.45);
  options.regularization = options.regularization.value_or(is_plays ? 0.55 : 1.15);
  return options;
}

double GetUnobservedWeight(const DatasetSummary& summary) {
  const double pair_count =
      static_cast<double>(summary.user_count) * static_cast<double>(summary.item_count);
  return 22 * static_cast<double>(summary.training_count) / std::max(pair_count, 1.0);
}

double GetSideImbalance(const DatasetSummary& summary) {
  const double ratio = std::sqrt(static_cast<double>(std::max<uint64_t>(summary.user_count, 1)) /
                                 static_cast<double>(std::max<uint64_t>(summary.item_count, 1)));
  return ratio / std::clamp(ratio, 0.25, 3.0);
}

InitialValues GetInitialValues(Objective objective) {
  if (objective == Objective::kPlays) return {0.3F, 0.3F, 0, 2.F, 0};
  return {0.1F, 0.3F, 20.F, 0.5F, 1.F};
}

EpochParameters::EpochParameters(const TrainingOptions& options, const DatasetSummary& summary,
                                 const proto::model::Schedule& schedule) {
  const TrainingOptions resolved = ResolveOptions(options, summary, schedule.has_warm_start());
  kernel_.objective = options.objective;
  kernel_.rank = options.rank;
  if (options.objective == Objective::kRatings) {
    PlanRatingsEpoch(resolved, summary, schedule);
  } else {
    PlanPlaysEpoch(resolved, summary, schedule);
  }
  kernel_.user_penalties = user_penalties_.data();
  kernel_.item_penalties = item_penalties_.data();
}

void EpochParameters::PlanRatingsEpoch(const TrainingOptions& options,
                                       const DatasetSummary& summary,
                                       const proto::model::Schedule& schedule) {
  double horizon = *options.epochs;
  double progress = schedule.history_size() / horizon;
  if (schedule.has_warm_start()) {
    // A warm start repeats the last third of the default schedule.
    horizon = GetDefaultEpochs(options.objective, summary, false);
    progress = (2 + progress) / 3;
  }
  const ValueScale scale = GetValueScale(options.objective, summary);
  kernel_.value_offset = scale.global_bias;
  kernel_.value_multiplier = 1 / scale.value_scale;
  const double noise = EstimateNoise(schedule, scale.value_scale);
  const double decay = progress == 0 ? 0.6 : 1 - 0.35 * progress;
  kernel_.learning_rate =
      static_cast<float>(*options.learning_rate * decay * ComputeFourthRoot(noise * 8 / horizon));
  // Stopping early also regularizes, so a longer schedule needs a stronger penalty. It also has
  // time to learn weak dimensions, so their penalty is closer to that of the strong ones.
  const double length = std::min(horizon, 24.0) / 8;
  const double offset = 0.3 * length * std::sqrt(length);
  const double regularization = GetRegularization(options, summary) * std::sqrt(length) *
                                (0.75 + 0.2 * progress) * noise * std::sqrt(noise);
  const double side_scale = std::sqrt(GetSideImbalance(summary));
  kernel_.regularization = static_cast<float>(regularization / side_scale);
  kernel_.bias_regularization = static_cast<float>(4.6 * noise * noise);
  user_penalties_ = ComputeRatingsPenalties(schedule.spectrum(), options.rank,
                                            regularization / side_scale, offset);
  item_penalties_ = ComputeRatingsPenalties(schedule.spectrum(), options.rank,
                                            regularization * side_scale, offset);
}

void EpochParameters::PlanPlaysEpoch(const TrainingOptions& options, const DatasetSummary& summary,
                                     const proto::model::Schedule& schedule) {
  const double progress = static_cast<double>(schedule.history_size()) / *options.epochs;
  // Full steps would move the item rows of a warm start far from their initial directions.
  const double decay = (schedule.has_warm_start() ? 0.5 : 1) * (1 - 0.35 * progress);
  kernel_.learning_rate = static_cast<float>(*options.learning_rate * decay);
  // If every play count is 0, every pair has the weight 1.
  const bool has_plays = summary.value_mean > 1e-30;
  kernel_.value_offset = has_plays ? 0 : -1;
  kernel_.value_multiplier = has_plays ? static_cast<float>(1 / summary.value_mean) : 1;
  kernel_.regularization = static_cast<float>(GetRegularization(options, summary));
  const double alpha = GetUnobservedWeight(summary);
  for (const double value : schedule.spectrum()) {
    user_penalties_.push_back(static_cast<float>(alpha * value / summary.mean_sqrt_user_ratings));
    item_penalties_.push_back(static_cast<float>(alpha * value));
  }
  user_penalties_.resize(PadToLanes(options.rank));
  item_penalties_.resize(PadToLanes(options.rank));
}

}  // namespace dsgd
