#include "model/schedule/item_affinity.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "model/kernel/solver.h"
#include "model/rows/row_math.h"
#include "model/schedule/statistics.h"

namespace dsgd {
namespace {

// The indices of Statistics::affinity_sums.
enum SumIndex : uint8_t { kCount, kSum, kSquaredSum, kSumCount };

using ItemPair = std::array<uint32_t, 2>;

// Returns two random items for each of up to `max_count` users.
std::vector<ItemPair> SampleItemPairs(const StripeData& stripe, size_t max_count) {
  struct Play {
    auto operator<=>(const Play&) const = default;
    uint32_t user;
    uint64_t hash;
    uint32_t item;
  };
  // A user with many plays in the block needs only some of them read.
  constexpr uint64_t kMaxPlaysPerPair = 64;
  const uint64_t user_stride =
      1 + stripe.training.GetRatingCount(stripe.index) / (kMaxPlaysPerPair * max_count);
  std::vector<Play> plays;
  VisitRatings(stripe.training.DecodeBlock(stripe.index),
               [&](uint32_t item, uint32_t user, float value) {
                 if (user % user_stride == 0 && GetPreference(value) > 0)
                   plays.push_back({user, HashCounter(MixBits(user), item), item});
               });
  std::ranges::sort(plays);
  std::vector<ItemPair> pairs;
  for (size_t index = 0; index + 1 < plays.size() && pairs.size() < max_count; ++index) {
    const bool is_first = index == 0 || plays[index - 1].user != plays[index].user;
    if (is_first && plays[index + 1].user == plays[index].user)
      pairs.push_back({plays[index].item, plays[index + 1].item});
  }
  return pairs;
}

}  // namespace

void SumItemAffinity(const RowLayout& layout, uint32_t grid_size, const StripeData& stripe,
                     const Buffer& item_rows, proto::model::Statistics& statistics) {
  constexpr size_t kMaxPairCount = 1 << 16;
  std::vector<float> left(layout.padded_rank);
  std::vector<float> right(layout.padded_rank);
  const auto multiply = [](const std::vector<float>& first, const std::vector<float>& second) {
    return std::inner_product(first.begin(), first.end(), second.begin(), 0.0);
  };
  const auto compute_cosine = [&](uint32_t left_item, uint32_t right_item) {
    UnpackFactors(layout, item_rows.data() + left_item * layout.row_bytes, left.data());
    UnpackFactors(layout, item_rows.data() + right_item * layout.row_bytes, right.data());
    const double squared_norms = multiply(left, left) * multiply(right, right);
    return squared_norms > 0 ? multiply(left, right) / std::sqrt(squared_norms) : 0;
  };
  const std::vector<ItemPair> pairs = SampleItemPairs(stripe, kMaxPairCount / grid_size + 2);
  std::array<double, kSumCount> sums{};
  for (size_t index = 0; index < pairs.size(); ++index) {
    const uint32_t other_item = pairs[(index + 1) % pairs.size()][1];
    // A hit may be in both pairs, but a user cannot have it twice.
    if (pairs.size() < 2 || other_item == pairs[index][0]) continue;
    const double difference = compute_cosine(pairs[index][0], pairs[index][1]) -
                              compute_cosine(pairs[index][0], other_item);
    sums[kCount] += 1;
    sums[kSum] += difference;
    sums[kSquaredSum] += difference * difference;
  }
  for (const double sum : sums) statistics.add_affinity_sums(ToFixedPoint(sum));
}

ItemAffinity ComputeItemAffinity(const proto::model::Statistics& statistics) {
  const auto& sums = statistics.affinity_sums();
  if (sums.size() != kSumCount || sums[kCount] <= 0 || sums[kSquaredSum] < 0) return {};
  const double count = FromFixedPoint(sums[kCount]);
  return {.mean = FromFixedPoint(sums[kSum]) / count,
          .standard_error = std::sqrt(FromFixedPoint(sums[kSquaredSum])) / count};
}

}  // namespace dsgd
