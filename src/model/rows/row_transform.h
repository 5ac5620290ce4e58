// Multiplies rows by a matrix, in fixed point. The result has the same bits on every instruction
// set.
#pragma once

#include <functional>
#include <span>

#include "base/buffer.h"
#include "model/rows/row.h"

namespace dsgd {

// It may overwrite the padded_rank `factors`, and the rows up to the index `row`.
using FactorVisitor = std::function<void(size_t row, float* factors)>;

// Visits the product of each row's factors and `transform`, by ascending row.
void VisitTransformedRows(const RowLayout& layout, std::span<const float> transform,
                          const Buffer& rows, const FactorVisitor& visit);

// Multiplies each row's factors by `transform`, which is padded_rank x padded_rank, and gives the
// row a new range.
void TransformRows(const RowLayout& layout, Side side, std::span<const float> transform,
                   Buffer& rows);

}  // namespace dsgd
