// A refit trains a second model on the training and held-out pairs together
// (journal/design/refit.md, journal/bugs/model/refit-quality.md).
// Large jobs of plays need none (model/held_out_users.h).
//
// Ingest gives a row to every user and item of either part. A row without a training pair has the
// rating count 0 until the refit, and its pairs are not validated.
#pragma once

#include <cstdint>
#include <vector>

#include "model/dataset.h"
#include "model/pass.h"

namespace dsgd {

namespace proto::model {
class Schedule;
}

bool IsRefit(const proto::model::Schedule& schedule);

// Returns the epochs that the hyperparameters are planned over. Training may stop earlier.
uint32_t CountScheduleEpochs(const proto::model::Schedule& schedule);

// Returns the options that the epochs of `schedule` follow.
TrainingOptions GetScheduleOptions(TrainingOptions options, const proto::model::Schedule& schedule);
TrainingOptions GetPassOptions(const TrainingOptions& options, const PassSpec& spec);

// Returns `summary` without the rows that only a refit trains.
DatasetSummary ExcludeRefitRows(DatasetSummary summary);

// Returns `summary` with the statistics of the pairs that `spec` trains.
DatasetSummary GetPassSummary(DatasetSummary summary, const PassSpec& spec);

// Returns `stripe` with the rating counts of a refit. Its blocks come from MergeRefitBlock.
StripeData CreateRefitStripe(StripeData stripe);

// Returns the pairs of both tables in `column`. A pair that is in both has the value in
// stripe.refit. Pairs outside `items` may be missing or have the other value.
std::vector<BlockEntry> MergeRefitBlock(const StripeData& stripe, uint32_t column,
                                        ItemInterval items = {});

}  // namespace dsgd
