#include "ingest/shuffle/row_decay.h"

#include <algorithm>
#include <cmath>

#include "base/exp2.h"

namespace dsgd::shuffle {
namespace {

constexpr int kHalfLivesPerEra = 32;
constexpr int kEraShift = 4;
constexpr uint32_t kEraMask = (kRatingSeries >> kEraShift) - 1;
// journal/design/half-life.md compares other values.
constexpr double kMinLargestPairValue = 0x1p-5;
// The scale for a smaller value could overflow the plays that a dislike replaces.
constexpr double kMinScalableValue = 0x1p-800;

struct EraTime {
  uint32_t era;   // Modulo 2^19.
  double weight;  // Relative to the end of the era: from 2^-32 to 1.
};

EraTime LocateTime(RowTime time, RowTime half_life) {
  const bool is_negative = time % half_life < 0;
  const int64_t half_lives = time / half_life - (is_negative ? 1 : 0);
  const int64_t remainder = time % half_life + (is_negative ? half_life : 0);
  const auto bits = static_cast<uint64_t>(half_lives);
  const double fraction = static_cast<double>(remainder) / static_cast<double>(half_life);
  return {static_cast<uint32_t>(bits / kHalfLivesPerEra) & kEraMask,
          ComputeExp2(fraction) * (1U << bits % kHalfLivesPerEra) * 0x1p-32};
}

ValueKind GetEraSeries(uint32_t era) { return era << kEraShift | kDecayedSeries; }

}  // namespace

RowDecay::Weight RowDecay::ComputeWeight(RowTime time) const {
  const auto [era, weight] = LocateTime(time, half_life_);
  return {GetEraSeries(era), weight};
}

EraScales::EraScales(RowTime half_life, RowTime end_time, std::span<const RowTime> outlier_times)
    : end_era_(LocateTime(end_time, half_life).era),
      end_scale_(1 / LocateTime(end_time, half_life).weight) {
  for (const RowTime time : outlier_times) {
    const auto [era, weight] = LocateTime(time, half_life);
    if (era != end_era_) outlier_scales_[GetEraSeries(era)] = 1 / weight;
  }
}

EraScales::UserScale EraScales::ComputeUserScale(std::span<const PairSum> sums,
                                                 bool (*is_ignored)(const PairSum&)) const {
  const auto get_value = [&](const PairSum& sum) {
    return is_ignored != nullptr && is_ignored(sum) ? 0 : sum.value.GetValue();
  };
  UserScale user = {.age = kEraMask};
  for (const PairSum& sum : sums) {
    const uint32_t age = GetAge(sum.series).value_or(kEraMask);
    if (age < user.age && get_value(sum) != 0) user.age = age;
  }
  double largest_value = 0;
  double play_sum = 0;
  double rating_sum = 0;
  bool has_undecayed_dislike = false;
  for (size_t index = 0; index < sums.size(); ++index) {
    const PairSum& sum = sums[index];
    const bool is_rating = (sum.series & kRatingSeries) != 0;
    if (GetAge(sum.series)) {
      (is_rating ? rating_sum : play_sum) += get_value(sum) * ComputeScale(sum.series, user);
    } else if (is_rating && (sum.series & kValidationSeries) == 0) {
      has_undecayed_dislike |= get_value(sum) < 0;
    }
    if (index + 1 < sums.size() && sums[index + 1].item == sum.item) continue;
    const double pair_value =
        CombinePlaysAndRatings(has_undecayed_dislike ? 0 : play_sum, rating_sum);
    largest_value = std::max(largest_value, std::abs(pair_value));
    play_sum = rating_sum = 0;
    has_undecayed_dislike = false;
  }
  user.scale = ComputeEndFactor(user);
  if (largest_value > kMinScalableValue)
    user.scale = std::max(user.scale, kMinLargestPairValue / largest_value);
  return user;
}

EraScales::UserScale EraScales::ComputeRelativeScale(std::span<const PairSum> sums,
                                                     bool (*is_ignored)(const PairSum&)) const {
  uint32_t age = kEraMask;
  for (const PairSum& sum : sums) {
    if (is_ignored != nullptr && is_ignored(sum)) continue;
    if ((sum.series & kDecayedSeries) != 0) age = std::min(age, GetAge(sum.series).value_or(0));
  }
  return {age, age == 0 ? end_scale_ : 1};
}

double EraScales::ComputeEndFactor(const UserScale& scale) const {
  if (scale.age == 0) return end_scale_ / scale.scale;
  return std::ldexp(end_scale_ / scale.scale, -static_cast<int>(scale.age) * kHalfLivesPerEra);
}

double EraScales::ComputeScale(ValueKind series, const UserScale& user) const {
  if ((series & kDecayedSeries) == 0) return 1;
  const auto age = GetAge(series);
  if (!age) return outlier_scales_.at(series & ~kRatingSeries);
  // The sums of a newer era than the user's are 0.
  if (*age <= user.age) return user.scale;
  return std::ldexp(user.scale, -static_cast<int>(*age - user.age) * kHalfLivesPerEra);
}

std::optional<uint32_t> EraScales::GetAge(ValueKind series) const {
  if ((series & kDecayedSeries) == 0 || outlier_scales_.contains(series & ~kRatingSeries))
    return std::nullopt;
  return (end_era_ - (series >> kEraShift)) & kEraMask;
}

}  // namespace dsgd::shuffle
