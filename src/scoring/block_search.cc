// Searches an ItemIndex.
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/error.h"
#include "scoring/item_index.h"

namespace dsgd {
namespace {

// A tile is read from memory once for this many queries, whose integers fit in the L2 cache.
constexpr size_t kBlockQueryCount = 1024;
// Covers the rounding of a cosine, and of its terms for a cluster's center, up to rank 1,024.
constexpr float kCosineMargin = 5e-5F;

}  // namespace

// Scans the tiles of each cluster in order, for a block of queries. Each test skips only if a bound
// is less than a threshold, so a NaN skips nothing.
class ItemIndex::BlockSearch {
 public:
  BlockSearch(const ItemIndex& index, const QueryBatch& queries, size_t first_query, size_t top_k,
              std::span<const ItemFilter> filters)
      : index_(index),
        queries_(queries),
        first_query_(first_query),
        states_(filters.size()),
        tile_queries_(filters.size()),
        hits_(filters.size()) {
    best_rows_.reserve(filters.size());
    for (uint32_t query = 0; query < filters.size(); ++query) {
      best_rows_.emplace_back(top_k, index.order_, filters[query].min_score);
      UpdateThreshold(query);
      const TileMasks& masks = filters[query].tile_masks;
      states_[query].tile_masks = masks ? masks->data() : nullptr;
      states_[query].end_tile = masks ? masks->size() : SIZE_MAX;
      AppendExcludedPositions(filters[query].excluded_rows);
    }
  }

  void Run(std::span<std::vector<ScoredRow>> rankings) {
    if (index_.clusters_) {
      SearchClusters(*index_.clusters_);
    } else {
      for (uint32_t query = 0; query < states_.size(); ++query) {
        states_[query].values = queries_.GetValues(first_query_ + query);
        states_[query].quantization = queries_.GetQuantization(first_query_ + query);
        active_queries_.push_back(query);
      }
      ScanCluster(0);
    }
    for (size_t query = 0; query < best_rows_.size(); ++query) {
      rankings[query] = std::move(best_rows_[query]).TakeSorted();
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
    uint64_t GetTileMask(size_t tile) const {
      if (tile >= end_tile) return 0;
      return tile_masks == nullptr ? UINT64_MAX : tile_masks[tile];
    }

    const uint64_t* tile_masks = nullptr;  // These two are ItemFilter::tile_masks.
    size_t end_tile = 0;
    float min_item_score = 0;  // What an item must add to the scorer's offset to be kept.
    // These refer to the current cluster.
    float center_score = 0;
    Quantization quantization;
    const int8_t* values = nullptr;
    size_t next_exclusion = 0;  // An index in excluded_positions_.
  };

  const QueryScorer& GetScorer(uint32_t query) const {
    return queries_.GetScorer(first_query_ + query);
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
      nearest[query] = clusters.FindNearest(queries_.GetDirection(first_query_ + query));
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
      pairs_.push_back({queries_.GetDirection(first_query_ + query).data(), center.data()});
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
      state.quantization = QuantizeRow(queries_.GetDirection(first_query_ + query), center, values);
      state.values = values;
      active_queries_[active_count++] = query;
    }
    active_queries_.resize(active_count);
  }

  void ScanCluster(size_t cluster) {
    for (const uint32_t query : active_queries_)
      states_[query].next_exclusion = first_exclusions_[query];
    const size_t end = index_.first_tiles_[cluster + 1];
    for (size_t tile = index_.first_tiles_[cluster]; tile < end && !active_queries_.empty();
         ++tile) {
      const auto queries = SelectQueries(tile);
      const size_t hit_count = ScanTile(index_.GetTile(tile), queries, hits_.data());
      ScoreHits(tile, std::span(hits_).first(hit_count));
    }
  }

  // Returns the queries that need a tile, and retires those that need no later tile either.
  std::span<const TileQuery> SelectQueries(size_t tile_index) {
    const Tile tile = index_.tiles_[tile_index];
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
      selected_count += state.CanSkip(tile.own) || state.GetTileMask(tile_index) == 0 ? 0 : 1;
      active_queries_[active_count] = query;
      active_count += state.CanSkip(tile.remaining) || tile_index >= state.end_tile ? 0 : 1;
    }
    active_queries_.resize(active_count);
    return std::span(tile_queries_).first(selected_count);
  }

  // Returns the mask of the items of `tile` that exist and are not excluded.
  uint64_t FindEligibleItems(size_t tile, QueryState& state) const {
    const size_t first = tile * kTileItemCount;
    const size_t item_count = index_.tiles_[tile].item_count;
    uint64_t mask = UINT64_MAX >> (kTileItemCount - item_count) & state.GetTileMask(tile);
    for (; excluded_positions_[state.next_exclusion] < first + item_count; ++state.next_exclusion) {
      const size_t position = excluded_positions_[state.next_exclusion];
      if (position >= first) mask &= ~(uint64_t{1} << (position - first));
    }
    return mask;
  }

  void ComputePairDots() {
    dots_.resize(pairs_.size());
    ComputeDots(pairs_, queries_.GetRank(), dots_.data());
  }

  // Computes the exact scores in one batch, so that their latencies overlap.
  void ScoreHits(size_t tile, std::span<const TileHits> tile_hits) {
    candidates_.clear();
    pairs_.clear();
    for (const auto [item_mask, query] : tile_hits) {
      const float* features = GetScorer(query).GetFeatures().data();
      for (uint64_t mask = item_mask & FindEligibleItems(tile, states_[query]); mask != 0;
           mask &= mask - 1) {
        const auto position = static_cast<uint32_t>(tile * kTileItemCount + std::countr_zero(mask));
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
  const size_t first_query_;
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
  for (size_t first = 0; first < queries.size(); first += kBlockQueryCount) {
    const size_t count = std::min(kBlockQueryCount, queries.size() - first);
    BlockSearch(*this, queries, first, top_k, filters.subspan(first, count))
        .Run(std::span(rankings).subspan(first, count));
  }
  return rankings;
}

}  // namespace dsgd
