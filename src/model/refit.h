// A refit continues a validated model on the training and held-out pairs together
// (journal/refit.md).
//
// Ingest gives a row to every user and item of either part. A row without a training pair has the
// rating count 0 until the refit, and its pairs are not validated.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/dataset.h"
#include "model/kernel/solver.h"
#include "model/pass.h"

namespace dsgd {

// For plays, one solves the items and one the users.
inline constexpr uint32_t kRefitEpochCount = 2;

// Returns `summary` without the rows that only a refit trains.
DatasetSummary ExcludeRefitRows(DatasetSummary summary);

// Returns `summary` with the statistics of the pairs that `spec` trains.
DatasetSummary GetPassSummary(const TrainingOptions& options, DatasetSummary summary,
                              const PassSpec& spec);

// Returns `stripe` with the rating counts of a refit. Its blocks come from MergeRefitBlock.
StripeData CreateRefitStripe(StripeData stripe);

struct RefitBlock {
  std::vector<BlockEntry> entries;
  double loss_scale = 1;  // Cancels the increase of the block's total weight.
};

// Returns the pairs of both tables in `column`. A pair that is in both has the value in
// stripe.refit.
//
// A solved row keeps 1 - solver_learning_rate of its old solution, which lacks the held-out plays.
// So their part of each weight is divided by that rate, and they count in full after one epoch.
RefitBlock MergeRefitBlock(const StripeData& stripe, uint32_t column,
                           float solver_learning_rate = 1);

// Gives the rows their rating counts in the refit, and releases the rows of the best epoch. With a
// `solver`, rows also shrink, as their penalties have grown with their counts.
void PrepareRefitRows(uint32_t rank, const StripeData& stripe,
                      const std::optional<SolverParameters>& solver, StripeRows& rows);

}  // namespace dsgd
