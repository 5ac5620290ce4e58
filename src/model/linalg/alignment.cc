#include "model/linalg/alignment.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/hash.h"
#include "base/matrix.h"
#include "model/linalg/basis.h"
#include "model/rows/row_math.h"
#include "model/schedule/statistics.h"

namespace dsgd {
namespace {

// The sketch adds about rank / (2 buckets) to the squared distance of the aligned models.
size_t CountBuckets(size_t rank) { return std::max(rank, std::min<size_t>(16 * rank, 512)); }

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

void SketchItems(const RowLayout& layout, const StripeData& stripe, const Buffer& item_rows,
                 proto::model::Statistics& statistics) {
  constexpr uint64_t kHashKey = 0x736b65746368;
  const IdColumn ids = IdColumn::Decode(stripe.item_ids);
  const size_t bucket_count = CountBuckets(layout.rank);
  std::vector<float> factors(layout.padded_rank);
  std::vector<float> sums(bucket_count * layout.rank);
  for (size_t item = 0; item < ids.size(); ++item) {
    const uint64_t hash = ids[item].ComputeHash(kHashKey);
    UnpackFactors(layout, item_rows.data() + item * layout.row_bytes, factors.data(),
                  hash % 2 == 0 ? 1 : -1);
    float* const bucket = &sums[ReduceToRange(hash, bucket_count) * layout.rank];
    for (size_t k = 0; k < layout.rank; ++k) bucket[k] += factors[k];
  }
  for (const float sum : sums) statistics.add_item_sketch(ToFixedPoint(sum));
}

void PlanAlignment(const RowLayout& layout, const proto::model::Statistics& statistics,
                   proto::model::Schedule& schedule) {
  const auto& initial = schedule.warm_start().item_sketch();
  const auto rank = static_cast<int>(layout.rank);
  const int bucket_count = std::min(initial.size(), statistics.item_sketch_size()) / rank;
  Matrix product(layout.rank);
  for (int first = 0; first < bucket_count * rank; first += rank) {
    for (int row = 0; row < rank; ++row) {
      const double factor = FromFixedPoint(statistics.item_sketch(first + row));
      for (int k = 0; k < rank; ++k) product[row][k] += factor * initial[first + k];
    }
  }
  SetRotation(layout, FindClosestRotation(product), schedule);
}

}  // namespace dsgd
