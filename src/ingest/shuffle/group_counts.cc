#include "ingest/shuffle/group_counts.h"

#include <algorithm>

#include "ingest/shuffle/byte_stream.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {

using proto::ingest::HeldOutTotals;
using proto::ingest::Totals;

namespace {

void AddHeldOutCounts(const HeldOutCounts& added, HeldOutTotals& sum) {
  sum.set_known_pair_count(sum.known_pair_count() + added.known_pair_count);
  sum.set_unknown_pair_count(sum.unknown_pair_count() + added.unknown_pair_count);
  sum.set_user_count(sum.user_count() + added.user_count);
}

HeldOutCounts ToHeldOutCounts(const HeldOutTotals& totals) {
  return {totals.known_pair_count(), totals.unknown_pair_count(), totals.user_count()};
}

}  // namespace

void CountGroupUsers(const RatingGroup& users, const SharedIdTable& item_table, Totals& totals) {
  absl::flat_hash_map<uint32_t, GroupCounts> groups;  // By UserTraits::group.
  // A group is listed even if the ratings have none of its users.
  for (const UserTraits& traits : users.traits) {
    if (traits.group == UserTraits::kNoGroup) continue;
    GroupCounts& counts = groups[traits.group];
    if (counts.name.empty()) {
      counts.name = item_table.GetId(traits.group).ToText();
      CheckGroupLimits(groups.size(), counts.name);
    }
    counts.newest_user_count += traits.has_newest_row;
  }
  uint64_t ungrouped_count = 0;
  for (const uint32_t user : users.active_users) {
    const uint32_t group = users.traits[user].group;
    if (group == UserTraits::kNoGroup) {
      ++ungrouped_count;
      continue;
    }
    GroupCounts& counts = groups[group];
    ++counts.user_count;
    counts.training_count += users.training.GetRatings(user).size();
  }
  totals.set_ungrouped_user_count(ungrouped_count);
  for (const auto& [item, counts] : groups) {
    proto::ingest::GroupTotals& entry = (*totals.mutable_groups())[counts.name];
    entry.set_user_count(counts.user_count);
    entry.set_training_count(counts.training_count);
    entry.set_newest_user_count(counts.newest_user_count);
    if (users.overlapping_pair_counts.contains(item))
      entry.set_overlapping_pair_count(users.overlapping_pair_counts.at(item));
  }
}

void MergeGroupCounts(const Totals& totals, Totals& sum) {
  sum.set_ungrouped_user_count(sum.ungrouped_user_count() + totals.ungrouped_user_count());
  if (totals.has_ungrouped_held_out())
    AddHeldOutCounts(ToHeldOutCounts(totals.ungrouped_held_out()),
                     *sum.mutable_ungrouped_held_out());
  for (const auto& [name, added] : totals.groups()) {
    proto::ingest::GroupTotals& entry = (*sum.mutable_groups())[name];
    entry.set_user_count(entry.user_count() + added.user_count());
    entry.set_training_count(entry.training_count() + added.training_count());
    entry.set_newest_user_count(entry.newest_user_count() + added.newest_user_count());
    entry.set_overlapping_pair_count(entry.overlapping_pair_count() +
                                     added.overlapping_pair_count());
    entry.set_holdout_candidate_count(entry.holdout_candidate_count() +
                                      added.holdout_candidate_count());
    AddHeldOutCounts(ToHeldOutCounts(added.held_out()), *entry.mutable_held_out());
    CheckGroupLimits(sum.groups().size(), name);
  }
}

std::vector<GroupCounts> SummarizeGroups(const Totals& totals) {
  std::vector<GroupCounts> groups;
  uint64_t user_count = 0;
  for (const auto& [name, entry] : totals.groups()) {
    groups.push_back({name,
                      entry.user_count(),
                      entry.training_count(),
                      entry.newest_user_count(),
                      {.repeated_pair_count = entry.overlapping_pair_count()}});
    user_count += entry.user_count();
  }
  if (!groups.empty() && user_count == 0) RefuseGroupsWithoutUsers();
  std::ranges::sort(groups, {}, &GroupCounts::name);
  return groups;
}

void CountHeldOutPairs(const StripeGroups& stripe, const StripeContext& context, Totals& totals) {
  const ObjectiveDefinition& objective = GetDefinition(context.objective);
  const ItemPositions& items = context.items;
  const std::vector<GroupCounts>& groups = context.summary.groups;
  std::vector<HeldOutCounts> sums(groups.size() + 1);
  for (const RatingGroup& users : stripe) {
    for (const uint32_t user : users.active_users) {
      HeldOutCounts& counts = sums[users.traits[user].group];
      const uint64_t earlier_known_count = counts.known_pair_count;
      for (const ItemValue pair : users.validation.GetRatings(user)) {
        if (!objective.IsEvaluatedValue(pair.value)) continue;
        const bool is_known = !users.training.GetRatings(user).empty() &&
                              items.positions[pair.item] >> items.index_bits < items.column_count &&
                              !context.is_new_item[pair.item];
        ++(is_known ? counts.known_pair_count : counts.unknown_pair_count);
      }
      counts.user_count += counts.known_pair_count > earlier_known_count ? 1 : 0;
    }
  }
  AddHeldOutCounts(sums.back(), *totals.mutable_ungrouped_held_out());
  for (size_t index = 0; index < groups.size(); ++index)
    AddHeldOutCounts(sums[index],
                     *(*totals.mutable_groups())[groups[index].name].mutable_held_out());
}

void SummarizeHeldOutPairs(const Totals& totals, uint64_t held_out_count, DatasetSummary& summary) {
  HeldOutTotals sum = totals.ungrouped_held_out();
  for (GroupCounts& group : summary.groups) {
    const auto entry = totals.groups().find(group.name);
    RequireValid(entry != totals.groups().end(), kIngestSubject, "group");
    const uint64_t repeated_count = group.held_out.repeated_pair_count;
    group.held_out = ToHeldOutCounts(entry->second.held_out());
    group.held_out.repeated_pair_count = repeated_count;
    AddHeldOutCounts(group.held_out, sum);
  }
  // The users without a row are in no stripe.
  sum.set_unknown_pair_count(held_out_count - std::min(held_out_count, sum.known_pair_count()));
  summary.held_out = ToHeldOutCounts(sum);
  summary.held_out.repeated_pair_count = summary.overlapping_validation_pair_count;
}

GroupIndex GroupIndexer::FindIndex(uint32_t name_item) {
  if (name_item == UserTraits::kNoGroup) return static_cast<GroupIndex>(groups_.size());
  const auto [entry, is_new] = indices_.try_emplace(name_item);
  if (is_new) {
    const auto group =
        std::ranges::find(groups_, item_table_.GetId(name_item).ToText(), &GroupCounts::name);
    RequireValid(group != groups_.end(), kIngestSubject, "group");
    entry->second = static_cast<GroupIndex>(group - groups_.begin());
  }
  return entry->second;
}

}  // namespace dsgd::shuffle
