// Counts the users of each group of --user-groups, and numbers the groups.
//
// A row of that table travels to its user's stripe like a rating, whose item is the group's name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "ingest/shuffle/stripe_builder.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// Both throw as CheckGroupLimits. The first sets totals.groups and totals.ungrouped_user_count.
void CountGroupUsers(const RatingGroup& users, const SharedIdTable& item_table,
                     proto::ingest::Totals& totals);
void MergeGroupCounts(const proto::ingest::Totals& totals, proto::ingest::Totals& sum);

// Returns DatasetSummary::groups. Throws kInvalidInput if there are groups, but all are empty.
std::vector<GroupCounts> SummarizeGroups(const proto::ingest::Totals& totals);

// Sets the HeldOutTotals of `totals`. Each UserTraits::group must be a GroupIndex.
void CountHeldOutPairs(const StripeGroups& stripe, const StripeContext& context,
                       proto::ingest::Totals& totals);
// Sets the HeldOutCounts of `summary`, whose input has `held_out_count` held-out pairs.
void SummarizeHeldOutPairs(const proto::ingest::Totals& totals, uint64_t held_out_count,
                           DatasetSummary& summary);

// Maps UserTraits::group to a GroupIndex. It borrows its arguments, and is not thread-safe.
class GroupIndexer {
 public:
  GroupIndexer(std::span<const GroupCounts> groups, const SharedIdTable& item_table)
      : groups_(groups), item_table_(item_table) {}

  GroupIndex FindIndex(uint32_t name_item);

 private:
  std::span<const GroupCounts> groups_;
  const SharedIdTable& item_table_;
  absl::flat_hash_map<uint32_t, GroupIndex> indices_;
};

}  // namespace dsgd::shuffle
