#include "model/rows/solver_rows.h"

#include <algorithm>
#include <vector>

#include "model/epochs/users/item_sketch.h"
#include "model/epochs/users/user_rows.h"
#include "model/rows/row_transform.h"

namespace dsgd {
namespace {

void VisitRows(const RowLayout& layout, Buffer& rows, const auto& visit) {
  const auto bytes = rows.AsMutableSpan<std::byte>();
  for (size_t offset = 0; offset < bytes.size(); offset += layout.row_bytes) {
    visit(&bytes[offset], layout.GetState(&bytes[offset]));
  }
}

void RotateAndScaleRows(const RowLayout& layout, std::span<const float> rotation, float scale,
                        Buffer& rows) {
  if (scale == 0) {
    return VisitRows(layout, rows, [&](std::byte* row, RowState& state) {
      std::fill_n(row, layout.padded_rank * sizeof(int16_t), std::byte{0});
      state.SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, 0));
    });
  }
  std::vector<float> transform(rotation.begin(), rotation.end());
  for (float& value : transform) value *= scale;
  TransformRows(layout, kSolverRangeSide, transform, rows);
}

}  // namespace

void PrepareSolverRows(const SolverParameters& parameters, std::span<const float> rotation,
                       StripeRows& rows, bool has_zeroed_users) {
  const RowLayout layout(parameters.rank);
  if (HasSketchedItems(parameters)) {
    ReplaceItemsBySketches(parameters, rows.items.AsMutableSpan<std::byte>());
  } else {
    RotateAndScaleRows(layout, rotation, parameters.fixed_scale, rows.items);
  }
  if (has_zeroed_users) return;
  RotateAndScaleRows(layout, rotation, 1 - parameters.learning_rate, rows.users);
  // Rows of zeros are the same in both forms.
  if (parameters.learning_rate < 1) {
    StartUserRows(parameters, rows.users.AsMutableSpan<std::byte>());
  }
}

}  // namespace dsgd
