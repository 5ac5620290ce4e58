// The first pass of a core start: the stripe that holds the core trains it as a dataset of its own,
// from random rows.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/executor.h"
#include "model/pass.h"
#include "model/training.pb.h"

namespace dsgd {

// Runs one pass on all `stripes` of a grid, and returns their merged statistics.
using GridRunner = std::function<std::string(const TrainingOptions&, const DatasetSummary&,
                                             std::span<const StripeData> stripes, const PassSpec&,
                                             std::vector<StripeRows>& rows)>;

// The runner has a barrier after each sub-epoch, and may be called from a task of `executor`.
GridRunner CreateGridRunner(Executor& executor);

// `options` and `summary` are those of the job, and `core` is StripeData::core.
proto::model::Head TrainCore(const TrainingOptions& options, const DatasetSummary& summary,
                             const Buffer& core, const GridRunner& run_pass);

// Returns the options with which TrainCore trains.
TrainingOptions GetCoreOptions(const TrainingOptions& options, const DatasetSummary& summary);

// Returns the `item_count` rows of `head`, by head index. Throws kCorruption.
Buffer DecodeHeadRows(uint32_t rank, uint32_t item_count, const proto::model::Head& head);

}  // namespace dsgd
