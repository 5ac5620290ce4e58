// What is known about a model besides its rows: the content of model.json (docs/formats.md).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "model/dataset.h"
#include "model/options.h"
#include "scoring/validation_report.h"

namespace dsgd {

struct EpochMetrics {
  uint32_t epoch = 0;  // From 1.
  double training_loss = 0;
  Metrics validation;
};

struct TrendValidation {
  double exponent = 0;
  Metrics validation;
};

struct TrainingProgress {
  // Returns a copy whose `validation` and `report` are those at the trend exponent 0.
  TrainingProgress RemoveTrends() const;

  uint32_t initialization_passes_planned = 0;  // Those of a core start, which are not epochs.
  uint32_t initialization_passes_committed = 0;
  uint32_t epochs_planned = 0;
  uint32_t epochs_committed = 0;
  Metrics validation;                  // Of best_epoch if set, else of the newest measured epoch.
  std::optional<uint32_t> best_epoch;  // With early stopping: the epoch whose rows are kept.
  std::optional<Metrics> popularity;   // Of the ranking by popularity, as a baseline.
  std::vector<EpochMetrics> history;
  std::vector<std::string> warnings;
  std::optional<uint32_t> epochs_before_refit;  // Set once a refit has started.
  // Of the refitted model, on the same held-out pairs as `validation`. It has trained on them.
  std::optional<Metrics> refit_validation;
  // With a sampled holdout and a comparison: the previous version's NDCG@10 on the validation rows.
  std::optional<double> previous_version_ndcg;
  ValidationReport report;  // Of the last epoch whose model the job may keep. Its keys are inlined.
  std::optional<double> trend_exponent;  // Set or chosen. `validation` and `report` include it.
  std::vector<TrendValidation> trend_validations;  // At each ranked exponent, the first being 0.
  std::optional<ValidationReport> report_without_trends;  // Set if it differs from `report`.
};

struct ModelMetadata {
  std::string digest;  // Empty until the shards are encoded.
  double global_bias = 0;
  double value_scale = 1;
  bool is_warm_start = false;
  std::optional<double> warm_start_share;               // Releases before 0.3.0 did not store it.
  TrainingOptions options;                              // With defaults resolved.
  std::optional<TrainingOptions> options_before_refit;  // Set if the refit changed any.
  DatasetSummary dataset;
  TrainingProgress metrics;
  std::map<std::string, double> fold_in;     // The objective's weights for a new user's row.
  std::map<std::string, std::string> input;  // See DescribeTimeOptions.
  std::vector<double> mean_item;             // The prior of that row. Empty if the model has none.
  uint32_t warm_night_count = 0;        // Since the last cold start (model/rows/previous_items.h).
  std::optional<double> item_affinity;  // For plays (model/schedule/item_affinity.h).
};

// Keys are the field names, and an empty optional has none. from_json reads what any release has
// stored, and to_json writes this release's keys, so a stored model.json is copied as text.
void to_json(Json& json, const TrainingProgress& progress);
void from_json(const Json& json, TrainingProgress& progress);
void to_json(Json& json, const ModelMetadata& metadata);
// Throws kInvalidInput, naming the missing or invalid key.
void from_json(const Json& json, ModelMetadata& metadata);

}  // namespace dsgd
