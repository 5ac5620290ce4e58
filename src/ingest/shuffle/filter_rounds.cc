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

// Returns the flags by dictionary index. `replies` are by bucket.
std::vector<bool> FlagRareItems(const SegmentItems& items, const std::vector<Pieces>& replies) {
  std::vector<bool> is_rare(items.GetIndexLimit());
  for (size_t bucket = 0; bucket < replies.size(); ++bucket) {
    for (const uint32_t item : SelectListedItems(replies[bucket], items.GetBucket(bucket)))
      is_rare[item] = true;
  }
  return is_rare;
}

}  // namespace

GroupedRatings CountItemPairs(GroupedRatings previous, RoundContext& context, RoundInput& input,
                              const Outbox& outbox) {
  DropUnsharedBuckets(input.totals, previous.exchange);
  if (previous.groups.empty()) return previous;
  std::vector<const RatingGroup*> groups;
  groups.reserve(previous.groups.size());
  for (const RatingGroup& group : previous.groups) groups.push_back(&group);
  previous.items.emplace(*previous.item_table, groups, previous.facts.layout.grid.size,
                         context.GetKey(Side::kItems), context.executor);
  SendItemLists(*previous.items, previous.exchange, previous.facts.layout, context, outbox);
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
  const std::vector<bool> is_rare_item =
      FlagRareItems(*std::exchange(result.items, std::nullopt),
                    UnpackBundles(std::move(input.bundles), 0, facts.layout.grid.size));
  context.RunParallel(result.groups.size(), [&](size_t index) {
    RatingGroup& group = result.groups[index];
    std::erase_if(group.active_users, [&](uint32_t user) {
      const bool is_rare_user = group.CountUserPairs(user) < facts.pair_rules.min_user_pairs;
      const auto is_rare = [&](ItemValue pair) { return is_rare_user || is_rare_item[pair.item]; };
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
