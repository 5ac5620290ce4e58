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

#include "model/row_rounding-inl.h"
#include "model/step_sizes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

constexpr size_t kCacheLineBytes = 64;

// The scalars of a window, by rating. Those of an item are at its last rating.
struct alignas(kCacheLineBytes) Steps {
  int32_t dots[kWindowSize];
  RowState old_states[kWindowSize];
  RowState item_states[kWindowSize];

  float errors[kWindowSize];  // The residual times the rating's weight.
  RowState new_states[kWindowSize];
  Coefficient gains[kWindowSize];    // Of the item's factors.
  Coefficient decays[kWindowSize];   // Of the user's factors in the most penalized dimension.
  Coefficient weights[kWindowSize];  // Of the user's factors in the item's gradient.
  float gradient_quantum;
};

// The sums over the ratings of each item, and the coefficients of its step.
struct alignas(kCacheLineBytes) ItemSteps {
  float squared_gradient_norms[kWindowSize];
  float errors[kWindowSize];
  float counts[kWindowSize];

  RowState states[kWindowSize];
  float factor_scales[kWindowSize];
  float gradient_scales[kWindowSize];
  float penalty_weights[kWindowSize];
  float shared_divisors[kWindowSize];
};

// kPaddedRank is 0 if the rank is known only at run time.
template <Objective kObjective, uint32_t kPaddedRank>
class BlockTrainer {
 public:
  BlockTrainer(const KernelParameters& parameters, std::byte* user_rows, std::byte* item_rows)
      : parameters_(parameters), user_rows_(user_rows), item_rows_(item_rows) {}

  HWY_INLINE BlockLoss Train(std::span<const BlockEntry> block, Executor& executor) {
    LoadPenalties();
    BlockLoss loss;
    ItemSteps item_steps{};
    for (WindowReader reader = OpenReader(block, kLongRunSize); reader.GetWindow().size > 0;
         reader.Advance()) {
      const Window& window = reader.GetWindow();
      TrainWindow(window, reader.GetWindow(WindowReader::kLookahead), item_steps, loss);
      if (!window.long_run.empty()) [[unlikely]] {
        BlockTrainer(*this).TrainLargeBatches(window, loss, executor);
      }
    }
    return loss;
  }

  BlockLoss Evaluate(std::span<const BlockEntry> block) const {
    BlockLoss loss;
    for (WindowReader reader = OpenReader(block, SIZE_MAX); reader.GetWindow().size > 0;
         reader.Advance()) {
      const Window& ahead = reader.GetWindow(WindowReader::kLookahead);
      for (size_t rating = 0; rating < ahead.size; ++rating) PrefetchRow(ahead.user_rows[rating]);
      Steps steps;
      ComputeErrors(reader.GetWindow(), ahead, steps, loss);
    }
    return loss;
  }

 private:
  static constexpr bool kIsPlays = kObjective == Objective::kPlays;
  static constexpr size_t kMaxGroupCount = (kPaddedRank == 0 ? kMaxRank : kPaddedRank) / kGroupSize;

  using Groups = Group[kMaxGroupCount];
  using FloatGroups = FloatGroup[kMaxGroupCount];

  HWY_INLINE RowLayout GetLayout() const {
    return RowLayout(kPaddedRank == 0 ? parameters_.rank : kPaddedRank);
  }

// Loops over the groups of a row, with the counter `index`.
#define DSGD_FOR_EACH_GROUP                                                                    \
  _Pragma("GCC unroll 4") for (size_t index = 0; index < GetLayout().padded_rank / kGroupSize; \
                               ++index)

  HWY_INLINE void LoadPenalties() {
    const float* const penalties = parameters_.user_penalties;
    const float shared_penalty = kIsPlays ? parameters_.regularization : 0;
    const size_t count = GetLayout().padded_rank;
    max_user_penalty_ =
        std::max(FindMaximum(penalties, count) + shared_penalty, kMinMaxUserPenalty);
    max_item_penalty_ = kIsPlays ? 0 : FindMaximum(parameters_.item_penalties, count);
    const float multiplier = -(kFixedPointOne - 1) / max_user_penalty_;
    DSGD_FOR_EACH_GROUP {
      FloatGroup group = LoadFloatGroup(penalties, index);
      for (Lanes* lanes : {&group.even, &group.odd}) {
        *lanes = MultiplyLanes(AddLanes(*lanes, BroadcastLanes(shared_penalty)),
                               BroadcastLanes(multiplier));
      }
      negated_user_penalties_[index] = RoundGroup(group, 1);
      item_penalties_[index] = LoadFloatGroup(parameters_.item_penalties, index);
    }
  }

  HWY_INLINE void PrefetchRow(const std::byte* row) const {
    const size_t row_bytes = GetLayout().row_bytes;
    DSGD_UNROLL for (size_t offset = 0; offset < row_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(row + offset, /*rw=*/1);
    }
  }

  // Prefetches the item of the first run in `run_ends`, and removes that run.
  HWY_INLINE void PrefetchItem(const Window& window, uint64_t& run_ends) const {
    PrefetchRow(window.item_rows[std::countr_zero(run_ends)]);
    run_ends &= run_ends - 1;
  }

  HWY_INLINE WindowReader OpenReader(std::span<const BlockEntry> block,
                                     size_t long_run_size) const {
    WindowReader reader(block, user_rows_, item_rows_, GetLayout().row_bytes, long_run_size);
    for (size_t distance = 0; distance < WindowReader::kLookahead; ++distance) {
      const Window& window = reader.GetWindow(distance);
      for (uint64_t run_ends = window.run_ends; run_ends != 0;) PrefetchItem(window, run_ends);
      for (size_t rating = 0; rating < window.size; ++rating) PrefetchRow(window.user_rows[rating]);
    }
    return reader;
  }

  HWY_INLINE static float SumWindow(const float (&values)[kWindowSize]) {
    Lanes sums = LoadFloats(values);
    for (size_t first = kLaneCount; first < kWindowSize; first += kLaneCount) {
      sums = AddLanes(sums, LoadFloats(values + first));
    }
    return SumLanes(sums);
  }

  // Also prefetches the item rows of `ahead`: a burst of prefetches would stall the core.
  HWY_INLINE void ComputeDots(const Window& window, const Window& ahead, Steps& steps) const {
    ProductSums products[kWindowSize];
    uint64_t run_ends = ahead.run_ends;
    for (size_t rating = 0; rating < kWindowSize; ++rating) {
      if (run_ends != 0) PrefetchItem(ahead, run_ends);
      const std::byte* const user = window.user_rows[rating];
      const std::byte* const item = window.item_rows[rating];
      ProductSums sums = hn::Zero(PairTag());
      DSGD_FOR_EACH_GROUP {
        sums = hn::Add(sums, SumProducts(LoadGroup(user, index), LoadGroup(item, index)));
      }
      products[rating] = sums;
      steps.old_states[rating] = GetLayout().GetState(user);
      steps.item_states[rating] = GetLayout().GetState(item);
    }
    DSGD_UNROLL for (size_t first = 0; first < kWindowSize; first += kPartLanes) {
      hn::Store(SumEachVector(products + first), PairTag(), steps.dots + first);
    }
  }

  HWY_INLINE void ComputeErrors(const Window& window, const Window& ahead, Steps& steps,
                                BlockLoss& loss) const {
    ComputeDots(window, ahead, steps);
    const FloatTag tag;
    float squared_errors[kWindowSize];
    for (size_t first = 0; first < kWindowSize; first += kPartLanes) {
      const auto users = StateLanes<FloatTag>::Load(steps.old_states + first);
      const auto items = StateLanes<FloatTag>::Load(steps.item_states + first);
      const auto values =
          (hn::Load(tag, window.values + first) - hn::Set(tag, parameters_.value_offset)) *
          hn::Set(tag, parameters_.value_multiplier);
      const auto dots = hn::ConvertTo(tag, hn::Load(PairTag(), steps.dots + first)) *
                        (users.GetQuantum() * items.GetQuantum());
      const auto targets = kIsPlays ? hn::Set(tag, 1) : values - items.bias - users.bias;
      const auto residuals = hn::IfThenElseZero(
          hn::FirstN(tag, window.size - std::min<size_t>(first, window.size)), targets - dots);
      const auto errors = kIsPlays ? values * residuals : residuals;
      hn::Store(errors, tag, steps.errors + first);
      hn::StoreU(errors * residuals, tag, squared_errors + first);
    }
    loss.rating_count += window.size;
    loss.squared_error += SumWindow(squared_errors);
  }

  template <typename Tag>
  HWY_INLINE void PlanUserSteps(Tag tag, size_t first, Steps& steps) const {
    auto users = StateLanes<Tag>::Load(steps.old_states + first);
    const auto items = StateLanes<Tag>::Load(steps.item_states + first);
    const auto errors = hn::Load(tag, steps.errors + first);
    if constexpr (!kIsPlays) users.UpdateBias(parameters_, errors, hn::Set(tag, 1));
    const auto penalties = users.GetInverseSqrtCount() * hn::Set(tag, max_user_penalty_);
    const auto step_sizes =
        users.UpdateStepSize(parameters_, errors * errors * items.GetSquaredBound(), penalties);
    users.Store(steps.new_states + first);
    StoreCoefficients(tag, step_sizes * (errors * items.GetQuantum() * users.GetInverseQuantum()),
                      steps.gains + first);
    StoreCoefficients(tag, SampleDecays(tag, step_sizes * penalties, errors), steps.decays + first);
  }

  // The magnitudes of a window's weights add up to 1, so a gradient is no longer than a user's row.
  HWY_INLINE void PlanWindow(Steps& steps) const {
    const FloatTag tag;
    hn::Vec<FloatTag> weights[kWindowSize / kPartLanes];
    float magnitudes[kWindowSize];
    for (size_t first = 0; first < kWindowSize; first += kPartLanes) {
      weights[first / kPartLanes] =
          hn::Load(tag, steps.errors + first) *
          StateLanes<FloatTag>::Load(steps.old_states + first).GetQuantum();
      hn::StoreU(hn::Abs(weights[first / kPartLanes]), tag, magnitudes + first);
      PlanUserSteps(tag, first, steps);
    }
    steps.gradient_quantum = SumWindow(magnitudes) + kMinGradientQuantum;
    const auto multiplier = hn::Set(tag, 1 / steps.gradient_quantum);
    for (size_t first = 0; first < kWindowSize; first += kPartLanes) {
      StoreCoefficients(tag, weights[first / kPartLanes] * multiplier, steps.weights + first);
    }
  }

  // Updates the users of ratings [first, end), which is not empty, sets the `gradient` of their
  // common item and returns their summed error. Prefetches the user rows of `ahead` in that range.
  HWY_INLINE float UpdateUsers(const Window& window, const Window& ahead, size_t first, size_t end,
                               Steps& steps, Groups& gradient) const {
    Groups item;
    float error = 0;
    DSGD_FOR_EACH_GROUP {
      item[index] = LoadGroup(window.item_rows[first], index);
      gradient[index] = BroadcastCoefficient(0);
    }
    size_t rating = first;
    do {
      PrefetchRow(ahead.user_rows[rating]);
      std::byte* const row = window.user_rows[rating];
      RowState& state = GetLayout().GetState(row);
      // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): any changed bit counts.
      if (std::memcmp(&state, &steps.old_states[rating], sizeof(state)) != 0) [[unlikely]] {
        steps.old_states[rating] = state;  // The user has an earlier rating in this window.
        PlanUserSteps(SingleTag(), rating, steps);
      }
      state = steps.new_states[rating];
      error += steps.errors[rating];
      const Group gain = BroadcastCoefficient(steps.gains[rating]);
      const Group decay = BroadcastCoefficient(steps.decays[rating]);
      const Group weight = BroadcastCoefficient(steps.weights[rating]);
      DSGD_FOR_EACH_GROUP {
        const Group factors = LoadGroup(row, index);
        gradient[index] = AddGroups(gradient[index], MultiplyGroups(weight, factors));
        const Group negated_rates = MultiplyGroups(decay, negated_user_penalties_[index]);
        StoreGroup(AddGroups(AddGroups(factors, MultiplyGroups(negated_rates, factors)),
                             MultiplyGroups(gain, item[index])),
                   row, index);
      }
    } while (++rating < end);
    return error;
  }

  // The items' gradients are `gradient_scale` times what UpdateItem receives, once widened.
  template <typename Tag>
  HWY_INLINE void PlanItemSteps(Tag tag, size_t first, const RowState* states, float gradient_scale,
                                ItemSteps& steps) const {
    auto items = StateLanes<Tag>::Load(states + first);
    const auto counts = hn::Load(tag, steps.counts + first);
    if constexpr (!kIsPlays) {
      items.UpdateBias(parameters_, hn::Load(tag, steps.errors + first), counts);
    }
    const auto inverse_roots = items.GetInverseSqrtCount();
    const auto weights = counts * (inverse_roots + hn::Set(tag, parameters_.item_count_weight));
    const auto step_sizes =
        items.UpdateStepSize(parameters_, hn::Load(tag, steps.squared_gradient_norms + first),
                             weights * hn::Set(tag, max_item_penalty_));
    const auto factor_scales = items.GetQuantum() * hn::Set(tag, 1 / kWideningFactor);
    items.Store(steps.states + first);
    hn::Store(factor_scales, tag, steps.factor_scales + first);
    hn::Store(step_sizes * hn::Set(tag, gradient_scale), tag, steps.gradient_scales + first);
    if constexpr (kIsPlays) {
      hn::Store(step_sizes * (counts * inverse_roots * inverse_roots), tag,
                steps.penalty_weights + first);
      hn::Store(hn::Set(tag, 1) + step_sizes * weights * hn::Set(tag, parameters_.regularization),
                tag, steps.shared_divisors + first);
    } else {
      hn::Store(hn::Neg(step_sizes * weights * factor_scales), tag, steps.penalty_weights + first);
    }
  }

  HWY_INLINE static FloatGroup WidenGroup(const FloatGroup& group) { return group; }
  HWY_INLINE static FloatGroup WidenGroup(const Group& group) {
    return HWY_NAMESPACE::WidenGroup(group);
  }

  // Items step in floating point and then get a new range: the steps of a hit, and the factors of a
  // rarely played item, are too small for a fixed one.
  HWY_INLINE void UpdateItem(const auto& gradient, const ItemSteps& steps, size_t slot,
                             std::byte* row) const {
    const Lanes factor_scale = BroadcastLanes(steps.factor_scales[slot]);
    const Lanes gradient_scale = BroadcastLanes(steps.gradient_scales[slot]);
    const Lanes penalty_weight = BroadcastLanes(steps.penalty_weights[slot]);
    const auto step_lanes = [&](const Lanes& factors, const Lanes& direction,
                                const Lanes& penalties) HWY_ATTR {
      const Lanes change = MultiplyLanes(gradient_scale, direction);
      if constexpr (kIsPlays) {  // An implicit step, since the rate of decay can be far above 1.
        return DivideLanes(
            MultiplyAdd(factor_scale, factors, change),
            MultiplyAdd(penalty_weight, penalties, BroadcastLanes(steps.shared_divisors[slot])));
      }
      return MultiplyAdd(MultiplyAdd(penalty_weight, penalties, factor_scale), factors, change);
    };
    FloatGroups groups;
    SquareSum squares{};
    DSGD_FOR_EACH_GROUP {
      const FloatGroup factors = WidenGroup(LoadGroup(row, index));
      const FloatGroup direction = WidenGroup(gradient[index]);
      groups[index] = {step_lanes(factors.even, direction.even, item_penalties_[index].even),
                       step_lanes(factors.odd, direction.odd, item_penalties_[index].odd)};
      squares.Add(groups[index]);
    }
    RowState state = steps.states[slot];
    state.SetSquaredBound(ComputeSquaredBound(Side::kItems, squares.Finish()));
    const float multiplier = state.GetInverseQuantum();
    if (parameters_.spacing_scale == 0) {
      DSGD_FOR_EACH_GROUP StoreGroup(RoundGroup(groups[index], multiplier), row, index);
    } else {
      RowRounder rounder(parameters_.spacing_scale, state);
      DSGD_FOR_EACH_GROUP {
        StoreGroup(rounder.RoundNextGroup(RoundGroup(groups[index], multiplier)), row, index);
      }
    }
    GetLayout().GetState(row) = state;
  }

  HWY_INLINE void TrainWindow(const Window& window, const Window& ahead, ItemSteps& item_steps,
                              BlockLoss& loss) const {
    Steps steps;
    ComputeErrors(window, ahead, steps, loss);
    PlanWindow(steps);
    const float quantum = steps.gradient_quantum;
    Groups gradients[kWindowSize];
    Groups* gradient_slot = gradients;
    size_t first = 0;
    for (uint64_t run_ends = window.run_ends; run_ends != 0; run_ends &= run_ends - 1) {
      const size_t last = std::countr_zero(run_ends);
      Groups gradient;
      item_steps.errors[last] = UpdateUsers(window, ahead, first, last + 1, steps, gradient);
      ProductSums squares = hn::Zero(PairTag());
      DSGD_FOR_EACH_GROUP {
        (*gradient_slot)[index] = gradient[index];
        squares = hn::Add(squares, SumProducts(gradient[index], gradient[index]));
      }
      item_steps.squared_gradient_norms[last] =
          static_cast<float>(static_cast<uint32_t>(hn::ReduceSum(PairTag(), squares))) *
          (quantum * quantum);
      item_steps.counts[last] = static_cast<float>(static_cast<int>(last + 1 - first));
      first = last + 1;
      ++gradient_slot;
    }
    for (first = 0; first < kWindowSize; first += kPartLanes) {
      PlanItemSteps(FloatTag(), first, steps.item_states, quantum / kWideningFactor, item_steps);
    }
    gradient_slot = gradients;
    for (uint64_t run_ends = window.run_ends; run_ends != 0; run_ends &= run_ends - 1) {
      const size_t last = std::countr_zero(run_ends);
      UpdateItem(*gradient_slot++, item_steps, last, window.item_rows[last]);
    }
  }

  // Sums over ratings of one item.
  struct BatchSums {
    FloatGroups gradient;
    float error;
    BlockLoss loss;
  };

  HWY_INLINE void AddGradient(const auto& addend, float scale, FloatGroups& sums) const {
    DSGD_FOR_EACH_GROUP {
      const FloatGroup group = WidenGroup(addend[index]);
      sums[index] = {MultiplyAdd(BroadcastLanes(scale), group.even, sums[index].even),
                     MultiplyAdd(BroadcastLanes(scale), group.odd, sums[index].odd)};
    }
  }

  // Updates the users of `chunk`, which all rate `item_row`.
  HWY_NOINLINE void TrainChunk(std::span<const BlockEntry> chunk, std::byte* item_row,
                               BatchSums& result) const {
    BlockTrainer trainer = *this;
    trainer.item_rows_ = item_row;
    BatchSums sums{};
    for (WindowReader reader = trainer.OpenReader(chunk, SIZE_MAX); reader.GetWindow().size > 0;
         reader.Advance()) {
      const Window& window = reader.GetWindow();
      Window& ahead = reader.GetWindow(WindowReader::kLookahead);
      ahead.run_ends = 0;  // Prefetching the item for writing would take it from other threads.
      Steps steps;
      trainer.ComputeErrors(window, ahead, steps, sums.loss);
      trainer.PlanWindow(steps);
      Groups gradient;
      sums.error += trainer.UpdateUsers(window, ahead, 0, window.size, steps, gradient);
      AddGradient(gradient, steps.gradient_quantum / kWideningFactor, sums.gradient);
    }
    result = sums;
  }

  // Trains window.long_run, whose ratings are all of the window's last item.
  HWY_NOINLINE void TrainLargeBatches(const Window& window, BlockLoss& loss,
                                      Executor& executor) const {
    // Below this number of chunks, waking threads takes longer than the work that they take over.
    constexpr size_t kMinParallelChunks = 8;
    Buffer storage = Buffer::Allocate(kLargeBatchSize / kChunkSize * sizeof(BatchSums));
    auto* chunk_sums = reinterpret_cast<BatchSums*>(storage.mutable_data());
    std::byte* const row = window.item_rows[window.size - 1];
    for (std::span<const BlockEntry> run = window.long_run; !run.empty();) {
      const auto batch = run.first(std::min(run.size(), kLargeBatchSize));
      run = run.subspan(batch.size());
      const size_t chunk_count = (batch.size() + kChunkSize - 1) / kChunkSize;
      const auto train_chunk = [&](size_t chunk) {
        const auto rest = batch.subspan(chunk * kChunkSize);
        TrainChunk(rest.first(std::min(rest.size(), kChunkSize)), row, chunk_sums[chunk]);
      };
      if (chunk_count >= kMinParallelChunks) {
        RunParallelFor(executor, chunk_count, train_chunk);
      } else {
        for (size_t chunk = 0; chunk < chunk_count; ++chunk) train_chunk(chunk);
      }
      FloatGroups gradient{};
      ItemSteps steps{};
      for (const BatchSums& sums : std::span(chunk_sums, chunk_count)) {
        AddGradient(sums.gradient, 1, gradient);
        steps.errors[0] += sums.error;
        loss.rating_count += sums.loss.rating_count;
        loss.squared_error += sums.loss.squared_error;
      }
      SquareSum squares{};
      DSGD_FOR_EACH_GROUP squares.Add(gradient[index]);
      steps.squared_gradient_norms[0] = squares.Finish();
      steps.counts[0] = static_cast<float>(batch.size());
      PlanItemSteps(SingleTag(), 0, &GetLayout().GetState(row), 1, steps);
      UpdateItem(gradient, steps, 0, row);
    }
  }

  Group negated_user_penalties_[kMaxGroupCount];  // As shares of max_user_penalty_.
  FloatGroup item_penalties_[kMaxGroupCount];
  float max_user_penalty_ = 0;
  float max_item_penalty_ = 0;
  // A copy, so that the compiler knows that stores to rows do not change it.
  const KernelParameters parameters_;
  std::byte* const user_rows_;
  std::byte* item_rows_;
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
