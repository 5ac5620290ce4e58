#include "ingest/shuffle/rating_group.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "base/error.h"
#include "ingest/shuffle/pair_merger.h"
#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

class GroupBuilder {
 public:
  GroupBuilder(const SharedIdTable& items, Objective objective, const GroupRules& rules,
               RatingGroup& group)
      : items_(items),
        objective_(GetDefinition(objective)),
        rules_(rules),
        group_(group),
        merger_(objective) {}

  void AddUser(uint32_t user, std::span<const LoggedRow> rows) {
    user_ = user;
    if (training_.size() < rows.size()) training_.resize(rows.size());
    training_end_ = training_.data();
    validation_.clear();
    if (merger_.AreDistinctTrainingRows(rows)) {
      for (const LoggedRow& row : rows) AddInputPair(row.item, row.value);
      group_.input_pair_count += rows.size();
    } else {
      std::span<const PairSum> sums = merger_.SumRows(rows);
      if (rules_.era_scales) user_scale_ = rules_.era_scales->ComputeUserScale(sums);
      while (!sums.empty()) {
        size_t count = 1;
        while (count < sums.size() && sums[count].item == sums[0].item) ++count;
        AddPair(sums.first(count));
        sums = sums.subspan(count);
      }
    }
    if (std::cmp_less(training_end_ - training_.data(), rules_.min_user_pairs)) {
      training_end_ = training_.data();
    }
    const std::span training(training_.data(), training_end_);
    if (!training.empty()) group_.active_users.push_back(user);
    std::ranges::copy(training, group_.training.AddUser(user, training.size()).begin());
    std::ranges::copy(validation_, group_.validation.AddUser(user, validation_.size()).begin());
  }

 private:
  static bool IsHeldOut(uint32_t logged_item) { return logged_item % 2 != 0; }

  void AddInputPair(uint32_t logged_item, float value) {
    if (IsHeldOut(logged_item)) [[unlikely]] {
      return AddValidationPair(logged_item, value);
    }
    *training_end_++ = {logged_item / 2, value};
  }

  void AddValidationPair(uint32_t logged_item, float value) {
    if (objective_.IsEvaluatedValue(value)) validation_.push_back({logged_item / 2, value});
  }

  // `sums` are all series of one pair, in ascending order.
  void AddPair(std::span<const PairSum> sums) {
    const uint32_t item = sums[0].item;
    std::optional<double> input_value;
    std::optional<double> validation_value;
    for (const PairSum& sum : sums) {
      const double value = objective_.MergeValues(sum.value.GetValue(), sum.weight.GetValue());
      if (sum.series == kValidationSeries) {
        validation_value = value;
      } else {
        input_value = input_value.value_or(0) + value * ComputeScale(sum.series);
      }
    }
    group_.input_pair_count += input_value ? 1 : 0;
    if (validation_value && (!input_value || IsHeldOut(item))) {
      AddValidationPair(item, RoundValue(item, *validation_value));
    } else {
      AddInputPair(item, RoundValue(item, input_value.value_or(0)));
      group_.overlapping_validation_pair_count += validation_value ? 1 : 0;
    }
  }

  double ComputeScale(Channel series) const {
    return rules_.era_scales ? rules_.era_scales->ComputeScale(series, user_scale_) : 1;
  }

  float RoundValue(uint32_t logged_item, double value) const {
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
  PairMerger merger_;
  // The current user and its ratings.
  uint32_t user_ = 0;
  EraScales::UserScale user_scale_;
  std::vector<ItemValue> training_;
  ItemValue* training_end_ = nullptr;
  std::vector<ItemValue> validation_;
};

}  // namespace

RatingGroup BuildRatingGroup(IdColumn users, const SortedRows& rows, const SharedIdTable& items,
                             Objective objective, const GroupRules& rules) {
  RatingGroup group = {.users = std::move(users)};
  GroupBuilder builder(items, objective, rules, group);
  for (uint32_t user = 0; user < rows.GetUserCount(); ++user) {
    builder.AddUser(user, rows.GetRows(user));
  }
  return group;
}

}  // namespace dsgd::shuffle
