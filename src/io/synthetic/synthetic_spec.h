// The parameters of a synthetic data set, written as synthetic:KEY=VALUE,KEY=VALUE.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "model/objectives/objective.h"
#include "model/options.h"

namespace dsgd {

enum class SyntheticShape : uint8_t {
  kClusters,  // 32 equally strong clusters of items, and values of rank 8.
  kSpectrum,  // 128 dimensions whose strength decays slowly, in the pairs and in the values.
};

inline constexpr std::string_view kSyntheticDayColumn = "day";

struct SyntheticSpec {
  // Whether the values are counts rather than ratings.
  bool HasPlayCounts() const { return GetTraits(kind).repeated_pairs == RepeatedPairs::kSum; }
  // Whether it is an event log (daily_log.h) rather than a set of pairs (synthetic_dataset.h).
  bool HasDays() const { return day_count > 0; }
  // Returns the spec of only one day of this event log.
  SyntheticSpec SelectDay(int64_t day) const;

  uint64_t rating_count = 0;  // The exact number of training rows.
  uint64_t seed = 0;
  Objective kind = Objective::kRatings;
  bool is_test_split = false;
  // The approximate limit on test rows. Below it, there is one per ten training rows.
  uint64_t test_rating_count = 1'000'000;
  uint64_t ratings_per_user = 62;
  uint64_t ratings_per_item = 417;
  // The standard deviation of the noise in ratings, and so the lowest possible test RMSE.
  double noise = 0.5;
  // If positive, one extra item takes this share of the training rows.
  double hit_share = 0;
  SyntheticShape shape = SyntheticShape::kClusters;

  // An event log uses only these and the seed.
  int64_t day_count = 0;
  int64_t first_day = 20'819;  // Since 1970-01-01; the default is 2027-01-01.
  uint64_t user_count = 0;
  uint64_t item_count = 0;   // About as many occur in 28 days.
  double plays_per_day = 6;  // The mean per user.
  uint64_t market_count = 16;
  bool is_group_split = false;  // The rows are the users' markets.
};

// Returns YYYY-MM-DD for a number of days since 1970-01-01.
std::string FormatDay(int64_t day);

bool IsSyntheticInput(std::string_view input);

// Throws kInvalidArgument, naming the key and its value, if one is unknown or out of range.
SyntheticSpec ParseSyntheticSpec(std::string_view input, Objective default_kind);

// Returns the canonical text of `spec`, with every key but the default shape.
std::string FormatSyntheticSpec(const SyntheticSpec& spec);

}  // namespace dsgd
