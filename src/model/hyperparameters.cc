#include "model/hyperparameters.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "model/row.h"

namespace dsgd {
namespace {

#define T(name, value) (value)

uint32_t GetDefaultEpochs(Objective objective, const DatasetSummary& summary, bool is_warm_start) {
  const bool is_large = summary.training_count >= 10'000'000;
  const uint32_t epochs =
      objective == Objective::kPlays ? (is_large ? 12 : 20) : (is_large ? 8 : 20);
  return is_warm_start ? (epochs + 2) / 3 : epochs;
}

// Returns the root mean squared error of the latest epoch, in normalized units.
double EstimateNoise(const proto::model::Schedule& schedule, double value_scale) {
  if (!schedule.history().empty()) return std::sqrt(schedule.history().rbegin()->training_loss());
  if (schedule.has_warm_start()) {
    return std::min(std::sqrt(schedule.warm_start().squared_error()) / value_scale, 1.0);
  }
  return T("noise0", 0.5);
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
  options.learning_rate = options.learning_rate.value_or(is_plays ? 0.3 : 0.3);
  options.regularization = options.regularization.value_or(is_plays ? 0.5 : 1.0);
  return options;
}

double GetUnobservedWeight(const DatasetSummary& summary) {
  const double pair_count =
      static_cast<double>(summary.user_count) * static_cast<double>(summary.item_count);
  return T("alpha", 15) * static_cast<double>(summary.training_count) / std::max(pair_count, 1.0);
}

InitialValues GetInitialValues(Objective objective) {
  if (objective == Objective::kPlays) return {T("norm", 0.3F), T("h0", 0.3F), 0, T("wf", 0.1F), 0};
  return {T("norm", 0.1F), T("h0", 0.1F), T("b0", 2.F), T("wf", 0.1F), T("wb", 1.F)};
}

EpochParameters::EpochParameters(const TrainingOptions& options, const DatasetSummary& summary,
                                 const proto::model::Schedule& schedule) {
  const TrainingOptions resolved = ResolveOptions(options, summary, schedule.has_warm_start());
  kernel_.objective = options.objective;
  kernel_.rank = options.rank;
  const double progress = static_cast<double>(schedule.history_size()) / *resolved.epochs;
  const double learning_rate = *resolved.learning_rate * (1 - T("decay", 0.5) * progress);
  kernel_.user_learning_rate = static_cast<float>(learning_rate);
  kernel_.item_learning_rate = static_cast<float>(learning_rate * T("item", 1));
  if (options.objective == Objective::kRatings) {
    const ValueScale scale = GetValueScale(options.objective, summary);
    const double noise = EstimateNoise(schedule, scale.value_scale);
    kernel_.value_offset = scale.global_bias;
    kernel_.value_multiplier = 1 / scale.value_scale;
    kernel_.regularization = static_cast<float>(*resolved.regularization * noise);
    kernel_.bias_regularization = static_cast<float>(T("lb", 5) * noise * noise);
    return;
  }
  // If every play count is 0, every pair has the weight 1.
  const bool has_plays = summary.value_mean > 1e-30;
  kernel_.value_offset = has_plays ? 0 : -1;
  kernel_.value_multiplier = has_plays ? static_cast<float>(1 / summary.value_mean) : 1;
  kernel_.regularization = static_cast<float>(*resolved.regularization);
  const double alpha = GetUnobservedWeight(summary);
  for (const double value : schedule.spectrum()) {
    user_penalties_.push_back(static_cast<float>(alpha * value / summary.mean_sqrt_user_ratings));
    item_penalties_.push_back(static_cast<float>(alpha * value));
  }
  user_penalties_.resize(PadToLanes(options.rank));
  item_penalties_.resize(PadToLanes(options.rank));
  kernel_.user_penalties = user_penalties_.data();
  kernel_.item_penalties = item_penalties_.data();
}

}  // namespace dsgd
