// The change of basis between epochs. It leaves every score unchanged and makes Gramians diagonal,
// so that each dimension can have its own penalty.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/matrix.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Returns the `stride` of SumGramian for a side with `row_count` rows in all stripes together.
size_t GetGramianStride(uint64_t row_count);

// Returns how often row `index` counts in a sampled sum. Of the rows with fewer than 1,024 ratings,
// every stride-th one counts `stride` times and the others do not count.
size_t GetSampleWeight(const RowState& state, size_t index, size_t stride);

// Returns the lower triangle of the sum of row^T row, in fixed point. With a positive
// `mean_sqrt_count`, each row has the weight sqrt(its rating count) / mean_sqrt_count. Rows are
// sampled with GetSampleWeight.
std::vector<int64_t> SumGramian(const RowLayout& layout, const Buffer& rows, double mean_sqrt_count,
                                size_t stride = 1);

// Sets the transforms and the spectrum of `schedule` from the Gramians in `statistics`, if any. Two
// Gramians become the same diagonal matrix. With one, both sides are rotated to its eigenvectors.
void PlanBasisChange(const RowLayout& layout, const proto::model::Statistics& statistics,
                     proto::model::Schedule& schedule);

// Sets both transforms of `schedule` to the orthogonal matrix `rotation`.
void SetRotation(const RowLayout& layout, const Matrix& rotation, proto::model::Schedule& schedule);

}  // namespace dsgd
