#include "model/kernel.h"

#include <algorithm>
#include <cmath>

#include "model/row.h"
#include "model/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernel.cc"
#include <hwy/foreach_target.h>

#include "model/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kPrefetchDistance = 2 * kWindowSize;  // In block entries.

// Whether `entry` is a further rating of the item of the entry before it.
HWY_INLINE bool ContinuesRun(const BlockEntry& entry) {
  return entry.user_and_delta < BlockEntry::kJumpUser;
}

HWY_INLINE void PrefetchRow(const std::byte* row, size_t row_bytes) {
  DSGD_UNROLL for (size_t offset = 0; offset < row_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(row + offset);
  }
}

// Loads the rows of a sequence of entries into the cache, kPrefetchDistance entries before use.
class RowPrefetcher {
 public:
  HWY_INLINE RowPrefetcher(std::span<const BlockEntry> entries, const std::byte* user_rows,
                           const std::byte* item_rows, size_t row_bytes, size_t item = 0)
      : next_(entries.data()),
        end_(next_ + entries.size()),
        user_rows_(user_rows),
        item_rows_(item_rows),
        row_bytes_(row_bytes),
        item_(item) {
    for (size_t index = 0; index < kPrefetchDistance; ++index) Advance();
  }

  HWY_INLINE void Advance() {
    if (next_ == end_) return;
    const BlockEntry& entry = *next_++;
    if (!ContinuesRun(entry)) {
      const bool is_jump = entry.GetUser() == BlockEntry::kJumpUser;
      item_ = is_jump ? entry.item : item_ + entry.GetItemDelta();
      PrefetchRow(item_rows_ + item_ * row_bytes_, row_bytes_);
      if (is_jump) return;
    }
    PrefetchRow(user_rows_ + entry.GetUser() * row_bytes_, row_bytes_);
  }

 private:
  const BlockEntry* next_;
  const BlockEntry* end_;
  const std::byte* user_rows_;
  const std::byte* item_rows_;
  size_t row_bytes_;
  size_t item_;
};

// kPaddedRank is 0 if the rank is known only at run time.
template <Objective kObjective, uint32_t kPaddedRank>
class BlockTrainer {
 public:
  BlockTrainer(const KernelParameters& parameters, std::byte* user_rows, std::byte* item_rows)
      : parameters_(parameters), user_rows_(user_rows), item_rows_(item_rows) {}

  HWY_INLINE BlockLoss Train(std::span<const BlockEntry> block, Executor& executor) const {
    const size_t row_bytes = GetLayout().row_bytes;
    RowPrefetcher prefetcher(block, user_rows_, item_rows_, row_bytes);
    BlockLoss loss;
    Window window;
    Slot slots[kWindowSize + 1];
    size_t item_index = 0;
    size_t run_size = 0;  // The ratings of slots[0] in earlier windows, if its run continues.
    while (!block.empty()) {
      const size_t slot_count =
          ReadWindow(block, run_size > 0, item_index, window, slots, prefetcher);
      for (size_t slot = run_size > 0 ? 1 : 0; slot < slot_count; ++slot) {
        LoadRow(slots[slot].row, slots[slot].item);
      }
      for (size_t slot = 0; slot < slot_count; ++slot) BeginBatch(slots[slot]);
      TrainUsers(window, slots, prefetcher);
      UpdateItems({slots, slot_count}, loss);
      if (block.empty() || !ContinuesRun(block.front())) {
        run_size = 0;
        continue;
      }
      const Slot& last = slots[slot_count - 1];
      run_size = (slot_count == 1 ? run_size : 0) + last.rating_count;
      slots[0].row = last.row;
      CopyRow(last.item, slots[0].item);
      if (run_size >= kLongRunSize) [[unlikely]] {
        const size_t rest_size = std::ranges::find_if_not(block, ContinuesRun) - block.begin();
        BlockTrainer(*this).TrainLargeBatches(block.first(rest_size), slots[0], loss, executor);
        block = block.subspan(rest_size);
        prefetcher = {block, user_rows_, item_rows_, row_bytes, item_index};
        run_size = 0;
      }
    }
    return loss;
  }

  BlockLoss Evaluate(std::span<const BlockEntry> block) const {
    const size_t row_bytes = GetLayout().row_bytes;
    RowPrefetcher prefetcher(block, user_rows_, item_rows_, row_bytes);
    BlockLoss loss;
    size_t item_index = 0;
    for (const BlockEntry& entry : block) {
      prefetcher.Advance();
      if (entry.GetUser() == BlockEntry::kJumpUser) {
        item_index = entry.item;
        continue;
      }
      item_index += entry.GetItemDelta();
      Row user;
      Row item;
      LoadRow(user_rows_ + entry.GetUser() * row_bytes, user);
      LoadRow(item_rows_ + item_index * row_bytes, item);
      const float residual =
          ComputeResidual(NormalizeValue(entry.value), ComputeDot(user.factors, item.factors),
                          user.state, item.state);
      loss.squared_error += residual * residual;
      ++loss.rating_count;
    }
    return loss;
  }

 private:
  static constexpr bool kIsPlays = kObjective == Objective::kPlays;
  using Factors = Lanes[(kPaddedRank == 0 ? kMaxRank : kPaddedRank) / kLaneCount];

  struct Row {
    Factors factors;
    RowState state;
  };

  // An item in single precision, and the sums over its ratings in the current mini-batch.
  struct Slot {
    Row item;
    Factors gradient;
    std::byte* row;
    float squared_norm;
    float error;
    float squared_error;
    uint32_t rating_count;
  };

  struct Window {
    size_t size;
    std::byte* user_rows[kWindowSize];
    uint32_t slots[kWindowSize];
    float values[kWindowSize];
  };

  HWY_INLINE RowLayout GetLayout() const {
    return RowLayout(kPaddedRank == 0 ? parameters_.rank : kPaddedRank);
  }

// Loops over the vectors of a row, with the counter `index`.
#define DSGD_FOR_EACH_VECTOR                                                                   \
  _Pragma("GCC unroll 8") for (size_t index = 0; index < GetLayout().padded_rank / kLaneCount; \
                               ++index)

  HWY_INLINE void LoadRow(const std::byte* source, Row& row) const {
    DSGD_FOR_EACH_VECTOR row.factors[index] = LoadFactors(source, index);
    row.state = GetLayout().GetState(source);
  }

  HWY_INLINE void CopyRow(const Row& source, Row& target) const {
    DSGD_FOR_EACH_VECTOR target.factors[index] = source.factors[index];
    target.state = source.state;
  }

  // Even and odd vectors have separate sums, which halves the latency.
  HWY_INLINE float ComputeDot(const Factors& left, const Factors& right) const {
    Lanes even = BroadcastLanes(0);
    Lanes odd = even;
    DSGD_FOR_EACH_VECTOR {
      if (index % 2 == 0) {
        even = MultiplyAdd(left[index], right[index], even);
      } else {
        odd = MultiplyAdd(left[index], right[index], odd);
      }
    }
    return SumLanes(AddLanes(even, odd));
  }

  HWY_INLINE float NormalizeValue(float value) const {
    return (value - parameters_.value_offset) * parameters_.value_multiplier;
  }

  HWY_INLINE static float ComputeResidual(float value, float dot, const RowState& user,
                                          const RowState& item) {
    return (kIsPlays ? 1 : value - item.bias - user.bias) - dot;
  }

  HWY_INLINE void UpdateBias(float error, float count, RowState& state) const {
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
    const Lanes weight = BroadcastLanes(-penalty_weight);
    const Lanes penalty = LoadFloats(penalties + index * kLaneCount);
    if constexpr (kIsPlays) {
      const Lanes negated_rate =
          MultiplyAdd(weight, penalty, BroadcastLanes(-share * parameters_.regularization));
      const Lanes change =
          MultiplyAdd(negated_rate, factors, MultiplyLanes(BroadcastLanes(gain), direction));
      return AddLanes(factors, DivideLanes(change, SubtractLanes(BroadcastLanes(1), negated_rate)));
    }
    const Lanes negated_rate = MaxLanes(MultiplyLanes(weight, penalty), BroadcastLanes(-1));
    return MultiplyAdd(BroadcastLanes(gain), direction,
                       MultiplyAdd(negated_rate, factors, factors));
  }

  // Moves the next ratings from `block` to `window`, and returns the number of their items. It has
  // no branch on the end of a run, which the CPU could not predict.
  HWY_INLINE size_t ReadWindow(std::span<const BlockEntry>& block, bool continues_run,
                               size_t& item_index, Window& window, Slot* slots,
                               RowPrefetcher& prefetcher) const {
    const size_t row_bytes = GetLayout().row_bytes;
    uint32_t slot_count = continues_run ? 1 : 0;
    bool starts_run = !continues_run;
    size_t size = 0;
    for (; size < kWindowSize && !block.empty(); block = block.subspan(1)) {
      const BlockEntry& entry = block.front();
      if (entry.GetUser() == BlockEntry::kJumpUser) [[unlikely]] {
        item_index = entry.item;
        starts_run = true;
        prefetcher.Advance();
        continue;
      }
      item_index += entry.GetItemDelta();
      slots[slot_count].row = item_rows_ + item_index * row_bytes;
      slot_count += static_cast<uint32_t>(starts_run) | static_cast<uint32_t>(!ContinuesRun(entry));
      starts_run = false;
      window.user_rows[size] = user_rows_ + entry.GetUser() * row_bytes;
      window.slots[size] = slot_count - 1;
      window.values[size++] = entry.value;
    }
    window.size = size;
    return slot_count;
  }

  HWY_INLINE void BeginBatch(Slot& slot) const {
    DSGD_FOR_EACH_VECTOR slot.gradient[index] = BroadcastLanes(0);
    slot.squared_norm = ComputeDot(slot.item.factors, slot.item.factors);
    slot.error = 0;
    slot.squared_error = 0;
    slot.rating_count = 0;
  }

  // Updates the window's users and adds to the sums of its slots. The iterations of each loop are
  // short and independent, so the CPU overlaps their latencies.
  HWY_INLINE void TrainUsers(const Window& window, Slot* slots, RowPrefetcher& prefetcher) const {
    float errors[kWindowSize];
    float gains[kWindowSize];
    float shares[kWindowSize];
    for (size_t rating = 0; rating < window.size; ++rating) {
      Row user;
      LoadRow(window.user_rows[rating], user);
      const Row& item = slots[window.slots[rating]].item;
      errors[rating] =
          ComputeResidual(NormalizeValue(window.values[rating]),
                          ComputeDot(user.factors, item.factors), user.state, item.state);
    }
    for (size_t rating = 0; rating < window.size; ++rating) {
      Slot& slot = slots[window.slots[rating]];
      RowState& state = GetLayout().GetState(window.user_rows[rating]);
      const float residual = errors[rating];
      const float error = kIsPlays ? NormalizeValue(window.values[rating]) * residual : residual;
      slot.error += error;
      slot.squared_error += error * residual;
      ++slot.rating_count;
      state.factor_accumulator += error * error * slot.squared_norm;
      const float step = parameters_.learning_rate / std::sqrt(state.factor_accumulator);
      errors[rating] = error;
      gains[rating] = step * error;
      shares[rating] = step * state.inverse_sqrt_count;
      if constexpr (!kIsPlays) UpdateBias(error, 1, state);
    }
    for (size_t rating = 0; rating < window.size; ++rating) {
      prefetcher.Advance();
      Slot& slot = slots[window.slots[rating]];
      std::byte* const row = window.user_rows[rating];
      const float error = errors[rating];
      const float gain = gains[rating];
      const float share = shares[rating];
      DSGD_FOR_EACH_VECTOR {
        const Lanes factors = LoadFactors(row, index);
        slot.gradient[index] = MultiplyAdd(BroadcastLanes(error), factors, slot.gradient[index]);
        StoreFactors(StepFactors(factors, gain, slot.item.factors[index], share, share,
                                 parameters_.user_penalties, index),
                     row, index);
      }
    }
  }

  // Updates each item and writes a rounded copy to its row.
  HWY_INLINE void UpdateItems(std::span<Slot> slots, BlockLoss& loss) const {
    float steps[kWindowSize];
    for (Slot& slot : slots) {
      slot.item.state.factor_accumulator += ComputeDot(slot.gradient, slot.gradient);
    }
    for (size_t item = 0; item < slots.size(); ++item) {
      Slot& slot = slots[item];
      steps[item] = parameters_.learning_rate / std::sqrt(slot.item.state.factor_accumulator);
      if constexpr (!kIsPlays) {
        UpdateBias(slot.error, static_cast<float>(slot.rating_count), slot.item.state);
      }
      loss.rating_count += slot.rating_count;
      loss.squared_error += slot.squared_error;
    }
    for (size_t item = 0; item < slots.size(); ++item) {
      Slot& slot = slots[item];
      std::byte* const row = slot.row;
      const float step = steps[item];
      const float inverse_sqrt_count = slot.item.state.inverse_sqrt_count;
      const float share = step * (static_cast<float>(slot.rating_count) * inverse_sqrt_count);
      DSGD_FOR_EACH_VECTOR {
        slot.item.factors[index] = StepFactors(slot.item.factors[index], step, slot.gradient[index],
                                               share, kIsPlays ? share * inverse_sqrt_count : share,
                                               parameters_.item_penalties, index);
        StoreFactors(slot.item.factors[index], row, index);
      }
      GetLayout().GetState(row) = slot.item.state;
    }
  }

  // Trains the users of `chunk`, which all rate `item`, and leaves the sums in `slot`.
  HWY_NOINLINE void TrainChunk(std::span<const BlockEntry> chunk, const Row& item,
                               Slot& slot) const {
    const BlockTrainer trainer = *this;
    RowPrefetcher prefetcher(chunk, user_rows_, item_rows_, GetLayout().row_bytes);
    CopyRow(item, slot.item);
    BeginBatch(slot);
    Window window{};
    while (!chunk.empty()) {
      window.size = std::min(chunk.size(), kWindowSize);
      for (size_t rating = 0; rating < window.size; ++rating) {
        window.user_rows[rating] = user_rows_ + chunk[rating].GetUser() * GetLayout().row_bytes;
        window.values[rating] = chunk[rating].value;
      }
      trainer.TrainUsers(window, &slot, prefetcher);
      chunk = chunk.subspan(window.size);
    }
  }

  HWY_NOINLINE void TrainLargeBatches(std::span<const BlockEntry> run, Slot& slot, BlockLoss& loss,
                                      Executor& executor) const {
    // Below this number of chunks, waking threads takes longer than the work that they take over.
    constexpr size_t kMinParallelChunks = 8;
    Buffer storage = Buffer::Allocate(kLargeBatchSize / kChunkSize * sizeof(Slot));
    auto* sums = reinterpret_cast<Slot*>(storage.mutable_data());
    while (!run.empty()) {
      const auto batch = run.first(std::min(run.size(), kLargeBatchSize));
      run = run.subspan(batch.size());
      const size_t chunk_count = (batch.size() + kChunkSize - 1) / kChunkSize;
      const auto train_chunk = [&](size_t chunk) {
        const auto rest = batch.subspan(chunk * kChunkSize);
        TrainChunk(rest.first(std::min(rest.size(), kChunkSize)), slot.item, sums[chunk]);
      };
      if (chunk_count >= kMinParallelChunks) {
        RunParallelFor(executor, chunk_count, train_chunk);
      } else {
        for (size_t chunk = 0; chunk < chunk_count; ++chunk) train_chunk(chunk);
      }
      BeginBatch(slot);
      for (const Slot& sum : std::span(sums, chunk_count)) {
        DSGD_FOR_EACH_VECTOR {
          slot.gradient[index] = AddLanes(slot.gradient[index], sum.gradient[index]);
        }
        slot.error += sum.error;
        slot.squared_error += sum.squared_error;
        slot.rating_count += sum.rating_count;
      }
      UpdateItems({&slot, 1}, loss);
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
