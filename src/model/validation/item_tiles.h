// The items of a home column in the order in which they are scanned: in tiles, from those that can
// score highest. A tile is unpacked only if a user needs it.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/trends/item_trend.h"
#include "scoring/tile_kernel.h"

namespace dsgd {

inline constexpr size_t kMaxTrendExponentCount = kTrendExponents.size();
using ExponentFloats = std::array<float, kMaxTrendExponentCount>;

// Returns ItemTrend::validated, or the trend 1 if the stripe has no trends.
inline Trend GetValidatedTrend(const StripeData& stripe, size_t item) {
  return stripe.item_trends.empty() ? Trend()
                                    : stripe.item_trends.AsSpan<ItemTrend>()[item].validated;
}

// Returns the scale at each exponent, and then ones.
inline ExponentFloats ListScales(std::span<const TrendScales> scales, Trend trend) {
  ExponentFloats result;
  result.fill(1);
  for (size_t index = 0; index < scales.size(); ++index)
    result[index] = scales[index].GetScale(trend);
  return result;
}

class ItemTiles {
 public:
  struct Item {
    float norm;  // An upper bound.
    uint32_t row;
    Trend trend;
  };

  struct Bounds {
    float norm = 0;
    ExponentFloats min_inverse_scales{};
    ExponentFloats max_inverse_scales{};
    ExponentFloats remaining_norms{};  // With the trend, of this tile and all later ones.
  };

  // It has the items whose entry in stripe.item_rating_counts is not 0. It borrows `item_rows` and
  // `scales`, which are by ascending exponent.
  ItemTiles(const RowLayout& layout, const StripeData& stripe, const Buffer& item_rows,
            std::span<const TrendScales> scales);

  size_t size() const { return bounds_.size(); }
  const Bounds& GetBounds(size_t tile) const { return bounds_[tile]; }
  std::span<const Item> GetItems(size_t tile) const;

  // The four methods after it describe the tile of the last call.
  void UnpackTile(size_t tile);
  ItemTile GetQuantizedTile() const;
  float GetErrorNorm() const { return error_norm_; }
  const float* GetFeatures(size_t index) const { return &features_[index * layout_.padded_rank]; }
  const ExponentFloats& GetScales(size_t index) const { return item_scales_[index]; }

 private:
  void SortItems();
  void ComputeBounds();

  const RowLayout layout_;
  const std::byte* const item_rows_;
  const std::span<const TrendScales> scales_;
  std::vector<Item> items_;
  std::vector<Bounds> bounds_;
  std::vector<float> features_;
  Buffer values_;
  std::array<float, kTileItemCount> quanta_{};
  std::array<ExponentFloats, kTileItemCount> item_scales_{};
  float error_norm_ = 0;
};

}  // namespace dsgd
