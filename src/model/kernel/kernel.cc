#include "model/kernel/kernel.h"

#include <algorithm>
#include <bit>

#include "base/simd_targets.h"
#include "model/rows/row.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernel/kernel.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/item_steps-inl.h"
#include "model/kernel/user_steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

HWY_INLINE float SumRatingWeights(std::span<const float> values) {
  float sum = 0;
  for (const float value : values) sum += GetRatingWeight(value);
  return sum;
}

// kPaddedRank is 0 if the rank is known only at run time.
template <uint32_t kPaddedRank>
class BlockTrainer {
 public:
  HWY_INLINE BlockTrainer(const KernelParameters& parameters, std::byte* user_rows)
      : users_(parameters),
        items_(parameters),
        scorer_(parameters, parameters.has_weights),
        shape_{parameters.rank},
        user_rows_(user_rows),
        has_weights_(parameters.has_weights) {}

  HWY_INLINE BlockLoss Train(std::span<const BlockEntry> block, std::byte* item_rows,
                             Executor& executor) const {
    BlockLoss loss;
    WindowItems items;
    WindowReader reader(block, user_rows_, item_rows, shape_.GetLayout().row_bytes, kLongRunSize);
    for (scorer_.PrefetchFirstWindows(reader); reader.GetWindow().size > 0; reader.Advance()) {
      const Window& window = reader.GetWindow();
      TrainWindow(reader, items, loss);
      if (!window.long_run.empty()) [[unlikely]] {
        BlockTrainer(*this).TrainLargeBatches(window, loss, executor);
      }
    }
    return loss;
  }

 private:
  using Groups = RowShape<kPaddedRank>::Groups;
  using FloatGroups = RowShape<kPaddedRank>::FloatGroups;

  // By item. Vectors also span stale elements past the last item, so those start as zeros.
  struct WindowItems {
    ItemSteps steps{};
    ProductSums gradient_squares[kWindowSize] = {};
    Groups gradients[kWindowSize];
    std::byte* rows[kWindowSize];
  };

  HWY_INLINE void TrainWindow(WindowReader& reader, WindowItems& items, BlockLoss& loss) const {
    const Window& window = reader.GetWindow();
    const Window& next = reader.GetWindow(1);
    WindowErrors errors;
    scorer_.ComputeErrors(window, reader.GetWindow(WindowReader::kLookahead), errors, loss);
    UserSteps steps;
    users_.PlanWindow(errors, window.size, steps);
    size_t item_count = 0;
    size_t first = 0;
    for (uint64_t run_ends = window.run_ends; run_ends != 0; run_ends &= run_ends - 1) {
      const size_t end = std::countr_zero(run_ends) + 1;
      const size_t slot = item_count++;
      Groups gradient;
      items.steps.errors[slot] =
          users_.UpdateRun(window, next, first, end, errors, steps, gradient);
      ProductAccumulator squares;
      DSGD_FOR_EACH_GROUP {
        items.gradients[slot][index] = gradient[index];
        squares.Add(gradient[index], gradient[index]);
      }
      items.gradient_squares[slot] = squares.Finish();
      items.steps.counts[slot] = static_cast<float>(static_cast<int>(end - first));
      if (has_weights_) [[unlikely]] {
        items.steps.rating_weights[slot] = SumRatingWeights({window.values + first, end - first});
      }
      items.steps.states[slot] = errors.item_states[first];
      items.rows[slot] = window.item_rows[first];
      first = end;
    }
    UpdateItems(items, item_count, steps.gradient_quantum);
  }

  HWY_INLINE void UpdateItems(WindowItems& items, size_t count, float gradient_quantum) const {
    const FloatTag tag;
    for (size_t first = 0; first < count; first += kPartLanes) {
      const auto squares = hn::BitCast(hn::RebindToUnsigned<FloatTag>(),
                                       SumEachVector(items.gradient_squares + first));
      hn::Store(hn::ConvertTo(tag, squares) * hn::Set(tag, gradient_quantum * gradient_quantum),
                tag, items.steps.squared_gradient_norms + first);
      items_.PlanSteps(tag, first, gradient_quantum / kWideningFactor, items.steps);
    }
    for (size_t slot = 0; slot < count; ++slot) {
      items_.UpdateRow(items.gradients[slot], items.steps, slot, items.rows[slot]);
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
    const BlockTrainer trainer = *this;
    BatchSums sums{};
    WindowReader reader(chunk, user_rows_, item_row, shape_.GetLayout().row_bytes, SIZE_MAX);
    for (scorer_.PrefetchUsers(reader.GetWindow()); reader.GetWindow().size > 0; reader.Advance()) {
      const Window& window = reader.GetWindow();
      Window& ahead = reader.GetWindow(WindowReader::kLookahead);
      ahead.run_ends = 0;  // Prefetching the item for writing would take it from other threads.
      WindowErrors errors;
      trainer.scorer_.ComputeErrors(window, ahead, errors, sums.loss);
      UserSteps steps;
      trainer.users_.PlanWindow(errors, window.size, steps);
      Groups gradient;
      sums.error += trainer.users_.UpdateRun(window, reader.GetWindow(1), 0, window.size, errors,
                                             steps, gradient);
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
      if (has_weights_) {
        for (const BlockEntry& rating : batch)
          steps.rating_weights[0] += GetRatingWeight(rating.value);
      }
      steps.states[0] = shape_.GetLayout().GetState(row);
      items_.PlanSteps(SingleTag(), 0, 1, steps);
      items_.UpdateRow(gradient, steps, 0, row);
    }
  }

  const UserUpdater<kPaddedRank> users_;
  const ItemUpdater<kPaddedRank> items_;
  const WindowScorer<kPaddedRank> scorer_;
  const RowShape<kPaddedRank> shape_;
  std::byte* const user_rows_;
  const bool has_weights_;
};

template <uint32_t kPaddedRank>
HWY_NOINLINE BlockLoss TrainWithRank(const KernelParameters& parameters,
                                     std::span<const BlockEntry> block, std::byte* user_rows,
                                     std::byte* item_rows, Executor& executor) {
  return BlockTrainer<kPaddedRank>(parameters, user_rows).Train(block, item_rows, executor);
}

BlockLoss TrainBlockOnTarget(const KernelParameters& parameters, std::span<const BlockEntry> block,
                             std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  return VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    return TrainWithRank<kPaddedRank>(parameters, block, user_rows, item_rows, executor);
  });
}

BlockLoss EvaluateBlockOnTarget(const KernelParameters& parameters,
                                std::span<const BlockEntry> block, const std::byte* user_rows,
                                const std::byte* item_rows) {
  const WindowScorer<0> scorer(parameters, /*has_weights=*/false);
  // Nothing writes to the rows.
  WindowReader reader(block, const_cast<std::byte*>(user_rows), const_cast<std::byte*>(item_rows),
                      RowLayout(parameters.rank).row_bytes, SIZE_MAX);
  BlockLoss loss;
  for (scorer.PrefetchFirstWindows(reader); reader.GetWindow().size > 0; reader.Advance()) {
    WindowErrors errors;
    scorer.ComputeErrors(reader.GetWindow(), reader.GetWindow(WindowReader::kLookahead), errors,
                         loss);
  }
  return loss;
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
