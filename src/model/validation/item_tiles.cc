#include "model/validation/item_tiles.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "model/rows/row_math.h"
#include "scoring/item_bounds.h"

namespace dsgd {
namespace {

// Within bands of this many, the items are sorted by trend, so that a tile's scales are alike.
constexpr size_t kTrendBandItemCount = 8 * kTileItemCount;

}  // namespace

ItemTiles::ItemTiles(const RowLayout& layout, const StripeData& stripe, const Buffer& item_rows,
                     std::span<const TrendScales> scales)
    : layout_(layout),
      item_rows_(item_rows.data()),
      scales_(scales),
      features_(kTileItemCount * layout.padded_rank),
      values_(Buffer::Allocate(features_.size())) {
  std::ranges::fill(values_.AsMutableSpan<uint8_t>(), 0);
  const auto counts = stripe.item_rating_counts.AsSpan<uint64_t>();
  const std::span features = std::span(features_).first(layout.padded_rank);
  items_.reserve(counts.size());
  for (uint32_t row = 0; row < counts.size(); ++row) {
    if (counts[row] == 0) continue;
    UnpackFactors(layout, item_rows_ + row * layout.row_bytes, features.data());
    items_.push_back({ItemBounds::Compute(features, 0).norm, row, GetValidatedTrend(stripe, row)});
  }
  SortItems();
  ComputeBounds();
}

void ItemTiles::SortItems() {
  std::vector<uint64_t> keys;
  keys.reserve(items_.size());
  for (const Item& item : items_) {
    const float max_norm = item.norm * std::max(scales_.front().GetScale(item.trend),
                                                scales_.back().GetScale(item.trend));
    keys.push_back(uint64_t{std::bit_cast<uint32_t>(max_norm)} << 32 | keys.size());
  }
  if (keys.size() > 1) hwy::VQSort(keys.data(), keys.size(), hwy::SortDescending());
  for (size_t first = 0; scales_.size() > 1 && first < keys.size(); first += kTrendBandItemCount) {
    const auto band =
        std::span(keys).subspan(first, std::min(kTrendBandItemCount, keys.size() - first));
    for (uint64_t& key : band) {
      const auto index = static_cast<uint32_t>(key);
      key = static_cast<uint64_t>(items_[index].trend.level - INT8_MIN) << 32 | index;
    }
    hwy::VQSort(band.data(), band.size(), hwy::SortDescending());
  }
  const std::vector<Item> unsorted = items_;
  std::ranges::transform(keys, items_.begin(),
                         [&](uint64_t key) { return unsorted[static_cast<uint32_t>(key)]; });
}

void ItemTiles::ComputeBounds() {
  bounds_.resize((items_.size() + kTileItemCount - 1) / kTileItemCount);
  ExponentFloats remaining_norms{};
  for (size_t tile = bounds_.size(); tile-- > 0;) {
    Bounds& bounds = bounds_[tile];
    const std::span<const Item> items = GetItems(tile);
    bounds.norm = std::ranges::max(items, {}, &Item::norm).norm;
    ExponentFloats min_scales = ListScales(scales_, items[0].trend);
    ExponentFloats max_scales = min_scales;
    for (const Item& item : items) {
      const ExponentFloats scales = ListScales(scales_, item.trend);
      for (size_t index = 0; index < kMaxTrendExponentCount; ++index) {
        min_scales[index] = std::min(min_scales[index], scales[index]);
        max_scales[index] = std::max(max_scales[index], scales[index]);
        remaining_norms[index] = std::max(remaining_norms[index], item.norm * scales[index]);
      }
    }
    for (size_t index = 0; index < kMaxTrendExponentCount; ++index) {
      bounds.min_inverse_scales[index] = (1 - kRoundingMargin) / max_scales[index];
      bounds.max_inverse_scales[index] = (1 + kRoundingMargin) / min_scales[index];
    }
    bounds.remaining_norms = remaining_norms;
  }
}

std::span<const ItemTiles::Item> ItemTiles::GetItems(size_t tile) const {
  const auto rest = std::span(items_).subspan(tile * kTileItemCount);
  return rest.first(std::min(kTileItemCount, rest.size()));
}

void ItemTiles::UnpackTile(size_t tile) {
  error_norm_ = 0;
  std::vector<int8_t> values(layout_.padded_rank);
  for (size_t index = 0; const Item& item : GetItems(tile)) {
    const std::span features(&features_[index * values.size()], values.size());
    UnpackFactors(layout_, item_rows_ + item.row * layout_.row_bytes, features.data());
    const Quantization quantization = QuantizeRow(features, {}, values.data());
    StoreTileItem(values, index, values_.mutable_data());
    item_scales_[index] = ListScales(scales_, item.trend);
    quanta_[index++] = quantization.scale;
    error_norm_ = std::max(error_norm_, quantization.error_norm);
  }
}

ItemTile ItemTiles::GetQuantizedTile() const {
  static constexpr std::array<float, kTileItemCount> kZeroBiases{};
  return {.quad_count = layout_.padded_rank / kQuadSize,
          .values = values_.AsSpan<uint8_t>().data(),
          .scales = quanta_.data(),
          .biases = kZeroBiases.data()};
}

}  // namespace dsgd
