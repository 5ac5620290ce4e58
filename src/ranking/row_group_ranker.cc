#include "ranking/row_group_ranker.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "ranking/mean_user.h"
#include "scoring/tasks.h"

namespace dsgd {
namespace {

// These bound the factors and the ranked items of a row group.
constexpr size_t kMaxRowGroupFactorCount = size_t{1} << 21;
constexpr size_t kMaxRowGroupItemCount = size_t{1} << 18;
constexpr size_t kMaxRowGroupIdBytes = size_t{8} << 20;  // Writing copies them several times.
constexpr size_t kTaskRowCount = 512;

}  // namespace

void CountIdLengths(const IdColumn& ids, IdLengthCounts& counts) {
  if (ids.GetTextBytes() == 0) return;
  for (size_t row = 0; row < ids.size(); ++row) ++counts[ids[row].text.size()];
}

uint64_t ComputeMaxRankingTextBytes(const IdLengthCounts& counts, uint64_t top_k) {
  uint64_t byte_count = 0;
  for (const auto& [length, count] : counts) {
    byte_count += length * std::min(count, top_k);
    top_k -= std::min(count, top_k);
  }
  return byte_count;
}

size_t RankingSpec::GetRowTextBytes() const {
  const DatasetSummary& dataset = model.dataset;
  const size_t user_text_bytes =
      side == Side::kUsers ? dataset.user_text_bytes / std::max<uint64_t>(dataset.user_count, 1)
                           : 0;
  return user_text_bytes + max_ranking_text_bytes;
}

size_t RankingSpec::GetRowGroupSize() const {
  const size_t row_count = std::min(kMaxRowGroupItemCount / top_k,
                                    kMaxRowGroupIdBytes / std::max<size_t>(GetRowTextBytes(), 1));
  return std::clamp<size_t>(row_count, 1, kMaxRowGroupFactorCount / model.rank);
}

RankingTableSchema RankingSpec::GetSchema() const {
  return {.id_type = model.GetIdType(side),
          .item_id_type = model.dataset.item_id_type,
          .model_digest = model.digest,
          .has_fallback_column = side == Side::kUsers};
}

RowGroupRanker::RowGroupRanker(const RankingSpec& spec, size_t first_row, size_t expected_row_count)
    : spec_(spec), first_row_(first_row) {
  features_.reserve(expected_row_count * spec.model.rank);
}

void RowGroupRanker::AddRow(IdView id, std::span<const float> features, float bias,
                            GroupIndex group) {
  const bool is_fallback = spec_.side == Side::kUsers && IsZeroRow(features, bias);
  if (is_fallback) {
    const FactorRow& mean_user = spec_.get_mean_user();
    features = mean_user.features;
    bias = mean_user.bias;
  }
  batch_.ids.Append(id);
  batch_.fallbacks.push_back(is_fallback);
  features_.insert(features_.end(), features.begin(), features.end());
  biases_.push_back(bias);
  groups_.push_back(group);
  rows_.push_back(rows_.size());
}

// The users of one group then share the copying of its items (scoring/packed_tile.h).
void RowGroupRanker::SortRowsByGroup() {
  if (std::ranges::is_sorted(groups_)) return;
  std::ranges::stable_sort(rows_, {}, [&](uint32_t row) { return groups_[row]; });
  std::ranges::sort(groups_);
  const std::vector<float> features = features_;
  const std::vector<float> biases = biases_;
  const size_t rank = spec_.model.rank;
  for (size_t query = 0; query < rows_.size(); ++query) {
    std::copy_n(&features[rows_[query] * rank], rank, &features_[query * rank]);
    biases_[query] = biases[rows_[query]];
  }
}

void RowGroupRanker::SearchItems(const ItemIndex& items, const GroupMasks& masks,
                                 const ExclusionLister& list_excluded, Executor& executor) {
  const size_t rank = spec_.model.rank;
  if (searches_.empty()) SortRowsByGroup();
  searches_.resize(CountGroups(biases_.size(), kTaskRowCount));
  RunParallelFor(executor, searches_.size(), [&](size_t task) {
    const size_t first = task * kTaskRowCount;
    std::optional<ShardedSearch>& search = searches_[task];
    const size_t count = std::min(kTaskRowCount, biases_.size() - first);
    if (!search) {
      const FactorRows rows{rank, std::span(features_).subspan(first * rank, count * rank),
                            std::span(biases_).subspan(first, count)};
      search.emplace(QueryBatch(spec_.GetSimilarity(), rows, spec_.model.global_bias), spec_.top_k);
    }
    std::vector<TileMasks> tile_masks;
    for (const GroupIndex group : std::span(groups_).subspan(first, count))
      tile_masks.push_back(masks.GetTileMasks(group));
    const auto list_excluded_rows = [&](size_t query, std::vector<uint32_t>& excluded_rows) {
      list_excluded(first_row_ + rows_[first + query], excluded_rows);
    };
    search->SearchShard(items, list_excluded_rows, tile_masks);
  });
}

bool RowGroupRanker::CanImprove(ItemBounds bounds) const {
  return searches_.empty() ||
         std::ranges::any_of(searches_, [&](const std::optional<ShardedSearch>& search) {
           return !search || search->CanImprove(bounds);
         });
}

RankingBatch RowGroupRanker::TakeBatch() {
  // There is no search if all items are excluded.
  std::vector<std::vector<ScoredItem>> rankings(rows_.size());
  for (size_t query = 0; std::optional<ShardedSearch>& search : std::exchange(searches_, {})) {
    for (std::vector<ScoredItem>& ranking : std::move(search.value()).TakeRankings())
      rankings[rows_[query++]] = std::move(ranking);
  }
  for (const std::vector<ScoredItem>& ranking : rankings) {
    for (const ScoredItem& item : ranking) {
      batch_.items.Append(item.GetId());
      batch_.scores.push_back(static_cast<float>(item.score));
    }
    batch_.offsets.push_back(static_cast<int32_t>(batch_.scores.size()));
  }
  features_ = std::vector<float>();
  return std::move(batch_);
}

}  // namespace dsgd
