// Stochastic gradient descent on one block. journal/design/model-design.md defines the arithmetic.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/executor.h"
#include "model/dataset.h"

namespace dsgd {

// A block is trained in windows of consecutive ratings, whose errors are all computed before any of
// their updates. An item row takes the summed gradient of its ratings in a window. Once a run (the
// ratings of one item) has reached kLongRunSize at the end of a window, the rest of it forms large
// mini-batches, whose chunks may run on different threads. These sizes are part of the model's
// definition; journal/design/kernel.md has the measurements.
inline constexpr size_t kWindowSize = 32;
inline constexpr size_t kLongRunSize = 1024;
inline constexpr size_t kLargeBatchSize = 32768;
inline constexpr size_t kChunkSize = 512;

// The share of a rating that is added to RowState::bias_accumulator. Below 1, later ratings weigh
// more than earlier ones, whose errors came from worse rows.
inline constexpr float kBiasAccumulatorGain = 0.4375F;

// Users decay in steps of at least this rate (model/kernel/step_sizes-inl.h).
inline constexpr float kMinUserDecay = 1.0F / 32;
inline constexpr uint32_t kDecayHashMultiplier = 0x9E3779B1;

// These avoid a division by 0.
inline constexpr float kMinMaxUserPenalty = 1e-30F;
inline constexpr float kMinGradientQuantum = 1e-12F;

// The constants of one epoch.
struct KernelParameters {
  uint32_t rank = 0;
  // (stored value - value_offset) * value_multiplier is the target of a rating.
  float value_offset = 0;
  float value_multiplier = 1;
  float learning_rate = 0;
  // A row's penalty is regularization * sqrt(count) * |factors|^2. The arrays below
  // replace it with one value per padded dimension.
  float regularization = 0;
  // An item's penalty has sqrt(count) + item_count_weight * count in place of sqrt(count), which
  // keeps a hit item from taking a dimension for its own noise.
  float item_count_weight = 0;
  float user_bias_penalty = 0;
  float item_bias_penalty = 0;
  // The factors, but not the biases, see a rating's error raised by
  // min(max_observation_weight, observation_scale / (user's count * item's count)^(1/4)).
  float observation_scale = 0;
  float max_observation_weight = 0;
  const float* user_penalties = nullptr;
  const float* item_penalties = nullptr;
  // Rounds an item after each step (model/rows/row_rounding.h), unless it is 0.
  float spacing_scale = 0;
  // Training values have weights (model/blocks/weighted_value.h), which multiply their errors.
  bool has_weights = false;
};

// Whether `entry` is a further rating of the item of the entry before it.
inline bool ContinuesRun(const BlockEntry& entry) {
  return entry.user_and_delta < BlockEntry::kJumpUser;
}

struct BlockLoss {
  uint64_t rating_count = 0;
  double squared_error = 0;  // In normalized units, times the ratings' weights.
};

// Trains `block` and returns the errors that it saw before each update.
BlockLoss TrainBlock(const KernelParameters& parameters, std::span<const BlockEntry> block,
                     std::byte* user_rows, std::byte* item_rows, Executor& executor);

// Returns the errors on `block`.
BlockLoss EvaluateBlock(const KernelParameters& parameters, std::span<const BlockEntry> block,
                        const std::byte* user_rows, const std::byte* item_rows);

}  // namespace dsgd
