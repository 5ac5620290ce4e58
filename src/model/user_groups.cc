#include "model/user_groups.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace dsgd {
namespace {

// In their stored order. An array keeps the status of a job with many groups small.
constexpr uint64_t ItemTurnover::* kTurnoverFields[] = {
    &ItemTurnover::active_count,   &ItemTurnover::new_count,      &ItemTurnover::surged_count,
    &ItemTurnover::popular_count,  &ItemTurnover::vanished_count, &ItemTurnover::release_pair_count,
    &ItemTurnover::top_pair_count, &ItemTurnover::hit_count};

}  // namespace

void ItemTurnover::AddCounts(const ItemTurnover& other) {
  for (const auto field : kTurnoverFields) this->*field += other.*field;
}

void to_json(Json& json, const HeldOutCounts& counts) {
  json = {{"known_pair_count", counts.known_pair_count},
          {"unknown_pair_count", counts.unknown_pair_count},
          {"user_count", counts.user_count}};
  if (counts.repeated_pair_count > 0) json["repeated_pair_count"] = counts.repeated_pair_count;
  if (counts.items.active_count == 0) return;
  for (const auto field : kTurnoverFields) json["item_turnover"].push_back(counts.items.*field);
}

void from_json(const Json& json, HeldOutCounts& counts) {
  counts = {json.at("known_pair_count"), json.at("unknown_pair_count"), json.at("user_count"),
            json.value("repeated_pair_count", uint64_t{0})};
  if (!json.contains("item_turnover")) return;
  for (size_t index = 0; const auto field : kTurnoverFields)
    counts.items.*field = json.at("item_turnover").at(index++);
}

void to_json(Json& json, const GroupCounts& counts) {
  json = {{"name", counts.name},
          {"user_count", counts.user_count},
          {"training_count", counts.training_count},
          {"newest_user_count", counts.newest_user_count},
          {"held_out", counts.held_out}};
}

void from_json(const Json& json, GroupCounts& counts) {
  counts = {json.at("name"), json.at("user_count"), json.at("training_count"),
            json.at("newest_user_count"), json.value("held_out", HeldOutCounts())};
}

uint32_t GetGroupSampleSize(uint64_t uniform_user_count, size_t group_count) {
  // On this many users, the standard error of an NDCG@10 of 0.1 is about 4% of it.
  constexpr uint64_t kMaxUserCount = 2048;
  if (group_count == 0) return 0;
  return static_cast<uint32_t>(
      std::min(kMaxUserCount, 2 * std::min(uniform_user_count, UINT64_MAX / 2) / group_count));
}

void CheckGroupLimits(size_t group_count, std::string_view name) {
  if (group_count > kMaxGroupCount) {
    throw Error(ErrorCode::kInvalidInput,
                "--user-groups has more than {} groups; merge the smallest ones", kMaxGroupCount);
  }
  if (name.size() > kMaxGroupNameBytes) {
    throw Error(ErrorCode::kInvalidInput,
                "--user-groups has the group {:?}, but a name may have at most {} bytes", name,
                kMaxGroupNameBytes);
  }
}

void RefuseUserInTwoGroups(std::string_view user, std::string_view first_group,
                           std::string_view second_group) {
  throw Error(ErrorCode::kInvalidInput,
              "--user-groups has user {:?} in two groups, {:?} and {:?}; a user may have only one",
              user, std::min(first_group, second_group), std::max(first_group, second_group));
}

void RefuseGroupsWithoutUsers() {
  throw Error(ErrorCode::kInvalidInput,
              "no user of --user-groups is among the trained users; check its column user_id");
}

}  // namespace dsgd
