#include "model/trends/exponent_choice.h"

#include <algorithm>
#include <cmath>
#include <map>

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
  PairedSums Subtract(const PairedSums& part) const {
    return {reference - part.reference, gain - part.gain,
            std::max(squared_gain - part.squared_gain, 0.0)};
  }
  double GetStandardError() const { return std::sqrt(squared_gain); }

  double reference = 0;
  double gain = 0;
  double squared_gain = 0;
};

// The burden of proof is on the exponent: a small sample hides even the loss from lists in which
// new items have replaced all others, but their standard error is then large too.
bool IsGroupLossBounded(const PairedSums& sums) {
  constexpr double kMaxGroupLoss = 0.1;
  constexpr double kToleratedNdcgSum = 1;  // A few hits, which tiny groups lose by chance.
  return 1.5 * sums.GetStandardError() - sums.gain <=
         kMaxGroupLoss * sums.reference + kToleratedNdcgSum;
}

// One group's gain must not hide the loss of the others, which may each be too small to show it.
bool HasAcceptableLosses(const ExponentResult& plain, const ExponentResult& result,
                         std::span<const RankedUser> users, uint32_t uniform_user_count) {
  constexpr double kMaxLoss = 0.01;
  PairedSums overall;
  for (uint32_t slot = 0; slot < uniform_user_count; ++slot)
    overall.AddUser(plain.user_ndcgs[slot], result.user_ndcgs[slot]);
  struct GroupSums {
    PairedSums all;
    PairedSums uniform;
  };
  std::map<uint32_t, GroupSums> groups;
  for (const RankedUser& user : users) {
    const double before = plain.user_ndcgs.at(user.slot);
    const double after = result.user_ndcgs.at(user.slot);
    GroupSums& sums = groups[user.group];
    sums.all.AddUser(before, after);
    if (user.slot < uniform_user_count) sums.uniform.AddUser(before, after);
  }
  if (-overall.gain > kMaxLoss * overall.reference + overall.GetStandardError()) return false;
  return std::ranges::all_of(groups, [&](const auto& group) {
    return IsGroupLossBounded(group.second.all) &&
           IsGroupLossBounded(overall.Subtract(group.second.uniform));
  });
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
  const auto is_acceptable = [&](size_t index) {
    return HasAcceptableLosses(results[0], results[index], users, uniform_user_count);
  };
  // The new items' NDCG counts only their own pairs, which are a small part of all.
  constexpr double kNewItemNdcgRatio = 0.5;
  constexpr double kMinUsefulRatio = 0.1;
  size_t lowest = 0;
  // Noise can reject one exponent, so a rejection does not end the search.
  for (size_t index = 1; index < results.size() &&
                         results[lowest].new_item_ndcg < kNewItemNdcgRatio * results[lowest].ndcg;
       ++index) {
    // An exponent above 1 overstates the trend, so only a gain in all users' NDCG justifies it.
    if (results[index].exponent <= 1 && is_acceptable(index)) lowest = index;
  }
  // An exponent that recommends next to no new items would only cost the groups their tolerance.
  if (results[lowest].new_item_ndcg < kMinUsefulRatio * results[lowest].ndcg) lowest = 0;
  size_t best = lowest;
  double best_gain = 0;
  for (size_t index = lowest + 1; index < results.size(); ++index) {
    PairedSums sums;
    for (uint32_t slot = 0; slot < uniform_user_count; ++slot)
      sums.AddUser(results[lowest].user_ndcgs[slot], results[index].user_ndcgs[slot]);
    if (const double gain = sums.gain - 2 * sums.GetStandardError();
        gain > best_gain && is_acceptable(index)) {
      best_gain = gain;
      best = index;
    }
  }
  return static_cast<int>(best);
}

}  // namespace dsgd
