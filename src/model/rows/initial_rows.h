// The rows with which a stripe starts or resumes training.
#pragma once

#include "model/dataset.h"
#include "model/options.h"
#include "model/pass.h"
#include "model/schedule/hyperparameters.h"

namespace dsgd {

// Fills factors[0, rank) with uniform values, 8 bits each, whose expected squared norm is norm^2.
void DrawFactors(uint64_t key, uint32_t rank, float norm, float* factors);

// Returns random rows, each a function of the seed and its id. Ids in stripe.initial_shard continue
// from their rows there in normalized units, so scores follow a new mean or scale of the values.
StripeRows CreateInitialRows(const TrainingOptions& options, const StripeData& stripe,
                             const DatasetSummary& summary);

// The same without stripe.initial_shard. Unless `draws_users`, the users are zeros.
StripeRows CreateColdRows(const TrainingOptions& options, const StripeData& stripe,
                          const DatasetSummary& summary, bool draws_users);

// Returns the rows of `side` with the factors of the items in stripe.alignment_shard. All users,
// and the items without a row there or without a training pair, get zeros.
Buffer CreateAlignmentRows(const TrainingOptions& options, const StripeData& stripe,
                           const DatasetSummary& summary, Side side);

// Interpolates `rows`, with their step state, between their random rows at a `retained_share` of 0
// and themselves at 1.
void BlendWithRandomRows(const TrainingOptions& options, const StripeData& stripe,
                         const DatasetSummary& summary, float retained_share, StripeRows& rows);

// Returns a copy of the rows in stripe.initial_shard. Throws kCorruption unless it has a row of
// this rank for every id of the stripe.
StripeRows RestoreRows(const TrainingOptions& options, const StripeData& stripe);

// Makes the validated `rows` the warm start of a refit, whose statistics `summary` has.
void RestartTrainedRows(const TrainingOptions& options, const StripeData& stripe,
                        const DatasetSummary& summary, StripeRows& rows);

}  // namespace dsgd
