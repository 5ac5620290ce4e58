#include "io/synthetic/synthetic_spec.h"

#include <ranges>
#include <set>

#include "base/error.h"
#include "base/number_parser.h"

namespace dsgd {
namespace {

constexpr std::string_view kPrefix = "synthetic:";
constexpr uint64_t kMaxRatingCount = 1'000'000'000'000;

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

void SetParameter(std::string_view key, std::string_view text, SyntheticSpec& spec) {
  if (key == "ratings") {
    spec.rating_count = ParseNumber<uint64_t>(key, text, 2, kMaxRatingCount);
  } else if (key == "seed") {
    spec.seed = ParseNumber<uint64_t>(key, text, 0, UINT64_MAX);
  } else if (key == "kind") {
    spec.kind =
        ParseChoice(key, text, "ratings", "plays") ? Objective::kPlays : Objective::kRatings;
  } else if (key == "split") {
    spec.is_test_split = ParseChoice(key, text, "train", "test");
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
  } else {
    throw Error(ErrorCode::kInvalidArgument,
                "synthetic data: unknown key {:?}; expected ratings, seed, kind, split, "
                "test_ratings, ratings_per_user, ratings_per_item, noise, hit_share or shape",
                key);
  }
}

void ValidateSpec(const SyntheticSpec& spec) {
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
  ValidateSpec(spec);
  return spec;
}

std::string FormatSyntheticSpec(const SyntheticSpec& spec) {
  return fmt::format(
      "{}ratings={},seed={},kind={},split={},test_ratings={},ratings_per_user={},"
      "ratings_per_item={},noise={},hit_share={}{}",
      kPrefix, spec.rating_count, spec.seed, spec.HasPlayCounts() ? "plays" : "ratings",
      spec.is_test_split ? "test" : "train", spec.test_rating_count, spec.ratings_per_user,
      spec.ratings_per_item, spec.noise, spec.hit_share,
      spec.shape == SyntheticShape::kSpectrum ? ",shape=spectrum" : "");
}

}  // namespace dsgd
