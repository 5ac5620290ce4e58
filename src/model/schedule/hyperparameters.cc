#include "model/schedule/hyperparameters.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "model/objectives/plays.h"
#include "model/refit.h"
#include "model/rows/row.h"
#include "model/rows/row_rounding.h"
#include "model/schedule/warm_start.h"

namespace dsgd {

TrainingOptions ResolveOptions(TrainingOptions options, const DatasetSummary& summary,
                               double warm_share) {
  const DefaultOptions defaults =
      GetDefinition(options.objective).GetDefaultOptions(ExcludeRefitRows(summary));
  const bool starts_from_items = warm_share > 0 && StartsFromItems(options, summary);
  options.is_objective_explicit = true;
  options.grid_size = summary.grid_size;
  const bool has_core_start = summary.head_item_count > 0 && warm_share == 0 &&
                              options.initialization != Initialization::kRandom;
  options.initialization = has_core_start ? Initialization::kCore : Initialization::kRandom;
  if (starts_from_items) options.epochs = kEpochsFromItems;
  options.epochs = options.epochs.value_or(
      has_core_start
          ? defaults.epochs_after_core
          : static_cast<uint32_t>(std::round(defaults.epochs * (3 - 2 * warm_share) / 3)));
  // An even count would start from random users, which loses markets without hits.
  if (options.objective == Objective::kPlays && defaults.epochs == kShortScheduleEpochs &&
      !has_core_start && warm_share == 0 && *options.epochs > kShortScheduleEpochs) {
    *options.epochs -= 1 - *options.epochs % 2;
  }
  options.learning_rate = options.learning_rate.value_or(defaults.learning_rate);
  options.regularization = options.regularization.value_or(defaults.regularization);
  options.item_precision = GetItemPrecision(options, summary.user_count, summary.item_count);
  return options;
}

EpochParameters::EpochParameters(const TrainingOptions& options, const DatasetSummary& summary,
                                 const proto::model::Schedule& schedule)
    : grid_size_(summary.grid_size) {
  if (std::cmp_greater(schedule.spectrum_size(), PadToGroups(options.rank))) {
    throw Error(ErrorCode::kCorruption, "the pass has a spectrum of {} values, but the rank is {}",
                schedule.spectrum_size(), options.rank);
  }
  const TrainingOptions resolved = ResolveOptions(options, summary, schedule.warm_start().share());
  plan_ = GetDefinition(options.objective).PlanEpoch(resolved, ExcludeRefitRows(summary), schedule);
  plan_.kernel.rank = options.rank;
  plan_.kernel.spacing_scale = GetSpacingScale(*resolved.item_precision, EstimateNoise(schedule));
  // Rounding mostly harms dimensions that grow from noise, and the core has found most of them.
  constexpr float kCoreSpacingFactor = 2;
  if (UsesCoreLoss(schedule)) plan_.kernel.spacing_scale *= kCoreSpacingFactor;
  plan_.kernel.user_penalties = plan_.user_penalties.data();
  plan_.kernel.item_penalties = plan_.item_penalties.data();
}

KernelParameters EpochParameters::GetSubEpochParameters(uint32_t sub_epoch) const {
  KernelParameters parameters = plan_.kernel;
  parameters.learning_rate -= plan_.learning_rate_decrease *
                              (static_cast<float>(sub_epoch) + 0.5F) /
                              static_cast<float>(grid_size_);
  return parameters;
}

double GetAffordableEpochs(const DatasetSummary& summary) {
  const double million_ratings = std::max(static_cast<double>(summary.training_count), 1.0) / 1e6;
  return std::clamp(13 / ComputeFourthRoot(million_ratings), 5., 20.);
}

double GetAspectRatio(const DatasetSummary& summary) {
  return static_cast<double>(std::max<uint64_t>(summary.user_count, 1)) /
         static_cast<double>(std::max<uint64_t>(summary.item_count, 1));
}

double GetPairCount(const DatasetSummary& summary) {
  return std::max(static_cast<double>(summary.user_count) * static_cast<double>(summary.item_count),
                  1.0);
}

double EstimateNoise(const proto::model::Schedule& schedule) {
  if (UsesCoreLoss(schedule)) return std::min(std::sqrt(schedule.core_training_loss()), 1.0);
  if (!schedule.history().empty()) {
    return std::min(std::sqrt(schedule.history().rbegin()->training_loss()), 1.0);
  }
  if (schedule.warm_start().share() > 0) {
    return std::min(std::sqrt(schedule.warm_start().training_loss()), 1.0);
  }
  return 0.55;
}

std::vector<float> ScalePenalties(std::span<const double> values, double scale, uint32_t rank) {
  std::vector<float> penalties(PadToGroups(rank));
  std::ranges::transform(values, penalties.begin(),
                         [scale](double value) { return static_cast<float>(scale * value); });
  return penalties;
}

}  // namespace dsgd
