#include "model/epochs/users/user_rows.h"

#include <cmath>
#include <vector>

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/users/user_rows.cc"
#include <hwy/foreach_target.h>

#include "model/epochs/users/whitening-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

// Rows are converted in tiles, so that the CPU overlaps the latencies of their norms.
constexpr size_t kUserTileSize = 8;

// Writes `factors` to `row`, with the range of `squared_norm`.
HWY_INLINE void StoreUserRow(const RowLayout& layout, const float* factors, float squared_norm,
                             std::byte* row) {
  RowState& state = layout.GetState(row);
  state = {.packed_scalars = state.packed_scalars};
  state.SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, squared_norm));
  const float multiplier = state.GetInverseQuantum();
  for (size_t index = 0; index < layout.padded_rank / kGroupSize; ++index) {
    StoreGroup(RoundGroup(LoadFloatGroup(factors, index), multiplier), row, index);
  }
}

void StartUserRowsOnTarget(const SolverParameters& parameters, std::span<std::byte> rows) {
  const RowLayout layout(parameters.rank);
  std::vector<float> scales = ComputeInverseSqrtPenalties(parameters);
  for (size_t k = 0; k < layout.rank; ++k) scales[k] = 1 / scales[k];
  HWY_ALIGN float factors[kMaxRank];
  for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes) {
    std::byte* const row = &rows[offset];
    WhitenRow(layout, row, scales.data(), factors);
    const float squared_norm = ComputeDotProduct(factors, factors, layout.padded_rank);
    StoreUserRow(layout, factors, squared_norm, row);
    auto state = std::bit_cast<SolvedUserState>(layout.GetState(row));
    state.squared_norm = squared_norm;
    layout.GetState(row) = std::bit_cast<RowState>(state);
  }
}

template <uint32_t kPaddedRank>
class UserFinisher {
 public:
  explicit UserFinisher(const SolverParameters& parameters)
      : shape_{parameters.rank},
        learning_rate_(parameters.learning_rate),
        value_multiplier_(parameters.value_multiplier),
        scales_(ComputeInverseSqrtPenalties(parameters)),
        prior_(parameters.prior) {
    prior_.resize(scales_.size());
    for (size_t k = 0; k < scales_.size(); ++k) prior_[k] *= scales_[k];
  }

  double FinishRows(std::span<std::byte> rows) const {
    const RowLayout layout = shape_.GetLayout();
    const size_t row_count = rows.size() / layout.row_bytes;
    HWY_ALIGN float factors[kUserTileSize][kPaddedRank == 0 ? kMaxRank : kPaddedRank];
    float squared_norms[kUserTileSize];
    double squared_error = 0;
    for (size_t first = 0; first < row_count; first += kUserTileSize) {
      const size_t count = std::min(kUserTileSize, row_count - first);
      std::byte* const tile = &rows[first * layout.row_bytes];
      for (size_t slot = 0; slot < count; ++slot) {
        const std::byte* const row = tile + slot * layout.row_bytes;
        const auto state = std::bit_cast<SolvedUserState>(layout.GetState(row));
        const float weight_sum = state.value_sum * value_multiplier_;
        squared_error += std::max(weight_sum + state.excess_error, 0.0F);
        RestoreFactors(row, weight_sum, factors[slot]);
        // Integer factors cannot show that a step was not finite.
        squared_norms[slot] =
            std::isfinite(state.squared_norm)
                ? ComputeDotProduct(factors[slot], factors[slot], layout.padded_rank)
                : INFINITY;
      }
      for (size_t slot = 0; slot < count; ++slot) {
        StoreUserRow(layout, factors[slot], squared_norms[slot], tile + slot * layout.row_bytes);
      }
    }
    return squared_error;
  }

 private:
  HWY_INLINE void RestoreFactors(const std::byte* row, float weight_sum, float* factors) const {
    const RowLayout layout = shape_.GetLayout();
    for (size_t k = 0; k < layout.padded_rank; k += kPartLanes) {
      hn::Store(LoadRowFactors(layout, row, k), FloatTag(), factors + k);
    }
    MixFactors(factors, layout.padded_rank, /*is_inverse=*/true);
    const float inverse_sqrt_count = layout.GetState(row).GetInverseSqrtCount();
    const auto prior_weight =
        hn::Set(FloatTag(), weight_sum * (learning_rate_ * inverse_sqrt_count) *
                                (inverse_sqrt_count * inverse_sqrt_count));
    for (size_t k = 0; k < layout.padded_rank; k += kPartLanes) {
      const auto sum = hn::Add(hn::Load(FloatTag(), factors + k),
                               hn::Mul(hn::LoadU(FloatTag(), &prior_[k]), prior_weight));
      hn::Store(hn::Mul(sum, hn::LoadU(FloatTag(), &scales_[k])), FloatTag(), factors + k);
    }
  }

  const RowShape<kPaddedRank> shape_;
  const float learning_rate_;
  const float value_multiplier_;
  const std::vector<float> scales_;
  std::vector<float> prior_;  // Times scales_.
};

double FinishUserRowsOnTarget(const SolverParameters& parameters, std::span<std::byte> rows) {
  return VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    return UserFinisher<kPaddedRank>(parameters).FinishRows(rows);
  });
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(StartUserRowsOnTarget);
HWY_EXPORT(FinishUserRowsOnTarget);

void StartUserRows(const SolverParameters& parameters, std::span<std::byte> rows) {
  HWY_DYNAMIC_DISPATCH(StartUserRowsOnTarget)(parameters, rows);
}

double FinishUserRows(const SolverParameters& parameters, std::span<std::byte> rows) {
  return HWY_DYNAMIC_DISPATCH(FinishUserRowsOnTarget)(parameters, rows);
}

}  // namespace dsgd
#endif
