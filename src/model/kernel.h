// Stochastic gradient descent on one block. docs/model.md defines the arithmetic.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/executor.h"
#include "model/dataset.h"
#include "model/options.h"

namespace dsgd {

// A run (the ratings of one item in one block) is trained in mini-batches: their users are updated
// against one value of the item row, which then takes the summed gradient. The first
// kSmallBatchLimit ratings form small batches. The others form large batches, whose chunks may run
// on different threads. These sizes are part of the model's definition.
inline constexpr size_t kSmallBatchSize = 16;
inline constexpr size_t kSmallBatchLimit = 1024;
inline constexpr size_t kLargeBatchSize = 32768;
inline constexpr size_t kChunkSize = 512;

// The share of a rating that is added to RowState::bias_accumulator. Below 1, later ratings weigh
// more than earlier ones, whose errors came from worse rows.
inline float kBiasAccumulatorGain = 0.5F;

// The constants of one epoch.
struct KernelParameters {
  Objective objective = Objective::kRatings;
  uint32_t rank = 0;
  // (stored value - value_offset) * value_multiplier is the target of a rating, or the confidence
  // weight of a play count.
  float value_offset = 0;
  float value_multiplier = 1;
  float user_learning_rate = 0;
  float item_learning_rate = 0;
  float regularization = 0;       // A row's penalty is regularization * sqrt(count) * |factors|^2.
  float bias_regularization = 0;  // Ratings only.
  // Plays only: the penalty on the scores of all pairs, per padded dimension. A user's share per
  // rating is user_penalties[k] / sqrt(count), and an item's is item_penalties[k] / count.
  const float* user_penalties = nullptr;
  const float* item_penalties = nullptr;
};

struct BlockLoss {
  uint64_t rating_count = 0;
  double squared_error = 0;  // In normalized units, and weighted by confidence for plays.
};

// Trains `block` and returns the errors that it saw before each update.
BlockLoss TrainBlock(const KernelParameters& parameters, std::span<const BlockEntry> block,
                     std::byte* user_rows, std::byte* item_rows, Executor& executor);

// Returns the errors of the ratings objective on `block`.
BlockLoss EvaluateBlock(const KernelParameters& parameters, std::span<const BlockEntry> block,
                        const std::byte* user_rows, const std::byte* item_rows);

}  // namespace dsgd
