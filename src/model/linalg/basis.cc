#include "model/linalg/basis.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "base/matrix.h"
#include "model/rows/row_math.h"
#include "model/schedule/statistics.h"

namespace dsgd {
namespace {

using PaddedMatrix = google::protobuf::RepeatedField<float>;

// The ridge keeps Gramians invertible when there are fewer rows than dimensions.
constexpr double kRelativeRidge = 1e-4;
constexpr double kMinRidge = 1e-3;
constexpr float kHeavyInverseSqrtCount = 1.0F / 32;

// Returns the Gramian with its ridge.
Matrix ReadGramian(size_t rank, std::span<const int64_t> triangle) {
  if (triangle.size() != rank * (rank + 1) / 2) {
    throw Error(ErrorCode::kCorruption, "Gramian of {} values does not match rank {}",
                triangle.size(), rank);
  }
  Matrix gramian(rank);
  double trace = 0;
  for (size_t row = 0, index = 0; row < rank; ++row) {
    for (size_t column = 0; column <= row; ++column) {
      gramian[row][column] = gramian[column][row] = FromFixedPoint(triangle[index++]);
    }
    trace += gramian[row][row];
  }
  const double ridge = std::max(kRelativeRidge * trace / static_cast<double>(rank), kMinRidge);
  for (size_t row = 0; row < rank; ++row) gramian[row][row] += ridge;
  return gramian;
}

void WriteTransform(const RowLayout& layout, const Matrix& matrix, PaddedMatrix& transform) {
  transform.Clear();
  transform.resize(static_cast<int>(layout.padded_rank * layout.padded_rank), 0);
  for (size_t row = 0; row < layout.rank; ++row) {
    std::copy_n(matrix[row], layout.rank, transform.mutable_data() + row * layout.padded_rank);
  }
}

// Returns the square roots of `values`, which rounding errors may have made negative.
std::vector<double> ComputeRoots(std::vector<double> values) {
  for (double& value : values) value = std::sqrt(std::max(value, 1e-12));
  return values;
}

std::vector<double> ComputeReciprocals(std::vector<double> values) {
  for (double& value : values) value = 1 / value;
  return values;
}

// With the user Gramian C C^T and C^T (item Gramian) C = X S^2 X^T, the user transform is
// C^-T X S^(1/2) and the item transform is C X S^(-1/2). Both Gramians become S.
void PlanEqualGramians(const RowLayout& layout, const proto::model::Statistics& statistics,
                       proto::model::Schedule& schedule) {
  const Matrix factor =
      FactorCholesky(ReadGramian(layout.rank, statistics.user_gramian()), kMinRidge);
  const Matrix items = ReadGramian(layout.rank, statistics.item_gramian());
  const Matrix transposed_factor = Transpose(factor);
  const auto [squares, vectors] = DecomposeSymmetric(
      Multiply(transposed_factor, Transpose(Multiply(transposed_factor, items))));
  const std::vector<double> singular_values = ComputeRoots(squares);
  std::vector<double> scales = singular_values;
  for (double& scale : scales) scale = std::sqrt(scale);
  schedule.mutable_spectrum()->Assign(singular_values.begin(), singular_values.end());
  WriteTransform(layout, ScaleColumns(SolveTransposed(factor, vectors), scales),
                 *schedule.mutable_user_transform());
  WriteTransform(layout, ScaleColumns(Multiply(factor, vectors), ComputeReciprocals(scales)),
                 *schedule.mutable_item_transform());
}

void PlanRotation(const RowLayout& layout, std::span<const int64_t> triangle,
                  proto::model::Schedule& schedule) {
  const auto [values, vectors] = DecomposeSymmetric(ReadGramian(layout.rank, triangle));
  *schedule.mutable_previous_spectrum() = schedule.spectrum();
  schedule.clear_spectrum();
  for (const double value : values) schedule.add_spectrum(std::max(value, kMinRidge));
  SetRotation(layout, vectors, schedule);
}

}  // namespace

size_t GetGramianStride(uint64_t row_count) {
  constexpr uint64_t kMinSampleRows = 1 << 17;
  constexpr uint64_t kMaxStride = 16;
  return std::clamp<uint64_t>(row_count / kMinSampleRows, 1, kMaxStride);
}

size_t GetSampleWeight(const RowState& state, size_t index, size_t stride) {
  if (state.GetInverseSqrtCount() <= kHeavyInverseSqrtCount) return 1;
  return index % stride == 0 ? stride : 0;
}

std::vector<int64_t> SumGramian(const RowLayout& layout, const Buffer& rows, double mean_sqrt_count,
                                size_t stride) {
  constexpr size_t kTileRows = 256;  // Summed in single precision, and then in double precision.
  const size_t width = layout.padded_rank;
  const size_t row_count = rows.size() / layout.row_bytes;
  Buffer storage = Buffer::Allocate((kTileRows + width) * width * sizeof(float));
  const std::span<float> tile = storage.AsMutableSpan<float>().first(kTileRows * width);
  const std::span<float> product = storage.AsMutableSpan<float>().last(width * width);
  std::vector<double> sums(layout.rank * (layout.rank + 1) / 2);
  for (size_t index = 0; index < row_count;) {
    size_t count = 0;
    for (; index < row_count && count < kTileRows; ++index) {
      const std::byte* row = rows.data() + index * layout.row_bytes;
      const float inverse_sqrt_count = layout.GetState(row).GetInverseSqrtCount();
      const size_t sample_weight = GetSampleWeight(layout.GetState(row), index, stride);
      if (sample_weight == 0) continue;
      const double inverse_weight =
          (mean_sqrt_count > 0 ? inverse_sqrt_count * mean_sqrt_count : 1) /
          static_cast<double>(sample_weight);
      UnpackFactors(layout, row, &tile[count++ * width],
                    static_cast<float>(1 / std::sqrt(inverse_weight)));
    }
    MultiplyMatrices({.row_count = width,
                      .inner_count = count,
                      .column_count = width,
                      .left = tile.data(),
                      .is_left_transposed = true,
                      .right = tile.data(),
                      .output = product.data(),
                      .is_lower_triangle = true});
    double* sum = sums.data();
    for (size_t row = 0; row < layout.rank; sum += ++row) {
      for (size_t column = 0; column <= row; ++column) sum[column] += product[row * width + column];
    }
  }
  std::vector<int64_t> triangle(sums.size());
  std::ranges::transform(sums, triangle.begin(), ToFixedPoint);
  return triangle;
}

void PlanBasisChange(const RowLayout& layout, const proto::model::Statistics& statistics,
                     proto::model::Schedule& schedule) {
  const bool has_users = !statistics.user_gramian().empty();
  const bool has_items = !statistics.item_gramian().empty();
  if (has_users && has_items) {
    PlanEqualGramians(layout, statistics, schedule);
  } else if (has_users || has_items) {
    PlanRotation(layout, has_users ? statistics.user_gramian() : statistics.item_gramian(),
                 schedule);
  }
}

void SetRotation(const RowLayout& layout, const Matrix& rotation,
                 proto::model::Schedule& schedule) {
  WriteTransform(layout, rotation, *schedule.mutable_user_transform());
  *schedule.mutable_item_transform() = schedule.user_transform();
}

}  // namespace dsgd
