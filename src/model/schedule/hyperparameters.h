// Defaults and step sizes, as functions of the options, the data and the epochs so far. Each
// objective has its own formulas (model/objectives/); this file has what they share.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/dataset.h"
#include "model/kernel/kernel.h"
#include "model/kernel/solver.h"
#include "model/objectives/objective.h"
#include "model/options.h"
#include "model/training.pb.h"

namespace dsgd {

// Returns `options` with every optional field set. `warm_share` is 0 for a cold start
// (model/schedule/warm_start.h).
TrainingOptions ResolveOptions(TrainingOptions options, const DatasetSummary& summary,
                               double warm_share);

// An objective's part of EpochParameters, which sets the rank, the spacing scale and
// the pointers of `kernel`.
struct EpochPlan {
  KernelParameters kernel;
  float learning_rate_decrease = 0;  // From the start of the epoch to its end.
  std::vector<float> user_penalties;
  std::vector<float> item_penalties;
  // If set, the epoch solves one side instead of taking the gradient steps of `kernel`.
  std::optional<SolverParameters> solver;
};

// The parameters of the epoch after schedule.history(), with the arrays that they point to.
class EpochParameters {
 public:
  EpochParameters(const TrainingOptions& options, const DatasetSummary& summary,
                  const proto::model::Schedule& schedule);
  EpochParameters(const EpochParameters&) = delete;
  EpochParameters& operator=(const EpochParameters&) = delete;

  const KernelParameters& GetKernelParameters() const { return plan_.kernel; }
  KernelParameters GetSubEpochParameters(uint32_t sub_epoch) const;
  const EpochPlan& GetPlan() const { return plan_; }

 private:
  const uint32_t grid_size_;
  EpochPlan plan_;
};

inline double ComputeFourthRoot(double value) { return std::sqrt(std::sqrt(value)); }

// Returns a number from 5 to 20. Small data can afford many small steps, which generalize slightly
// better.
double GetAffordableEpochs(const DatasetSummary& summary);

// Returns users / items, and users * items.
double GetAspectRatio(const DatasetSummary& summary);
double GetPairCount(const DatasetSummary& summary);

// Returns whether the core's loss estimates the noise. That of the first epoch after a core start
// includes the errors of untrained items.
inline bool UsesCoreLoss(const proto::model::Schedule& schedule) {
  return schedule.has_core_start() && schedule.history_size() <= 1;
}

// Returns the root mean squared error of the latest epoch or of the core, in normalized units.
double EstimateNoise(const proto::model::Schedule& schedule);

// Returns `values` times `scale`, padded with zeros to the padded rank.
std::vector<float> ScalePenalties(std::span<const double> values, double scale, uint32_t rank);

}  // namespace dsgd
