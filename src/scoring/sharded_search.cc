#include "scoring/sharded_search.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

namespace dsgd {

ShardedSearch::ShardedSearch(QueryBatch queries, size_t top_k)
    : queries_(std::move(queries)), top_k_(top_k), rankings_(queries_.size()) {}

void ShardedSearch::SearchShard(const ItemIndex& shard, const ExclusionLister& list_excluded,
                                std::span<const TileMasks> tile_masks) {
  if (!CanImprove(shard.GetBounds())) return;
  std::vector<uint32_t> excluded_rows;
  std::vector<size_t> offsets = {0};
  for (size_t query = 0; query < rankings_.size(); ++query) {
    if (CanImproveRanking(query, shard.GetBounds())) list_excluded(query, excluded_rows);
    offsets.push_back(excluded_rows.size());
  }
  std::vector<ItemFilter> filters(rankings_.size());
  for (size_t query = 0; query < filters.size(); ++query) {
    filters[query].excluded_rows =
        std::span(excluded_rows).first(offsets[query + 1]).subspan(offsets[query]);
    if (!tile_masks.empty()) filters[query].tile_masks = tile_masks[query];
    if (rankings_[query].size() == top_k_) filters[query].min_score = rankings_[query].back().score;
  }
  const auto shard_rankings = shard.Search(queries_, top_k_, filters);
  const RankingOrder& order = shard.GetOrder();
  std::vector<ScoredItem> added;
  std::vector<ScoredItem> merged;
  for (size_t query = 0; query < filters.size(); ++query) {
    if (shard_rankings[query].empty()) continue;
    added.clear();
    for (const ScoredRow& entry : shard_rankings[query]) {
      added.emplace_back(entry.score, order.GetId(entry));
    }
    // The merge is not in place, so that a ranking's capacity stays within top_k_.
    std::vector<ScoredItem>& ranking = rankings_[query];
    merged.clear();
    std::merge(std::move_iterator(ranking.begin()), std::move_iterator(ranking.end()),
               std::move_iterator(added.begin()), std::move_iterator(added.end()),
               std::back_inserter(merged), order);
    const auto best = std::span(merged).first(std::min(merged.size(), top_k_));
    ranking.assign(std::move_iterator(best.begin()), std::move_iterator(best.end()));
  }
}

bool ShardedSearch::CanImprove(ItemBounds bounds) const {
  for (size_t query = 0; query < rankings_.size(); ++query) {
    if (CanImproveRanking(query, bounds)) return true;
  }
  return false;
}

// CombineTerms is monotonic in both terms. A NaN bound rules out nothing.
bool ShardedSearch::CanImproveRanking(size_t query, ItemBounds bounds) const {
  if (queries_.GetSimilarity() == Similarity::kCosine || rankings_[query].size() < top_k_) {
    return true;
  }
  const double max_score = queries_.GetScorer(query).CombineTerms(
      queries_.GetQuantization(query).norm * bounds.norm, bounds.bias);
  return !(max_score < rankings_[query].back().score);
}

}  // namespace dsgd
