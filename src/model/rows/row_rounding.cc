#include "model/rows/row_rounding.h"

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/rows/row_rounding.cc"
#include <hwy/foreach_target.h>

#include "model/rows/row_rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

void RoundItemRowsOnTarget(RowLayout layout, float spacing_scale, std::span<std::byte> rows) {
  for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes) {
    std::byte* const row = &rows[offset];
    const RowState& state = layout.GetState(row);
    RowRounder rounder(GetCountSpacing(spacing_scale, state), state);
    for (size_t index = 0; index < layout.padded_rank / kGroupSize; ++index) {
      StoreGroup(rounder.RoundNextGroup(LoadGroup(row, index)), row, index);
    }
  }
}

void RoundRowToNearestOnTarget(RowLayout layout, float spacing, std::byte* row) {
  const RowRounder rounder(spacing, layout.GetState(row));
  for (size_t index = 0; index < layout.padded_rank / kGroupSize; ++index) {
    StoreGroup(rounder.RoundGroupToNearest(LoadGroup(row, index)), row, index);
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(RoundItemRowsOnTarget);
HWY_EXPORT(RoundRowToNearestOnTarget);

// Compact rows halve the traffic. Below the threshold a ring moves at most 80 MB per host and epoch
// at rank 128, and rounding would only slow down one machine; on slow links, select it explicitly
// (journal/design/compact-rows.md).
ItemPrecision GetItemPrecision(const TrainingOptions& options, uint64_t user_count,
                               uint64_t item_count) {
  constexpr uint64_t kMinCompactItemCount = 300'000;
  // With a few dozen users, rounding cost plays up to 30% of their NDCG.
  constexpr uint64_t kMinCompactUserCount = 1000;
  const bool is_large = item_count >= kMinCompactItemCount && user_count >= kMinCompactUserCount;
  return options.item_precision.value_or(is_large ? ItemPrecision::kCompact : ItemPrecision::kFull);
}

// A row's statistical error is proportional to noise / sqrt(its rating count), and so is the
// spacing.
float GetSpacingScale(ItemPrecision precision, double noise) {
  constexpr double kSpacingPerNoise = 0.12;
  if (precision == ItemPrecision::kFull) return 0;
  return static_cast<float>(kSpacingPerNoise * noise);
}

void RoundItemRows(const RowLayout& layout, float spacing_scale, std::span<std::byte> rows) {
  if (spacing_scale > 0) HWY_DYNAMIC_DISPATCH(RoundItemRowsOnTarget)(layout, spacing_scale, rows);
}

void RoundRowToNearest(const RowLayout& layout, float spacing, std::byte* row) {
  HWY_DYNAMIC_DISPATCH(RoundRowToNearestOnTarget)(layout, spacing, row);
}

}  // namespace dsgd
#endif
