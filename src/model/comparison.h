// Scores a trained model and a previous one on the same validation rows, in passes between the end
// of training and the final pass. They change no row. journal/design/quality-gate.md has the
// design.
//
// The first pass collects the rows of the sampled users, and the later ones score them against the
// home columns, without trends. So the previous model may have any rank and grid size. Users that
// it lacks are left out, and for ratings so are items that it lacks. A pair that either model
// trained on is neither scored nor ranked.
//
// The items of a sampled holdout have learned the held-out rows' days from other users. So two such
// models are scored on the compared pairs instead (ingest/shuffle/holdout_sample.h), which are of
// days that both have learned, and rank only the items that both have.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "model/dataset.h"
#include "model/metadata.h"
#include "model/options.h"
#include "model/pass.h"

namespace dsgd {

// How the previous model fares on the validation pairs of some users that it has not trained on.
struct PreviousScore {
  uint64_t user_count = 0;
  uint64_t pair_count = 0;
  uint64_t known_pair_count = 0;  // Those whose item it has.
  double metric = 0;              // On those: RMSE for ratings and recall@20 for plays.
};

// The metric is RMSE for ratings and NDCG@10 for plays. Standard errors treat users as independent.
struct ModelComparison {
  uint64_t user_count = 0;
  double value = 0;
  double previous_value = 0;
  double regression_standard_error = 0;  // Of their difference.
  uint64_t known_pair_count = 0;         // Scored pairs whose user and item the previous model has.
  bool uses_compared_pairs = false;
  // For plays: the previous model's metric on the validation rows, and the users who have any.
  double previous_validation = 0;
  uint64_t validation_user_count = 0;
  PreviousScore previous_score;
  std::vector<PreviousScore> previous_group_scores;  // By GroupIndex, without the last empty ones.
};

// Returns the pass that replaces `gated_pass`: the final pass, or the first of a refit.
PassSpec StartComparison(PassSpec gated_pass, const ModelMetadata& previous,
                         const DatasetSummary& summary);

inline bool IsComparisonPass(const PassSpec& spec) {
  return !spec.is_final && !spec.is_refit && !spec.comparison.empty();
}

// Returns the next comparison pass or the gated pass, given the merged statistics of `finished`.
PassSpec ContinueComparison(const TrainingOptions& options, const DatasetSummary& summary,
                            const PassSpec& finished, std::string_view statistics);

// Returns the result so far, or nothing if no comparison has started.
std::optional<ModelComparison> GetComparison(const TrainingOptions& options, const PassSpec& spec);

// Pass::Create for a comparison pass, which is neither resumable nor final and so has no shards.
std::unique_ptr<Pass> CreateComparisonPass(const TrainingOptions& options,
                                           const DatasetSummary& summary, const PassSpec& spec);

}  // namespace dsgd
