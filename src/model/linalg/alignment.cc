#include "model/linalg/alignment.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/matrix.h"
#include "model/linalg/basis.h"
#include "model/rows/row_math.h"
#include "model/schedule/statistics.h"
#include "model/shard.h"

namespace dsgd {
namespace {

// Returns U V^T for product = U S V^T. Both factors are eigenvectors, so the result is orthogonal
// even if `product` is singular.
Matrix FindClosestRotation(const Matrix& product) {
  const Matrix transposed = Transpose(product);
  const Matrix left = DecomposeSymmetric(Multiply(product, transposed)).vectors;
  const Matrix right = Transpose(DecomposeSymmetric(Multiply(transposed, product)).vectors);
  const Matrix projected = Multiply(Transpose(left), product);
  std::vector<double> signs(product.size);
  for (size_t k = 0; k < signs.size(); ++k) {
    signs[k] = std::inner_product(right[k], right[k] + right.size, projected[k], 0.0) < 0 ? -1 : 1;
  }
  return Multiply(ScaleColumns(left, signs), right);
}

}  // namespace

void MultiplyItemTables(const RowLayout& layout, const StripeData& stripe, const Buffer& item_rows,
                        size_t stride, proto::model::Statistics& statistics) {
  const Shard initial = Shard::Decode(stripe.alignment_shard);
  const size_t rank = layout.rank;
  if (initial.header.rank != rank) {
    throw Error(ErrorCode::kCorruption, "alignment_shard has rank {}, expected {}",
                initial.header.rank, rank);
  }
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  constexpr size_t kTileRows = 256;  // Summed in single precision, and then in double precision.
  const size_t width = layout.padded_rank;
  std::vector<float> tile(kTileRows * width);
  std::vector<float> initial_tile(kTileRows * width);
  std::vector<float> product(width * width);
  std::vector<double> sums(width * width);
  for (size_t item = 0, row = 0; item < ids.size() && row < initial.items.ids.size();) {
    size_t count = 0;
    for (; item < ids.size() && row < initial.items.ids.size() && count < kTileRows; ++item) {
      if (ids[item] != initial.items.ids[row]) continue;
      const size_t initial_row = row++;
      const std::byte* const item_row = item_rows.data() + item * layout.row_bytes;
      const size_t weight = GetSampleWeight(layout.GetState(item_row), item, stride);
      if (weight == 0) continue;
      float bias = 0;
      initial.ReadTrainedFactors(Side::kItems, initial_row, {&initial_tile[count * width], rank},
                                 {&bias, 1});
      UnpackFactors(layout, item_row, &tile[count++ * width],
                    static_cast<float>(weight) / std::sqrt(initial.header.value_scale));
    }
    MultiplyMatrices({.row_count = width,
                      .inner_count = count,
                      .column_count = width,
                      .left = tile.data(),
                      .is_left_transposed = true,
                      .right = initial_tile.data(),
                      .output = product.data()});
    std::ranges::transform(sums, product, sums.begin(), std::plus());
  }
  for (size_t left = 0; left < rank; ++left) {
    for (const double sum : std::span(sums).subspan(left * width, rank))
      statistics.add_item_product(ToFixedPoint(sum));
  }
}

void PlanAlignment(const RowLayout& layout, const proto::model::Statistics& statistics,
                   proto::model::Schedule& schedule) {
  const auto rank = static_cast<int>(layout.rank);
  Matrix product(layout.rank);
  for (int index = 0; index < std::min(rank * rank, statistics.item_product_size()); ++index) {
    product[index / rank][index % rank] = FromFixedPoint(statistics.item_product(index));
  }
  SetRotation(layout, FindClosestRotation(product), schedule);
}

}  // namespace dsgd
