#include "ingest/shuffle/rating_group.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "base/error.h"
#include "ingest/shuffle/pair_merger.h"
#include "ingest/shuffle/plain_pairs.h"
#include "ingest/shuffle/rating_weights.h"
#include "model/objectives/objective.h"
#include "model/user_groups.h"

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kUsersPerReservation = 1 << 15;

// The series of one pair in one role, training or validation.
struct RoleSums {
  bool has_rows = false;
  double value = 0;
  double rating = 0;  // Of kRatingSeries.
  double weight = 0;
  ValueKind age = kLatestRow;
};

struct PairRoles {
  RoleSums input;
  RoleSums validation;
  RoleSums moved_refit;
  RoleSums neutral;
};

class GroupBuilder {
 public:
  GroupBuilder(const SharedIdTable& items, Objective objective, const GroupRules& rules,
               RatingGroup& group)
      : items_(items),
        objective_(GetDefinition(objective)),
        rules_(rules),
        group_(group),
        sums_values_(GetTraits(objective).repeated_pairs == RepeatedPairs::kSum),
        merger_(objective) {}

  void AddUser(uint32_t user, std::span<const LoggedRow> rows,
               const std::optional<PlainPairs>& plain_pairs = std::nullopt) {
    if ((user + 1) % kUsersPerReservation == 0) ReserveGrowth(user);
    user_ = user;
    const uint64_t earlier_overlap_count = group_.overlapping_validation_pair_count;
    rows = ReadTraits(rows);
    const size_t max_pair_count = rows.size() + (plain_pairs ? plain_pairs->pairs.size() : 0);
    if (training_.size() < max_pair_count) training_.resize(max_pair_count);
    training_end_ = training_.data();
    validation_.clear();
    decays_.clear();
    refit_.clear();
    added_.clear();
    refit_decays_.clear();
    has_refit_rows_ = rules_.is_refit && std::ranges::any_of(rows, [](const LoggedRow& row) {
                        return IsHeldOut(row.item) || (row.value_kind & kValidationSeries) != 0;
                      });
    if (!plain_pairs && !has_refit_rows_ && merger_.AreDistinctTrainingRows(rows)) {
      for (const LoggedRow& row : rows) AddInputPair(row.item, row.value, row.value_kind);
      group_.input_pair_count += rows.size();
    } else {
      PlainPairSummer::Result summed = {plain_pairs.value_or(PlainPairs()), rows};
      if (sums_values_ && !plain_pairs) summed = plain_summer_.SumRows(rows);
      std::span<const PairSum> sums =
          plain_pairs ? merger_.SumGroupedRows(rows) : merger_.SumRows(summed.other_rows);
      if (rules_.era_scales) {
        user_scale_ = rules_.has_rating_weights ? rules_.era_scales->ComputeRelativeScale(sums)
                                                : rules_.era_scales->ComputeUserScale(sums);
        training_scale_ = ComputeTrainingScale(sums);
      }
      while (!sums.empty()) {
        size_t count = 1;
        while (count < sums.size() && sums[count].item == sums[0].item) ++count;
        AddPair(sums.first(count));
        sums = sums.subspan(count);
      }
      AddPlainPairs(summed.plain.series, summed.plain.pairs);
    }
    if (const uint64_t count = group_.overlapping_validation_pair_count - earlier_overlap_count)
      group_.overlapping_pair_counts[group_.traits.back().group] += count;
    if (std::cmp_less(training_end_ - training_.data() + std::ssize(added_),
                      rules_.min_user_pairs)) {
      refit_.clear();
      added_.clear();
      training_end_ = training_.data();
      group_.traits.back().recent_count = group_.traits.back().latest_count = 0;
    }
    const std::span training(training_.data(), training_end_);
    if (rules_.has_rating_weights) {
      AttachUserWeights(training, decays_, rules_.era_scales->ComputeEndFactor(training_scale_));
      AttachUserWeights(refit_, refit_decays_, rules_.era_scales->ComputeEndFactor(user_scale_));
    }
    if (!training.empty() || !added_.empty()) group_.active_users.push_back(user);
    std::ranges::copy(training, group_.training.AddUser(user, training.size()).begin());
    std::ranges::copy(validation_, group_.validation.AddUser(user, validation_.size()).begin());
    std::ranges::copy(refit_, group_.refit.AddUser(user, refit_.size()).begin());
    std::ranges::copy(added_, group_.added.AddUser(user, added_.size()).begin());
  }

 private:
  static bool IsHeldOut(uint32_t logged_item) { return logged_item % 2 != 0; }
  static bool IsHeldOutSum(const PairSum& sum) {
    return IsHeldOut(sum.item) || (sum.series & kValidationSeries) != 0;
  }

  // A vector by user exists twice while it grows.
  void ReserveGrowth(size_t user_count) {
    growth_reservation_.reset();
    growth_reservation_ = ReserveProcessMemory(
        std::max(user_count * sizeof(std::span<ItemValue>), group_.users.GetTextBytes()));
  }

  // Appends the user's traits, and returns the other rows.
  std::span<const LoggedRow> ReadTraits(std::span<const LoggedRow> rows) {
    UserTraits& traits = group_.traits.emplace_back();
    const auto is_trait = [](const LoggedRow& row) {
      const ValueKind series = row.value_kind & ~kTermMask;
      return series == kGroupSeries || series == kNewestSeries;
    };
    if (std::ranges::none_of(rows, is_trait)) return rows;
    pair_rows_.clear();
    for (const LoggedRow& row : rows) {
      if (!is_trait(row)) {
        pair_rows_.push_back(row);
      } else if ((row.value_kind & kNewestSeries) != 0) {
        traits.has_newest_row = 1;
      } else if (const uint32_t previous = std::exchange(traits.group, row.item / 2);
                 previous != UserTraits::kNoGroup && previous != traits.group) {
        RefuseUserInTwoGroups(group_.users[user_].ToText(), items_.GetId(previous).ToText(),
                              items_.GetId(traits.group).ToText());
      }
    }
    return pair_rows_;
  }

  // Held-out rows must not lift a user above the floor of the decay before they are trained,
  // nor make the weights of much older ratings underflow.
  EraScales::UserScale ComputeTrainingScale(std::span<const PairSum> sums) {
    if (!has_refit_rows_) return user_scale_;
    return rules_.has_rating_weights ? rules_.era_scales->ComputeRelativeScale(sums, IsHeldOutSum)
                                     : rules_.era_scales->ComputeUserScale(sums, IsHeldOutSum);
  }

  void AddInputPair(uint32_t logged_item, float value, ValueKind age) {
    if (IsHeldOut(logged_item)) [[unlikely]] {
      return AddValidationPair(logged_item, value);
    }
    *training_end_++ = {logged_item / 2, value};
    if (age == kWholeRow) return;
    UserTraits& traits = group_.traits.back();
    ItemValue& recent_pair = training_[traits.recent_count++];
    std::swap(recent_pair, training_end_[-1]);
    if (age == kLatestRow) std::swap(recent_pair, training_[traits.latest_count++]);
  }

  void AddValidationPair(uint32_t logged_item, float value) {
    validation_.push_back({logged_item / 2, value});
    group_.evaluated_pair_count += objective_.IsEvaluatedValue(value) ? 1 : 0;
  }

  PairRoles SumRoles(std::span<const PairSum> sums, const EraScales::UserScale& pair_scale) const {
    PairRoles roles;
    for (const PairSum& sum : sums) {
      RoleSums& role = sum.series == kRefitSeries              ? roles.moved_refit
                       : sum.series == kNeutralSeries          ? roles.neutral
                       : (sum.series & kValidationSeries) != 0 ? roles.validation
                                                               : roles.input;
      const double scale = ComputeScale(sum.series, pair_scale);
      role.has_rows = true;
      role.age &= sum.age;
      ((sum.series & kRatingSeries) != 0 ? role.rating : role.value) +=
          sum.value.GetValue() * scale;
      role.weight += sum.weight.GetValue() * scale;
    }
    return roles;
  }

  // `sums` are all series of one pair, in ascending order.
  void AddPair(std::span<const PairSum> sums) {
    const uint32_t item = sums[0].item;
    // At the user's scale, both terms of a very old pair's mean would underflow.
    const EraScales::UserScale pair_scale =
        rules_.has_rating_weights ? rules_.era_scales->ComputeRelativeScale(sums) : user_scale_;
    auto [input, validation, moved_refit, neutral] = SumRoles(sums, pair_scale);
    if (moved_refit.has_rows) AddRefitPair(item, moved_refit, input.has_rows);
    if (!input.has_rows && !validation.has_rows) {
      if (neutral.has_rows) AddValidationPair(item, 0);
      return;
    }
    const bool is_rescaled = training_scale_ != user_scale_;
    // The weights of a user's ratings are relative to each other, so they all change.
    if (has_refit_rows_ &&
        (validation.has_rows || IsHeldOut(item) || rules_.has_rating_weights || is_rescaled)) {
      AddRefitPair(item,
                   {true, input.value + validation.value, input.rating + validation.rating,
                    input.weight + validation.weight},
                   input.has_rows);
      if (rules_.has_rating_weights)
        refit_decays_.push_back(SumDecays(sums, /*excluded_series=*/0, user_scale_));
    }
    group_.input_pair_count += input.has_rows ? 1 : 0;
    if (validation.has_rows && (!input.has_rows || IsHeldOut(item))) {
      // The user's scale bounds the whole pair, but not a part that the other rows cancel.
      if (input.has_rows && rules_.era_scales)
        validation = SumRoles(sums, rules_.era_scales->ComputeRelativeScale(sums)).validation;
      const float value = MergeSums(item, validation);
      // An entry with the value 0 is not evaluated, but keeps the item out of the user's top-k.
      if (neutral.has_rows && value != 0) AddValidationPair(item, 0);
      return AddValidationPair(item, value);
    }
    if (rules_.has_rating_weights) {
      if (validation.has_rows)
        input = SumRoles(sums, rules_.era_scales->ComputeRelativeScale(sums, IsHeldOutSum)).input;
    } else if (is_rescaled && !IsHeldOut(item)) {
      input = SumRoles(sums, training_scale_).input;
    }
    AddInputPair(item, MergeSums(item, input), sums_values_ ? input.age : ValueKind{kWholeRow});
    group_.overlapping_validation_pair_count += validation.has_rows ? 1 : 0;
    if (rules_.has_rating_weights && !IsHeldOut(item))
      decays_.push_back(SumDecays(sums, kValidationSeries, training_scale_));
  }

  // It gives the result of AddPair for each.
  void AddPlainPairs(ValueKind series, std::span<const PlainPair> pairs) {
    if (pairs.empty()) return;
    if (training_scale_ != user_scale_) {
      const double scale = ComputeScale(series, user_scale_);
      for (const PlainPair& pair : pairs)
        AddRefitPair(pair.item, {true, 0 + pair.sum * scale}, /*has_input_rows=*/true);
    }
    const double scale = ComputeScale(series, training_scale_);
    ItemValue* const training = training_.data();
    ItemValue* end = training_end_;
    uint32_t recent_count = group_.traits.back().recent_count;
    for (const PlainPair& pair : pairs) {
      // A recent pair takes the place of the first older one, without a branch.
      const int is_recent = ~pair.inverted_age & kRecentRow;
      ItemValue* const target = end - ((end - training - recent_count) & -is_recent);
      *end++ = *target;
      *target = {pair.item / 2, static_cast<float>(0 + pair.sum * scale)};
      recent_count += is_recent;
      if (pair.inverted_age == 0) [[unlikely]] {
        std::swap(*target, training[group_.traits.back().latest_count++]);
      }
    }
    training_end_ = end;
    group_.traits.back().recent_count = recent_count;
    group_.input_pair_count += pairs.size();
  }

  void AddRefitPair(uint32_t logged_item, const RoleSums& sums, bool has_input_rows) {
    refit_.push_back({logged_item / 2, MergeSums(logged_item, sums)});
    if (!has_input_rows || IsHeldOut(logged_item)) added_.push_back(refit_.back());
  }

  double SumDecays(std::span<const PairSum> sums, ValueKind excluded_series,
                   const EraScales::UserScale& scale) const {
    double weight = 0;
    for (const PairSum& sum : sums) {
      if ((sum.series & excluded_series) != 0) continue;
      weight += sum.weight.GetValue() * ComputeScale(sum.series, scale);
    }
    return weight;
  }

  double ComputeScale(ValueKind series, const EraScales::UserScale& newest_era) const {
    return rules_.era_scales ? rules_.era_scales->ComputeScale(series, newest_era) : 1;
  }

  float MergeSums(uint32_t logged_item, const RoleSums& sums) const {
    const double value =
        objective_.MergeValues(CombinePlaysAndRatings(sums.value, sums.rating), sums.weight);
    if (!(std::abs(value) <= std::numeric_limits<float>::max())) {
      throw Error(ErrorCode::kInvalidInput,
                  "the values of user {:?} and item {:?} sum to {}, which is not a finite float32",
                  group_.users[user_].ToText(), items_.GetId(logged_item / 2).ToText(), value);
    }
    return static_cast<float>(value);
  }

  const SharedIdTable& items_;
  const ObjectiveDefinition& objective_;
  const GroupRules& rules_;
  RatingGroup& group_;
  const bool sums_values_;
  PairMerger merger_;
  PlainPairSummer plain_summer_;
  ReleaseHandle growth_reservation_;
  // The current user and its ratings.
  uint32_t user_ = 0;
  GuardedVector<LoggedRow> pair_rows_;
  EraScales::UserScale user_scale_;
  EraScales::UserScale training_scale_;  // For the pairs that are trained before a refit.
  GuardedVector<ItemValue> training_;
  ItemValue* training_end_ = nullptr;
  std::vector<double> decays_;  // Like training_, if the ratings have weights.
  std::vector<ItemValue> validation_;
  bool has_refit_rows_ = false;
  std::vector<ItemValue> refit_;
  std::vector<double> refit_decays_;
  std::vector<ItemValue> added_;
};

}  // namespace

RatingGroup BuildRatingGroup(IdColumn users, const SortedRows& rows, const SharedIdTable& items,
                             Objective objective, const GroupRules& rules) {
  RatingGroup group = {.users = std::move(users)};
  group.traits.reserve(rows.GetUserCount());
  GroupBuilder builder(items, objective, rules, group);
  for (uint32_t user = 0; user < rows.GetUserCount(); ++user) {
    const bool is_excluded =
        rules.excluded_users != nullptr && rules.excluded_users->Contains(group.users[user]);
    group.excluded_user_count += is_excluded ? 1 : 0;
    builder.AddUser(user, is_excluded ? std::span<const LoggedRow>() : rows.GetRows(user));
  }
  return group;
}

RatingGroup BuildRatingGroup(const SharedIdTable& items, Objective objective,
                             const GroupRules& rules,
                             const std::function<void(const UserConsumer&)>& list_users) {
  RatingGroup group;
  GroupBuilder builder(items, objective, rules, group);
  list_users([&](const IdView& user, std::span<const LoggedRow> rows,
                 const std::optional<PlainPairs>& plain_pairs) {
    CheckStripeRatingCount(rows.size());
    group.users.Append(user);
    builder.AddUser(group.users.size() - 1, rows, plain_pairs);
  });
  CheckStripeRatingCount(group.training.GetRatingCount() + group.validation.GetRatingCount());
  return group;
}

}  // namespace dsgd::shuffle
