#include "model/kernel/solver.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/simd_targets.h"
#include "model/kernel/run_reader.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernel/solver.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/row_shape-inl.h"
#include "model/rows/row_rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

HWY_INLINE FloatGroup BroadcastGroup(float value) {
  return {BroadcastLanes(value), BroadcastLanes(value)};
}

HWY_INLINE FloatGroup MultiplyGroups(const FloatGroup& left, const FloatGroup& right) {
  return {MultiplyLanes(left.even, right.even), MultiplyLanes(left.odd, right.odd)};
}

// Adds scale * addend to `sums`, with one rounding.
HWY_INLINE void AddScaledGroup(float scale, const FloatGroup& addend, FloatGroup& sums) {
  sums = {MultiplyAdd(BroadcastLanes(scale), addend.even, sums.even),
          MultiplyAdd(BroadcastLanes(scale), addend.odd, sums.odd)};
}

// kPaddedRank is 0 if the rank is known only at run time.
template <uint32_t kPaddedRank>
class BlockSolver {
 public:
  HWY_INLINE BlockSolver(const SolverParameters& parameters, std::byte* user_rows)
      : parameters_(parameters),
        shape_{parameters.rank},
        user_rows_(user_rows),
        value_offset_(parameters.value_offset),
        value_multiplier_(parameters.value_multiplier),
        learning_rate_(parameters.learning_rate) {
    DSGD_FOR_EACH_GROUP penalties_[index] = LoadFloatGroup(parameters.penalties.data(), index);
    if (parameters.prior.empty()) return;
    InvertPenalties(parameters.regularization, prior_direction_);
    DSGD_FOR_EACH_GROUP {
      prior_direction_[index] =
          MultiplyGroups(LoadFloatGroup(parameters.prior.data(), index), prior_direction_[index]);
    }
  }

  HWY_NOINLINE BlockLoss SolveUsers(std::span<const BlockEntry> block, std::byte* item_rows,
                                    Executor& executor) const {
    Vector inverse_penalties;
    InvertPenalties(parameters_.regularization, inverse_penalties);
    BlockLoss loss;
    RunReader reader(block, shape_.GetLayout().row_bytes, user_rows_, item_rows);
    for (ItemRun run = reader.ReadRun(); !run.ratings.empty(); run = reader.ReadRun()) {
      loss.rating_count += run.ratings.size();
      if (run.ratings.size() < kMinChunkedRunSize) [[likely]] {
        loss.squared_error += StepUsers(run, inverse_penalties, reader);
      } else {
        loss.squared_error += StepUsersInChunks(run, inverse_penalties, executor);
        reader.SkipRun();
      }
    }
    return loss;
  }

  HWY_NOINLINE BlockLoss SolveItems(std::span<const BlockEntry> block, std::byte* item_rows,
                                    Executor& executor) const {
    BlockLoss loss;
    RunReader reader(block, shape_.GetLayout().row_bytes, user_rows_, item_rows);
    for (ItemRun run = reader.ReadRun(); !run.ratings.empty(); run = reader.ReadRun()) {
      loss.rating_count += run.ratings.size();
      if (run.ratings.size() < kMinChunkedRunSize) [[likely]] {
        ItemSums sums;
        Vector inverse_penalties;
        InvertItemPenalties(run.item_row, inverse_penalties);
        LoadFactors(run.item_row, sums.factors);
        StepItem(run.ratings, inverse_penalties, learning_rate_, reader, sums);
        StoreItem(sums, inverse_penalties, run);
        loss.squared_error += sums.squared_error;
      } else {
        loss.squared_error += StepItemInChunks(run, executor);
        reader.SkipRun();
      }
    }
    return loss;
  }

 private:
  using Vector = RowShape<kPaddedRank>::FloatGroups;

  // An item after some of its ratings, and the sums over them.
  struct ItemSums {
    Vector factors;
    float squared_weight = 0;
    float squared_error = 0;
  };

  HWY_INLINE std::byte* GetUserRow(const BlockEntry& rating) const {
    return user_rows_ + size_t{rating.GetUser()} * shape_.GetLayout().row_bytes;
  }

  HWY_INLINE void LoadFactors(const std::byte* row, Vector& factors) const {
    const FloatGroup scale =
        BroadcastGroup(shape_.GetLayout().GetState(row).GetQuantum() * (1 / kWideningFactor));
    DSGD_FOR_EACH_GROUP factors[index] = MultiplyGroups(WidenGroup(LoadGroup(row, index)), scale);
  }

  HWY_INLINE float ComputeDot(const Vector& left, const Vector& right) const {
    SquareSum sum{};
    DSGD_FOR_EACH_GROUP sum.Add(left[index], right[index]);
    return sum.Finish();
  }

  HWY_INLINE void InvertPenalties(float addend, Vector& inverses) const {
    const auto invert = [addend](const Lanes& penalties) HWY_ATTR {
      return DivideLanes(BroadcastLanes(1), AddLanes(penalties, BroadcastLanes(addend)));
    };
    DSGD_FOR_EACH_GROUP {
      inverses[index] = {invert(penalties_[index].even), invert(penalties_[index].odd)};
    }
  }

  HWY_INLINE void InvertItemPenalties(const std::byte* row, Vector& inverses) const {
    InvertPenalties(parameters_.GetItemRegularization(shape_.GetLayout().GetState(row)), inverses);
  }

  // Sets the `direction` in which `fixed` moves a row, and returns the score that this adds.
  HWY_INLINE float ComputeDirection(const Vector& fixed, const Vector& inverse_penalties,
                                    Vector& direction) const {
    DSGD_FOR_EACH_GROUP direction[index] = MultiplyGroups(fixed[index], inverse_penalties[index]);
    return ComputeDot(direction, fixed);
  }

  // Moves `factors` along `direction`, which adds `gain` to their score, to the minimum of the
  // weighted error and the penalty. Returns the residual before the step.
  HWY_INLINE float StepFactors(const Vector& fixed, const Vector& direction, float gain,
                               float weight, Vector& factors) const {
    const float residual = 1 - ComputeDot(factors, fixed);
    const float step = residual * (weight / (1 + weight * gain));
    DSGD_FOR_EACH_GROUP AddScaledGroup(step, direction[index], factors[index]);
    return residual;
  }

  HWY_INLINE float GetWeight(const BlockEntry& rating) const {
    return (rating.value - value_offset_) * value_multiplier_;
  }

  // Gives `state` the range of `factors`.
  HWY_INLINE void SetRange(const Vector& factors, RowState& state) const {
    state.SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, ComputeDot(factors, factors)));
  }

  HWY_INLINE void StoreRow(const Vector& factors, const RowState& state, std::byte* row) const {
    const float multiplier = state.GetInverseQuantum();
    DSGD_FOR_EACH_GROUP StoreGroup(RoundGroup(factors[index], multiplier), row, index);
    shape_.GetLayout().GetState(row) = state;
  }

  // Returns the weighted squared error.
  HWY_INLINE float StepUsers(const ItemRun& run, const Vector& inverse_penalties,
                             RunReader& reader) const {
    Vector item;
    Vector direction;
    LoadFactors(run.item_row, item);
    const float gain = ComputeDirection(item, inverse_penalties, direction);
    float squared_error = 0;
    for (const BlockEntry& rating : run.ratings) {
      reader.PrefetchNextRating();
      std::byte* const row = GetUserRow(rating);
      RowState state = shape_.GetLayout().GetState(row);
      Vector user;
      LoadFactors(row, user);
      const float weight = GetWeight(rating);
      const float inverse_sqrt_count = state.GetInverseSqrtCount();
      const float step_weight = weight * (learning_rate_ * inverse_sqrt_count);
      const float residual = StepFactors(item, direction, gain, step_weight, user);
      const float prior_step = step_weight * (inverse_sqrt_count * inverse_sqrt_count);
      DSGD_FOR_EACH_GROUP AddScaledGroup(prior_step, prior_direction_[index], user[index]);
      squared_error += weight * residual * residual;
      SetRange(user, state);
      StoreRow(user, state, row);
    }
    return squared_error;
  }

  HWY_INLINE void StepItem(std::span<const BlockEntry> ratings, const Vector& inverse_penalties,
                           float weight_scale, RunReader& reader, ItemSums& sums) const {
    for (const BlockEntry& rating : ratings) {
      reader.PrefetchNextRating();
      Vector user;
      Vector direction;
      const std::byte* const row = GetUserRow(rating);
      LoadFactors(row, user);
      const float gain = ComputeDirection(user, inverse_penalties, direction);
      const float weight = GetWeight(rating);
      const float residual =
          StepFactors(user, direction, gain, weight * weight_scale, sums.factors);
      sums.squared_error += weight * residual * residual;
      sums.squared_weight += weight * weight *
                             (parameters_.discounts_active_users
                                  ? shape_.GetLayout().GetState(row).GetInverseSqrtCount()
                                  : 1);
    }
  }

  HWY_INLINE void StoreItem(const ItemSums& sums, const Vector& inverse_penalties,
                            const ItemRun& run) const {
    RowState state = shape_.GetLayout().GetState(run.item_row);
    state.factor_accumulator += sums.squared_weight;
    SetRange(sums.factors, state);
    if (parameters_.squared_step_spacing_scale == 0)
      return StoreRow(sums.factors, state, run.item_row);
    Vector ratios;
    const float step_variance = ComputeDirection(inverse_penalties, penalties_, ratios) *
                                static_cast<float>(std::ssize(run.ratings));
    RowRounder rounder(std::sqrt(parameters_.squared_step_spacing_scale *
                                 parameters_.GetSpacingFactor(state) * step_variance),
                       state);
    const float multiplier = state.GetInverseQuantum();
    DSGD_FOR_EACH_GROUP {
      StoreGroup(rounder.RoundNextGroup(RoundGroup(sums.factors[index], multiplier)), run.item_row,
                 index);
    }
    shape_.GetLayout().GetState(run.item_row) = state;
  }

  // Calls step_chunk(chunk index, ratings, reader) for each chunk of `batch`.
  HWY_INLINE void RunChunks(std::span<const BlockEntry> batch, Executor& executor,
                            const auto& step_chunk) const {
    RunParallelFor(executor, CountChunks(batch), [&](size_t chunk) HWY_ATTR {
      const auto ratings = GetPart(batch, chunk * kChunkSize, kChunkSize);
      RunReader reader(ratings, shape_.GetLayout().row_bytes, user_rows_, nullptr);
      step_chunk(chunk, ratings, reader);
    });
  }

  // The users of a run are distinct, so the chunks change no result but the sum of the errors.
  HWY_NOINLINE double StepUsersInChunks(const ItemRun& run, const Vector& inverse_penalties,
                                        Executor& executor) const {
    std::vector<float> squared_errors(CountChunks(run.ratings));
    RunChunks(run.ratings, executor, [&](size_t chunk, auto ratings, RunReader& reader) HWY_ATTR {
      squared_errors[chunk] = StepUsers({ratings, run.item_row}, inverse_penalties, reader);
    });
    return std::accumulate(squared_errors.begin(), squared_errors.end(), 0.0);
  }

  HWY_NOINLINE double StepItemInChunks(const ItemRun& run, Executor& executor) const {
    Buffer storage = Buffer::Allocate(kLargeBatchSize / kChunkSize * sizeof(ItemSums));
    auto* const chunk_sums = reinterpret_cast<ItemSums*>(storage.mutable_data());
    Vector inverse_penalties;
    InvertItemPenalties(run.item_row, inverse_penalties);
    double squared_error = 0;
    for (size_t first = 0; first < run.ratings.size(); first += kLargeBatchSize) {
      const auto batch = GetPart(run.ratings, first, kLargeBatchSize);
      const auto chunk_count = static_cast<float>(CountChunks(batch));
      RunChunks(batch, executor, [&](size_t chunk, auto ratings, RunReader& reader) HWY_ATTR {
        ItemSums sums;
        LoadFactors(run.item_row, sums.factors);
        StepItem(ratings, inverse_penalties, learning_rate_ * chunk_count, reader, sums);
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
      StoreItem(mean, inverse_penalties, {batch, run.item_row});
    }
    return squared_error;
  }

  static size_t CountChunks(std::span<const BlockEntry> ratings) {
    return (ratings.size() + kChunkSize - 1) / kChunkSize;
  }

  static std::span<const BlockEntry> GetPart(std::span<const BlockEntry> ratings, size_t first,
                                             size_t max_size) {
    return ratings.subspan(first, std::min(ratings.size() - first, max_size));
  }

  Vector penalties_;
  Vector prior_direction_{};
  const SolverParameters& parameters_;
  const RowShape<kPaddedRank> shape_;
  std::byte* const user_rows_;
  const float value_offset_;
  const float value_multiplier_;
  const float learning_rate_;
};

BlockLoss SolveBlockOnTarget(const SolverParameters& parameters, std::span<const BlockEntry> block,
                             std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  return VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    const BlockSolver<kPaddedRank> solver(parameters, user_rows);
    return parameters.side == Side::kUsers ? solver.SolveUsers(block, item_rows, executor)
                                           : solver.SolveItems(block, item_rows, executor);
  });
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(SolveBlockOnTarget);

BlockLoss SolveBlock(const SolverParameters& parameters, std::span<const BlockEntry> block,
                     std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  if (block.empty()) return {};
  return HWY_DYNAMIC_DISPATCH(SolveBlockOnTarget)(parameters, block, user_rows, item_rows,
                                                  executor);
}

}  // namespace dsgd
#endif
