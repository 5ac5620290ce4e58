#include "ingest/shuffle/stripe_builder.h"

#include <algorithm>
#include <cfloat>
#include <span>
#include <utility>

#include "ingest/shuffle/id_table.h"
#include "model/blocks/block_packer.h"
#include "model/blocks/weighted_value.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

struct GroupUser {
  uint32_t group;
  uint32_t user;
};

// Returns the stripe's users by index, and sets its user table.
std::vector<GroupUser> IndexUsers(const StripeGroups& groups, uint64_t hash_key,
                                  StripeData& stripe) {
  IdColumn ids;
  std::vector<GroupUser> users;
  for (uint32_t group = 0; group < groups.size(); ++group) {
    for (const uint32_t user : groups[group].active_users) {
      ids.Append(groups[group].users[user]);
      users.push_back({group, user});
    }
  }
  CheckStripeUserCount(users.size());
  IdColumn sorted_ids;
  std::vector<GroupUser> sorted_users;
  std::vector<uint64_t> rating_counts;
  rating_counts.reserve(users.size());
  for (const uint32_t index : SortIds(ids, hash_key)) {
    const auto [group, user] = sorted_users.emplace_back(users[index]);
    sorted_ids.Append(ids[index]);
    rating_counts.push_back(groups[group].training.GetRatings(user).size());
    stripe.training_count += rating_counts.back();
  }
  stripe.user_ids = sorted_ids.Encode();
  stripe.user_rating_counts = Buffer::FromVector(std::move(rating_counts));
  return sorted_users;
}

// Sorts the `role` ratings of `users`, and limits their values to [min_value, max_value].
SortedBlocks BuildBlocks(StripeGroups& groups, const std::vector<GroupUser>& users,
                         UserRatings RatingGroup::* role, float min_value, float max_value,
                         const StripeContext& context) {
  std::vector<std::span<ItemValue>> ratings;
  ratings.reserve(users.size());
  uint64_t rating_count = 0;
  for (const auto [group, user] : users) {
    rating_count += ratings.emplace_back((groups[group].*role).GetRatings(user)).size();
  }
  if (rating_count == 0) return {};
  CheckStripeRatingCount(rating_count);
  const DatasetSummary& summary = context.summary;
  const bool is_trained = role != &RatingGroup::validation;
  const bool has_weights = summary.has_rating_weights && is_trained;
  const auto convert_values = [&](std::span<float> values) {
    const auto clip_value = [=](float value) {
      return std::min(std::max(value, min_value), max_value);
    };
    if (has_weights) {
      for (float& value : values)
        value = AttachRatingWeight(clip_value(RemoveRatingWeight(value)), GetRatingWeight(value));
      return;
    }
    GetDefinition(context.objective).ToStoredValues(values);
    for (float& value : values) value = clip_value(value);
  };
  // Rounding would erase the weights.
  const float spacing =
      is_trained && !has_weights
          ? GetValueSpacing(summary.value_stddev, GetTraits(context.objective).value_fraction_bits)
          : 0;
  SortedBlocks result =
      SortBlocks(ratings, context.items, convert_values,
                 {spacing, GetTraits(context.objective).has_logarithmic_values}, context.executor);
  for (RatingGroup& group : groups) group.*role = {};
  return result;
}

// Returns StripeData::untrained.
BlockTable BuildUntrainedBlocks(const StripeGroups& groups, const std::vector<GroupUser>& users,
                                const StripeContext& context) {
  StripeGroups untrained(groups.size());
  std::vector<uint32_t> items;
  for (size_t group = 0; group < groups.size(); ++group) {
    for (const uint32_t user : groups[group].active_users) {
      items.clear();
      for (const UserRatings* pairs : {&groups[group].added, &groups[group].validation}) {
        for (const ItemValue pair : pairs->GetRatings(user)) items.push_back(pair.item);
      }
      std::ranges::sort(items);
      items.erase(std::ranges::unique(items).begin(), items.end());
      std::ranges::transform(items, untrained[group].validation.AddUser(user, items.size()).begin(),
                             [](uint32_t item) { return ItemValue{item, 0}; });
    }
  }
  return BuildBlocks(untrained, users, &RatingGroup::validation, 0, 0, context).table;
}

void DropUnevaluatedPairs(StripeGroups& groups, const StripeContext& context) {
  const ObjectiveDefinition& objective = GetDefinition(context.objective);
  for (RatingGroup& group : groups) {
    for (const uint32_t user : group.active_users) {
      group.validation.RemoveRatingsIf(
          user, [&](ItemValue pair) { return !objective.IsEvaluatedValue(pair.value); });
    }
  }
}

// Clips the held-out values that are far outside the range of the training values, since one code
// would outweigh all other errors. Returns the number of such validation pairs.
uint64_t ClipHeldOutValues(StripeGroups& groups, const DatasetSummary& summary) {
  constexpr double kMaxRelativeDistance = 3;
  const double max_distance =
      kMaxRelativeDistance * (double{summary.max_value} - summary.min_value);
  if (max_distance == 0) return 0;
  const auto clip_values = [&](std::span<ItemValue> pairs, bool has_weights) {
    uint64_t count = 0;
    for (ItemValue& pair : pairs) {
      const float value = has_weights ? RemoveRatingWeight(pair.value) : pair.value;
      const float clipped = std::clamp(value, summary.min_value, summary.max_value);
      if (std::abs(double{value} - clipped) <= max_distance) continue;
      pair.value = has_weights ? AttachRatingWeight(clipped, GetRatingWeight(pair.value)) : clipped;
      ++count;
    }
    return count;
  };
  uint64_t clipped_count = 0;
  for (RatingGroup& group : groups) {
    for (const uint32_t user : group.active_users) {
      clipped_count += clip_values(group.validation.GetRatings(user), /*has_weights=*/false);
      clip_values(group.refit.GetRatings(user), summary.has_rating_weights);
    }
  }
  return clipped_count;
}

// Sets the refit fields of `stripe`, and drops the validation ratings of the rows that only a refit
// trains.
void BuildRefitBlocks(StripeGroups& groups, const std::vector<GroupUser>& users,
                      const StripeContext& context, StripeData& stripe) {
  const auto training_counts = stripe.user_rating_counts.AsSpan<uint64_t>();
  std::vector<uint64_t> counts(training_counts.begin(), training_counts.end());
  for (size_t index = 0; index < users.size(); ++index) {
    const auto [group, user] = users[index];
    groups[group].validation.RemoveRatingsIf(user, [&](ItemValue rating) {
      return training_counts[index] == 0 || context.is_new_item[rating.item];
    });
    counts[index] += groups[group].added.GetRatings(user).size();
  }
  stripe.refit_user_rating_counts = Buffer::FromVector(std::move(counts));
  stripe.refit = BuildBlocks(groups, users, &RatingGroup::refit, -FLT_MAX, FLT_MAX, context).table;
}

// Sets the fields of `stripe` that a sampled holdout has for its users.
void BuildHoldoutBlocks(StripeGroups& groups, const std::vector<GroupUser>& users,
                        const StripeContext& context, StripeData& stripe) {
  std::vector<GroupUser> held_out_users;
  std::vector<uint32_t> indices;
  std::vector<uint64_t> counts;
  for (uint32_t index = 0; index < users.size(); ++index) {
    const size_t count = groups[users[index].group].refit.GetRatings(users[index].user).size();
    if (count == 0) continue;
    held_out_users.push_back(users[index]);
    indices.push_back(index);
    counts.push_back(count);
  }
  stripe.held_out_users = Buffer::FromVector(std::move(indices));
  stripe.refit_user_rating_counts = Buffer::FromVector(std::move(counts));
  stripe.refit =
      BuildBlocks(groups, held_out_users, &RatingGroup::refit, -FLT_MAX, FLT_MAX, context).table;
  stripe.compared = BuildBlocks(groups, users, &RatingGroup::compared, 0, 0, context).table;
}

}  // namespace

void CheckStripeUserCount(uint64_t user_count) {
  if (user_count > BlockEntry::kJumpUser) {
    throw Error(ErrorCode::kInvalidArgument,
                "a stripe has {} users, but the limit is {}; increase grid_size", user_count,
                BlockEntry::kJumpUser);
  }
}

BuiltStripe BuildStripe(uint32_t stripe, StripeGroups groups, const StripeContext& context) {
  BuiltStripe result = {.data = {.index = stripe}};
  const DatasetSummary& summary = context.summary;
  const auto users = IndexUsers(groups, context.user_hash_key, result.data);
  if (!summary.groups.empty()) {
    std::vector<GroupIndex> user_groups;
    user_groups.reserve(users.size());
    for (const auto [group, user] : users) user_groups.push_back(groups[group].traits[user].group);
    result.data.user_groups = Buffer::FromVector(std::move(user_groups));
  }
  // The summary's range lacks the later rows, which a sampled holdout trains.
  const bool has_holdout = summary.holdout_user_fraction > 0;
  SortedBlocks blocks =
      BuildBlocks(groups, users, &RatingGroup::training, has_holdout ? -FLT_MAX : summary.min_value,
                  has_holdout ? FLT_MAX : summary.max_value, context);
  result.data.training = blocks.table;
  result.statistics.set_training_count(blocks.rating_count);
  result.statistics.set_largest_block_ratings(blocks.largest_block_ratings);
  if (context.keeps_known_items)
    result.data.untrained = BuildUntrainedBlocks(groups, users, context);
  DropUnevaluatedPairs(groups, context);
  if (context.clips_outliers)
    result.statistics.set_clipped_validation_count(ClipHeldOutValues(groups, summary));
  if (context.is_refit) BuildRefitBlocks(groups, users, context, result.data);
  if (has_holdout) BuildHoldoutBlocks(groups, users, context, result.data);
  blocks = BuildBlocks(groups, users, &RatingGroup::validation, -FLT_MAX, FLT_MAX, context);
  result.data.validation = blocks.table;
  result.statistics.set_validation_count(blocks.rating_count);
  result.statistics.set_stripe(stripe);
  return result;
}

}  // namespace dsgd::shuffle
