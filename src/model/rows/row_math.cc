#include "model/rows/row_math.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/rows/row_math.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

void UnpackFactorsOnTarget(RowLayout layout, const std::byte* row, float* factors, float scale) {
  const hn::Rebind<int16_t, FloatTag> factor_tag;
  const auto multiplier = hn::Set(FloatTag(), layout.GetState(row).GetQuantum() * scale);
  for (size_t k = 0; k < layout.padded_rank; k += kPartLanes) {
    const auto integers =
        hn::PromoteTo(PairTag(), hn::LoadU(factor_tag, reinterpret_cast<const int16_t*>(row) + k));
    hn::StoreU(hn::Mul(hn::ConvertTo(FloatTag(), integers), multiplier), FloatTag(), factors + k);
  }
}

void AddFactorsOnTarget(RowLayout layout, const std::byte* row, double* sums, float scale) {
  const hn::Repartition<double, FloatTag> sum_tag;
  const hn::Rebind<float, decltype(sum_tag)> float_tag;
  const hn::Rebind<int32_t, decltype(sum_tag)> integer_tag;
  const hn::Rebind<int16_t, decltype(sum_tag)> factor_tag;
  const auto multiplier = hn::Set(float_tag, layout.GetState(row).GetQuantum() * scale);
  for (size_t k = 0; k < layout.padded_rank; k += hn::MaxLanes(sum_tag)) {
    const auto integers = hn::PromoteTo(
        integer_tag, hn::LoadU(factor_tag, reinterpret_cast<const int16_t*>(row) + k));
    const auto factors = hn::Mul(hn::ConvertTo(float_tag, integers), multiplier);
    hn::StoreU(hn::Add(hn::LoadU(sum_tag, sums + k), hn::PromoteTo(sum_tag, factors)), sum_tag,
               sums + k);
  }
}

// Rounds `factors` to the range that the state of `row` gives.
HWY_INLINE void RoundFactorsOnTarget(RowLayout layout, const float* factors, std::byte* row) {
  const float multiplier = layout.GetState(row).GetInverseQuantum();
  for (size_t index = 0; index < layout.padded_rank / kGroupSize; ++index) {
    StoreGroup(RoundGroup(LoadFloatGroup(factors, index), multiplier), row, index);
  }
}

void PackFactorsOnTarget(RowLayout layout, Side side, const float* factors, size_t count,
                         std::byte* rows) {
  for (; count > 0; --count, rows += layout.row_bytes, factors += layout.padded_rank) {
    SquareSum squares{};
    for (size_t k = 0; k < layout.padded_rank; k += kGroupSize) {
      squares.Add({LoadFloats(factors + k), LoadFloats(factors + k + kLaneCount)});
    }
    layout.GetState(rows).SetSquaredBound(ComputeSquaredBound(side, squares.Finish()));
    RoundFactorsOnTarget(layout, factors, rows);
  }
}

// A tile's sums fill half of the vector registers.
constexpr size_t kTileRows = kPartCount == 1 ? 8 : 4;
constexpr size_t kMaxTileVectors = kPartCount == 1 ? 2 : 1;

template <size_t kTileVectors>
HWY_INLINE void MultiplyMatrixTile(const MatrixProduct& product, size_t first_row,
                                   size_t first_column) {
  const size_t row_stride = product.is_left_transposed ? 1 : product.inner_count;
  const size_t inner_stride = product.is_left_transposed ? product.row_count : 1;
  const float* left = product.left + first_row * row_stride;
  const float* right = product.right + first_column;
  Lanes sums[kTileRows * kTileVectors];
  DSGD_UNROLL for (Lanes& sum : sums) sum = BroadcastLanes(0);
  for (size_t inner = 0; inner < product.inner_count; ++inner) {
    DSGD_UNROLL for (size_t index = 0; index < kTileRows * kTileVectors; ++index) {
      sums[index] = MultiplyAdd(BroadcastLanes(left[index / kTileVectors * row_stride]),
                                LoadFloats(right + index % kTileVectors * kLaneCount), sums[index]);
    }
    left += inner_stride;
    right += product.column_count;
  }
  float* output = product.output + first_row * product.column_count + first_column;
  DSGD_UNROLL for (size_t index = 0; index < kTileRows * kTileVectors; ++index) {
    StoreFloats(sums[index], output + index / kTileVectors * product.column_count +
                                 index % kTileVectors * kLaneCount);
  }
}

void MultiplyMatricesOnTarget(MatrixProduct product) {
  constexpr size_t kTileColumns = kMaxTileVectors * kLaneCount;
  for (size_t column = 0; column < product.column_count; column += kTileColumns) {
    const size_t first_row = product.is_lower_triangle ? column : 0;
    for (size_t row = first_row; row < product.row_count; row += kTileRows) {
      if (column + kTileColumns <= product.column_count) {
        MultiplyMatrixTile<kMaxTileVectors>(product, row, column);
      } else {
        MultiplyMatrixTile<1>(product, row, column);
      }
    }
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(UnpackFactorsOnTarget);
HWY_EXPORT(AddFactorsOnTarget);
HWY_EXPORT(RoundFactorsOnTarget);
HWY_EXPORT(PackFactorsOnTarget);
HWY_EXPORT(MultiplyMatricesOnTarget);

void UnpackFactors(const RowLayout& layout, const std::byte* row, float* factors, float scale) {
  HWY_DYNAMIC_DISPATCH(UnpackFactorsOnTarget)(layout, row, factors, scale);
}

void AddFactors(const RowLayout& layout, const std::byte* row, double* sums, float scale) {
  HWY_DYNAMIC_DISPATCH(AddFactorsOnTarget)(layout, row, sums, scale);
}

void PackFactors(const RowLayout& layout, Side side, const float* factors, size_t count,
                 std::byte* rows) {
  HWY_DYNAMIC_DISPATCH(PackFactorsOnTarget)(layout, side, factors, count, rows);
}

void PackTightly(const RowLayout& layout, const float* factors, std::byte* row) {
  // A factor within half a quantum of the range needs the next range, unless it is negative.
  constexpr float kMargin = 1 + 0.75F / kFixedPointOne;
  float bound = 0x1p-40F;
  for (const float factor : std::span(factors, layout.padded_rank)) {
    bound = std::isnan(factor) ? INFINITY : std::max({bound, factor * kMargin, -factor / kMargin});
  }
  bound = RoundDownToPowerOfTwo(bound);
  layout.GetState(row).SetSquaredBound(bound * bound);
  HWY_DYNAMIC_DISPATCH(RoundFactorsOnTarget)(layout, factors, row);
}

uint64_t CountDivergedRows(const RowLayout& layout, const std::byte* rows, size_t count) {
  constexpr float kMaxSquaredBound = 1e8;  // Scores are normalized to about 1.
  uint64_t diverged_count = 0;
  for (; count > 0; --count, rows += layout.row_bytes) {
    const RowState& state = layout.GetState(rows);
    const bool is_usable = state.GetSquaredBound() < kMaxSquaredBound &&
                           std::isfinite(state.bias) && std::isfinite(state.factor_accumulator);
    diverged_count += is_usable ? 0 : 1;
  }
  return diverged_count;
}

void MultiplyMatrices(const MatrixProduct& product) {
  HWY_DYNAMIC_DISPATCH(MultiplyMatricesOnTarget)(product);
}

}  // namespace dsgd
#endif
