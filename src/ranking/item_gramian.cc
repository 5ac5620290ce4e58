#include "ranking/item_gramian.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/rows/row_math.h"

namespace dsgd {
namespace {

// Partial sums over fixed groups of parts and rows keep the Gramian independent of the thread
// count.
constexpr size_t kGramianGroupCount = 32;
constexpr size_t kGramianBlockRows = 256;

// Adds the lower triangle of the sum of q q^T over the items of `part` to `gramian`.
void AddPartGramian(const FactorSource& model, uint32_t part, const BatchVisitor& visit,
                    Matrix& gramian) {
  const size_t stride = RowLayout(gramian.size).padded_rank;
  std::vector<float> block(kGramianBlockRows * stride);
  std::vector<float> product(stride * stride);
  size_t row_count = 0;
  const auto flush_block = [&] {
    MultiplyMatrices({.row_count = stride,
                      .inner_count = std::exchange(row_count, 0),
                      .column_count = stride,
                      .left = block.data(),
                      .is_left_transposed = true,
                      .right = block.data(),
                      .output = product.data(),
                      .is_lower_triangle = true});
    for (size_t row = 0; row < gramian.size; ++row) {
      for (size_t k = 0; k <= row; ++k) gramian[row][k] += product[row * stride + k];
    }
  };
  model.ScanPart(Side::kItems, part, {}, [&](const FactorBatch& batch) {
    if (visit) visit(batch);
    for (size_t row = 0; row < batch.size(); ++row) {
      batch.CopyTrainedFactors(row, &block[row_count * stride]);
      if (++row_count == kGramianBlockRows) flush_block();
    }
  });
  if (row_count > 0) flush_block();
}

}  // namespace

Matrix ComputeItemGramian(const FactorSource& model, Executor& executor,
                          const BatchVisitor& visit) {
  const size_t rank = model.GetInfo().rank;
  std::vector<Matrix> gramians(kGramianGroupCount, Matrix(rank));
  RunParallelFor(executor, gramians.size(), [&](size_t group) {
    for (size_t part = group; part < model.GetPartCount(); part += gramians.size()) {
      AddPartGramian(model, static_cast<uint32_t>(part), visit, gramians[group]);
    }
  });
  Matrix sum(rank);
  for (const Matrix& gramian : gramians) {
    std::ranges::transform(sum.values, gramian.values, sum.values.begin(), std::plus());
  }
  return sum;
}

}  // namespace dsgd
