// Play counts: the loss of implicit ALS, without sampled negatives
// (journal/design/model-design.md).
#pragma once

#include "model/objectives/objective.h"

namespace dsgd {

class PlaysObjective final : public ObjectiveDefinition {
 public:
  static constexpr ObjectiveTraits kTraits = {
      .kernel = {.has_biases = false, .has_all_pairs_penalty = true},
      .validation = ValidationKind::kRanking,
      .repeated_pairs = RepeatedPairs::kSum,
      .has_dislikes = true,
      .default_value = 1,

      .clips_outliers = false,
      .value_fraction_bits = 3,
      .has_logarithmic_values = true,
      .packed_bits_per_factor = 4.5,
      .packed_state_bytes = 9};

  PlaysObjective() : ObjectiveDefinition(kTraits) {}

  void ToStoredValues(std::span<float> values) const override;
  bool IsEvaluatedValue(double value) const override;
  ValueScale GetValueScale(const DatasetSummary& summary) const override;
  DefaultOptions GetDefaultOptions(const DatasetSummary& summary) const override;
  InitialValues GetInitialValues(const DatasetSummary& summary, Side side,
                                 float rating_count) const override;
  BasisRule GetBasisRule(const DatasetSummary& summary) const override;
  EpochPlan PlanEpoch(const TrainingOptions& options, const DatasetSummary& summary,
                      const proto::model::Schedule& schedule) const override;
  FoldInWeights DescribeFoldIn(const DatasetSummary& summary, const EpochPlan& plan) const override;
  FoldInTerm GetFoldInTerm(const FoldInWeights& weights, double value) const override;
  FoldInPenalties GetFoldInPenalties(const FoldInWeights& weights,
                                     size_t item_count) const override;
};

// Returns SolverParameters::item_count_weight.
double GetItemCountWeight(const DatasetSummary& summary);

// Returns whether one item epoch recovers from random items. With few items per
// dimension or few plays per user, an item mostly finds its own initial row again.
bool SuitsItemStart(const TrainingOptions& options, const DatasetSummary& summary);

// The short schedule solves the users from random items, and then each side twice. It matches six
// or eight epochs from random users (journal/design/short-schedule.md). Where it is the default,
// larger odd counts extend it.
inline constexpr uint32_t kShortScheduleEpochs = 5;
bool HasShortSchedule(const TrainingOptions& options, const DatasetSummary& summary,
                      const proto::model::Schedule& schedule);

}  // namespace dsgd
