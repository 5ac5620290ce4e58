// The first pass of a core start: the stripe that holds the core trains it as a dataset of its own,
// from random rows.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "model/core/core_sample.h"
#include "model/pass.h"
#include "model/training.pb.h"

namespace dsgd {

// Runs one pass on all stripes of a grid, and returns their merged statistics.
using PassRunner = std::function<std::string(const PassSpec&)>;
using PassLoop = std::function<void(const PassRunner&)>;
// Calls the loop with a runner for the dataset, and returns the rows after it.
using GridTrainer = std::function<std::vector<StripeRows>(const TrainingOptions&,
                                                          const CoreDataset&, const PassLoop&)>;

// Returns whether the statistics of `stripe` in that pass must be merged with those of TrainCore.
inline bool TrainsCore(const PassSpec& spec, const StripeData& stripe) {
  return spec.initialization_pass == 1 && !stripe.core.empty();
}

// Returns statistics that hold the head. `options` and `summary` are those of the job, and `core`
// is StripeData::core.
std::string TrainCore(const TrainingOptions& options, const DatasetSummary& summary,
                      const Buffer& core, const GridTrainer& train_grid);

// Returns the options with which TrainCore trains.
TrainingOptions GetCoreOptions(const TrainingOptions& options, const DatasetSummary& summary);

// Returns the `item_count` rows of `head`, by head index. Throws kCorruption.
Buffer DecodeHeadRows(uint32_t rank, uint32_t item_count, const proto::model::Head& head);

}  // namespace dsgd
