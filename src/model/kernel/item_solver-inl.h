// Solves the items of a block. A window of runs passes through several short loops, whose
// iterations the CPU overlaps (journal/design/solver-kernel.md). Highway includes this file once
// per target.
#if defined(DSGD_MODEL_ITEM_SOLVER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_ITEM_SOLVER_INL_H_
#undef DSGD_MODEL_ITEM_SOLVER_INL_H_
#else
#define DSGD_MODEL_ITEM_SOLVER_INL_H_
#endif

#include <hwy/highway.h>

#include "model/kernel/solver_base-inl.h"
#include "model/rows/row_rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

template <uint32_t kPaddedRank>
class ItemSolver {
 public:
  HWY_INLINE ItemSolver(const SolverParameters& parameters, const SolverBlock<kPaddedRank>& block)
      : block_(block), parameters_(parameters), shape_{parameters.rank} {}

  HWY_NOINLINE BlockLoss SolveRuns(RunReader& reader, Executor& executor) {
    BlockLoss loss;
    while (reader.Advance()) {
      const auto runs = std::span(reader.GetWindow().runs, reader.GetWindow().size);
      InvertPenalties(runs, reader.GetNextWindow());
      for (size_t slot = 0; slot < runs.size(); ++slot) {
        const ItemRun& run = runs[slot];
        loss.rating_count += run.ratings.size();
        if (run.ratings.size() < kMinChunkedRunSize) [[likely]] {
          ItemSums sums;
          StepItem(run, slot, parameters_.learning_rate, sums);
          SetResult(slot, sums, run.ratings.size());
          loss.squared_error += sums.squared_error;
        } else {
          loss.squared_error += StepItemInChunks(run, slot, executor);
        }
      }
      StoreResults(runs, 0);
    }
    return loss;
  }

 private:
  using Vector = RowShape<kPaddedRank>::FloatGroups;
  static_assert(RunWindow::kMaxSize == kLaneCount);

  // An item after some of its ratings, and the sums over them.
  struct ItemSums {
    Vector factors;
    float squared_weight = 0;
    float squared_error = 0;
  };

  HWY_INLINE void InvertPenalties(std::span<const ItemRun> runs, const RunWindow& ahead) {
    float addends[kLaneCount];
    for (size_t slot = 0; slot < runs.size(); ++slot) {
      addends[slot] =
          parameters_.GetItemRegularization(shape_.GetLayout().GetState(runs[slot].item_row));
    }
    for (size_t slot = 0; slot < runs.size(); ++slot) {
      block_.PrefetchRow(ahead.runs[slot].item_row);
      Vector& inverses = inverse_penalties_[slot];
      block_.InvertPenalties(addends[slot], inverses);
      SquareSum variance{};
      DSGD_FOR_EACH_GROUP {
        variance.Add(MultiplyGroups(inverses[index], block_.GetPenalties()[index]),
                     inverses[index]);
      }
      step_variances_.SetSum(slot, variance);
    }
  }

  HWY_INLINE void StepItem(const ItemRun& run, size_t slot, float weight_scale,
                           ItemSums& sums) const {
    const Vector& inverse_penalties = inverse_penalties_[slot];
    block_.LoadFactors(run.item_row, sums.factors);
    for (const BlockEntry& rating : run.ratings) {
      block_.PrefetchRow(block_.AdvanceLookahead(rating));
      const std::byte* const row = block_.GetUserRow(rating);
      Vector direction;
      SquareSum gain{};
      SquareSum score{};
      DSGD_FOR_EACH_GROUP {
        const FloatGroup user = WidenGroup(LoadGroup(row, index));
        direction[index] = MultiplyGroups(user, inverse_penalties[index]);
        gain.Add(direction[index], user);
        score.Add(sums.factors[index], user);
      }
      const float scale = block_.GetFactorScale(row);
      const float weight = block_.GetWeight(rating.value);
      const float residual = GetPreference(rating.value) - score.Finish() * scale;
      const float step =
          ComputeStep(residual, weight * weight_scale, gain.Finish() * scale * scale) * scale;
      DSGD_FOR_EACH_GROUP AddScaledGroup(step, direction[index], sums.factors[index]);
      sums.squared_error += weight * residual * residual;
      sums.squared_weight += weight * weight *
                             (parameters_.discounts_active_users
                                  ? shape_.GetLayout().GetState(row).GetInverseSqrtCount()
                                  : 1);
    }
  }

  HWY_NOINLINE double StepItemInChunks(const ItemRun& run, size_t slot, Executor& executor) {
    Buffer storage = Buffer::Allocate(kLargeBatchSize / kChunkSize * sizeof(ItemSums));
    auto* const chunk_sums = reinterpret_cast<ItemSums*>(storage.mutable_data());
    double squared_error = 0;
    for (size_t first = 0; first < run.ratings.size(); first += kLargeBatchSize) {
      if (first > 0) StoreResults({&run, 1}, slot);
      const auto batch = GetPart(run.ratings, first, kLargeBatchSize);
      const auto chunk_count = static_cast<float>(CountChunks(batch));
      RunParallelFor(executor, CountChunks(batch), [&](size_t chunk) HWY_ATTR {
        const auto ratings = GetPart(batch, chunk * kChunkSize, kChunkSize);
        block_.PrefetchFirstUsers(ratings);
        ItemSums sums;
        StepItem({ratings, run.item_row}, slot, parameters_.learning_rate * chunk_count, sums);
        chunk_sums[chunk] = sums;
      });
      ItemSums mean{};
      for (const ItemSums& sums : std::span(chunk_sums, CountChunks(batch))) {
        DSGD_FOR_EACH_GROUP {
          AddScaledGroup(1 / chunk_count, sums.factors[index], mean.factors[index]);
        }
        mean.squared_weight += sums.squared_weight;
        squared_error += sums.squared_error;
      }
      SetResult(slot, mean, batch.size());
    }
    return squared_error;
  }

  HWY_INLINE void SetResult(size_t slot, const ItemSums& sums, size_t rating_count) {
    SquareSum squares{};
    DSGD_FOR_EACH_GROUP {
      factors_[slot][index] = sums.factors[index];
      squares.Add(sums.factors[index]);
    }
    squared_norms_.SetSum(slot, squares);
    squared_weights_[slot] = sums.squared_weight;
    rating_counts_[slot] = static_cast<float>(static_cast<int32_t>(rating_count));
  }

  // Rounds the results from `first_slot` on, and writes them to the items of `runs`.
  HWY_INLINE void StoreResults(std::span<const ItemRun> runs, size_t first_slot) {
    float squared_norms[kLaneCount];
    float step_variances[kLaneCount];
    float spacings[kLaneCount];
    squared_norms_.FinishSums(squared_norms);
    step_variances_.FinishSums(step_variances);
    const float spacing_scale = parameters_.squared_step_spacing_scale;
    for (size_t slot = first_slot; const ItemRun& run : runs) {
      RowState& state = shape_.GetLayout().GetState(run.item_row);
      state.factor_accumulator += squared_weights_[slot];
      state.SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, squared_norms[slot]));
      spacings[slot] = std::sqrt(spacing_scale * parameters_.GetSpacingFactor(state) *
                                 (step_variances[slot] * rating_counts_[slot]));
      ++slot;
    }
    for (size_t slot = first_slot; const ItemRun& run : runs) {
      std::byte* const row = run.item_row;
      const RowState state = shape_.GetLayout().GetState(row);
      RowRounder rounder(spacings[slot], state);  // A spacing of 0 changes no factor.
      DSGD_FOR_EACH_GROUP {
        StoreGroup(
            rounder.RoundNextGroup(RoundGroup(factors_[slot][index], state.GetInverseQuantum())),
            row, index);
      }
      ++slot;
    }
  }

  const SolverBlock<kPaddedRank> block_;
  // By slot, the index of a run in its window.
  Vector inverse_penalties_[kLaneCount];
  Vector factors_[kLaneCount];
  SumBatch step_variances_;  // Per rating.
  SumBatch squared_norms_;
  float squared_weights_[kLaneCount];
  float rating_counts_[kLaneCount];

  const SolverParameters& parameters_;
  const RowShape<kPaddedRank> shape_;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
