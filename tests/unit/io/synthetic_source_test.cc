#include <fmt/ranges.h>
#include <hwy/targets.h>

#include <bit>
#include <cmath>
#include <map>

#include "base/thread_pool.h"
#include "io/arrow_library.h"
#include "io/synthetic/synthetic_dataset.h"
#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

using SyntheticSourceTest = InputTest;

struct Rating {
  uint64_t user;
  uint64_t item;
  float value;

  bool operator==(const Rating&) const = default;
};

std::vector<Rating> GenerateRatings(const SyntheticSpec& spec) {
  const SyntheticDataset dataset(spec);
  std::vector<Rating> ratings;
  for (uint64_t chunk = 0; chunk < dataset.GetChunkCount(); ++chunk) {
    const RatingBatch batch = dataset.GenerateChunk(chunk);
    for (size_t row = 0; row < batch.values.size(); ++row) {
      ratings.push_back({batch.users[row].bits, batch.items[row].bits, batch.values[row]});
    }
  }
  return ratings;
}

std::map<uint64_t, uint64_t> CountRatings(const std::vector<Rating>& ratings,
                                          uint64_t Rating::* id) {
  std::map<uint64_t, uint64_t> counts;
  for (const Rating& rating : ratings) ++counts[rating.*id];
  return counts;
}

void CheckCountsAndPairs(SyntheticSpec spec) {
  SCOPED_TRACE(FormatSyntheticSpec(spec));
  std::vector<Rating> ratings = GenerateRatings(spec);
  ASSERT_EQ(ratings.size(), spec.rating_count);
  const auto users = CountRatings(ratings, &Rating::user);
  const auto items = CountRatings(ratings, &Rating::item);
  EXPECT_EQ(users.size(), SyntheticDataset(spec).GetUserCount());
  EXPECT_EQ(items.size(), SyntheticDataset(spec).GetItemCount());
  spec.is_test_split = true;
  for (const Rating& rating : GenerateRatings(spec)) {
    ASSERT_TRUE(users.contains(rating.user) && items.contains(rating.item));
    ratings.push_back(rating);
  }
  EXPECT_GT(ratings.size(), spec.rating_count);
  const auto get_pair = [](const Rating& rating) { return std::pair(rating.user, rating.item); };
  std::ranges::sort(ratings, {}, get_pair);
  EXPECT_EQ(std::ranges::adjacent_find(ratings, {}, get_pair), ratings.end());
}

TEST_F(SyntheticSourceTest, EveryTargetGeneratesTheSameRatings) {
  for (const Objective kind : {Objective::kRatings, Objective::kPlays}) {
    for (const SyntheticShape shape : {SyntheticShape::kClusters, SyntheticShape::kSpectrum}) {
      const SyntheticSpec spec{.rating_count = 50'000, .kind = kind, .shape = shape};
      const std::vector<Rating> expected = GenerateRatings(spec);
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        EXPECT_TRUE(GenerateRatings(spec) == expected) << hwy::TargetName(target);
      }
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

TEST_F(SyntheticSourceTest, HasExactCountsAndDistinctPairsAtEverySize) {
  for (const auto& [per_user, per_item] :
       {std::pair(62UL, 417UL), {2, 2}, {2, 1'000'000}, {1000, 1000}, {1000, 1'000'000}}) {
    for (uint64_t count = 2; count < 400'000; count += 1 + count / 2) {
      CheckCountsAndPairs({.rating_count = count,
                           .seed = count,
                           .ratings_per_user = per_user,
                           .ratings_per_item = per_item});
      if (count % 3 != 0) continue;
      CheckCountsAndPairs({.rating_count = count,
                           .ratings_per_user = per_user,
                           .ratings_per_item = per_item,
                           .shape = SyntheticShape::kSpectrum});
    }
  }
}

// The low 7 bits of an item's index are its leaf. A wave is the parity of some of those bits, and
// its strength is the covariance of that parity between two items of one user.
TEST_F(SyntheticSourceTest, SpectrumDecaysSlowlyOver128Dimensions) {
  constexpr uint64_t kItemIdStride = 11;
  const std::vector<Rating> ratings = GenerateRatings({.rating_count = 1'000'000,
                                                       .ratings_per_user = 20,
                                                       .ratings_per_item = 50,
                                                       .shape = SyntheticShape::kSpectrum});
  const auto compute_strength = [&](uint64_t mask) {
    double sum = 0;
    for (size_t row = 1; row < ratings.size(); ++row) {
      if (ratings[row].user != ratings[row - 1].user) continue;
      const uint64_t differences =
          (ratings[row].item - 1) / kItemIdStride ^ (ratings[row - 1].item - 1) / kItemIdStride;
      sum += std::popcount(differences & mask) % 2 == 0 ? 1 : -1;
    }
    return sum / static_cast<double>(ratings.size());
  };
  EXPECT_GT(compute_strength(1), 1.2 * compute_strength(16));
  EXPECT_GT(compute_strength(16), 1.5 * compute_strength(127));
  EXPECT_GT(compute_strength(127), 0.15 * compute_strength(1));
  EXPECT_LT(compute_strength(128), 0.05 * compute_strength(1));
}

// Benchmarks and stored digests depend on these exact rows.
TEST_F(SyntheticSourceTest, ProducesFixedRows) {
  const auto compute_digest = [&](const std::string& input) {
    return Digest::Compute(fmt::format("{}", fmt::join(ReadRows(input), "\n"))).ToHex();
  };
  EXPECT_EQ(compute_digest("synthetic:ratings=200000,seed=1"), "ad6a1ea6a9e84ed8df14f7bdd855d3cf");
  EXPECT_EQ(compute_digest("synthetic:ratings=200000,shape=spectrum"),
            "c4f31b755ef93dd551e53d7108e543ca");
  objective = Objective::kPlays;
  EXPECT_EQ(compute_digest("synthetic:ratings=200000,seed=2,split=test"),
            "e196e421114f1a9507fbaa992aa1cb71");
}

TEST_F(SyntheticSourceTest, ScalesPastThirtyTwoBits) {
  uint64_t row_count = 0;
  for (const InputSplit& split : OpenSource("synthetic:ratings=25000000000")->ListSplits().splits) {
    row_count += split.estimated_row_count;
  }
  EXPECT_EQ(row_count, 25'000'000'000);
  const SyntheticDataset dataset({.rating_count = row_count});
  EXPECT_EQ(dataset.GetUserCount(), row_count / 62);
  EXPECT_EQ(dataset.GetItemCount(), row_count / 417);
  const uint64_t last = dataset.GetChunkCount() - 1;
  const RatingBatch batch = dataset.GenerateChunk(last);
  EXPECT_EQ(batch.values.size(), dataset.EstimateRowCount(last, last + 1));
  EXPECT_GT(batch.users[0].bits, UINT32_MAX);
}

TEST_F(SyntheticSourceTest, PutsFiftyTimesTheMeanIntoAnEqualWidthBlock) {
  constexpr uint64_t kGridSize = 256;
  const auto ratings = GenerateRatings({.rating_count = 6'000'000});
  const uint64_t user_width = std::ranges::max(ratings, {}, &Rating::user).user / kGridSize;
  const uint64_t item_width = std::ranges::max(ratings, {}, &Rating::item).item / kGridSize;
  const uint64_t first_block = std::ranges::count_if(
      ratings, [&](auto& rating) { return rating.user < user_width && rating.item < item_width; });
  EXPECT_GT(first_block, 50 * ratings.size() / (kGridSize * kGridSize));
}

TEST_F(SyntheticSourceTest, AddsAHitItemOfTheGivenShare) {
  const SyntheticSpec spec = {.rating_count = 400'000, .ratings_per_user = 8, .hit_share = 0.1};
  CheckCountsAndPairs(spec);
  EXPECT_NEAR(CountRatings(GenerateRatings(spec), &Rating::item).rbegin()->second, 40'000, 1000);
}

TEST_F(SyntheticSourceTest, AddsNoiseOfTheGivenDeviation) {
  const auto clean = GenerateRatings({.rating_count = 100'000, .noise = 0});
  const auto noisy = GenerateRatings({.rating_count = 100'000, .noise = 0.25});
  double sum = 0;
  for (size_t row = 0; row < clean.size(); ++row)
    sum += std::pow(noisy[row].value - clean[row].value, 2);
  EXPECT_NEAR(std::sqrt(sum / clean.size()), 0.25, 0.003);
}

TEST_F(SyntheticSourceTest, WritesTheSameRowsInEveryFormatAndShardCount) {
  const SyntheticSpec spec = {.rating_count = 200'000, .seed = 3};
  const TextRows expected = ReadRows(FormatSyntheticSpec(spec));
  ThreadPool threads(2);
  for (const bool is_csv : {false, true}) {
    for (const uint64_t shard_count : {1, 5}) {
      SyntheticOutput output = {directory / fmt::format("{}-{}", is_csv, shard_count), is_csv, 0,
                                shard_count};
      GetArrowLibrary().write_synthetic_shard(spec, output, threads);
      for (; output.shard_index < shard_count; ++output.shard_index)
        GetArrowLibrary().write_synthetic_shard(spec, output, threads);
      EXPECT_TRUE(ReadRows(output.directory) == expected);
      EXPECT_THAT(CatchError(
                      [&] {
                        GetArrowLibrary().write_synthetic_shard({.rating_count = 9},
                                                                {output.directory}, threads);
                      },
                      ErrorCode::kConflict),
                  testing::HasSubstr("another data set"));
    }
  }
}

}  // namespace
}  // namespace dsgd
