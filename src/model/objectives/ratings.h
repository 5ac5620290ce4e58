// Explicit ratings: the squared error of normalized values, with biases
// (journal/design/model-design.md).
#pragma once

#include "model/objectives/objective.h"

namespace dsgd {

class RatingsObjective final : public ObjectiveDefinition {
 public:
  static constexpr ObjectiveTraits kTraits = {
      .kernel = {.has_biases = true, .has_all_pairs_penalty = false},
      .validation = ValidationKind::kRmse,
      .repeated_pairs = RepeatedPairs::kAverage,
      .has_dislikes = false,
      .default_value = std::nullopt,

      .clips_outliers = true,
      .value_fraction_bits = 8,
      .has_logarithmic_values = false,
      .packed_bits_per_factor = 6.8,
      .packed_state_bytes = 17};

  RatingsObjective() : ObjectiveDefinition(kTraits) {}

  void ToStoredValues(std::span<float> /*values*/) const override {}
  bool IsEvaluatedValue(double value) const override;
  ValueScale GetValueScale(const DatasetSummary& summary) const override;
  DefaultOptions GetDefaultOptions(const DatasetSummary& summary) const override;
  InitialValues GetInitialValues(const DatasetSummary& summary, Side side,
                                 float rating_count) const override;
  BasisRule GetBasisRule(const DatasetSummary& summary) const override;
  void AdoptCoreStatistics(const DatasetSummary& core_summary, const DatasetSummary& summary,
                           proto::model::Schedule& schedule) const override;
  EpochPlan PlanEpoch(const TrainingOptions& options, const DatasetSummary& summary,
                      const proto::model::Schedule& schedule) const override;
  FoldInWeights DescribeFoldIn(const DatasetSummary& summary, const EpochPlan& plan) const override;
  FoldInTerm GetFoldInTerm(const FoldInWeights& weights, double value) const override;
  FoldInPenalties GetFoldInPenalties(const FoldInWeights& weights,
                                     size_t item_count) const override;
};

}  // namespace dsgd
