// journal/design/plays-optimizer.md has the measurements behind the constants.
#include "model/objectives/plays.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "model/objectives/play_values.h"
#include "model/refit.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/warm_start.h"

namespace dsgd {
namespace {

constexpr double kRampEpochs = 4;
// The penalty on all pairs over the regularization, in the epoch that reads random rows. With
// shorter rows all dimensions would turn towards the strongest one, and with longer ones the
// regularization would have no effect.
constexpr double kInitialPenaltyRatio = 5;
// Each user has this many further plays of the mean item. A user who has played only rare items
// then gets a ranking by popularity rather than by their noise.
constexpr double kPriorPlays = 0.5;
constexpr float kInitialNorm = 0.03F;

// Returns alpha, the weight of the squared scores of all pairs. For the item of a typical play, all
// pairs together then weigh a fixed multiple of its plays, so its scores do not saturate at 1.
double GetUnobservedWeight(const DatasetSummary& summary) {
  constexpr double kUnobservedPerPlay = 11;
  return kUnobservedPerPlay * std::max(summary.weighted_item_ratings, 1.0) /
         static_cast<double>(std::max<uint64_t>(summary.user_count, 1));
}

// Returns a number near 1 if each play is a large part of its user's row, and near 0 if users have
// many plays.
double GetSparsity(const DatasetSummary& summary) {
  constexpr double kHalfSparseCount = 12;
  const double ratio =
      summary.mean_sqrt_user_ratings * summary.mean_sqrt_user_ratings / kHalfSparseCount;
  return 1 / (1 + ratio * ratio);
}

// With denser users PlanSelfWeights gains nothing, and items start from zeros, which pack best.
bool HasSparseUsers(const DatasetSummary& summary) { return GetSparsity(summary) > 0.15; }

// Returns the typical n of the users with several plays, from (n - 1) / (sqrt(n) - 1) =
// sqrt(n) + 1. A user with one play relates no items, and adds 0 to both sums.
double GetTypicalUserCount(const DatasetSummary& summary) {
  const double mean_count = static_cast<double>(summary.training_count) /
                            static_cast<double>(std::max<uint64_t>(summary.user_count, 1));
  const double root = (mean_count - 1) / std::max(summary.mean_sqrt_user_ratings - 1, 1e-9) - 1;
  return std::max(root * root, 2.0);
}

// The regularization is a threshold on the singular values of the weights, after each row and
// column is divided by the root of its m; those of noise end near 2. It rises if users have few
// plays, or if there are so few items that each could take a dimension of its own. With sparse
// users, PlanSelfWeights prevents the latter.
double GetDefaultRegularization(const DatasetSummary& summary) {
  constexpr double kThreshold = 0.66;
  constexpr double kFewPlaysAddend = 1.4;
  constexpr double kFewItemsAddend = 0.55;
  constexpr double kFewItemCount = 500;
  constexpr double kSparseDiscount = 0.7;
  return kThreshold + kFewPlaysAddend / GetTypicalUserCount(summary) +
         (1 - kSparseDiscount * GetSparsity(summary)) * kFewItemsAddend * kFewItemCount /
             (kFewItemCount + static_cast<double>(summary.item_count));
}

// A play adds w q_k / (the user's penalty_k) to its user, so an item that is solved from its users
// mostly finds itself if they have few other plays. Cancelling that term leaves what it shares with
// other items (journal/design/sparse-users.md). `regularization_ratio` is the job's over the
// default.
void PlanSelfWeights(const DatasetSummary& summary, const proto::model::Schedule& schedule,
                     double regularization_ratio, SolverParameters& solver) {
  // Both steps are proportional to the residual, which falls with the regularization.
  constexpr double kSquaredResidual = 0.75;
  const double share = GetSparsity(summary) * kSquaredResidual *
                       std::min(regularization_ratio * regularization_ratio, 1.0);
  const double deviation = summary.value_stddev * solver.value_multiplier;
  for (const double item_gramian : schedule.previous_spectrum()) {
    const double user_penalty = GetUnobservedWeight(summary) * item_gramian +
                                summary.mean_sqrt_user_ratings * solver.regularization;
    solver.self_weights.push_back(static_cast<float>(solver.learning_rate * share *
                                                     (1 + deviation * deviation) / user_penalty));
  }
  solver.self_weights.resize(solver.rank);
}

// Sets the prior to a share of the mean item, in the basis of the epoch.
void PlanPrior(const proto::model::Schedule& schedule, SolverParameters& solver) {
  const auto width = static_cast<int>(PadToGroups(solver.rank));
  if (schedule.user_transform_size() != width * width) return;
  solver.prior.resize(width);
  for (int row = 0; row < std::min(schedule.mean_item_size(), width); ++row) {
    const auto factor = static_cast<float>(kPriorPlays * schedule.mean_item(row));
    for (int k = 0; k < width; ++k) {
      solver.prior[k] += factor * schedule.user_transform(row * width + k);
    }
  }
}

// The last epoch solves the users, so they fit the final items as a folded-in user does. After a
// core start the users have been solved, so the items come first, whatever the number of epochs.
Side GetSolvedSide(const proto::model::Schedule& schedule) {
  if (schedule.has_core_start()) {
    return schedule.history_size() % 2 == 0 ? Side::kItems : Side::kUsers;
  }
  const auto remaining =
      CountScheduleEpochs(schedule) - static_cast<uint32_t>(schedule.history_size());
  return remaining % 2 == 1 ? Side::kUsers : Side::kItems;
}

// Returns the share of the regularization after `epoch_count` epochs. Dimensions that have not yet
// found their direction are weak, and the full threshold would remove them.
double GetRegularizationShare(double epoch_count) {
  constexpr double kInitialShare = 0.3;
  return std::min(kInitialShare + (1 - kInitialShare) * epoch_count / kRampEpochs, 1.0);
}

// Later epochs average their solutions. That removes the noise of a single pass, and slows the
// drift towards the minimum of the loss, which ranks worse on some data.
double GetLearningRateShare(double epoch_count) {
  constexpr double kFullRateEpochs = 6;
  return 1 / (1 + std::max(epoch_count + 1 - kFullRateEpochs, 0.0));
}

// Returns the share of alpha in the last item epoch of a short schedule or a warm night. Larger
// inputs have more tastes per dimension, whose scores for each other's users would otherwise shrink
// small markets.
double GetLastItemAlphaShare(const DatasetSummary& summary) {
  constexpr double kMaxShare = 0.7;
  constexpr double kMinShare = 0.5;
  constexpr double kMaxSharePairCount = 1e8;
  const double size_ratio = static_cast<double>(summary.training_count) / kMaxSharePairCount;
  return std::clamp(kMaxShare / ComputeFourthRoot(size_ratio), kMinShare, kMaxShare);
}

// Scales the rows that `solver` reads, so that the mean penalty on all pairs is `penalty_ratio`
// times the default regularization of a typical row.
void ScaleFixedRows(const DatasetSummary& summary, double penalty_ratio, SolverParameters& solver) {
  const double count = summary.weighted_item_ratings;
  const double multiplier =
      solver.side == Side::kUsers ? 1 : std::sqrt(count) + solver.item_count_weight * count;
  const double mean_penalty =
      std::accumulate(solver.penalties.begin(), solver.penalties.begin() + solver.rank, 0.0) /
      solver.rank;
  solver.fixed_scale = static_cast<float>(
      std::sqrt(penalty_ratio * multiplier * GetDefaultRegularization(summary) / mean_penalty));
  for (float& penalty : solver.penalties) penalty *= solver.fixed_scale * solver.fixed_scale;
}

// Plans the first item epoch of a short schedule. An item's own random row is several times
// stronger in its users than the mean of its taste, and cancelling it replaces two epochs.
void PlanFirstItemSolution(const DatasetSummary& summary, SolverParameters& solver) {
  // Users of random items are short, so the items' regularization would erase the small markets.
  constexpr double kPenaltyRatio = 0.2;
  constexpr double kCancelledShare = 0.8;
  ScaleFixedRows(summary, kPenaltyRatio, solver);
  const double deviation = summary.value_stddev * solver.value_multiplier;
  const double mean_inverse_sqrt_count = summary.mean_sqrt_user_ratings *
                                         static_cast<double>(summary.user_count) /
                                         static_cast<double>(summary.training_count);
  const double user_penalty =
      kInitialPenaltyRatio * GetDefaultRegularization(summary) + solver.regularization;
  solver.self_weights.assign(
      solver.rank,
      static_cast<float>(kCancelledShare * solver.fixed_scale * (1 + deviation * deviation) *
                         mean_inverse_sqrt_count / user_penalty));
}

// `penalty_scale` is the ratio of solver.penalties to the users' mean squared factors.
void PlanRounding(const DatasetSummary& summary, double penalty_scale, SolverParameters& solver) {
  // For the item of a typical play, in units of the root mean square of its steps.
  constexpr double kStepSpacing = 0.65;
  constexpr double kMaxCoarsening = 4;
  const double sqrt_count = std::sqrt(summary.weighted_item_ratings);
  const double scale = sqrt_count / solver.rank;
  solver.squared_step_spacing_scale =
      static_cast<float>(kStepSpacing * kStepSpacing * scale / penalty_scale);
  solver.max_spacing_factor = static_cast<float>(kMaxCoarsening * kMaxCoarsening / sqrt_count);
  // For an item whose n is the geometric mean of that of a typical play's item and the mean n.
  constexpr double kReferenceLevelCount = 16;
  const double mean_count = static_cast<double>(summary.training_count) /
                            static_cast<double>(std::max<uint64_t>(summary.item_count, 1));
  solver.item_width_unit =
      static_cast<float>(std::sqrt(sqrt_count * std::sqrt(mean_count)) / kReferenceLevelCount);
  // The tail has most of the items, but rows that are far shorter than that of a typical play.
  constexpr double kTailMeanRatio = 2;
  constexpr double kTailTypicalRatio = 0.01;
  solver.tail_rating_count = static_cast<float>(
      std::min(kTailMeanRatio * mean_count, kTailTypicalRatio * summary.weighted_item_ratings));
  solver.tail_error_share = 0.05F;
}

uint32_t GetDefaultEpochs(const DatasetSummary& summary) {
  // Each side is solved at least three times. The share of a true direction in random rows falls
  // with their number, so the largest inputs need a fourth solution to amplify it.
  constexpr uint64_t kLargeTrainingCount = 4'000'000'000;
  const auto solve_count = static_cast<uint32_t>(GetAffordableEpochs(summary) / 2 + 0.8);
  // Small inputs gain from averaging several solutions. With a small catalog, the short schedule
  // ranks new items lower.
  constexpr uint64_t kMinShortScheduleItems = 100'000;
  if (solve_count == 3 && summary.item_count >= kMinShortScheduleItems &&
      SuitsItemStart({.rank = kMaxRank}, summary)) {
    return kShortScheduleEpochs;
  }
  return 2 * (summary.training_count >= kLargeTrainingCount ? 4 : solve_count);
}

}  // namespace

// Returns the weight of n in an item's m. It keeps a hit from taking a dimension for its own plays,
// but also lowers the hit's scores, so it falls where PlanSelfWeights has that task.
double GetItemCountWeight(const DatasetSummary& summary) {
  constexpr double kDenseWeight = 0.4;
  constexpr double kSparseWeight = 0.2;
  return (kDenseWeight + (kSparseWeight - kDenseWeight) * GetSparsity(summary)) /
         summary.mean_sqrt_user_ratings;
}

bool SuitsItemStart(const TrainingOptions& options, const DatasetSummary& summary) {
  constexpr uint64_t kMinItemsPerDimension = 16;
  return ExcludeRefitRows(summary).item_count >= kMinItemsPerDimension * options.rank &&
         GetSparsity(summary) <= 0.5;
}

bool HasShortSchedule(const TrainingOptions& options, const DatasetSummary& summary,
                      const proto::model::Schedule& schedule) {
  const uint32_t count = CountScheduleEpochs(schedule);
  const bool is_extended = count > kShortScheduleEpochs && count % 2 == 1 &&
                           GetDefaultEpochs(summary) == kShortScheduleEpochs;
  return options.objective == Objective::kPlays && (count == kShortScheduleEpochs || is_extended) &&
         !StartsFromTrainedRows(schedule) && SuitsItemStart(options, summary);
}

void PlaysObjective::ToStoredValues(std::span<float> values) const { ConvertPlayCounts(values); }

// An item that was never played, or is disliked, is not relevant.
bool PlaysObjective::IsEvaluatedValue(double value) const { return value > 0; }

ValueScale PlaysObjective::GetValueScale(const DatasetSummary& /*summary*/) const { return {}; }

DefaultOptions PlaysObjective::GetDefaultOptions(const DatasetSummary& summary) const {
  return {.epochs = GetDefaultEpochs(summary),
          .epochs_after_core = 2,
          .learning_rate = 1,
          .regularization = GetDefaultRegularization(summary),
          // Two epochs do not remove a dimension that has fitted the noise of the sample.
          .core_regularization_factor = 1.5};
}

// A cold start scales the rows in its first epoch. In a warm start, new rows hardly disturb the
// others. All norms are equal: shorter rows for rare items would leave a small market untrained.
InitialValues PlaysObjective::GetInitialValues(const DatasetSummary& /*summary*/, Side /*side*/,
                                               float /*rating_count*/) const {
  return {.factor_norm = kInitialNorm};
}

BasisRule PlaysObjective::GetBasisRule(const DatasetSummary& summary) const {
  return {.precedes_first_epoch = true,
          .user_mean_sqrt_count = summary.mean_sqrt_user_ratings,
          .item_mean_sqrt_count = 0};
}

EpochPlan PlaysObjective::PlanEpoch(const TrainingOptions& options, const DatasetSummary& summary,
                                    const proto::model::Schedule& schedule) const {
  SolverParameters solver{.side = GetSolvedSide(schedule), .rank = options.rank};
  // After the last epoch, its parameters describe the fold-in.
  const double epoch_count = std::min<double>(schedule.history_size(), *options.epochs - 1.0);
  const double progress =
      epoch_count + kRampEpochs * (schedule.has_core_start() ? 1 : schedule.warm_start().share());
  const bool starts_from_items = schedule.warm_start().starts_from_items();
  if (!starts_from_items && (schedule.warm_start().share() > 0 || epoch_count >= 2)) {
    // Otherwise the first solution of each side replaces its random rows.
    solver.learning_rate = static_cast<float>(std::min(*options.learning_rate, 1.0) *
                                              GetLearningRateShare(epoch_count));
  }
  // If every play count is 0, every pair has the weight 1.
  const bool has_plays = summary.value_mean > 1e-30;
  solver.value_offset = has_plays ? 0 : -1;
  solver.value_multiplier = has_plays ? static_cast<float>(1 / summary.value_mean) : 1;
  const bool is_short = HasShortSchedule(options, summary, schedule);
  // The last item epoch of few has weak dimensions and small markets that the full penalties would
  // shrink.
  const bool has_lower_penalties = (is_short || starts_from_items) && solver.side == Side::kItems &&
                                   epoch_count + 2 == CountScheduleEpochs(schedule);
  double regularization_share = is_short ? 1 : GetRegularizationShare(progress);
  constexpr double kShortScheduleShare = 0.7;
  constexpr double kWarmNightShare = 0.5;
  if (has_lower_penalties) regularization_share = is_short ? kShortScheduleShare : kWarmNightShare;
  solver.regularization = static_cast<float>(*options.regularization * regularization_share);
  solver.item_count_weight = static_cast<float>(GetItemCountWeight(summary));
  solver.discounts_active_users = HasSparseUsers(summary);
  if (epoch_count >= 2) {
    const double deviation = summary.value_stddev * solver.value_multiplier;
    const double mean_divisor = solver.discounts_active_users ? summary.mean_sqrt_user_ratings : 1;
    solver.count_per_squared_weight =
        static_cast<float>(mean_divisor / (1 + deviation * deviation));
  }
  const double alpha =
      GetUnobservedWeight(summary) * (has_lower_penalties ? GetLastItemAlphaShare(summary) : 1);
  solver.penalties = ScalePenalties(
      schedule.spectrum(),
      solver.side == Side::kUsers ? alpha / summary.mean_sqrt_user_ratings : alpha, options.rank);
  if (!schedule.spectrum().empty()) {
    if (progress == 0) ScaleFixedRows(summary, kInitialPenaltyRatio, solver);
    if (is_short && epoch_count == 1) PlanFirstItemSolution(summary, solver);
  }
  // The factors of the padding are 0, and any positive penalty keeps them so.
  std::fill(solver.penalties.begin() + options.rank, solver.penalties.end(), solver.penalties[0]);
  if (solver.side == Side::kUsers) {
    PlanPrior(schedule, solver);
  } else if (HasSparseUsers(summary) && !schedule.previous_spectrum().empty() &&
             !((starts_from_items || is_short) && epoch_count < 2)) {
    PlanSelfWeights(summary, schedule, *options.regularization / GetDefaultRegularization(summary),
                    solver);
  }
  // Both precisions start from the same rows, so that embeddings stay comparable between them.
  if (is_short && epoch_count == 0) solver.sketch_norm = kInitialNorm * solver.fixed_scale;
  if (options.item_precision == ItemPrecision::kCompact) {
    PlanRounding(summary, alpha * static_cast<double>(summary.user_count), solver);
    // A later item epoch would find each item's rounding error in its users, and amplify it.
    const bool is_last =
        static_cast<uint32_t>(schedule.history_size()) + 1 >= schedule.epochs_planned();
    solver.min_item_width = is_last ? 1 : 2;
    // The first item epoch of a short schedule only amplifies the directions of the tastes.
    solver.slices_tail_items = is_short && epoch_count == 1 && schedule.epochs_planned() >= 4 &&
                               options.early_stopping_epochs == 0;
    if (solver.slices_tail_items) solver.tail_error_share = 0.15F;
    // journal/bugs/model/sampled-items-degrade-light-markets.md. A later item epoch amplifies the
    // sampling error too, and self weights cancel an item's own row, and not its sample.
    constexpr float kLastMinItemNormRatio = 2;
    constexpr float kEarlyMinItemNormRatio = 0.5F;
    if (is_last || !HasSparseUsers(summary)) {
      solver.min_item_norm_ratio = is_last ? kLastMinItemNormRatio : kEarlyMinItemNormRatio;
    }
  }
  return {.solver = std::move(solver)};
}

FoldInWeights PlaysObjective::DescribeFoldIn(const DatasetSummary& summary,
                                             const EpochPlan& plan) const {
  return {{"regularization", plan.solver->regularization},
          {"confidence_scale", plan.solver->value_multiplier},
          {"confidence_exponent", 0.5},  // That of ToStoredValue.
          {"prior_plays", kPriorPlays},
          {"unobserved_weight", GetUnobservedWeight(summary) / summary.mean_sqrt_user_ratings}};
}

FoldInTerm PlaysObjective::GetFoldInTerm(const FoldInWeights& weights, double value) const {
  // A model without this key was trained with the exponent 1.
  const double exponent =
      weights.contains("confidence_exponent") ? weights.at("confidence_exponent") : 1;
  const auto stored_value = static_cast<float>(std::pow(std::log1p(std::abs(value)), exponent));
  return {.target = GetPreference(static_cast<float>(value)),
          .weight = weights.at("confidence_scale") * stored_value};
}

FoldInPenalties PlaysObjective::GetFoldInPenalties(const FoldInWeights& weights,
                                                   size_t item_count) const {
  const double sqrt_count = std::sqrt(item_count);
  return {.factors = weights.at("regularization") * sqrt_count,
          .bias = 0,
          .all_items = weights.at("unobserved_weight") * sqrt_count,
          .mean_item = weights.contains("prior_plays")
                           ? weights.at("prior_plays") / static_cast<double>(item_count)
                           : 0};
}

}  // namespace dsgd
