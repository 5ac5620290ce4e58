#include "model/epochs/users/item_sketch.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/hash.h"
#include "base/simd_targets.h"
#include "base/validation.h"
#include "model/rows/row_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/users/item_sketch.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/row_shape-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

// Three times the mean weight. No residual limits a step here, so a few plays with far larger
// weights, as with a short half-life, would dominate all sums.
constexpr auto kMaxSketchWeight = static_cast<int16_t>(3 * kSketchWeightScale);

// By the signs of a code: 1 or -1 for each factor.
constexpr auto kSketchSigns = [] {
  std::array<std::array<int16_t, kSketchSize>, 1 << kSketchSize> table{};
  for (size_t signs = 0; signs < table.size(); ++signs) {
    for (size_t k = 0; k < kSketchSize; ++k) table[signs][k] = (signs >> k & 1) != 0 ? -1 : 1;
  }
  return table;
}();

// Returns the sum of the scaled weights.
uint64_t AddSketchesOnTarget(const SolverParameters& parameters, PlayPages plays,
                             std::span<std::byte> rows, std::span<const std::byte> next_rows) {
  const size_t row_bytes = RowLayout(parameters.rank).row_bytes;
  const size_t prefetch_stride =
      std::min(next_rows.size() / (plays.size() * plays.front().size()), kCacheLineBytes);
  const std::byte* next_row = next_rows.data();
  const hn::FixedTag<int16_t, kSketchSize> tag;
  const float offset = parameters.value_offset;
  const float multiplier = parameters.value_multiplier * kSketchWeightScale;
  uint64_t weight_sum = 0;
  VisitPlays(plays, [&, first_row = rows.data()](QueuedPlay play) HWY_ATTR {
    __builtin_prefetch(std::exchange(next_row, next_row + prefetch_stride), /*rw=*/0,
                       /*locality=*/2);
    if (play.GetValue() < 0) return;
    const auto weight = static_cast<int16_t>(
        std::min<float>(INT16_MAX, (play.GetValue() - offset) * multiplier + 0.5F));
    weight_sum += weight;
    const uint32_t code = play.GetItemReference();
    int16_t* const sums = reinterpret_cast<int16_t*>(first_row + play.GetUser() * row_bytes) +
                          size_t{code >> kSketchSize} * kSketchSize;
    const auto signs = hn::LoadU(tag, kSketchSigns[code % kSketchSigns.size()].data());
    const auto step = hn::Mul(signs, hn::Set(tag, std::min(weight, kMaxSketchWeight)));
    hn::StoreU(hn::SaturatedAdd(hn::LoadU(tag, sums), step), tag, sums);
  });
  return weight_sum;
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {
namespace {

constexpr std::string_view kSketchSubject = "a packed column of sketches";

uint32_t CountSketchCodes(uint32_t rank) {
  static_assert(kMaxRank / kSketchSize << kSketchSize <= UINT16_MAX);
  return (rank + kSketchSize - 1) / kSketchSize << kSketchSize;
}

float GetSketchMagnitude(const SolverParameters& parameters) {
  const uint32_t run_count = CountSketchCodes(parameters.rank) >> kSketchSize;
  return parameters.sketch_norm *
         std::sqrt(static_cast<float>(run_count) / static_cast<float>(parameters.rank));
}

uint16_t ReadSketchCode(const Buffer& packed, size_t row) {
  uint16_t code = 0;
  std::memcpy(&code, packed.data() + row * sizeof(code), sizeof(code));
  return code;
}

}  // namespace

HWY_EXPORT(AddSketchesOnTarget);

void ReplaceItemsBySketches(const SolverParameters& parameters, std::span<std::byte> item_rows) {
  const RowLayout layout(parameters.rank);
  const float magnitude = GetSketchMagnitude(parameters);
  std::vector<float> factors(layout.padded_rank);
  for (size_t offset = 0; offset < item_rows.size(); offset += layout.row_bytes) {
    const uint64_t code =
        ReduceToRange(HashBytes(&item_rows[offset], layout.rank * sizeof(int16_t)),
                      CountSketchCodes(layout.rank));
    const size_t first = (code >> kSketchSize) * kSketchSize;
    std::ranges::fill(factors, 0);
    for (size_t k = first; k < std::min<size_t>(first + kSketchSize, layout.rank); ++k) {
      factors[k] = magnitude * (1 - 2 * static_cast<float>(code >> (k - first) & 1));
    }
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, &item_rows[offset]);
  }
}

Buffer PackSketches(const SolverParameters& parameters, std::span<const std::byte> item_rows) {
  const RowLayout layout(parameters.rank);
  std::vector<uint16_t> codes(item_rows.size() / layout.row_bytes);
  for (size_t row = 0; row < codes.size(); ++row) {
    const auto* const factors =
        reinterpret_cast<const int16_t*>(&item_rows[row * layout.row_bytes]);
    size_t first = 0;
    for (size_t k = 0; k < layout.rank; k += kSketchSize) first = factors[k] != 0 ? k : first;
    size_t code = first / kSketchSize << kSketchSize;
    for (size_t k = 0; k < kSketchSize; ++k)
      code |= static_cast<size_t>(factors[first + k] < 0) << k;
    codes[row] = code;
  }
  return Buffer::FromVector(std::move(codes));
}

Buffer SelectPackedSketches(const Buffer& packed, std::span<const uint32_t> indices) {
  RequireValid(indices.empty() || indices.back() < packed.size() / sizeof(uint16_t),
               "a selection of sketches", "index");
  std::vector<uint16_t> codes(indices.size());
  std::ranges::transform(indices, codes.begin(),
                         [&](uint32_t row) { return ReadSketchCode(packed, row); });
  return Buffer::FromVector(std::move(codes));
}

std::vector<uint32_t> UnpackSketches(const SolverParameters& parameters, const Buffer& packed,
                                     size_t row_count) {
  RequireValid(packed.size() == row_count * sizeof(uint16_t), kSketchSubject, "row count");
  std::vector<uint32_t> codes(row_count);
  uint32_t max_code = 0;
  for (size_t row = 0; row < row_count; ++row) {
    codes[row] = ReadSketchCode(packed, row);
    max_code = std::max(max_code, codes[row]);
  }
  RequireValid(max_code < CountSketchCodes(parameters.rank), kSketchSubject, "code");
  return codes;
}

double AddSketches(const SolverParameters& parameters, PlayPages plays,
                   std::span<std::byte> user_rows, std::span<const std::byte> next_rows) {
  const uint64_t weight_sum =
      HWY_DYNAMIC_DISPATCH(AddSketchesOnTarget)(parameters, plays, user_rows, next_rows);
  return static_cast<double>(weight_sum) / kSketchWeightScale;
}

void FinishSketchedUsers(const SolverParameters& parameters, std::span<std::byte> user_rows) {
  const RowLayout layout(parameters.rank);
  // The Gramian of the sketches is a multiple of the identity.
  const float penalty = parameters.regularization +
                        std::accumulate(parameters.penalties.begin(),
                                        parameters.penalties.begin() + layout.rank, 0.0F) /
                            static_cast<float>(layout.rank);
  const float scale = GetSketchMagnitude(parameters) / (kSketchWeightScale * penalty);
  std::vector<float> factors(layout.padded_rank);
  for (size_t offset = 0; offset < user_rows.size(); offset += layout.row_bytes) {
    std::byte* const row = &user_rows[offset];
    const RowState& state = layout.GetState(row);
    UnpackFactors(layout, row, factors.data(),
                  scale * state.GetInverseSqrtCount() * state.GetInverseQuantum());
    std::fill(factors.begin() + layout.rank, factors.end(), 0);
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  }
}

}  // namespace dsgd
#endif
