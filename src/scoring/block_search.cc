// Searches an ItemIndex.
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <utility>

#include "base/error.h"
#include "scoring/item_index.h"
#include "scoring/packed_tile.h"
#include "scoring/tasks.h"

namespace dsgd {
namespace {

// A tile is read from memory once for this many queries, whose integers fit in the L2 cache.
constexpr size_t kBlockQueryCount = 1024;
// Covers the rounding of a cosine, and of its terms for a cluster's center, up to rank 1,024.
constexpr float kCosineMargin = 5e-5F;

// `count` is from 1 to kTileItemCount.
uint64_t GetFirstBits(size_t count) { return UINT64_MAX >> (kTileItemCount - count); }

}  // namespace

// Scans the tiles of each cluster in order, for a block of queries. Each test skips only if a bound
// is less than a threshold, so a NaN skips nothing.
class ItemIndex::BlockSearch {
 public:
  // The block is `query_indices` in `queries`, `filters` and the rankings. All have one tile_masks.
  BlockSearch(const ItemIndex& index, const QueryBatch& queries,
              std::span<const size_t> query_indices, size_t top_k,
              std::span<const ItemFilter> filters)
      : index_(index),
        queries_(queries),
        query_indices_(query_indices),
        tile_masks_(filters[query_indices[0]].tile_masks),
        states_(query_indices.size()),
        tile_queries_(query_indices.size()),
        hits_(query_indices.size()) {
    best_rows_.reserve(query_indices.size());
    for (uint32_t query = 0; query < query_indices.size(); ++query) {
      const ItemFilter& filter = filters[query_indices[query]];
      best_rows_.emplace_back(top_k, index.order_, filter.min_score);
      UpdateThreshold(query);
      AppendExcludedPositions(filter.excluded_rows);
    }
  }

  void Run(std::span<std::vector<ScoredRow>> rankings) {
    if (index_.clusters_) {
      SearchClusters(*index_.clusters_);
    } else {
      for (uint32_t query = 0; query < states_.size(); ++query) {
        states_[query].values = queries_.GetValues(query_indices_[query]);
        states_[query].quantization = queries_.GetQuantization(query_indices_[query]);
        active_queries_.push_back(query);
      }
      ScanCluster(0);
    }
    for (size_t query = 0; query < best_rows_.size(); ++query) {
      rankings[query_indices_[query]] = std::move(best_rows_[query]).TakeSorted();
    }
  }

 private:
  struct Candidate {
    uint32_t query;
    uint32_t position;
  };

  struct QueryState {
    float ComputeMinEstimate(const Tile& tile) const {
      return min_item_score - center_score -
             quantization.BoundEstimateError(tile.own.norm, tile.error_norm);
    }
    bool CanSkip(ItemBounds items) const {
      return center_score + items.bias + quantization.norm * items.norm < min_item_score;
    }

    float min_item_score = 0;  // What an item must add to the scorer's offset to be kept.
    // These refer to the current cluster.
    float center_score = 0;
    Quantization quantization;
    const int8_t* values = nullptr;
    size_t next_exclusion = 0;  // An index in excluded_positions_.
  };

  const QueryScorer& GetScorer(uint32_t query) const {
    return queries_.GetScorer(query_indices_[query]);
  }

  void UpdateThreshold(uint32_t query) {
    constexpr double kMaxFloat = std::numeric_limits<float>::max();
    const double offset = GetScorer(query).GetOffset();
    const double difference = best_rows_[query].GetThreshold() - offset;
    const double bound =
        difference - std::abs(difference) * kRoundingMargin - std::abs(offset) * 1e-15;
    states_[query].min_item_score = bound >= -kMaxFloat
                                        ? static_cast<float>(std::min(bound, kMaxFloat))
                                        : -std::numeric_limits<float>::infinity();
  }

  // Appends the ascending positions of `rows`, and an end marker.
  void AppendExcludedPositions(std::span<const uint32_t> rows) {
    const size_t first = excluded_positions_.size();
    first_exclusions_.push_back(first);
    for (const uint32_t row : rows) excluded_positions_.push_back(index_.positions_.at(row));
    if (rows.size() > 1) {
      hwy::VQSort(&excluded_positions_[first], rows.size(), hwy::SortAscending());
    }
    excluded_positions_.push_back(UINT32_MAX);
  }

  // A query starts with its nearest cluster, so that its threshold is high for the others.
  void SearchClusters(const DirectionClusters& clusters) {
    residual_values_.resize(states_.size() * PadRank(queries_.GetRank()));
    std::vector<uint32_t> nearest(states_.size());
    for (size_t query = 0; query < nearest.size(); ++query) {
      nearest[query] = clusters.FindNearest(queries_.GetDirection(query_indices_[query]));
    }
    for (const bool is_nearest : {true, false}) {
      for (uint32_t cluster = 0; cluster < clusters.size(); ++cluster) {
        if (index_.first_tiles_[cluster] == index_.first_tiles_[cluster + 1]) continue;
        active_queries_.clear();
        for (uint32_t query = 0; query < nearest.size(); ++query) {
          if ((nearest[query] == cluster) == is_nearest) active_queries_.push_back(query);
        }
        SubtractCenter(clusters.GetCenter(cluster),
                       index_.tiles_[index_.first_tiles_[cluster]].remaining);
        ScanCluster(cluster);
      }
    }
  }

  // Quantizes the active queries relative to `center`, and retires those that need none of `items`.
  void SubtractCenter(std::span<const float> center, ItemBounds items) {
    pairs_.clear();
    for (const uint32_t query : active_queries_) {
      pairs_.push_back({queries_.GetDirection(query_indices_[query]).data(), center.data()});
    }
    ComputePairDots();
    const float squared_center_norm = ComputeDot(center, center);
    size_t active_count = 0;
    for (size_t index = 0; index < dots_.size(); ++index) {
      const uint32_t query = active_queries_[index];
      QueryState& state = states_[query];
      state.center_score = dots_[index] + kCosineMargin;
      state.quantization.norm =
          ComputeNormBound(1 - 2 * dots_[index] + squared_center_norm + kCosineMargin);
      if (state.CanSkip(items)) continue;
      int8_t* const values = &residual_values_[query * PadRank(center.size())];
      state.quantization =
          QuantizeRow(queries_.GetDirection(query_indices_[query]), center, values);
      state.values = values;
      active_queries_[active_count++] = query;
    }
    active_queries_.resize(active_count);
  }

  void ScanCluster(size_t cluster) {
    for (const uint32_t query : active_queries_)
      states_[query].next_exclusion = first_exclusions_[query];
    size_t tile = index_.first_tiles_[cluster];
    size_t end = index_.first_tiles_[cluster + 1];
    if (tile_masks_) {
      end = std::min(end, tile_masks_->size());
      tile = ScanPackedTiles(tile, end);
    }
    for (; tile < end && !active_queries_.empty(); ++tile) {
      const Tile& bounds = index_.tiles_[tile];
      const uint64_t mask = tile_masks_ ? (*tile_masks_)[tile] : GetFirstBits(bounds.item_count);
      if (mask == 0) continue;
      ScanItems(index_.GetTile(tile), bounds, mask, [tile](size_t item) {
        return static_cast<uint32_t>(tile * kTileItemCount + item);
      });
    }
  }

  // Scans the eligible items of the tiles from `tile` on in full tiles, while enough queries share
  // the cost of copying them. Returns the first tile that it has not scanned.
  size_t ScanPackedTiles(size_t tile, size_t end) {
    constexpr size_t kMinPackingQueryCount = 8;
    PackedTile packed(CountGroups(queries_.GetRank(), kQuadSize));
    Tile bounds;
    const auto scan_packed_items = [&] {
      ScanItems(packed.GetTile(), std::exchange(bounds, {}), GetFirstBits(packed.size()),
                [&](size_t item) { return packed.GetPosition(item); });
      packed.Clear();
    };
    for (; tile < end && active_queries_.size() >= kMinPackingQueryCount; ++tile) {
      const Tile& source = index_.tiles_[tile];
      for (uint64_t mask = (*tile_masks_)[tile]; mask != 0;) {
        mask = packed.AppendItems(index_.GetTile(tile), tile * kTileItemCount, mask);
        bounds.own.Include(source.own);
        bounds.remaining.Include(source.remaining);
        bounds.error_norm = std::max(bounds.error_norm, source.error_norm);
        if (packed.size() == kTileItemCount) scan_packed_items();
      }
    }
    if (packed.size() > 0) scan_packed_items();
    return tile;
  }

  // `get_position` maps the items of `item_mask` to ascending positions.
  void ScanItems(const ItemTile& items, const Tile& bounds, uint64_t item_mask,
                 const auto& get_position) {
    const size_t hit_count = ScanTile(items, SelectQueries(bounds), hits_.data());
    ScoreHits(std::span(hits_).first(hit_count), item_mask, get_position);
  }

  // Returns the queries that need `tile`, and retires those that need no later tile either.
  std::span<const TileQuery> SelectQueries(const Tile tile) {
    size_t active_count = 0;
    size_t selected_count = 0;
    for (const uint32_t query : active_queries_) {
      const QueryState& state = states_[query];
      tile_queries_[selected_count] = {
          .values = state.values,
          .initial_sum = -kItemValueOffset * state.quantization.value_sum,
          .scale = state.quantization.scale,
          .min_estimate = state.ComputeMinEstimate(tile),
          .index = query};
      selected_count += state.CanSkip(tile.own) ? 0 : 1;
      active_queries_[active_count] = query;
      active_count += state.CanSkip(tile.remaining) ? 0 : 1;
    }
    active_queries_.resize(active_count);
    return std::span(tile_queries_).first(selected_count);
  }

  // A query's calls for one cluster have ascending positions.
  bool IsExcluded(uint32_t position, QueryState& state) const {
    while (excluded_positions_[state.next_exclusion] < position) ++state.next_exclusion;
    return excluded_positions_[state.next_exclusion] == position;
  }

  void ComputePairDots() {
    dots_.resize(pairs_.size());
    ComputeDots(pairs_, queries_.GetRank(), dots_.data());
  }

  // Computes the exact scores in one batch, so that their latencies overlap.
  void ScoreHits(std::span<const TileHits> tile_hits, uint64_t item_mask,
                 const auto& get_position) {
    candidates_.clear();
    pairs_.clear();
    for (const auto [hit_mask, query] : tile_hits) {
      const float* features = GetScorer(query).GetFeatures().data();
      for (uint64_t mask = hit_mask & item_mask; mask != 0; mask &= mask - 1) {
        const uint32_t position = get_position(std::countr_zero(mask));
        if (IsExcluded(position, states_[query])) continue;
        candidates_.push_back({query, position});
        pairs_.push_back({features, index_.items_.GetFeatures(index_.rows_[position]).data()});
      }
    }
    ComputePairDots();
    for (size_t index = 0; index < candidates_.size(); ++index) {
      const auto [query, position] = candidates_[index];
      best_rows_[query].Add(
          {GetScorer(query).CombineTerms(dots_[index], index_.item_terms_[position]),
           index_.rows_[position]});
    }
    for (const TileHits& hits : tile_hits) UpdateThreshold(hits.query_index);
  }

  const ItemIndex& index_;
  const QueryBatch& queries_;
  const std::span<const size_t> query_indices_;
  const TileMasks tile_masks_;
  std::vector<QueryState> states_;
  std::vector<TopEntries<ScoredRow>> best_rows_;
  std::vector<size_t> first_exclusions_;  // By query: an index in excluded_positions_.
  std::vector<uint32_t> excluded_positions_;
  std::vector<int8_t> residual_values_;
  std::vector<uint32_t> active_queries_;
  // Buffers for one tile.
  std::vector<TileQuery> tile_queries_;
  std::vector<TileHits> hits_;
  std::vector<Candidate> candidates_;
  std::vector<RowPair> pairs_;
  std::vector<float> dots_;
};

std::vector<std::vector<ScoredRow>> ItemIndex::Search(const QueryBatch& queries, size_t top_k,
                                                      std::span<const ItemFilter> filters) const {
  DSGD_CHECK(queries.GetSimilarity() == similarity_ && queries.GetRank() == items_.rank);
  DSGD_CHECK(top_k > 0 && filters.size() == queries.size());
  std::vector<std::vector<ScoredRow>> rankings(queries.size());
  std::map<const void*, std::vector<size_t>> queries_by_masks;
  for (size_t query = 0; query < queries.size(); ++query) {
    const TileMasks& masks = filters[query].tile_masks;
    if (!masks || !masks->empty())
      queries_by_masks[masks ? masks->data() : nullptr].push_back(query);
  }
  for (const auto& [masks, indices] : queries_by_masks) {
    for (size_t first = 0; first < indices.size(); first += kBlockQueryCount) {
      const size_t count = std::min(kBlockQueryCount, indices.size() - first);
      BlockSearch(*this, queries, std::span(indices).subspan(first, count), top_k, filters)
          .Run(rankings);
    }
  }
  return rankings;
}

}  // namespace dsgd
