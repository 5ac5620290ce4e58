// What an objective defines. Other code asks for these properties and never compares Objective
// values; docs/architecture.md lists the steps to add one.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "model/options.h"
#include "model/rows/row.h"

namespace dsgd {

namespace proto::model {
class Schedule;
}
struct DatasetSummary;
struct EpochPlan;

struct KernelTraits {
  bool has_biases;
  // Whether the loss includes the squared scores of all pairs. Its epochs then solve one side each
  // (model/kernel/solver.h); otherwise they take gradient steps (model/kernel/kernel.h).
  bool has_all_pairs_penalty;
};

enum class ValidationKind : uint8_t {
  kRmse,     // Of the validation pairs, in a rotation. The baseline predicts the mean.
  kRanking,  // Of all items, for a sample of users. The baseline ranks by popularity.
};

enum class RepeatedPairs : uint8_t { kAverage, kSum };

struct ObjectiveTraits {
  KernelTraits kernel;
  ValidationKind validation;
  RepeatedPairs repeated_pairs;
  bool has_dislikes;  // A negative value is a dislike, whose magnitude is its confidence.
  std::optional<float> default_value;  // Of a row without one. If empty, a value is required.
  bool clips_outliers;
  // Continuous training values are rounded to 2^-value_fraction_bits of their standard deviation.
  int value_fraction_bits;
  bool has_logarithmic_values;  // They are weights, of which only the relative error matters.
  // The typical packed size of a compact item row, for the cost model.
  double packed_bits_per_factor;
  double packed_state_bytes;
};

// score in the input's units = global_bias + value_scale * score of the rows.
struct ValueScale {
  float global_bias = 0;
  float value_scale = 1;
};

// The defaults of a cold start.
struct DefaultOptions {
  uint32_t epochs;  // From random rows.
  uint32_t epochs_after_core;
  double learning_rate;
  double regularization;
  double core_regularization_factor =
      1;  // Multiplies the regularization while the core is trained.
};

struct InitialValues {
  float factor_norm = 0;
  float factor_accumulator = 0;
  float bias_accumulator = 0;
  // What a row of a warm start adds to its accumulators.
  float warm_factor_accumulator = 0;
  float warm_bias_accumulator = 0;
};

// How the basis changes between epochs (model/linalg/basis.h).
struct BasisRule {
  bool precedes_first_epoch;
  // The `mean_sqrt_count` of SumGramian for each side.
  double user_mean_sqrt_count;
  double item_mean_sqrt_count;
};

// The `fold_in` object of model.json.
using FoldInWeights = std::map<std::string, double>;

// A term of a new user's least-squares problem: weight * (target - score)^2.
struct FoldInTerm {
  double target;
  double weight;
};

// The weights of that problem's other terms.
struct FoldInPenalties {
  double factors;  // Of the squared norm.
  double bias;     // Of (bias - bias_target)^2, if the kernel has biases.
  double bias_target;
  double all_items;  // Of the squared scores of all items, if the kernel has that penalty.
  double mean_item;  // Of -2 times the mean item's score, for each unit of the terms' weights.
};

// All results have the same bits on every machine, except those of the two GetFoldIn methods.
class ObjectiveDefinition {
 public:
  explicit ObjectiveDefinition(const ObjectiveTraits& objective_traits)
      : traits(objective_traits) {}
  virtual ~ObjectiveDefinition() = default;

  // Returns the value of a pair whose input rows, of weight 1 each, add up to `sum` and `weight`.
  double MergeValues(double sum, double weight) const {
    return traits.repeated_pairs == RepeatedPairs::kSum ? sum : sum / weight;
  }
  // Replaces the merged values of pairs by those that are stored.
  virtual void ToStoredValues(std::span<float> values) const = 0;
  float ToStoredValue(float value) const {
    ToStoredValues({&value, 1});
    return value;
  }
  // Whether a held-out pair with the merged `value` counts in the metrics.
  virtual bool IsEvaluatedValue(double value) const = 0;
  virtual ValueScale GetValueScale(const DatasetSummary& summary) const = 0;

  virtual DefaultOptions GetDefaultOptions(const DatasetSummary& summary) const = 0;
  // Returns the values for a row of `side` with `rating_count` training ratings.
  virtual InitialValues GetInitialValues(const DatasetSummary& summary, Side side,
                                         float rating_count) const = 0;
  virtual BasisRule GetBasisRule(const DatasetSummary& summary) const = 0;
  // Sets the statistics of `schedule` that the first epoch after a core start takes from
  // schedule.head(). It is called with the core's spectrum.
  virtual void AdoptCoreStatistics(const DatasetSummary& /*core_summary*/,
                                   const DatasetSummary& /*summary*/,
                                   proto::model::Schedule& /*schedule*/) const {}
  // Plans the epoch after schedule.history(). `options` are resolved.
  virtual EpochPlan PlanEpoch(const TrainingOptions& options, const DatasetSummary& summary,
                              const proto::model::Schedule& schedule) const = 0;

  // `plan` is that of an epoch after the last one.
  virtual FoldInWeights DescribeFoldIn(const DatasetSummary& summary,
                                       const EpochPlan& plan) const = 0;
  // These two read the weights that any release has stored.
  virtual FoldInTerm GetFoldInTerm(const FoldInWeights& weights, double value) const = 0;
  virtual FoldInPenalties GetFoldInPenalties(const FoldInWeights& weights,
                                             size_t item_count) const = 0;

  const ObjectiveTraits traits;
};

const ObjectiveDefinition& GetDefinition(Objective objective);

// Unlike GetDefinition, this links no training code, so the Arrow library may call it.
const ObjectiveTraits& GetTraits(Objective objective);

// Returns the side whose rule in ComputeSquaredBound applies to the rows of `side`.
inline Side GetRangeSide(Objective objective, Side side) {
  return GetTraits(objective).kernel.has_all_pairs_penalty ? Side::kItems : side;
}

inline bool IsValidatedByRanking(Objective objective) {
  return GetTraits(objective).validation == ValidationKind::kRanking;
}

}  // namespace dsgd
