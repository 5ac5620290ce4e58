// The checks of a job's validation metric: against the previous version's on the same pairs, the
// records of recent versions, and a fixed threshold.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

// A week of nightly jobs, so that their median depends little on the weekday.
inline constexpr size_t kRecentVersionCount = 7;
// Two models of equal quality differ by more than this in 0.6% of all samples.
inline constexpr double kSignificantStandardErrors = 2.5;
// The share of the recent metric that an ordinary change of the held-out rows may cost. It is also
// the largest regression that noise excuses.
inline constexpr double kMaxMetricDrop = 0.2;

// Jobs whose methods are equal record comparable metrics.
struct ValidationMethod {
  // `time_options` are as from DescribeTimeOptions.
  static ValidationMethod FromOptions(const TrainingOptions& options,
                                      const std::map<std::string, std::string>& time_options);

  bool operator==(const ValidationMethod&) const = default;

  Objective objective = Objective::kRatings;
  double fraction = 0;
  bool holds_out_later_rows = false;
  int64_t held_out_day_count = 0;  // Rounded. It is 0 without `until`.
};

double ComputeMetricMedian(std::vector<double> values);  // `values` is not empty.

// Returns "rmse" or "ndcg_at_10".
const char* GetGatedMetricName(Objective objective);

// Returns by which share of `reference` the gated metric `value` is worse; negative if better.
double ComputeRelativeLoss(Objective objective, double value, double reference);

void AddMetricChecks(const QualityGate& gate, const DatasetSummary& dataset,
                     const TrainingProgress& progress,
                     const std::optional<ModelComparison>& comparison,
                     std::vector<GateCheck>& checks);

}  // namespace dsgd
