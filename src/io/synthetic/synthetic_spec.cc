#include "io/synthetic/synthetic_spec.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/number_parser.h"
#include "base/timestamp.h"
#include "io/time_parser.h"

namespace dsgd {
namespace {

constexpr std::string_view kPrefix = "synthetic:";
constexpr uint64_t kMaxRatingCount = 1'000'000'000'000;
constexpr uint64_t kMaxUserCount = 10'000'000'000;
constexpr uint64_t kMaxItemCount = 4'000'000'000;
// In an event log, `ratings` counts the plays of this many days, whatever days are generated.
constexpr double kSizingDayCount = 28;
constexpr double kDefaultUsersPerItem = 7.5;
constexpr std::array<std::string_view, 6> kPairKeys = {
    "test_ratings", "ratings_per_user", "ratings_per_item", "noise", "hit_share", "shape"};
constexpr std::array<std::string_view, 5> kEventLogKeys = {"first_day", "users", "items",
                                                           "plays_per_day", "markets"};

template <typename Number>
Number ParseNumber(std::string_view key, std::string_view text, Number minimum, Number maximum) {
  Number value = 0;
  if (ParseWholeText(text, value) && value >= minimum && value <= maximum) {
    return value;
  }
  throw Error(ErrorCode::kInvalidArgument, "synthetic data: {} is {:?}; expected {} from {} to {}",
              key, text, std::is_integral_v<Number> ? "an integer" : "a number", minimum, maximum);
}

// Returns whether `text` is the second of two choices.
bool ParseChoice(std::string_view key, std::string_view text, std::string_view first,
                 std::string_view second) {
  if (text == first || text == second) return text == second;
  throw Error(ErrorCode::kInvalidArgument, "synthetic data: {} is {:?}; expected {} or {}", key,
              text, first, second);
}

int64_t ParseFirstDay(std::string_view text) {
  const std::optional<RowTime> time = ParseCalendarTime(text);
  if (time && text >= "1971" && text < "3000" && FormatDay(*time / kMicrosecondsPerDay) == text) {
    return *time / kMicrosecondsPerDay;
  }
  throw Error(ErrorCode::kInvalidArgument,
              "synthetic data: first_day is {:?}; expected YYYY-MM-DD in the years 1971 to 2999",
              text);
}

void SetParameter(std::string_view key, std::string_view text, SyntheticSpec& spec) {
  if (key == "ratings") {
    spec.rating_count = ParseNumber<uint64_t>(key, text, 2, kMaxRatingCount);
  } else if (key == "seed") {
    spec.seed = ParseNumber<uint64_t>(key, text, 0, UINT64_MAX);
  } else if (key == "kind") {
    spec.kind =
        ParseChoice(key, text, "ratings", "plays") ? Objective::kPlays : Objective::kRatings;
  } else if (key == "split") {
    spec.is_test_split = text == "test";
    spec.is_group_split = text == "groups";
    if (!spec.is_test_split && !spec.is_group_split && text != "train") {
      throw Error(ErrorCode::kInvalidArgument,
                  "synthetic data: split is {:?}; expected train, test or groups", text);
    }
  } else if (key == "test_ratings") {
    spec.test_rating_count = ParseNumber<uint64_t>(key, text, 1, kMaxRatingCount);
  } else if (key == "ratings_per_user") {
    spec.ratings_per_user = ParseNumber<uint64_t>(key, text, 2, 1000);
  } else if (key == "ratings_per_item") {
    spec.ratings_per_item = ParseNumber<uint64_t>(key, text, 2, 1'000'000);
  } else if (key == "noise") {
    spec.noise = ParseNumber<double>(key, text, 0, 100);
  } else if (key == "hit_share") {
    spec.hit_share = ParseNumber<double>(key, text, 0, 1);
  } else if (key == "shape") {
    spec.shape = ParseChoice(key, text, "clusters", "spectrum") ? SyntheticShape::kSpectrum
                                                                : SyntheticShape::kClusters;
  } else if (key == "days") {
    spec.day_count = ParseNumber<int64_t>(key, text, 1, 10'000);
  } else if (key == "first_day") {
    spec.first_day = ParseFirstDay(text);
  } else if (key == "users") {
    spec.user_count = ParseNumber<uint64_t>(key, text, 1, kMaxUserCount);
  } else if (key == "items") {
    spec.item_count = ParseNumber<uint64_t>(key, text, 1, kMaxItemCount);
  } else if (key == "plays_per_day") {
    spec.plays_per_day = ParseNumber<double>(key, text, 0.1, 100);
  } else if (key == "markets") {
    spec.market_count = ParseNumber<uint64_t>(key, text, 1, 256);
  } else {
    throw Error(ErrorCode::kInvalidArgument,
                "synthetic data: unknown key {:?}; expected ratings, seed, kind, split, "
                "test_ratings, ratings_per_user, ratings_per_item, noise, hit_share, shape, "
                "days, first_day, users, items, plays_per_day or markets",
                key);
  }
}

void RefuseKeys(const std::set<std::string_view>& keys, const auto& refused_keys,
                std::string_view reason) {
  if (const auto key = std::ranges::find_first_of(keys, refused_keys); key != keys.end()) {
    throw Error(ErrorCode::kInvalidArgument, "synthetic data: {} {}", *key, reason);
  }
}

// Validates an event log, and sets its counts of users and items.
void CompleteEventLogSpec(const std::set<std::string_view>& keys, SyntheticSpec& spec) {
  RefuseKeys(keys, kPairKeys, "does not apply to an event log, which days=N selects");
  if (spec.is_test_split) {
    throw Error(ErrorCode::kInvalidArgument,
                "synthetic data: an event log has no split=test; use --validation-after, or a "
                "later first_day");
  }
  if (keys.contains("kind") && !spec.HasPlayCounts()) {
    throw Error(ErrorCode::kInvalidArgument, "synthetic data: an event log has only kind=plays");
  }
  if (keys.contains("users") == keys.contains("ratings")) {
    throw Error(ErrorCode::kInvalidArgument,
                "synthetic data: days=N needs exactly one of users=N and ratings=N");
  }
  const auto divide = [](uint64_t count, double divisor, uint64_t maximum) {
    return std::clamp<uint64_t>(std::llround(static_cast<double>(count) / divisor), 1, maximum);
  };
  if (spec.user_count == 0) {
    spec.user_count =
        divide(spec.rating_count, kSizingDayCount * spec.plays_per_day, kMaxUserCount);
  }
  if (spec.item_count == 0) {
    spec.item_count = divide(spec.user_count, kDefaultUsersPerItem, kMaxItemCount);
  }
}

void ValidatePairSpec(const std::set<std::string_view>& keys, const SyntheticSpec& spec) {
  RefuseKeys(keys, kEventLogKeys, "needs days=N");
  if (spec.is_group_split) {
    throw Error(ErrorCode::kInvalidArgument, "synthetic data: split=groups needs days=N");
  }
  if (spec.rating_count == 0) {
    throw Error(ErrorCode::kInvalidArgument, "synthetic data: ratings=N is required");
  }
  if (spec.ratings_per_item < spec.ratings_per_user) {
    throw Error(ErrorCode::kInvalidArgument,
                "synthetic data: ratings_per_item={} is less than ratings_per_user={}",
                spec.ratings_per_item, spec.ratings_per_user);
  }
  if (spec.hit_share * static_cast<double>(spec.ratings_per_user) > 1) {
    throw Error(ErrorCode::kInvalidArgument,
                "synthetic data: hit_share={} exceeds 1/{}, as a user rates an item at most once; "
                "lower hit_share or ratings_per_user",
                spec.hit_share, spec.ratings_per_user);
  }
}

}  // namespace

SyntheticSpec SyntheticSpec::SelectDay(int64_t day) const {
  SyntheticSpec result = *this;
  result.first_day = day;
  result.day_count = 1;
  return result;
}

std::string FormatDay(int64_t day) {
  const std::string timestamp = FormatTimestamp(day * (kMicrosecondsPerDay / 1000));
  return timestamp.substr(0, timestamp.find('T'));
}

bool IsSyntheticInput(std::string_view input) { return input.starts_with(kPrefix); }

SyntheticSpec ParseSyntheticSpec(std::string_view input, Objective default_kind) {
  SyntheticSpec spec{.kind = default_kind};
  std::set<std::string_view> keys;
  for (const auto range : std::views::split(input.substr(kPrefix.size()), ',')) {
    const std::string_view parameter(range.begin(), range.end());
    const std::string_view key = parameter.substr(0, parameter.find('='));
    SetParameter(key, parameter.substr(std::min(key.size() + 1, parameter.size())), spec);
    if (!keys.insert(key).second) {
      throw Error(ErrorCode::kInvalidArgument, "synthetic data: {} is given twice", key);
    }
  }
  if (spec.HasDays()) {
    CompleteEventLogSpec(keys, spec);
  } else {
    ValidatePairSpec(keys, spec);
  }
  return spec;
}

std::string FormatSyntheticSpec(const SyntheticSpec& spec) {
  if (spec.HasDays()) {
    return fmt::format(
        "{}users={},items={},plays_per_day={},markets={},seed={},days={},first_day={}{}", kPrefix,
        spec.user_count, spec.item_count, spec.plays_per_day, spec.market_count, spec.seed,
        spec.day_count, FormatDay(spec.first_day), spec.is_group_split ? ",split=groups" : "");
  }
  return fmt::format(
      "{}ratings={},seed={},kind={},split={},test_ratings={},ratings_per_user={},"
      "ratings_per_item={},noise={},hit_share={}{}",
      kPrefix, spec.rating_count, spec.seed, spec.HasPlayCounts() ? "plays" : "ratings",
      spec.is_test_split ? "test" : "train", spec.test_rating_count, spec.ratings_per_user,
      spec.ratings_per_item, spec.noise, spec.hit_share,
      spec.shape == SyntheticShape::kSpectrum ? ",shape=spectrum" : "");
}

}  // namespace dsgd
