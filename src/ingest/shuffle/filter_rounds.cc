// The rounds that count the pairs of all items, and then drop the rare items and users together.
#include <algorithm>
#include <string>
#include <utility>

#include "ingest/shuffle/rounds.h"

namespace dsgd::shuffle {
namespace {

// Replies to each list with one byte per item, in (hash, id) order: whether the item is rare.
void SendRareItemFlags(ItemBucket merged, uint32_t bucket, uint64_t min_pair_count,
                       const Outbox& outbox) {
  MergedItems& items = merged.items;
  std::string flags(items.indices.size(), 0);
  std::vector<OutgoingPiece> pieces;
  for (size_t list = 0; list < merged.segments.size(); ++list) {
    const size_t first = items.list_offsets[list];
    const auto indices =
        std::span(items.indices).subspan(first, items.list_offsets[list + 1] - first);
    std::ranges::sort(indices);
    std::ranges::transform(indices, &flags[first], [&](uint32_t item) {
      return static_cast<char>(items.CountPairs(item) < min_pair_count);
    });
    pieces.push_back({merged.segments[list], bucket, {&flags[first], indices.size()}});
  }
  SendPieces(pieces, outbox);
}

// Returns the flags by dictionary index. `replies` are by bucket.
std::vector<bool> ReadRareItemFlags(const SegmentItems& items, const std::vector<Pieces>& replies) {
  std::vector<bool> is_rare(items.GetIndexLimit());
  for (size_t bucket = 0; bucket < replies.size(); ++bucket) {
    const std::span<const uint32_t> indices = items.GetBucket(bucket);
    if (indices.empty()) continue;
    RequireValid(replies[bucket].size() == 1 && replies[bucket][0].size() == indices.size(),
                 kIngestSubject, "list of rare items");
    const std::string_view flags = replies[bucket][0].AsText();
    for (size_t index = 0; index < indices.size(); ++index)
      is_rare[indices[index]] = flags[index] != 0;
  }
  return is_rare;
}

}  // namespace

CountedItems CountItemPairs(GroupedRatings previous, RoundContext& context, RoundInput& /*input*/,
                            const Outbox& outbox) {
  CountedItems result{std::move(previous)};
  const Layout& layout = result.ratings.facts.layout;
  if (layout.stripe_count == 0) return result;
  std::vector<StripeGroups> stripes;
  for (RatingGroup& group : std::exchange(result.ratings.groups, {})) {
    stripes.emplace_back().push_back(std::move(group));
  }
  result.items = ListSegmentItems(*result.ratings.item_table, stripes, layout, context, outbox);
  for (StripeGroups& stripe : stripes) result.ratings.groups.push_back(std::move(stripe[0]));
  return result;
}

CountedItems FindRareItems(CountedItems previous, RoundContext& context, RoundInput& input,
                           const Outbox& outbox) {
  const Layout& layout = previous.ratings.facts.layout;
  std::vector<Pieces> pieces = input.TakePieces(layout);
  context.RunParallel(layout.stripe_count, [&](size_t index) {
    SendRareItemFlags(MergeItemBucket(std::exchange(pieces[index], {}), layout.grid,
                                      context.GetKey(Side::kItems)),
                      layout.first_stripe + index, context.spec.min_item_pairs, outbox);
  });
  return previous;
}

GroupedRatings DropRarePairs(CountedItems previous, RoundContext& context, RoundInput& input,
                             const Outbox& /*outbox*/) {
  GroupedRatings result = std::move(previous.ratings);
  if (!previous.items) return result;
  const InputFacts& facts = result.facts;
  const std::vector<bool> is_rare_item = ReadRareItemFlags(
      *previous.items, UnpackBundles(std::move(input.bundles), 0, facts.layout.grid.size));
  context.RunParallel(result.groups.size(), [&](size_t index) {
    RatingGroup& group = result.groups[index];
    std::erase_if(group.active_users, [&](uint32_t user) {
      const bool is_rare_user = group.CountUserPairs(user) < facts.pair_rules.min_user_pairs;
      const auto is_rare = [&](ItemValue pair) { return is_rare_user || is_rare_item[pair.item]; };
      UserTraits& traits = group.traits[user];
      traits.recent_count -= std::ranges::count_if(
          group.training.GetRatings(user).first(traits.recent_count), is_rare);
      for (UserRatings* ratings : {&group.training, &group.refit, &group.added})
        ratings->RemoveRatingsIf(user, is_rare);
      return group.CountUserPairs(user) == 0;
    });
    AddGroupTotals(group, result, context);
  });
  return result;
}

}  // namespace dsgd::shuffle
