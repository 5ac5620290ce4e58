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
constexpr size_t kPrefetchDistance = 12;  // In block entries.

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
    size_t item_index = 0;
    const BlockEntry* const end = block.data() + block.size();
    for (const BlockEntry* entry = block.data(); entry != end;) {
      if (entry->GetUser() == BlockEntry::kJumpUser) {
        item_index = entry++->item;
        prefetcher.Advance();
        continue;
      }
      item_index += entry->GetItemDelta();
      std::byte* item_row = item_rows_ + item_index * row_bytes;
      Row item;
      LoadRow(item_row, item);
      const BlockEntry* const run_start = entry;
      do {
        Gradient gradient;
        entry = TrainUsers(entry, entry + std::min<size_t>(end - entry, kSmallBatchSize), item,
                           prefetcher, gradient);
        UpdateItem(gradient, item, loss);
      } while (entry != end && ContinuesRun(*entry) &&
               static_cast<size_t>(entry - run_start) < kSmallBatchLimit);
      if (entry != end && ContinuesRun(*entry)) [[unlikely]] {
        // The copies keep the addresses of the hot variables from escaping.
        Row item_copy;
        CopyRow(item, item_copy);
        const BlockEntry* const run_end = std::find_if_not(entry, end, ContinuesRun);
        loss = BlockTrainer(*this).TrainLargeBatches({entry, run_end}, item_copy, loss, executor);
        CopyRow(item_copy, item);
        entry = run_end;
        prefetcher = {{entry, end}, user_rows_, item_rows_, row_bytes, item_index};
      }
      StoreRow(item, item_row);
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
      const float residual = ComputeResidual(NormalizeValue(entry), user, item);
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

  // The sums over a mini-batch that its item row needs.
  struct Gradient {
    Factors factors;
    float error;
    float squared_error;
    uint32_t rating_count;
  };

  HWY_INLINE RowLayout GetLayout() const {
    return RowLayout(kPaddedRank == 0 ? parameters_.rank : kPaddedRank);
  }

#define DSGD_FOR_EACH_VECTOR(index)                                                            \
  _Pragma("GCC unroll 8") for (size_t index = 0; index < GetLayout().padded_rank / kLaneCount; \
                               ++index)

  HWY_INLINE void LoadRow(const std::byte* source, Row& row) const {
    DSGD_FOR_EACH_VECTOR(index) row.factors[index] = LoadFactors(source, index);
    row.state = GetLayout().GetState(source);
  }

  HWY_INLINE void StoreRow(const Row& row, std::byte* target) const {
    DSGD_FOR_EACH_VECTOR(index) StoreFactors(row.factors[index], target, index);
    GetLayout().GetState(target) = row.state;
  }

  HWY_INLINE void CopyRow(const Row& source, Row& target) const {
    DSGD_FOR_EACH_VECTOR(index) target.factors[index] = source.factors[index];
    target.state = source.state;
  }

  HWY_INLINE void ClearGradient(Gradient& gradient) const {
    DSGD_FOR_EACH_VECTOR(index) gradient.factors[index] = BroadcastLanes(0);
    gradient.error = 0;
    gradient.squared_error = 0;
    gradient.rating_count = 0;
  }

  // Even and odd vectors have separate sums, which halves the latency.
  HWY_INLINE float ComputeDot(const Factors& left, const Factors& right) const {
    Lanes even = BroadcastLanes(0);
    Lanes odd = even;
    DSGD_FOR_EACH_VECTOR(index) {
      if (index % 2 == 0) {
        even = MultiplyAdd(left[index], right[index], even);
      } else {
        odd = MultiplyAdd(left[index], right[index], odd);
      }
    }
    return SumLanes(AddLanes(even, odd));
  }

  HWY_INLINE float NormalizeValue(const BlockEntry& entry) const {
    return (entry.value - parameters_.value_offset) * parameters_.value_multiplier;
  }

  HWY_INLINE float ComputeResidual(float value, const Row& user, const Row& item) const {
    const float target = kIsPlays ? 1 : value - item.state.bias - user.state.bias;
    return target - ComputeDot(user.factors, item.factors);
  }

  HWY_INLINE void UpdateBias(float error, float count, RowState& state) const {
    const float penalty = parameters_.bias_regularization * count *
                          (state.inverse_sqrt_count * state.inverse_sqrt_count);
    state.bias += (error - penalty * state.bias) / (state.bias_accumulator + count + penalty);
    state.bias_accumulator += kBiasAccumulatorGain * count;
  }

  // Adds gain * direction to `factors`, and shrinks dimension k by the rate
  // decay + penalty_weight * penalties[k]. Plays take an implicit step, as their rates can
  // exceed 1.
  HWY_INLINE void UpdateFactors(float gain, const Factors& direction, float decay,
                                float penalty_weight, const float* penalties,
                                Factors& factors) const {
    const Lanes gains = BroadcastLanes(gain);
    if constexpr (kIsPlays) {
      DSGD_FOR_EACH_VECTOR(index) {
        const Lanes negated_rate =
            MultiplyAdd(BroadcastLanes(-penalty_weight), LoadFloats(penalties + index * kLaneCount),
                        BroadcastLanes(-decay));
        const Lanes change =
            MultiplyAdd(negated_rate, factors[index], MultiplyLanes(gains, direction[index]));
        factors[index] = AddLanes(
            factors[index], DivideLanes(change, SubtractLanes(BroadcastLanes(1), negated_rate)));
      }
    } else {
      const Lanes retained = BroadcastLanes(std::max(1 - decay, 0.0F));
      DSGD_FOR_EACH_VECTOR(index) {
        factors[index] =
            MultiplyAdd(gains, direction[index], MultiplyLanes(retained, factors[index]));
      }
    }
  }

  // Updates the users of the ratings from `entry` to `limit` or the end of the run, and returns the
  // entry after them.
  HWY_INLINE const BlockEntry* TrainUsers(const BlockEntry* entry, const BlockEntry* limit,
                                          const Row& item, RowPrefetcher& prefetcher,
                                          Gradient& gradient) const {
    ClearGradient(gradient);
    const float item_squared_norm = ComputeDot(item.factors, item.factors);
    do {
      prefetcher.Advance();
      std::byte* user_row = user_rows_ + entry->GetUser() * GetLayout().row_bytes;
      Row user;
      LoadRow(user_row, user);
      const float value = NormalizeValue(*entry);
      const float residual = ComputeResidual(value, user, item);
      const float error = kIsPlays ? value * residual : residual;
      DSGD_FOR_EACH_VECTOR(index) {
        gradient.factors[index] =
            MultiplyAdd(BroadcastLanes(error), user.factors[index], gradient.factors[index]);
      }
      gradient.error += error;
      gradient.squared_error += error * residual;
      ++gradient.rating_count;

      user.state.factor_accumulator += error * error * item_squared_norm;
      const float step = parameters_.user_learning_rate / std::sqrt(user.state.factor_accumulator);
      const float share = step * user.state.inverse_sqrt_count;
      UpdateFactors(step * error, item.factors, share * parameters_.regularization, share,
                    parameters_.user_penalties, user.factors);
      if constexpr (!kIsPlays) UpdateBias(error, 1, user.state);
      StoreRow(user, user_row);
    } while (++entry != limit && ContinuesRun(*entry));
    return entry;
  }

  HWY_INLINE void UpdateItem(const Gradient& gradient, Row& item, BlockLoss& loss) const {
    const auto count = static_cast<float>(gradient.rating_count);
    item.state.factor_accumulator += ComputeDot(gradient.factors, gradient.factors);
    const float step = parameters_.item_learning_rate / std::sqrt(item.state.factor_accumulator);
    const float share = step * (count * item.state.inverse_sqrt_count);
    UpdateFactors(step, gradient.factors, share * parameters_.regularization,
                  share * item.state.inverse_sqrt_count, parameters_.item_penalties, item.factors);
    if constexpr (!kIsPlays) UpdateBias(gradient.error, count, item.state);
    loss.rating_count += gradient.rating_count;
    loss.squared_error += gradient.squared_error;
  }

  HWY_NOINLINE void TrainChunk(std::span<const BlockEntry> chunk, const Row& shared_item,
                               Gradient& result) const {
    const BlockTrainer trainer = *this;
    RowPrefetcher prefetcher(chunk, user_rows_, item_rows_, GetLayout().row_bytes);
    Row item;
    CopyRow(shared_item, item);
    Gradient gradient;
    trainer.TrainUsers(chunk.data(), chunk.data() + chunk.size(), item, prefetcher, gradient);
    ClearGradient(result);
    AddGradient(gradient, result);
  }

  HWY_INLINE void AddGradient(const Gradient& addend, Gradient& sum) const {
    DSGD_FOR_EACH_VECTOR(index) {
      sum.factors[index] = AddLanes(sum.factors[index], addend.factors[index]);
    }
    sum.error += addend.error;
    sum.squared_error += addend.squared_error;
    sum.rating_count += addend.rating_count;
  }

  HWY_NOINLINE BlockLoss TrainLargeBatches(std::span<const BlockEntry> run, Row& item,
                                           BlockLoss loss, Executor& executor) const {
    // Below this number of chunks, waking threads takes longer than the work that they take over.
    constexpr size_t kMinParallelChunks = 8;
    Buffer storage = Buffer::Allocate(kLargeBatchSize / kChunkSize * sizeof(Gradient));
    auto* gradients = reinterpret_cast<Gradient*>(storage.mutable_data());
    while (!run.empty()) {
      const auto batch = run.first(std::min(run.size(), kLargeBatchSize));
      run = run.subspan(batch.size());
      const size_t chunk_count = (batch.size() + kChunkSize - 1) / kChunkSize;
      const auto train_chunk = [&](size_t chunk) {
        const auto rest = batch.subspan(chunk * kChunkSize);
        TrainChunk(rest.first(std::min(rest.size(), kChunkSize)), item, gradients[chunk]);
      };
      if (chunk_count >= kMinParallelChunks) {
        RunParallelFor(executor, chunk_count, train_chunk);
      } else {
        for (size_t chunk = 0; chunk < chunk_count; ++chunk) train_chunk(chunk);
      }
      for (size_t chunk = 1; chunk < chunk_count; ++chunk) {
        AddGradient(gradients[chunk], gradients[0]);
      }
      UpdateItem(gradients[0], item, loss);
    }
    return loss;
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
