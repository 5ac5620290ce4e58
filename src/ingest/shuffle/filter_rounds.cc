// The rounds that count the pairs of all items, and then drop the rare items and users together.
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <utility>

#include "ingest/shuffle/rounds.h"

namespace dsgd::shuffle {
namespace {

// Returns the indices of the rare items in each list that has any, in (hash, id) order.
std::map<uint32_t, std::vector<uint32_t>> ListRareItems(ItemBucket merged,
                                                        uint64_t min_pair_count) {
  MergedItems& items = merged.items;
  std::map<uint32_t, std::vector<uint32_t>> lists;
  for (size_t list = 0; list < merged.segments.size(); ++list) {
    const size_t first = items.list_offsets[list];
    const auto indices =
        std::span(items.indices).subspan(first, items.list_offsets[list + 1] - first);
    if (!std::ranges::is_sorted(indices))
      hwy::VQSort(indices.data(), indices.size(), hwy::SortAscending());
    std::vector<uint32_t> rare_indices;
    for (uint32_t index = 0; index < indices.size(); ++index) {
      if (items.CountPairs(indices[index]) < min_pair_count) rare_indices.push_back(index);
    }
    if (!rare_indices.empty()) lists[merged.segments[list]] = std::move(rare_indices);
  }
  return lists;
}

// `replies` are by bucket.
ItemSet FindListedItems(const GroupedRatings& ratings, const std::vector<Pieces>& replies,
                        Executor& executor) {
  return CollectItems(executor, ratings.item_table->GetIndexLimit(), replies.size(),
                      [&](size_t bucket, ItemSet& listed) {
                        for (const uint32_t item : SelectListedItems(
                                 replies[bucket], ratings.exchange.order.GetBucket(bucket)))
                          listed.Insert(item);
                      });
}

}  // namespace

GroupedRatings CountItemPairs(GroupedRatings previous, RoundContext& context, RoundInput& input,
                              const Outbox& outbox) {
  DropUnsharedBuckets(input.totals, previous.exchange);
  const ItemExchange& exchange = previous.exchange;
  const auto gather_counts = std::bind_front(&RatedItems::GatherCounts, &*previous.items);
  SendBucketPieces(previous.facts.layout, context, outbox, [&](uint32_t bucket, ByteWriter& list) {
    const std::span<const uint32_t> items = exchange.order.GetBucket(bucket);
    if (items.empty()) return false;
    ItemListWriter writer(exchange.GetSharedItems(bucket).size());
    AppendListedItems(items, exchange.GetSharedItems(bucket), gather_counts, *previous.item_table,
                      writer);
    writer.WriteList(list);
    return true;
  });
  previous.items.reset();
  return previous;
}

GroupedRatings FindRareItems(GroupedRatings previous, RoundContext& context, RoundInput& input,
                             const Outbox& outbox) {
  const Layout& layout = previous.facts.layout;
  std::vector<Pieces> pieces = input.TakePieces(layout);
  context.RunParallel(layout.stripe_count, [&](size_t index) {
    ItemBucket merged = MergeItemLists(
        IndexPiecesBySource(std::exchange(pieces[index], {}), context.spec.worker_count),
        previous.exchange.buckets[index], context.GetKey(Side::kItems));
    SendIndexLists(ListRareItems(std::move(merged), context.spec.min_item_pairs),
                   layout.first_stripe + index, outbox);
  });
  return previous;
}

GroupedRatings DropRarePairs(GroupedRatings previous, RoundContext& context, RoundInput& input,
                             const Outbox& /*outbox*/) {
  GroupedRatings result = std::move(previous);
  if (result.groups.empty()) return result;
  const InputFacts& facts = result.facts;
  const ItemSet rare_items = FindListedItems(
      result, UnpackBundles(std::move(input.bundles), 0, facts.layout.grid.size), context.executor);
  context.RunParallel(result.groups.size(), [&](size_t index) {
    RatingGroup& group = result.groups[index];
    std::erase_if(group.active_users, [&](uint32_t user) {
      const bool is_rare_user = group.CountUserPairs(user) < facts.pair_rules.min_user_pairs;
      const auto is_rare = [&](ItemValue pair) {
        return is_rare_user || rare_items.Contains(pair.item);
      };
      group.RemoveTrainingPairsIf(user, is_rare);
      for (UserRatings* ratings : {&group.refit, &group.added})
        ratings->RemoveRatingsIf(user, is_rare);
      return group.CountUserPairs(user) == 0;
    });
    AddGroupTotals(group, result, context);
  });
  return result;
}

}  // namespace dsgd::shuffle
