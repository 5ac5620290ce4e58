// Decides whether a job's model may become the next version: pure functions (docs/cli.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "io/row_time.h"
#include "model/comparison.h"
#include "model/metadata.h"

namespace dsgd {

// The newest version of the job's model when the job started.
struct PreviousVersion {
  uint64_t number = 0;
  ModelMetadata metadata;
  std::vector<Digest> shards;
};

struct QualityLimits {
  static constexpr double kDefaultMaxShrinkage = 0.5;

  bool NeedsValidation() const { return threshold || max_regression; }

  // On the validation metric: RMSE for ratings and NDCG@10 for plays.
  std::optional<double> threshold;
  std::optional<double> max_regression;         // A fraction of the previous version's metric.
  double max_shrinkage = kDefaultMaxShrinkage;  // A fraction of its users, and of its items.
  bool allows_empty_days = false;               // See FindEmptyDays.
};

struct GateVerdict {
  std::string error;  // Empty if the model passes.
  std::vector<std::string> warnings;
  std::optional<ModelComparison> comparison;  // The scores that it is based on, if any.
};

struct QualityGate {
  // Whether the job must score the previous version on its validation rows.
  bool NeedsComparison() const;

  // Sets the expired_* fields of `input`, if a comparison of rankings needs the rows of the
  // previous version that the job's window has dropped.
  void RequestExpiredRows(InputOptions& input) const;

  // Returns why the job fails after ingest, or an empty string.
  std::string CheckDataset(const DatasetSummary& dataset) const;

  // Applies the limits on the metric. `comparison` is set if NeedsComparison().
  //
  // A model fails max_regression if it is worse than the previous version by more than that, and
  // significantly so. The version's score is that on the same rows. If a known bias of that score
  // could explain the outcome, the metric that the version recorded decides instead. The job also
  // fails if neither is comparable, or if the input no longer means what it did for the version.
  GateVerdict CheckModel(const DatasetSummary& dataset, const TrainingProgress& progress,
                         const std::optional<ModelComparison>& comparison) const;

  QualityLimits limits;
  TrainingOptions options;  // The job's.
  std::optional<PreviousVersion> previous;
  TimeWindow window;               // The job's.
  bool has_timed_ratings = false;  // The job reads InputOptions::ratings with a time column.
  std::optional<TrainingOptions> refit_options;  // For CheckModel: those of the planned refit.
};

}  // namespace dsgd
