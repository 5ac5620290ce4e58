// Exact top-k search for many queries. Bounds on norms and biases skip most items, 8-bit estimates
// with a bounded error reject most others, and QueryScorer scores the rest. So the result is that
// of scoring every item, on every instruction set. journal/design/top-k.md has the measurements.
//
// Directions all have the norm 1, so for the cosine the items are clustered. With the center c,
// u . v = u . c + c . (v - c) + (u - c) . (v - c), which has the form of a prediction with biases.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "scoring/direction_clusters.h"
#include "scoring/item_bounds.h"
#include "scoring/query_batch.h"
#include "scoring/score.h"
#include "scoring/top_k.h"

namespace dsgd {

// By tile, the bits of the eligible ones among ItemIndex::GetTileRows. No item of a tile beyond the
// last mask is eligible. Without a value, all items are. Queries that share their masks, at the
// same address, are faster together.
using TileMasks = std::optional<std::span<const uint64_t>>;

// What one query leaves out.
struct ItemFilter {
  std::span<const uint32_t> excluded_rows;  // In any order; they may repeat.
  double min_score = kLowestScore;
  TileMasks tile_masks;
};

// Immutable and thread-safe. It takes PadRank(rank) + 20 bytes per item.
class ItemIndex {
 public:
  // Borrows `items` and their ids, order.row_ids. Without `executor`, it uses the calling thread.
  ItemIndex(Similarity similarity, FactorRows items, RankingOrder order,
            Executor* executor = nullptr);

  const RankingOrder& GetOrder() const { return order_; }
  // Only for Similarity::kPrediction.
  ItemBounds GetBounds() const { return tiles_.empty() ? ItemBounds() : tiles_[0].remaining; }

  size_t GetTileCount() const { return tiles_.size(); }
  std::span<const uint32_t> GetTileRows(size_t tile) const {
    return std::span(rows_).subspan(tile * kTileItemCount, tiles_[tile].item_count);
  }

  // Returns the best `top_k` rows for each query, best first. `filters` is by query, and `top_k`
  // is positive. An item whose score is NaN is left out.
  std::vector<std::vector<ScoredRow>> Search(const QueryBatch& queries, size_t top_k,
                                             std::span<const ItemFilter> filters) const;

 private:
  class BlockSearch;

  // Its bounds are relative to the center of its cluster.
  struct Tile {
    uint32_t cluster = 0;
    uint32_t item_count = 0;
    ItemBounds own;
    ItemBounds remaining;  // Of this tile and the later ones of its cluster.
    float error_norm = 0;
  };

  // Returns the item's bounds, and its cluster in `cluster`.
  ItemBounds ComputeBounds(size_t row, uint32_t& cluster) const;
  void AssignPositions(std::span<const uint32_t> row_clusters);
  void SortCluster(size_t cluster, std::span<const ItemBounds> row_bounds, Executor* executor);
  void BuildTile(size_t tile_index, std::span<const ItemBounds> row_bounds);
  ItemTile GetTile(size_t tile_index) const;

  Similarity similarity_;
  FactorRows items_;
  RankingOrder order_;
  std::optional<DirectionClusters> clusters_;  // Without it, one cluster has the center 0.
  std::vector<size_t> first_tiles_;            // By cluster, and then the number of tiles.
  std::vector<Tile> tiles_;
  std::vector<uint32_t> positions_;  // By row: tile * kTileItemCount + index.
  // The rest is by position.
  std::vector<uint32_t> rows_;
  Buffer values_;
  std::vector<float> scales_;
  std::vector<float> biases_;
  std::vector<float> item_terms_;
};

}  // namespace dsgd
