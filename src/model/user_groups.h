// The groups of --user-groups, such as countries. They change what is reported and checked, and
// the model only by enlarging a sampled holdout (journal/design/user-groups.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/json.h"

namespace dsgd {

// A group's position among all groups, by ascending name. Users without a group have the number of
// groups as their index.
using GroupIndex = uint16_t;

// Both bound the size of a job's status, which every pass rewrites in etcd.
inline constexpr size_t kMaxGroupCount = 256;
inline constexpr size_t kMaxGroupNameBytes = 64;

inline constexpr const char* kNoUserGroupsError =
    "--group-items needs the users' groups, but the version's job had no --user-groups";

// How the items of the held-out pairs differ from those of the training pairs. Items are weighted
// by their held-out or predicted pairs, up to a thousandth of all, so that a few hits count little.
// Their counts are effective sample sizes.
struct ItemTurnover {
  void AddCounts(const ItemTurnover& other);

  uint64_t active_count = 0;    // They have a held-out pair.
  uint64_t new_count = 0;       // Those of them without a training pair.
  uint64_t surged_count = 0;    // The new ones, and those with 4 times the predicted pairs.
  uint64_t popular_count = 0;   // Their training pairs predict 3 held-out pairs.
  uint64_t vanished_count = 0;  // Those of them without a held-out pair.
  // The pairs of the new items beyond their weights, less those of the vanished items.
  uint64_t release_pair_count = 0;
  uint64_t top_pair_count = 0;  // The known pairs of the 20 items that have the most.
  uint64_t hit_count = 0;       // The surged items that have 1% of the pairs each, and at least 3.
};

// The held-out pairs of all users or of a group, before a sampled holdout reduces them.
struct HeldOutCounts {
  uint64_t known_pair_count = 0;  // Their users and items have a training pair.
  uint64_t unknown_pair_count = 0;
  uint64_t user_count = 0;           // With a known pair.
  uint64_t repeated_pair_count = 0;  // They are training pairs too, and in neither count above.
  ItemTurnover items;                // Only with a validation time.
};

void to_json(Json& json, const HeldOutCounts& counts);
void from_json(const Json& json, HeldOutCounts& counts);

struct GroupCounts {
  std::string name;
  uint64_t user_count = 0;
  uint64_t training_count = 0;
  uint64_t newest_user_count = 0;  // The users with a row from PairRules::newest_since on.
  HeldOutCounts held_out;          // Of the users that have a row in the model.
};

void to_json(Json& json, const GroupCounts& counts);
void from_json(const Json& json, GroupCounts& counts);

// Returns how many users of each group are ranked, if it has that many with validation pairs.
// `uniform_user_count` limits the sample of all users, to which the groups add at most twice that.
uint32_t GetGroupSampleSize(uint64_t uniform_user_count, size_t group_count);

// These throw kInvalidInput for a table that exceeds a limit above or breaks a rule.
void CheckGroupLimits(size_t group_count, std::string_view name);
[[noreturn]] void RefuseUserInTwoGroups(std::string_view user, std::string_view first_group,
                                        std::string_view second_group);
[[noreturn]] void RefuseGroupsWithoutUsers();

}  // namespace dsgd
