// The complete, merged ratings of a set of users.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/id.h"
#include "ingest/shuffle/excluded_users.h"
#include "ingest/shuffle/plain_pairs.h"
#include "ingest/shuffle/rating_log.h"
#include "ingest/shuffle/row_decay.h"
#include "ingest/shuffle/shared_id_table.h"
#include "io/input_source.h"
#include "model/options.h"

namespace dsgd::shuffle {

// Ratings by user. Within a user, only UserTraits says anything about their order.
class UserRatings {
 public:
  // Returns the ratings to fill in. Users are added in ascending order, and may be skipped.
  std::span<ItemValue> AddUser(uint32_t user, size_t rating_count) {
    if (rating_count == 0) return {};
    ratings_.resize(user);
    return ratings_.emplace_back(entries_.Allocate(rating_count));
  }

  std::span<ItemValue> GetRatings(uint32_t user) {
    return user < ratings_.size() ? ratings_[user] : std::span<ItemValue>();
  }
  std::span<const ItemValue> GetRatings(uint32_t user) const {
    return user < ratings_.size() ? ratings_[user] : std::span<ItemValue>();
  }
  size_t GetRatingCount() const { return entries_.size() - removed_count_; }

  // Returns the ratings of `users`, by their position in it. Changes to either object's ratings of
  // those users may affect the other.
  UserRatings SelectUsers(std::span<const uint32_t> users) {
    size_t rating_count = 0;
    for (const uint32_t user : users) rating_count += GetRatings(user).size();
    UserRatings result;
    if (rating_count == 0) return result;
    // Shared storage lasts as long as either object, which a small part does not justify.
    if (rating_count < entries_.size() / 8) {
      for (uint32_t index = 0; index < users.size(); ++index) {
        const std::span<const ItemValue> ratings = GetRatings(users[index]);
        std::ranges::copy(ratings, result.AddUser(index, ratings.size()).begin());
      }
      return result;
    }
    result.ratings_.reserve(users.size());
    for (const uint32_t user : users) result.ratings_.push_back(GetRatings(user));
    result.entries_ = entries_.Share();
    result.removed_count_ = entries_.size() - rating_count;
    return result;
  }

  template <typename Predicate>
  void RemoveRatingsIf(uint32_t user, Predicate should_remove) {
    RemoveLastRatings(user, std::ranges::remove_if(GetRatings(user), should_remove).size());
  }
  void RemoveLastRatings(uint32_t user, size_t count) {
    if (count == 0) return;
    ratings_[user] = ratings_[user].first(ratings_[user].size() - count);
    removed_count_ += count;
  }

 private:
  std::vector<std::span<ItemValue>> ratings_;
  ChunkList entries_;
  size_t removed_count_ = 0;
};

struct UserTraits {
  static constexpr uint32_t kNoGroup = UINT32_MAX;

  uint32_t group = kNoGroup;  // The index of the group's name in the dictionary of items.
  // The user's first training ratings are the recent ones (model/recent_popularity.h).
  uint32_t recent_count : 31 = 0;
  uint32_t has_newest_row : 1 = 0;  // See PairRules::newest_since. A move clears it.
  uint32_t latest_count = 0;        // The first of the recent ratings are those of kLatestRow.
};

struct RatingGroup {
  IdColumn users;
  std::vector<UserTraits> traits;  // Like `users`.
  UserRatings training;
  UserRatings validation;  // With those that fail IsEvaluatedValue, and the neutral pairs as 0.
  // With GroupRules::is_refit: the pairs whose values the held-out rows change, with their values
  // over all rows, and those of them that are not in `training`.
  UserRatings refit;
  UserRatings added;
  UserRatings compared;  // See holdout_sample.h.
  // Distinct pairs of the training inputs, held-out ones included.
  uint64_t input_pair_count = 0;
  uint64_t evaluated_pair_count = 0;  // The pairs of `validation` that pass IsEvaluatedValue.
  // Pairs of the validation inputs that are also training pairs. `validation` omits them.
  uint64_t overlapping_validation_pair_count = 0;
  std::map<uint32_t, uint64_t> overlapping_pair_counts;  // The same by UserTraits::group.
  uint64_t excluded_user_count = 0;                      // They are in `users`, without any rating.
  // The users that have a training or added rating and have not moved to another group.
  std::vector<uint32_t> active_users;

  // Returns the number of the user's pairs in the final model.
  size_t CountUserPairs(uint32_t user) const {
    return training.GetRatings(user).size() + added.GetRatings(user).size();
  }

  // Calls `should_remove` once for each pair, in order.
  void RemoveTrainingPairsIf(uint32_t user, const auto& should_remove) {
    const std::span<ItemValue> pairs = training.GetRatings(user);
    UserTraits& own = traits[user];
    size_t kept_count = 0;
    for (const ItemValue pair : pairs) {
      if (should_remove(pair)) [[unlikely]] {
        own.recent_count -= kept_count < own.recent_count ? 1 : 0;
        own.latest_count -= kept_count < own.latest_count ? 1 : 0;
      } else {
        pairs[kept_count++] = pair;
      }
    }
    training.RemoveLastRatings(user, pairs.size() - kept_count);
  }
};

// The users of one stripe.
using StripeGroups = std::vector<RatingGroup>;

// The defaults leave the ratings of moved users unchanged.
struct GroupRules : PairRules {
  std::optional<EraScales> era_scales;  // Set if there is a half-life.
  bool has_rating_weights = false;      // As in DatasetSummary.
  bool is_refit = false;
  const ExcludedUsers* excluded_users = nullptr;  // With `list_users`, that applies them.
};

// Gives each pair its final value and role. Neither changes for ratings that come from another
// group. A held-out pair that is also in a validation input takes its value from there. Validation
// pairs that are also training pairs are dropped.
// Throws kInvalidInput if a merged value is not finite, or a user is in two groups.
RatingGroup BuildRatingGroup(IdColumn users, const SortedRows& rows, const SharedIdTable& items,
                             Objective objective, const GroupRules& rules);

// The same for the users that `list_users` passes to its argument, each once and with all its rows.
// If `plain_pairs` is set, it has some of the user's pairs, and `rows` are grouped by item.
using UserConsumer = std::function<void(const IdView& user, std::span<const LoggedRow> rows,
                                        const std::optional<PlainPairs>& plain_pairs)>;
RatingGroup BuildRatingGroup(const SharedIdTable& items, Objective objective,
                             const GroupRules& rules,
                             const std::function<void(const UserConsumer&)>& list_users);

}  // namespace dsgd::shuffle
