#include "model/kernel.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "model/row.h"
#include "model/simd_targets.h"
#include "model/window_reader.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernel.cc"
#include <hwy/foreach_target.h>

#include "model/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

constexpr size_t kCacheLineBytes = 64;

// The scalars of a window's user updates, by rating, so that the compiler can vectorize over them.
struct UserSteps {
  PartialSums dots[kWindowSize];
  RowState old_states[kWindowSize];
  float item_biases[kWindowSize];
  float item_squared_norms[kWindowSize];

  float residuals[kWindowSize];
  RowState new_states[kWindowSize];
  float errors[kWindowSize];  // The residual times the rating's weight.
  float squared_errors[kWindowSize];
  float gains[kWindowSize];
  float shares[kWindowSize];
};

// kPaddedRank is 0 if the rank is known only at run time.
template <Objective kObjective, uint32_t kPaddedRank>
class BlockTrainer {
 public:
  BlockTrainer(const KernelParameters& parameters, std::byte* user_rows, std::byte* item_rows)
      : parameters_(parameters), user_rows_(user_rows), item_rows_(item_rows) {}

  HWY_INLINE BlockLoss Train(std::span<const BlockEntry> block, Executor& executor) const {
    BlockLoss loss;
    Item items[kWindowSize];
    for (WindowReader reader = OpenReader(block, kLongRunSize); reader.GetWindow().size > 0;
         reader.Advance()) {
      const Window& window = reader.GetWindow();
      LoadItems(window, items);
      TrainWindow(window, reader.GetWindow(WindowReader::kLookahead), items, loss);
      if (!window.long_run.empty()) [[unlikely]] {
        BlockTrainer(*this).TrainLargeBatches(window, items[0], loss, executor);
      }
    }
    return loss;
  }

  BlockLoss Evaluate(std::span<const BlockEntry> block) const {
    BlockLoss loss;
    for (WindowReader reader = OpenReader(block, SIZE_MAX); reader.GetWindow().size > 0;
         reader.Advance()) {
      const Window& window = reader.GetWindow();
      PrefetchWindow(reader.GetWindow(WindowReader::kLookahead));
      for (size_t rating = 0; rating < window.size; ++rating) {
        const std::byte* user = window.user_rows[rating];
        const std::byte* item = window.item_rows[window.slots[rating]];
        const float residual =
            ComputeResidual(window.values[rating], SumLanes(MultiplyRows(user, item)),
                            GetLayout().GetState(user).bias, GetLayout().GetState(item).bias);
        loss.squared_error += residual * residual;
      }
      loss.rating_count += window.size;
    }
    return loss;
  }

 private:
  static constexpr bool kIsPlays = kObjective == Objective::kPlays;
  using Factors = Lanes[(kPaddedRank == 0 ? kMaxRank : kPaddedRank) / kLaneCount];

  // An item row in single precision.
  struct Item {
    Factors factors;
    RowState state;
    float squared_norm;
  };

  // Sums over an item's ratings in one mini-batch.
  struct Sums {
    Factors gradient;
    float error;
    float squared_error;
  };

  HWY_INLINE RowLayout GetLayout() const {
    return RowLayout(kPaddedRank == 0 ? parameters_.rank : kPaddedRank);
  }

// Loops over the vectors of a row, with the counter `index`.
#define DSGD_FOR_EACH_VECTOR                                                                   \
  _Pragma("GCC unroll 8") for (size_t index = 0; index < GetLayout().padded_rank / kLaneCount; \
                               ++index)

  HWY_INLINE void PrefetchRow(const std::byte* row) const {
    const size_t row_bytes = GetLayout().row_bytes;
    DSGD_UNROLL for (size_t offset = 0; offset < row_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(row + offset);
    }
  }

  HWY_INLINE void PrefetchWindow(const Window& window) const {
    for (size_t slot = 0; slot < window.slot_count; ++slot) PrefetchRow(window.item_rows[slot]);
    for (size_t rating = 0; rating < window.size; ++rating) PrefetchRow(window.user_rows[rating]);
  }

  HWY_INLINE WindowReader OpenReader(std::span<const BlockEntry> block,
                                     size_t long_run_size) const {
    WindowReader reader(block, user_rows_, item_rows_, GetLayout().row_bytes, long_run_size);
    for (size_t distance = 0; distance < WindowReader::kLookahead; ++distance) {
      PrefetchWindow(reader.GetWindow(distance));
    }
    return reader;
  }

  HWY_INLINE static Lanes GetVector(const Lanes* factors, size_t index) { return factors[index]; }
  HWY_INLINE static Lanes GetVector(const std::byte* row, size_t index) {
    return LoadFactors(row, index);
  }

  // Returns the lanes whose sum is the dot product. Even and odd vectors have separate sums, which
  // halves the latency.
  HWY_INLINE Lanes MultiplyRows(const auto* left, const auto* right) const {
    Lanes even = BroadcastLanes(0);
    Lanes odd = even;
    DSGD_FOR_EACH_VECTOR {
      if (index % 2 == 0) {
        even = MultiplyAdd(GetVector(left, index), GetVector(right, index), even);
      } else {
        odd = MultiplyAdd(GetVector(left, index), GetVector(right, index), odd);
      }
    }
    return AddLanes(even, odd);
  }

  HWY_INLINE float ComputeSquaredNorm(const Factors& factors) const {
    return SumLanes(MultiplyRows(factors, factors));
  }

  HWY_INLINE float NormalizeValue(float value) const {
    return (value - parameters_.value_offset) * parameters_.value_multiplier;
  }

  HWY_INLINE float ComputeResidual(float value, float dot, float user_bias, float item_bias) const {
    return (kIsPlays ? 1 : NormalizeValue(value) - item_bias - user_bias) - dot;
  }

  HWY_INLINE void UpdateBias(float error, float count, RowState& state) const {
    if constexpr (kIsPlays) return;
    const float penalty = parameters_.bias_regularization * count *
                          (state.inverse_sqrt_count * state.inverse_sqrt_count);
    state.bias += (error - penalty * state.bias) / (state.bias_accumulator + count + penalty);
    state.bias_accumulator += kBiasAccumulatorGain * count;
  }

  // Returns vector `index` of a row after a step of gain * direction and its decay. The rate of
  // decay can exceed 1 for a row with few ratings: ratings limit it, and plays step implicitly.
  HWY_INLINE Lanes StepFactors(const Lanes& factors, float gain, const Lanes& direction,
                               float share, float penalty_weight, const float* penalties,
                               size_t index) const {
    const Lanes penalty = LoadFloats(penalties + index * kLaneCount);
    if constexpr (kIsPlays) {
      return DivideLanes(MultiplyAdd(BroadcastLanes(gain), direction, factors),
                         MultiplyAdd(BroadcastLanes(penalty_weight), penalty,
                                     BroadcastLanes(1 + share * parameters_.regularization)));
    }
    const Lanes negated_rate =
        MaxLanes(MultiplyLanes(BroadcastLanes(-penalty_weight), penalty), BroadcastLanes(-1));
    return MultiplyAdd(BroadcastLanes(gain), direction,
                       MultiplyAdd(negated_rate, factors, factors));
  }

  HWY_INLINE void ClearSums(Sums& sums) const {
    DSGD_FOR_EACH_VECTOR sums.gradient[index] = BroadcastLanes(0);
    sums.error = 0;
    sums.squared_error = 0;
  }

  HWY_INLINE void LoadItems(const Window& window, Item* items) const {
    for (size_t slot = window.continues_run ? 1 : 0; slot < window.slot_count; ++slot) {
      Item& item = items[slot];
      const std::byte* const row = window.item_rows[slot];
      DSGD_FOR_EACH_VECTOR item.factors[index] = LoadFactors(row, index);
      item.state = GetLayout().GetState(row);
      item.squared_norm = ComputeSquaredNorm(item.factors);
    }
  }

  HWY_INLINE void PlanUserStep(const Window& window, size_t rating, UserSteps& steps) const {
    // The compiler does not vectorize the assignment of a whole struct.
    const RowState& old_state = steps.old_states[rating];
    RowState& state = steps.new_states[rating];
    state.bias = old_state.bias;
    state.inverse_sqrt_count = old_state.inverse_sqrt_count;
    state.bias_accumulator = old_state.bias_accumulator;
    const float residual = steps.residuals[rating];
    const float error = kIsPlays ? NormalizeValue(window.values[rating]) * residual : residual;
    state.factor_accumulator =
        old_state.factor_accumulator + error * error * steps.item_squared_norms[rating];
    UpdateBias(error, 1, state);
    const float step = parameters_.learning_rate / std::sqrt(state.factor_accumulator);
    steps.errors[rating] = error;
    steps.squared_errors[rating] = error * residual;
    steps.gains[rating] = step * error;
    steps.shares[rating] = step * state.inverse_sqrt_count;
  }

  // Also prefetches the item rows of `ahead`: a burst of prefetches would stall the core.
  HWY_INLINE void PlanUserSteps(const Window& window, const Window& ahead, const Item* items,
                                UserSteps& steps) const {
    for (size_t rating = 0; rating < kWindowSize; ++rating) {
      if (rating < ahead.slot_count) PrefetchRow(ahead.item_rows[rating]);
      // A short window repeats its last rating, so that no lane is undefined.
      const size_t source = std::min<size_t>(rating, window.size - 1);
      const std::byte* const row = window.user_rows[source];
      const Item& item = items[window.slots[source]];
      StorePartialSums(MultiplyRows(row, item.factors), steps.dots[rating]);
      steps.old_states[rating] = GetLayout().GetState(row);
      steps.item_biases[rating] = item.state.bias;
      steps.item_squared_norms[rating] = item.squared_norm;
    }
    for (size_t rating = 0; rating < kWindowSize; ++rating) {
      steps.residuals[rating] =
          ComputeResidual(window.values[rating], FinishSum(steps.dots[rating]),
                          steps.old_states[rating].bias, steps.item_biases[rating]);
      PlanUserStep(window, rating, steps);
    }
  }

  // Updates the users of ratings [first, end), which is not empty, and adds to the sums of their
  // common `item`. Also prefetches the user rows of `ahead` in that range.
  HWY_INLINE void UpdateUsers(const Window& window, const Window& ahead, size_t first, size_t end,
                              const Factors& item, UserSteps& steps, Sums& sums) const {
    size_t rating = first;
    do {
      PrefetchRow(ahead.user_rows[rating]);
      std::byte* const row = window.user_rows[rating];
      RowState& state = GetLayout().GetState(row);
      // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): equal bits give the same step.
      if (std::memcmp(&state, &steps.old_states[rating], sizeof(state)) != 0) [[unlikely]] {
        steps.old_states[rating] = state;  // The user has an earlier rating in this window.
        PlanUserStep(window, rating, steps);
      }
      state = steps.new_states[rating];
      const float error = steps.errors[rating];
      const float gain = steps.gains[rating];
      const float share = steps.shares[rating];
      sums.error += error;
      sums.squared_error += steps.squared_errors[rating];
      DSGD_FOR_EACH_VECTOR {
        const Lanes factors = LoadFactors(row, index);
        sums.gradient[index] = MultiplyAdd(BroadcastLanes(error), factors, sums.gradient[index]);
        StoreFactors(StepFactors(factors, gain, item[index], share, share,
                                 parameters_.user_penalties, index),
                     row, index);
      }
    } while (++rating < end);
  }

  // Updates `factors` and `state`, and writes a rounded copy to `row`.
  HWY_INLINE void UpdateItem(const Sums& sums, size_t rating_count, Factors& factors,
                             RowState& state, std::byte* row, BlockLoss& loss) const {
    const auto count = static_cast<float>(static_cast<int>(rating_count));
    state.factor_accumulator += ComputeSquaredNorm(sums.gradient);
    UpdateBias(sums.error, count, state);
    const float step = parameters_.learning_rate / std::sqrt(state.factor_accumulator);
    const float share = step * (count * (state.inverse_sqrt_count + parameters_.item_count_weight));
    const float penalty_weight =
        kIsPlays ? step * (count * state.inverse_sqrt_count * state.inverse_sqrt_count) : share;
    DSGD_FOR_EACH_VECTOR {
      factors[index] = StepFactors(factors[index], step, sums.gradient[index], share,
                                   penalty_weight, parameters_.item_penalties, index);
      StoreFactors(factors[index], row, index);
    }
    GetLayout().GetState(row) = state;
    loss.rating_count += rating_count;
    loss.squared_error += sums.squared_error;
  }

  // Leaves the last item in items[0], since its run may continue. With AVX-512 and a common rank,
  // `factors` and `sums` stay in registers.
  HWY_INLINE void TrainWindow(const Window& window, const Window& ahead, Item* items,
                              BlockLoss& loss) const {
    UserSteps steps;
    PlanUserSteps(window, ahead, items, steps);
    Factors factors;
    RowState state;
    size_t first = 0;
    size_t slot = 0;
    do {
      DSGD_FOR_EACH_VECTOR factors[index] = items[slot].factors[index];
      Sums sums;
      ClearSums(sums);
      const size_t end = window.run_ends[slot];
      UpdateUsers(window, ahead, first, end, factors, steps, sums);
      state = items[slot].state;
      UpdateItem(sums, end - first, factors, state, window.item_rows[slot], loss);
      first = end;
    } while (++slot < window.slot_count);
    DSGD_FOR_EACH_VECTOR items[0].factors[index] = factors[index];
    items[0].state = state;
    items[0].squared_norm = ComputeSquaredNorm(factors);
  }

  // Updates the users of `chunk`, which all rate `item`.
  HWY_NOINLINE void TrainChunk(std::span<const BlockEntry> chunk, const Item& item,
                               Sums& result) const {
    const BlockTrainer trainer = *this;
    Sums sums;
    ClearSums(sums);
    for (WindowReader reader = OpenReader(chunk, SIZE_MAX); reader.GetWindow().size > 0;
         reader.Advance()) {
      const Window& window = reader.GetWindow();
      const Window& ahead = reader.GetWindow(WindowReader::kLookahead);
      UserSteps steps;
      trainer.PlanUserSteps(window, ahead, &item, steps);
      trainer.UpdateUsers(window, ahead, 0, window.size, item.factors, steps, sums);
    }
    DSGD_FOR_EACH_VECTOR result.gradient[index] = sums.gradient[index];
    result.error = sums.error;
    result.squared_error = sums.squared_error;
  }

  // Trains window.long_run, whose ratings are all of `item`.
  HWY_NOINLINE void TrainLargeBatches(const Window& window, Item& item, BlockLoss& loss,
                                      Executor& executor) const {
    // Below this number of chunks, waking threads takes longer than the work that they take over.
    constexpr size_t kMinParallelChunks = 8;
    Buffer storage = Buffer::Allocate(kLargeBatchSize / kChunkSize * sizeof(Sums));
    auto* chunk_sums = reinterpret_cast<Sums*>(storage.mutable_data());
    std::byte* const row = window.item_rows[window.slot_count - 1];
    for (std::span<const BlockEntry> run = window.long_run; !run.empty();) {
      const auto batch = run.first(std::min(run.size(), kLargeBatchSize));
      run = run.subspan(batch.size());
      const size_t chunk_count = (batch.size() + kChunkSize - 1) / kChunkSize;
      const auto train_chunk = [&](size_t chunk) {
        const auto rest = batch.subspan(chunk * kChunkSize);
        TrainChunk(rest.first(std::min(rest.size(), kChunkSize)), item, chunk_sums[chunk]);
      };
      if (chunk_count >= kMinParallelChunks) {
        RunParallelFor(executor, chunk_count, train_chunk);
      } else {
        for (size_t chunk = 0; chunk < chunk_count; ++chunk) train_chunk(chunk);
      }
      Sums sums;
      ClearSums(sums);
      for (const Sums& addend : std::span(chunk_sums, chunk_count)) {
        DSGD_FOR_EACH_VECTOR {
          sums.gradient[index] = AddLanes(sums.gradient[index], addend.gradient[index]);
        }
        sums.error += addend.error;
        sums.squared_error += addend.squared_error;
      }
      UpdateItem(sums, batch.size(), item.factors, item.state, row, loss);
      item.squared_norm = ComputeSquaredNorm(item.factors);
    }
  }

  // A copy, so that the compiler knows that stores to rows do not change it.
  const KernelParameters parameters_;
  std::byte* const user_rows_;
  std::byte* const item_rows_;
};

template <Objective kObjective, uint32_t kPaddedRank>
HWY_NOINLINE BlockLoss TrainWithRank(const KernelParameters& parameters,
                                     std::span<const BlockEntry> block, std::byte* user_rows,
                                     std::byte* item_rows, Executor& executor) {
  return BlockTrainer<kObjective, kPaddedRank>(parameters, user_rows, item_rows)
      .Train(block, executor);
}

// Common ranks get unrolled code that keeps the rows in registers.
template <Objective kObjective>
auto SelectTrainer([[maybe_unused]] uint32_t padded_rank) {
#if HWY_NATIVE_FMA
  if (padded_rank == 128) return TrainWithRank<kObjective, 128>;
  if (padded_rank == 64) return TrainWithRank<kObjective, 64>;
  if (padded_rank == 32) return TrainWithRank<kObjective, 32>;
#endif
  return TrainWithRank<kObjective, 0>;
}

BlockLoss TrainBlockOnTarget(const KernelParameters& parameters, std::span<const BlockEntry> block,
                             std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  const uint32_t padded_rank = RowLayout(parameters.rank).padded_rank;
  const auto train = parameters.objective == Objective::kPlays
                         ? SelectTrainer<Objective::kPlays>(padded_rank)
                         : SelectTrainer<Objective::kRatings>(padded_rank);
  return train(parameters, block, user_rows, item_rows, executor);
}

BlockLoss EvaluateBlockOnTarget(const KernelParameters& parameters,
                                std::span<const BlockEntry> block, const std::byte* user_rows,
                                const std::byte* item_rows) {
  // Evaluate does not write to the rows.
  return BlockTrainer<Objective::kRatings, 0>(parameters, const_cast<std::byte*>(user_rows),
                                              const_cast<std::byte*>(item_rows))
      .Evaluate(block);
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(TrainBlockOnTarget);
HWY_EXPORT(EvaluateBlockOnTarget);

BlockLoss TrainBlock(const KernelParameters& parameters, std::span<const BlockEntry> block,
                     std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  return HWY_DYNAMIC_DISPATCH(TrainBlockOnTarget)(parameters, block, user_rows, item_rows,
                                                  executor);
}

BlockLoss EvaluateBlock(const KernelParameters& parameters, std::span<const BlockEntry> block,
                        const std::byte* user_rows, const std::byte* item_rows) {
  return HWY_DYNAMIC_DISPATCH(EvaluateBlockOnTarget)(parameters, block, user_rows, item_rows);
}

}  // namespace dsgd
#endif
