// Builds the index. block_search.cc searches it.
#include "scoring/item_index.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>

#include "base/error.h"
#include "scoring/tasks.h"

namespace dsgd {
namespace {

// Items are sorted by norm, and then by bias within bands of this many, so that both bounds of a
// tile are tight.
constexpr size_t kBandItemCount = 16 * kTileItemCount;

}  // namespace

ItemIndex::ItemIndex(Similarity similarity, FactorRows items, RankingOrder order,
                     Executor* executor)
    : similarity_(similarity), items_(items), order_(order), positions_(items.size()) {
  DSGD_CHECK(items.size() == order.row_ids->size());
  if (similarity == Similarity::kCosine) clusters_.emplace(items, executor);
  std::vector<ItemBounds> row_bounds(items.size());
  std::vector<uint32_t> row_clusters(items.size());
  RunInTasks(executor, items.size(), 1024,
             [&](size_t row) { row_bounds[row] = ComputeBounds(row, row_clusters[row]); });
  AssignPositions(row_clusters);
  RunInTasks(executor, first_tiles_.size() - 1, 1,
             [&](size_t cluster) { SortCluster(cluster, row_bounds, executor); });
  values_ = Buffer::Allocate(rows_.size() * PadRank(items.rank));
  for (auto* values : {&scales_, &biases_, &item_terms_}) values->resize(rows_.size());
  RunInTasks(executor, tiles_.size(), 16, [&](size_t tile) { BuildTile(tile, row_bounds); });
  for (size_t index = tiles_.size(); index-- > 0;) {
    Tile& tile = tiles_[index];
    tile.remaining = tile.own;
    if (index + 1 < first_tiles_[tile.cluster + 1])
      tile.remaining.Include(tiles_[index + 1].remaining);
  }
}

ItemBounds ItemIndex::ComputeBounds(size_t row, uint32_t& cluster) const {
  std::span<const float> features = items_.GetFeatures(row);
  float bias = items_.GetBias(row);
  std::vector<float> residual;
  if (clusters_) {
    residual.resize(items_.rank);
    ComputeDirection(features, residual);
    cluster = clusters_->FindNearest(residual);
    const auto center = clusters_->GetCenter(cluster);
    std::ranges::transform(residual, center, residual.begin(), std::minus());
    features = residual;
    bias = ComputeDot(center, residual);
  }
  return ItemBounds::Compute(features, bias);
}

// Each cluster starts a tile.
void ItemIndex::AssignPositions(std::span<const uint32_t> row_clusters) {
  std::vector<size_t> counts(clusters_ ? clusters_->size() : 1);
  for (const uint32_t cluster : row_clusters) ++counts[cluster];
  first_tiles_ = {0};
  for (uint32_t cluster = 0; cluster < counts.size(); ++cluster) {
    for (size_t first = 0; first < counts[cluster]; first += kTileItemCount) {
      tiles_.push_back(
          {cluster, static_cast<uint32_t>(std::min(kTileItemCount, counts[cluster] - first))});
    }
    first_tiles_.push_back(tiles_.size());
  }
  rows_.resize(tiles_.size() * kTileItemCount);
  DSGD_CHECK(rows_.size() < UINT32_MAX);
  for (uint32_t row = 0; row < row_clusters.size(); ++row) {
    const uint32_t cluster = row_clusters[row];
    rows_[first_tiles_[cluster] * kTileItemCount + --counts[cluster]] = row;
  }
}

void ItemIndex::SortCluster(size_t cluster, std::span<const ItemBounds> row_bounds,
                            Executor* executor) {
  size_t row_count = 0;
  for (size_t tile = first_tiles_[cluster]; tile < first_tiles_[cluster + 1]; ++tile) {
    row_count += tiles_[tile].item_count;
  }
  const auto rows = std::span(rows_).subspan(first_tiles_[cluster] * kTileItemCount, row_count);
  // The bits of a positive float are in the order of its value.
  std::vector<uint64_t> keys(row_count);
  std::ranges::transform(rows, keys.begin(), [&](uint32_t row) {
    return uint64_t{std::bit_cast<uint32_t>(row_bounds[row].norm)} << 32 | row;
  });
  hwy::VQSort(keys.data(), keys.size(), hwy::SortDescending());
  std::ranges::transform(keys, rows.begin(),
                         [](uint64_t key) { return static_cast<uint32_t>(key); });
  const auto get_bias = [&](uint32_t row) { return row_bounds[row].bias; };
  RunInTasks(executor, CountGroups(row_count, kBandItemCount), 1, [&](size_t index) {
    const size_t first = index * kBandItemCount;
    const auto band = rows.subspan(first, std::min(row_count - first, kBandItemCount));
    // Equal biases keep the order of the norms.
    if (!std::ranges::is_sorted(band, std::greater(), get_bias)) {
      std::ranges::sort(band, std::greater(), get_bias);
    }
  });
}

void ItemIndex::BuildTile(size_t tile_index, std::span<const ItemBounds> row_bounds) {
  Tile& tile = tiles_[tile_index];
  const size_t padded_rank = PadRank(items_.rank);
  const size_t first = tile_index * kTileItemCount;
  std::byte* const tile_values = values_.mutable_data() + first * padded_rank;
  if (tile.item_count < kTileItemCount) std::memset(tile_values, 0, kTileItemCount * padded_rank);
  std::vector<int8_t> values(padded_rank);
  std::vector<float> direction(items_.rank);
  for (size_t item = 0; item < tile.item_count; ++item) {
    const uint32_t row = rows_[first + item];
    const auto features = items_.GetFeatures(row);
    if (clusters_) ComputeDirection(features, direction);
    const Quantization quantization =
        clusters_ ? QuantizeRow(direction, clusters_->GetCenter(tile.cluster), values.data())
                  : QuantizeRow(features, {}, values.data());
    StoreTileItem(values, item, tile_values);
    positions_[row] = static_cast<uint32_t>(first + item);
    scales_[first + item] = quantization.scale;
    biases_[first + item] = row_bounds[row].bias;
    item_terms_[first + item] = ComputeItemTerm(similarity_, features, items_.GetBias(row));
    tile.own.Include(row_bounds[row]);
    tile.error_norm = std::max(tile.error_norm, quantization.error_norm);
  }
}

ItemTile ItemIndex::GetTile(size_t tile_index) const {
  const size_t first = tile_index * kTileItemCount;
  return {.quad_count = CountGroups(items_.rank, kQuadSize),
          .values = &values_.AsSpan<uint8_t>()[first * PadRank(items_.rank)],
          .scales = &scales_[first],
          .biases = &biases_[first]};
}

}  // namespace dsgd
