// Top-k search over items that arrive one shard at a time, so that no node needs them all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "scoring/item_index.h"

namespace dsgd {

// Appends the rows of a shard that `query` leaves out, in any order.
using ExclusionLister = std::function<void(size_t query, std::vector<uint32_t>& excluded_rows)>;

// Holds the best items so far for a batch of queries, such as a stripe of users. The result depends
// neither on how the items are cut into shards nor on their order. Not thread-safe: give each
// thread a batch, and share the ItemIndex.
class ShardedSearch {
 public:
  // `top_k` is positive.
  ShardedSearch(QueryBatch queries, size_t top_k);

  // `shard` may be freed afterwards. The scores found so far prune the search, and `list_excluded`
  // is called only for the queries that need the shard. `tile_masks` is by query, or empty.
  void SearchShard(const ItemIndex& shard, const ExclusionLister& list_excluded,
                   std::span<const TileMasks> tile_masks = {});

  // Whether an item within `bounds` could enter a ranking. It is always true for the cosine.
  bool CanImprove(ItemBounds bounds) const;

  // By query, best first.
  std::vector<std::vector<ScoredItem>> TakeRankings() && { return std::move(rankings_); }

 private:
  bool CanImproveRanking(size_t query, ItemBounds bounds) const;

  QueryBatch queries_;
  size_t top_k_;
  std::vector<std::vector<ScoredItem>> rankings_;
};

}  // namespace dsgd
