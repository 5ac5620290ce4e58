#include "model/trends/exponent_choice.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <ranges>

#include "base/error.h"
#include "model/trends/item_trend.h"

namespace dsgd {
namespace {

// Sums over users of an NDCG and of its change.
struct PairedSums {
  void AddUser(double before, double after) {
    reference += before;
    gain += after - before;
    squared_gain += (after - before) * (after - before);
  }
  void AddSums(const PairedSums& other) {
    reference += other.reference;
    gain += other.gain;
    squared_gain += other.squared_gain;
  }
  double GetStandardError() const { return std::sqrt(squared_gain); }

  double reference = 0;
  double gain = 0;
  double squared_gain = 0;
};

// Returns whether the loss may exceed 10%, and is more than the largest that noise causes in one of
// `group_count` groups: about sqrt(2 ln(2 group_count)) standard errors.
bool IsLossExcessive(const PairedSums& sums, size_t group_count) {
  constexpr double kMaxGroupLoss = 0.1;
  const double noise_multiple = std::sqrt(1.4 * std::bit_width(group_count));
  return sums.GetStandardError() - sums.gain > kMaxGroupLoss * sums.reference &&
         -sums.gain > noise_multiple * sums.GetStandardError();
}

// The smallest markets are the first to lose, since their scores are flat, and each has too few
// users to show it. So each group is also tested together with all smaller ones.
bool HarmsAnyGroup(const ExponentResult& plain, const ExponentResult& result,
                   std::span<const RankedUser> users, uint32_t uniform_user_count) {
  struct Group {
    uint32_t uniform_user_count = 0;
    PairedSums sums;
  };
  std::map<uint32_t, Group> groups_by_index;
  for (const RankedUser& user : users) {
    Group& group = groups_by_index[user.group];
    group.uniform_user_count += user.slot < uniform_user_count ? 1 : 0;
    group.sums.AddUser(plain.user_ndcgs.at(user.slot), result.user_ndcgs.at(user.slot));
  }
  const auto values = std::views::values(groups_by_index);
  std::vector<Group> groups(values.begin(), values.end());
  std::ranges::stable_sort(groups, {}, &Group::uniform_user_count);
  PairedSums cumulative;
  for (const Group& group : groups) {
    cumulative.AddSums(group.sums);
    if (IsLossExcessive(group.sums, groups.size()) || IsLossExcessive(cumulative, groups.size()))
      return true;
  }
  return false;
}

}  // namespace

void CheckTrendExponent(const TrainingOptions& options, bool has_end) {
  if (options.trend_exponent.value_or(0) == 0 || has_end) return;
  throw Error(ErrorCode::kInvalidArgument,
              "trend_exponent is {}, but a trend needs the end of the log: set --time-column, and "
              "--until or --validation-after",
              *options.trend_exponent);
}

std::vector<double> ListTrendExponents(const TrainingOptions& options,
                                       const DatasetSummary& summary) {
  if (options.trend_exponent.value_or(0) > 0) return {0, *options.trend_exponent};
  if (options.trend_exponent || !summary.has_trends || !summary.has_validation_time) return {0};
  return {kTrendExponents.begin(), kTrendExponents.end()};
}

int ChooseTrendExponent(std::span<const ExponentResult> results, std::span<const RankedUser> users,
                        uint32_t uniform_user_count) {
  // The new items' NDCG counts only their own pairs, which are a small part of all.
  const auto recommends_new_items = [&](size_t index) {
    return results[index].new_item_ndcg > results[index].ndcg / 3;
  };
  constexpr double kNewItemBonus = 0.03;
  // An exponent also amplifies the spikes of the held-out day, which no validation sees.
  constexpr double kMinGain = 0.01;
  size_t best = 0;
  for (size_t step = 1; step < results.size(); ++step) {
    // At an equal NDCG, the lowest positive exponent has a lower recall than the next one.
    const size_t index = step % (results.size() - 1) + 1;
    PairedSums sums;
    for (uint32_t slot = 0; slot < uniform_user_count; ++slot)
      sums.AddUser(results[best].user_ndcgs[slot], results[index].user_ndcgs[slot]);
    if (recommends_new_items(index) && !recommends_new_items(best))
      sums.gain += kNewItemBonus * sums.reference;
    if (sums.gain > std::max(sums.GetStandardError(), kMinGain * sums.reference) &&
        !HarmsAnyGroup(results[0], results[index], users, uniform_user_count)) {
      best = index;
    }
  }
  return static_cast<int>(best);
}

}  // namespace dsgd
