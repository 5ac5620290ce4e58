#include "model/ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/proto.h"
#include "model/pass.h"
#include "model/rows/unpacked_rows.h"
#include "model/sampled_users.h"
#include "model/trends/exponent_choice.h"
#include "model/trends/item_trend.h"
#include "model/validation/column_ranker.h"
#include "model/validation/popularity.h"
#include "model/validation/top_items.h"

namespace dsgd {
namespace {

namespace schema = proto::model;

constexpr RowLayout kLayout(5);
constexpr uint32_t kUserCount = 70;
constexpr uint32_t kListedUserCount = 9;
constexpr uint32_t kColumnCount = 3;

// The norms vary by a factor of 8, and every 50th row equals its predecessor.
Buffer CreateRows(uint32_t row_count, uint64_t key) {
  Buffer rows = Buffer::Allocate(row_count * kLayout.row_bytes);
  std::vector<float> factors(kLayout.padded_rank);
  for (uint32_t row = 0; row < row_count; ++row) {
    const uint64_t row_key = HashCounter(key, row - (row % 50 == 1 ? 1 : 0));
    for (uint32_t k = 0; k < kLayout.rank; ++k) {
      factors[k] = (static_cast<float>(HashCounter(row_key, k) % 2001) / 1000 - 1) /
                   static_cast<float>(1 + row_key % 8);
    }
    std::byte* const output = rows.mutable_data() + row * kLayout.row_bytes;
    kLayout.GetState(output) = {};
    PackFactors(kLayout, Side::kItems, factors.data(), 1, output);
  }
  return rows;
}

StripeData CreateStripe(uint32_t column, uint32_t item_count) {
  std::vector<uint64_t> counts;
  std::vector<ItemTrend> trends;
  std::vector<SampledPair> pairs;
  for (uint32_t item = 0; item < item_count; ++item) {
    const uint64_t hash = HashCounter(MixBits(column + 1), item);
    counts.push_back(hash % 11);
    trends.push_back({{.level = static_cast<int8_t>(static_cast<int>(hash / 11 % 97) - 48),
                       .limit_level = static_cast<uint8_t>(hash / 1067 % kLimitLevelCount)}});
  }
  for (uint32_t slot = 0; slot < kUserCount; ++slot) {
    for (uint32_t item = 0; item < item_count; ++item) {
      const uint64_t role = HashCounter(MixBits(slot * kColumnCount + column), item) % (5 + slot);
      if (role < 3) pairs.push_back({slot, item, role > 0, role == 2});
    }
  }
  return {.index = column,
          .item_rating_counts = Buffer::FromVector(std::move(counts)),
          .sampled_pairs = Buffer::FromVector(std::move(pairs)),
          .item_trends = Buffer::FromVector(std::move(trends))};
}

class RankingTest : public testing::TestWithParam<uint32_t> {
 protected:
  struct ScoredItem {
    float score;
    const SampledPair* pair;  // Null unless the user holds it out.
    uint32_t key;
  };

  RankingTest() {
    schema::Statistics statistics;
    for (uint32_t slot = 0; slot < kUserCount; ++slot) {
      AddSampledRow(slot, user_rows_.Slice(slot * kLayout.row_bytes, kLayout.row_bytes).AsText(),
                    statistics);
    }
    users_ = EncodeSampledUsers(kLayout, {.grid_size = kColumnCount}, statistics);
    users_.set_listed_user_count(kListedUserCount);
    for (const double exponent : {0.0, 0.25, 1.0}) users_.add_trend_exponents(exponent);
    for (uint32_t column = 0; column < kColumnCount; ++column) {
      stripes_.push_back(CreateStripe(column, GetParam()));
      item_rows_.push_back(CreateRows(GetParam(), column));
    }
    SetScoredPairs(ParseProto<schema::Statistics>(RunPass({{0, 1, 2}})), users_);
  }

  // Each worker ranks its columns in order.
  std::string RunPass(const std::vector<std::vector<uint32_t>>& workers) const {
    std::vector<std::string> results;
    for (const std::vector<uint32_t>& columns : workers) {
      ColumnRanker ranker(kLayout, users_);
      for (const uint32_t column : columns) {
        schema::Statistics result;
        ranker.RankColumn(stripes_[column], item_rows_[column], result);
        results.push_back(result.SerializeAsString());
      }
    }
    return MergeStatistics(std::vector<std::string_view>(results.begin(), results.end()));
  }

  // Returns all ranked items without the user's training items, best first.
  std::vector<ScoredItem> RankAllItems(uint32_t slot, double exponent) const {
    const UnpackedRows users = UnpackRows(kLayout, user_rows_.AsSpan<std::byte>());
    const TrendScales scales(exponent);
    std::vector<ScoredItem> ranking;
    for (const StripeData& stripe : stripes_) {
      const UnpackedRows items = UnpackRows(kLayout, item_rows_[stripe.index].AsSpan<std::byte>());
      const auto pairs = stripe.sampled_pairs.AsSpan<SampledPair>();
      for (uint32_t item = 0; item < GetParam(); ++item) {
        const auto found = std::ranges::equal_range(pairs, SampledPair{slot, item}.GetKey(), {},
                                                    &SampledPair::GetKey);
        if (stripe.item_rating_counts.AsSpan<uint64_t>()[item] == 0) continue;
        if (!found.empty() && !found[0].is_validation) continue;
        ranking.push_back(
            {ComputeDot(users.GetView().GetFeatures(slot), items.GetView().GetFeatures(item)) *
                 scales.GetScale(stripe.item_trends.AsSpan<ItemTrend>()[item].validated),
             found.empty() ? nullptr : found.data(), item * kColumnCount + stripe.index});
      }
    }
    std::ranges::sort(ranking, std::greater(),
                      [](const ScoredItem& item) { return std::pair(item.score, item.key); });
    return ranking;
  }

  static std::vector<size_t> ListPositions(std::vector<ScoredItem> ranking, bool is_compared) {
    std::erase_if(ranking, [&](const ScoredItem& item) {
      return item.pair != nullptr && (item.pair->is_compared != 0) != is_compared;
    });
    std::ranges::stable_sort(ranking, {}, [](const ScoredItem& item) {
      return std::pair(-item.score, item.pair != nullptr);
    });
    std::vector<size_t> positions;
    for (size_t index = 0; index < std::min(ranking.size(), kRecallCutoff); ++index) {
      if (ranking[index].pair != nullptr) positions.push_back(index);
    }
    return positions;
  }

  const Buffer user_rows_ = CreateRows(kUserCount, 99);
  schema::SampledUsers users_;
  std::vector<StripeData> stripes_;
  std::vector<Buffer> item_rows_;
};

TEST_P(RankingTest, EqualsASortOfAllItemsInAnyOrderOfColumns) {
  const std::string merged = RunPass({{0, 1, 2}});
  EXPECT_EQ(RunPass({{2, 0}, {1}}), merged);
  EXPECT_EQ(RunPass({{1}, {2}, {0}}), merged);
  const auto statistics = ParseProto<schema::Statistics>(merged);
  for (int index = 0; index < users_.trend_exponents_size(); ++index) {
    const auto hits = ListHits(users_, statistics, Relevance::kAllItems, index);
    const auto compared_hits = ListHits(users_, statistics, Relevance::kComparedPairs, index);
    std::set<uint32_t> recommended;
    for (uint32_t slot = 0; slot < kUserCount; ++slot) {
      const std::vector<ScoredItem> ranking = RankAllItems(slot, users_.trend_exponents(index));
      EXPECT_EQ(hits[slot].positions, ListPositions(ranking, /*is_compared=*/false));
      EXPECT_EQ(compared_hits[slot].positions, ListPositions(ranking, /*is_compared=*/true));
      for (size_t rank = 0; slot < kListedUserCount && rank < std::min(ranking.size(), kNdcgCutoff);
           ++rank) {
        recommended.insert(ranking[rank].key);
      }
    }
    EXPECT_EQ(CountRecommendedItems(statistics, index, users_.trend_exponents_size()),
              recommended.size());
  }
}

INSTANTIATE_TEST_SUITE_P(ItemsPerColumn, RankingTest, testing::Values(0, 3, 64, 1500));

TEST(PopularityTest, BoundsTheLastCountWithoutTheTrainingItems) {
  for (const uint32_t item_count : {0, 19, 30, 500}) {
    schema::Statistics statistics;
    std::vector<std::vector<double>> counts(kUserCount);
    for (uint32_t item = 0; item < item_count; ++item) {
      schema::PopularItem& added = *statistics.add_popular_items();
      added.set_rating_count(1 + MixBits(item) % 100'000'000);
      for (uint32_t slot = 0; slot < kUserCount; ++slot) {
        HashCounter(MixBits(slot), item) % 3 == 0
            ? added.add_slots(slot)
            : counts[slot].push_back(static_cast<double>(added.rating_count()));
      }
    }
    schema::SampledUsers users;
    users.set_user_count(kUserCount);
    BoundRatingCounts(statistics, users);
    for (int slot = 0; std::vector<double>& user_counts : counts) {
      std::ranges::sort(user_counts, std::greater());
      user_counts.resize(kRecallCutoff + 1, 0);
      EXPECT_LE(users.min_rating_counts().at(slot), user_counts[kRecallCutoff - 1]);
      EXPECT_GE(users.min_rating_counts().at(slot++), user_counts.back());
    }
  }
}

TEST(TrendTest, ScalesArePowersOfTheTrendUpToTheirLimit) {
  EXPECT_EQ(TrendScales(0).GetScale({INT8_MIN}), 1);
  EXPECT_EQ(TrendScales(0.5).GetScale({2 * kTrendLevelsPerOctave}), 2);
  EXPECT_FLOAT_EQ(TrendScales(0.3).GetScale({-37}), std::pow(2.0, -37 * 0.3 / 16));
  EXPECT_EQ(TrendScales(1).GetScale({INT8_MAX, kLimitLevelsPerOctave}), 2 * kHitScaleLimit);
}

TEST(TrendTest, OnlyTheCommittedTrendHasTheLaterPairs) {
  const TotalRecencySums all_items = {{1'000'000, 500'000, 30'000}, 1000};
  const ItemTrend average = ItemTrend::Compute({1000, 500, 30}, all_items);
  EXPECT_EQ(average.validated.level, 0);
  EXPECT_EQ(average.committed.level, 0);
  const ItemTrend released = ItemTrend::Compute({0, 0, 100'000}, all_items);
  EXPECT_EQ(released.validated.level, 0);
  EXPECT_EQ(released.committed.level, 78);  // 16 log2(((16 / 0.951)^2 + 9) / 10)
  EXPECT_EQ(ItemTrend::Compute({1'000'000, 0, 0}, all_items).validated.level, -2);
  EXPECT_EQ(ItemTrend::Compute({1000, 8000, 0}, {{1'000'000, 8000, 0}, 1000}).validated.level,
            INT8_MAX);
}

TEST(TrendTest, AHitIsScaledLikeARareItemOfTheSameAgeUpToItsLowerLimit) {
  const TotalRecencySums all_items = {{1'000'000, 500'000, 0}, 1000};
  const Trend rare = ItemTrend::Compute({100, 800, 0}, all_items).validated;
  const Trend hit = ItemTrend::Compute({10'000, 80'000, 0}, all_items).validated;
  EXPECT_GE(TrendScales(0.375).GetScale(hit), TrendScales(0.375).GetScale(rare));
  EXPECT_GT(TrendScales(1).GetScale(rare), 16);
  EXPECT_LT(TrendScales(1).GetScale(hit), 4);
}

// Chooses among exponents for 10,000 users, each with the NDCG 0.1 at the exponent 0. Group 0 has
// the first half, and each other group 5 users.
class ExponentChoiceTest : public testing::Test {
 protected:
  static constexpr uint32_t kUserCount = 10'000;

  ExponentChoiceTest() { AddExponent(0, 0, 0); }

  // The gains are shares of the NDCG. `noise` is added to half of the users of group 0, and
  // subtracted from the others.
  void AddExponent(double first_group_gain, double other_gain, double new_item_ndcg,
                   double noise = 0) {
    ExponentResult& result = results_.emplace_back();
    for (uint32_t slot = 0; slot < kUserCount; ++slot) {
      const double gain =
          slot < kUserCount / 2 ? first_group_gain + (slot % 2 == 0 ? noise : -noise) : other_gain;
      result.ndcg += result.user_ndcgs.emplace_back(0.1 * (1 + gain)) / kUserCount;
    }
    result.new_item_ndcg = new_item_ndcg;
  }

  int ChooseIndex() const {
    std::vector<RankedUser> users;
    users.reserve(kUserCount);
    for (uint32_t slot = 0; slot < kUserCount; ++slot)
      users.push_back({.slot = slot, .group = slot < kUserCount / 2 ? 0 : slot / 5});
    return ChooseTrendExponent(results_, users, kUserCount);
  }

  std::vector<ExponentResult> results_;
};

TEST_F(ExponentChoiceTest, TakesTheLowestThatRanksNewItemsEvenWithoutAGain) {
  for (const double new_item_ndcg : {0.0, 0.02, 0.06, 0.2}) AddExponent(0, -0.01, new_item_ndcg);
  EXPECT_EQ(ChooseIndex(), 3);
}

TEST_F(ExponentChoiceTest, TakesTheLowestPositiveExponentOnlyIfItIsBetterThanTheNext) {
  AddExponent(0.04, 0.04, 0.06);
  AddExponent(0.04, 0.04, 0.2);
  EXPECT_EQ(ChooseIndex(), 2);
  for (float& ndcg : results_[1].user_ndcgs) ndcg *= 1.02F;
  EXPECT_EQ(ChooseIndex(), 1);
}

TEST_F(ExponentChoiceTest, AcceptsNoLargeLossForNewItems) {
  AddExponent(-0.03, -0.03, 0.06);
  EXPECT_EQ(ChooseIndex(), 0);
}

TEST_F(ExponentChoiceTest, AcceptsNoLossForFewNewItems) {
  AddExponent(-0.005, -0.005, 0.02);
  EXPECT_EQ(ChooseIndex(), 0);
}

TEST_F(ExponentChoiceTest, IgnoresASignificantGainUnderOnePercent) {
  AddExponent(0.008, 0.008, 0);
  EXPECT_EQ(ChooseIndex(), 0);
}

TEST_F(ExponentChoiceTest, IgnoresALossInOneOfManySmallGroups) {
  AddExponent(0.1, 0.1, 0);
  std::ranges::fill(std::span(results_.back().user_ndcgs).last(5), 0);
  EXPECT_EQ(ChooseIndex(), 1);
}

TEST_F(ExponentChoiceTest, TakesAHigherOneOnlyForASignificantGain) {
  AddExponent(0.01, 0, 0, /*noise=*/0.9);
  EXPECT_EQ(ChooseIndex(), 0);
  AddExponent(0.1, 0, 0, /*noise=*/0.9);
  EXPECT_EQ(ChooseIndex(), 2);
}

TEST_F(ExponentChoiceTest, RejectsAGainAtTheCostOfOtherGroups) {
  AddExponent(0.1, 0, 0.06);
  AddExponent(-0.2, 1, 0.5);
  AddExponent(1, -0.2, 0.5);
  EXPECT_EQ(ChooseIndex(), 1);
}

}  // namespace
}  // namespace dsgd
