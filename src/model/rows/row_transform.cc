#include "model/rows/row_transform.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <vector>

#include "base/error.h"
#include "base/simd_targets.h"
#include "model/rows/row_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/rows/row_transform.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

// A tile's sums fill half of the vector registers.
constexpr size_t kTransformTileRows = kPartCount == 1 ? 8 : 4;
constexpr size_t kTransformTileVectors = 2;
constexpr size_t kTransformTileColumns = kTransformTileVectors * kPartLanes;

// The matrix in fixed point. Each column has its own quantum.
class FixedPointMatrix {
 public:
  FixedPointMatrix(std::span<const float> values, size_t size)
      : size_(size), storage_(Buffer::Allocate(size * size * sizeof(int16_t))), quanta_(size) {
    // A sum of products then fits 32 bits until the row's norm is four times its range.
    constexpr float kColumnNorm = kFixedPointOne / 2;
    for (size_t row = 0; row < size; ++row) {
      for (size_t column = 0; column < size; ++column) {
        quanta_[column] += values[row * size + column] * values[row * size + column];
      }
    }
    for (float& quantum : quanta_) quantum = std::sqrt(quantum + 1e-30F) / kColumnNorm;
    // By tile of columns, then by pair of rows, then by column.
    int16_t* target = storage_.AsMutableSpan<int16_t>().data();
    for (size_t first = 0; first < size; first += kTransformTileColumns) {
      for (size_t row = 0; row < size; row += 2) {
        for (size_t column = first; column < first + kTransformTileColumns; ++column) {
          for (const float value :
               {values[row * size + column], values[(row + 1) * size + column]}) {
            *target++ = static_cast<int16_t>(
                std::bit_cast<uint32_t>(value / quanta_[column] + kRoundingAddend));
          }
        }
      }
    }
  }

  // Sets kTransformTileColumns columns of `products`, which has kTransformTileRows rows.
  HWY_INLINE void MultiplyTile(const RowLayout& layout, const std::byte* const* rows,
                               size_t first_column, float* products) const {
    const int16_t* pairs = storage_.AsSpan<int16_t>().data() + first_column * size_;
    ProductAccumulator sums[kTransformTileRows * kTransformTileVectors];
    // GCC copies every accumulator once per iteration, so an iteration is long.
    for (size_t first = 0; first < size_; first += kGroupSize) {
      DSGD_UNROLL for (size_t k = 0; k < kGroupSize; k += 2, pairs += 2 * kTransformTileColumns) {
        DSGD_UNROLL for (size_t index = 0; index < kTransformTileRows * kTransformTileVectors;
                         ++index) {
          int32_t pair = 0;
          std::memcpy(&pair, rows[index / kTransformTileVectors] + (first + k) * sizeof(int16_t),
                      sizeof(pair));
          sums[index].Add(
              hn::BitCast(FactorTag(), hn::Set(PairTag(), pair)),
              hn::Load(FactorTag(), pairs + index % kTransformTileVectors * 2 * kPartLanes));
        }
      }
    }
    DSGD_UNROLL for (size_t index = 0; index < kTransformTileRows * kTransformTileVectors;
                     ++index) {
      const size_t row = index / kTransformTileVectors;
      const size_t column = first_column + index % kTransformTileVectors * kPartLanes;
      const auto quanta = hn::LoadU(FloatTag(), &quanta_[column]) *
                          hn::Set(FloatTag(), layout.GetState(rows[row]).GetQuantum());
      const auto sum = sums[index].Finish();
      hn::Store(hn::ConvertTo(FloatTag(), sum) * quanta, FloatTag(),
                products + row * size_ + column);
    }
  }

 private:
  const size_t size_;
  Buffer storage_;
  std::vector<float> quanta_;
};

void VisitTransformedRowsOnTarget(RowLayout layout, std::span<const float> transform,
                                  std::span<const std::byte> rows, const FactorVisitor& visit) {
  const FixedPointMatrix matrix(transform, layout.padded_rank);
  Buffer storage = Buffer::Allocate(kTransformTileRows * layout.padded_rank * sizeof(float));
  float* const products = storage.AsMutableSpan<float>().data();
  const size_t row_count = rows.size() / layout.row_bytes;
  for (size_t first = 0; first < row_count; first += kTransformTileRows) {
    const size_t count = std::min(kTransformTileRows, row_count - first);
    const std::byte* tile_rows[kTransformTileRows];
    for (size_t row = 0; row < kTransformTileRows; ++row) {
      tile_rows[row] = &rows[(first + std::min(row, count - 1)) * layout.row_bytes];
    }
    for (size_t column = 0; column < layout.padded_rank; column += kTransformTileColumns) {
      matrix.MultiplyTile(layout, tile_rows, column, products);
    }
    for (size_t row = 0; row < count; ++row)
      visit(first + row, products + row * layout.padded_rank);
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(VisitTransformedRowsOnTarget);

void VisitTransformedRows(const RowLayout& layout, std::span<const float> transform,
                          const Buffer& rows, const FactorVisitor& visit) {
  DSGD_CHECK(transform.size() == size_t{layout.padded_rank} * layout.padded_rank);
  HWY_DYNAMIC_DISPATCH(VisitTransformedRowsOnTarget)(layout, transform, rows.AsSpan<std::byte>(),
                                                     visit);
}

void TransformRows(const RowLayout& layout, Side side, std::span<const float> transform,
                   Buffer& rows) {
  VisitTransformedRows(layout, transform, rows, [&](size_t row, float* factors) {
    PackFactors(layout, side, factors, 1, rows.mutable_data() + row * layout.row_bytes);
  });
}

}  // namespace dsgd
#endif
