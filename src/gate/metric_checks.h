// The checks of a job's validation metric: against the previous version's on the same pairs, and
// against a fixed threshold.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

// Two models of equal quality differ by more than this in 0.6% of all samples.
inline constexpr double kSignificantStandardErrors = 2.5;
// The share of the recent metric that an ordinary change of the held-out rows may cost. It is also
// the largest regression that noise excuses.
inline constexpr double kMaxMetricDrop = 0.2;

// Returns the share by which the metric of `user_count` users can differ from `reference` by
// chance. An NDCG or a recall has at most the variance of a Bernoulli variable with the same mean.
double BoundMetricNoise(Objective objective, double reference, uint64_t user_count);

// Returns the standard errors that noise may explain in one of `group_count` groups.
double GetNoiseMultiple(size_t group_count);

// Returns "rmse" or "ndcg_at_10".
const char* GetGatedMetricName(Objective objective);

// Returns by which share of `reference` the gated metric `value` is worse; negative if better.
double ComputeRelativeLoss(Objective objective, double value, double reference);

void AddMetricChecks(const QualityGate& gate, const DatasetSummary& dataset,
                     const TrainingProgress& progress,
                     const std::optional<ModelComparison>& comparison,
                     std::vector<GateCheck>& checks);

}  // namespace dsgd
