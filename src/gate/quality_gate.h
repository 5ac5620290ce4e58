// Decides whether a job's model may become the next version, by pure functions (docs/cli.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "gate/gate_history.h"
#include "io/row_time.h"
#include "model/comparison.h"
#include "model/metadata.h"
#include "protocol/gate_check.h"

namespace dsgd {

// The newest version of the job's model when the job started.
struct PreviousVersion {
  // Returns what a comparison fetches: the shards, and then the blobs of the pairs.
  std::vector<Digest> ListBlobs() const;

  uint64_t number = 0;
  ModelMetadata metadata;
  std::vector<Digest> shards;
  // Empty if they are lost, or if it was imported or is of a release before 0.6.0.
  std::vector<Digest> trained_pair_blobs;
  bool is_imported = false;
};

struct QualityLimits {
  static constexpr double kDefaultMaxShrinkage = 0.5;
  static constexpr double kDefaultMaxLostPairs = 0.05;

  bool NeedsValidation() const { return threshold || max_regression; }
  // A job that may lose all users may also lose their pairs.
  double GetMaxLostPairs() const {
    return max_lost_pairs.value_or(max_shrinkage >= 1 ? 1 : kDefaultMaxLostPairs);
  }

  // On the validation metric: RMSE for ratings and NDCG@10 for plays.
  std::optional<double> threshold;
  std::optional<double> max_regression;         // A fraction of the previous version's metric.
  double max_shrinkage = kDefaultMaxShrinkage;  // A fraction of its users, and of its items.
  bool allows_empty_days = false;               // See FindEmptyDays.
  std::optional<double> max_lost_pairs;         // A fraction of its pairs.
};

struct QualityGate {
  // Whether the job must score the previous version on its validation rows.
  bool NeedsComparison() const;

  // Returns the checks of the input. They are known after ingest.
  std::vector<GateCheck> CheckDataset(const DatasetSummary& dataset) const;

  // Returns all checks: those of the input, and then those of the metric. `comparison` is set if
  // NeedsComparison().
  std::vector<GateCheck> CheckModel(const DatasetSummary& dataset, const TrainingProgress& progress,
                                    const std::optional<ModelComparison>& comparison) const;

  // Returns the messages of the checks that did not fail. Without max_regression, it returns only
  // those of small groups.
  std::vector<std::string> ListWarnings(const std::vector<GateCheck>& checks) const;

  QualityLimits limits;
  TrainingOptions options;  // The job's.
  std::optional<PreviousVersion> previous;
  GateHistory history;             // It ends with `previous`.
  TimeWindow window;               // The job's.
  bool has_timed_ratings = false;  // The job reads InputOptions::ratings with a time column.
};

// The verdict: returns the job's error if any check has failed.
std::optional<std::string> DescribeRefusal(const std::vector<GateCheck>& checks);

}  // namespace dsgd
