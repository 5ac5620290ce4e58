#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <set>

#include "base/simd_targets.h"
#include "base/thread_pool.h"
#include "scoring/sharded_search.h"
// Follows the selection of targets.
#include <hwy/targets.h>

namespace dsgd {
namespace {

using Rankings = std::vector<std::vector<ScoredRow>>;
constexpr double kGlobalBias = 3.5;

struct TestRows {
  // Norms vary widely and the spectrum decays, as in a trained model.
  TestRows(size_t count, size_t factor_count, float bias_scale, uint32_t seed)
      : rank(factor_count) {
    std::mt19937 random(seed);
    std::normal_distribution<float> normal;
    for (size_t row = 0; row < count; ++row) {
      const float norm = std::exp(normal(random) / 2);
      for (size_t k = 0; k < rank; ++k) {
        features.push_back(norm * normal(random) / static_cast<float>(k + 3));
      }
      biases.push_back(bias_scale * normal(random));
      ids.Append(IdView::FromSigned(static_cast<int64_t>(row * 7919 % 10007) - 5000));
    }
  }

  FactorRows GetRows() const { return {rank, features, biases}; }
  std::span<float> GetFeatures(size_t row) { return std::span(features).subspan(row * rank, rank); }

  size_t rank;
  std::vector<float> features;
  std::vector<float> biases;
  IdColumn ids;
};

class SearchTest : public testing::TestWithParam<Similarity> {
 protected:
  ~SearchTest() override { hwy::SetSupportedTargetsForTest(0); }

  static std::vector<std::vector<uint32_t>> DrawExclusions(size_t query_count, size_t item_count) {
    std::mt19937 random(1);
    std::vector<std::vector<uint32_t>> exclusions(query_count);
    for (auto& rows : exclusions) {
      rows.resize(random() % item_count);
      for (uint32_t& row : rows) row = static_cast<uint32_t>(random() % item_count);
    }
    return exclusions;
  }

  static Rankings RankExhaustively(const TestRows& queries, const TestRows& items, size_t top_k,
                                   const std::vector<std::vector<uint32_t>>& exclusions) {
    Rankings rankings(exclusions.size());
    for (size_t query = 0; query < rankings.size(); ++query) {
      const QueryScorer scorer(GetParam(), queries.GetRows().GetFeatures(query),
                               kGlobalBias + queries.biases[query]);
      const std::set excluded(exclusions[query].begin(), exclusions[query].end());
      for (uint32_t row = 0; row < items.ids.size(); ++row) {
        const double score =
            scorer.ComputeScore(items.GetRows().GetFeatures(row), items.biases[row]);
        if (!excluded.contains(row) && !std::isnan(score)) rankings[query].push_back({score, row});
      }
      std::ranges::sort(rankings[query], {}, [&](const ScoredRow& entry) {
        return std::pair(-entry.score, static_cast<int64_t>(items.ids[entry.row].bits));
      });
      rankings[query].resize(std::min(top_k, rankings[query].size()));
    }
    return rankings;
  }

  void ExpectExactOnEveryTarget(const TestRows& queries, const TestRows& items, size_t top_k) {
    const auto exclusions = DrawExclusions(queries.ids.size(), items.ids.size());
    const Rankings expected = RankExhaustively(queries, items, top_k, exclusions);
    std::vector<ItemFilter> filters(exclusions.size());
    for (size_t query = 0; query < filters.size(); ++query) filters[query] = {exclusions[query]};
    hwy::SetSupportedTargetsForTest(0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      const ItemIndex index(GetParam(), items.GetRows(), {IdType::kInt64, &items.ids}, &pool_);
      const QueryBatch batch(GetParam(), queries.GetRows(), kGlobalBias);
      EXPECT_TRUE(index.Search(batch, top_k, filters) == expected)
          << hwy::TargetName(target) << ", rank " << items.rank << ", top_k " << top_k;
    }
  }

 private:
  ThreadPool pool_{2};
};

TEST_P(SearchTest, EqualsExhaustiveSearch) {
  for (const size_t rank : {1, 3, 21, 128, 1024}) {
    for (const float bias_scale : {0.0F, 0.5F}) {
      ExpectExactOnEveryTarget({23, rank, bias_scale, 1}, {1300, rank, bias_scale, 2}, 10);
    }
  }
}

TEST_P(SearchTest, HandlesAnyNumberOfQueriesItemsAndResults) {
  for (const size_t item_count : {1, 64, 65}) {
    for (const size_t top_k : {size_t{1}, size_t{40}, SIZE_MAX}) {
      ExpectExactOnEveryTarget({1030, 8, 1, 1}, {item_count, 8, 1, 2}, top_k);
    }
  }
  ExpectExactOnEveryTarget({9, 8, 1, 1}, {3000, 8, 1, 2}, 100);
}

// Many queries with one set of masks scan packed tiles, and few the index's own.
TEST_P(SearchTest, RanksOnlyTheItemsOfTheMasks) {
  const TestRows queries(90, 21, 0.5F, 1);
  const TestRows items(9000, 21, 0.5F, 2);
  const ItemIndex index(GetParam(), items.GetRows(), {IdType::kInt64, &items.ids});
  const std::array<uint64_t, 5> percentages = {40, 1, 95, 30, 0};
  const auto is_eligible = [&](size_t group, uint32_t row) {
    return HashCounter(group, row) % 100 < percentages[group];
  };
  std::vector<std::vector<uint64_t>> masks(percentages.size());
  for (size_t group = 0; group < masks.size(); ++group) {
    for (size_t tile = 0; tile < index.GetTileCount(); ++tile) {
      uint64_t& mask = masks[group].emplace_back();
      for (int item = 0; const uint32_t row : index.GetTileRows(tile))
        mask |= uint64_t{is_eligible(group, row)} << item++;
    }
  }
  const auto exclusions = DrawExclusions(queries.ids.size(), items.ids.size());
  auto all_exclusions = exclusions;
  std::vector<ItemFilter> filters;
  for (size_t query = 0; query < exclusions.size(); ++query) {
    const size_t group = query < 10 ? query % 5 : query % 3;
    filters.push_back({.excluded_rows = exclusions[query], .tile_masks = masks[group]});
    for (uint32_t row = 0; row < items.ids.size(); ++row) {
      if (!is_eligible(group, row)) all_exclusions[query].push_back(row);
    }
  }
  const QueryBatch batch(GetParam(), queries.GetRows(), kGlobalBias);
  for (const size_t top_k : {1, 10, 200}) {
    EXPECT_TRUE(index.Search(batch, top_k, filters) ==
                RankExhaustively(queries, items, top_k, all_exclusions))
        << "top_k " << top_k;
  }
}

// The items differ by less than the quantization error, or not at all.
TEST_P(SearchTest, OrdersNearlyEqualItemsExactly) {
  TestRows items(500, 32, 0, 2);
  for (size_t row = 1; row < 500; ++row) {
    std::ranges::copy(items.GetFeatures(0), items.GetFeatures(row).begin());
    items.GetFeatures(row)[row % 8] *= 1 + 1e-6F * static_cast<float>(row % 5);
  }
  TestRows queries(20, 32, 0, 1);
  std::ranges::copy(items.GetFeatures(0), queries.GetFeatures(0).begin());
  ExpectExactOnEveryTarget(queries, items, 10);
}

// Enough items for several clusters, in groups of nearly equal directions.
TEST_P(SearchTest, HandlesGroupsOfSimilarItems) {
  for (const float spread : {0.0F, 1e-3F, 0.1F, 10.0F}) {
    TestRows centers(7, 16, 0, 3);
    TestRows queries(14, 16, 0.1F, 1);
    TestRows items(9000, 16, 0.1F * spread, 2);
    for (TestRows* rows : {&queries, &items}) {
      for (size_t index = 0; index < rows->features.size(); ++index) {
        rows->features[index] =
            centers.features[index % centers.features.size()] + spread * rows->features[index];
      }
      std::ranges::fill(rows->GetFeatures(0), 0);
      rows->GetFeatures(1)[0] = 1e20F;
    }
    ExpectExactOnEveryTarget(queries, items, 10);
  }
}

TEST_P(SearchTest, FindsNothingWithoutItems) {
  const TestRows queries(1, 8, 0, 1);
  const TestRows items(0, 8, 0, 2);
  const ItemIndex index(GetParam(), items.GetRows(), {IdType::kInt64, &items.ids});
  EXPECT_EQ(index.Search({GetParam(), queries.GetRows()}, 10, std::vector<ItemFilter>(1)),
            Rankings(1));
}

TEST_P(SearchTest, HandlesExtremeValues) {
  for (const float multiplier : {0.0F, 1e-40F, 1e-22F, 1e-14F, 1e14F, 1e25F, INFINITY, NAN}) {
    SCOPED_TRACE(multiplier);
    TestRows queries(12, 16, 0, 1);
    TestRows items(300, 16, 0, 2);
    for (TestRows* rows : {&queries, &items}) {
      for (size_t row = 0; row < rows->ids.size(); row += 2) {
        for (float& factor : rows->GetFeatures(row)) factor *= multiplier;
      }
      rows->biases[3] = multiplier;
      rows->biases[5] = -multiplier;
    }
    ExpectExactOnEveryTarget(queries, items, 10);
  }
}

TEST_P(SearchTest, DoesNotDependOnShards) {
  TestRows queries(30, 24, 0.3F, 1);
  std::ranges::fill(queries.GetFeatures(0), 0);
  const TestRows items(900, 24, 0, 2);
  const auto exclusions = DrawExclusions(30, 900);
  const Rankings expected = RankExhaustively(queries, items, 12, exclusions);
  for (const uint32_t shard_size : {5U, 300U, 900U}) {
    ShardedSearch search({GetParam(), queries.GetRows(), kGlobalBias}, 12);
    for (uint32_t first = 0; first < 900; first += shard_size) {
      IdColumn ids;
      for (size_t row = 0; row < shard_size; ++row) ids.Append(items.ids[first + row]);
      const auto list_excluded = [&](size_t query, std::vector<uint32_t>& excluded_rows) {
        for (const uint32_t row : exclusions[query]) {
          if (row - first < shard_size) excluded_rows.push_back(row - first);
        }
      };
      const auto features =
          std::span(items.features).subspan(first * items.rank, shard_size * items.rank);
      search.SearchShard({GetParam(), {items.rank, features}, {IdType::kInt64, &ids}},
                         list_excluded);
    }
    const auto rankings = std::move(search).TakeRankings();
    for (size_t query = 0; query < 30; ++query) {
      EXPECT_TRUE(std::ranges::equal(rankings[query], expected[query],
                                     [&](const ScoredItem& item, const ScoredRow& entry) {
                                       return item.score == entry.score &&
                                              item.GetId() == items.ids[entry.row];
                                     }))
          << "shard_size " << shard_size << ", query " << query;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(All, SearchTest,
                         testing::Values(Similarity::kPrediction, Similarity::kCosine));

}  // namespace
}  // namespace dsgd
