#include "ingest/shuffle/group_counts.h"

#include <algorithm>

#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

using proto::ingest::Totals;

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
  }
}

void MergeGroupCounts(const Totals& totals, Totals& sum) {
  sum.set_ungrouped_user_count(sum.ungrouped_user_count() + totals.ungrouped_user_count());
  for (const auto& [name, added] : totals.groups()) {
    proto::ingest::GroupTotals& entry = (*sum.mutable_groups())[name];
    entry.set_user_count(entry.user_count() + added.user_count());
    entry.set_training_count(entry.training_count() + added.training_count());
    entry.set_newest_user_count(entry.newest_user_count() + added.newest_user_count());
    entry.set_holdout_candidate_count(entry.holdout_candidate_count() +
                                      added.holdout_candidate_count());
    CheckGroupLimits(sum.groups().size(), name);
  }
}

std::vector<GroupCounts> SummarizeGroups(const Totals& totals) {
  std::vector<GroupCounts> groups;
  uint64_t user_count = 0;
  for (const auto& [name, entry] : totals.groups()) {
    groups.push_back({name, entry.user_count(), entry.training_count(), entry.newest_user_count()});
    user_count += entry.user_count();
  }
  if (!groups.empty() && user_count == 0) RefuseGroupsWithoutUsers();
  std::ranges::sort(groups, {}, &GroupCounts::name);
  return groups;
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
