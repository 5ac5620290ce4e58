#include <gtest/gtest.h>

#include "base/simd_targets.h"
#include "support/first_pass.h"
// Highway must see the target selection first.
#include <hwy/targets.h>

#include "model/blocks/weighted_value.h"
#include "model/rows/initial_rows.h"
#include "support/serial_trainer.h"
#include "unit/model/expect_error.h"
#include "unit/model/test_models.h"

namespace dsgd {
namespace {

class KernelDeterminismTest : public testing::Test {
 protected:
  ~KernelDeterminismTest() override { hwy::SetSupportedTargetsForTest(0); }

  static void ExpectOracleBitsOnEveryTarget(const TrainingOptions& options, const TestGrid& grid) {
    hwy::SetSupportedTargetsForTest(0);
    const SerialModel expected = TrainSerially(options, grid.summary, grid.stripes);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(fmt::format("{}, rank {}", hwy::TargetName(target), options.rank));
      hwy::SetSupportedTargetsForTest(target);
      const TestModel actual = TrainModel(options, grid, 3);
      EXPECT_EQ(ComputeDigest(actual.shards), ComputeDigest(expected.shards));
      EXPECT_EQ(actual.metadata, expected.metadata);
    }
  }
};

class DeterminismTest : public KernelDeterminismTest,
                        public testing::WithParamInterface<Objective> {};

TEST_P(DeterminismTest, MatchesOracleAtAwkwardRanks) {
  const TestGrid grid(GetParam(), GenerateData(GetParam(), 70, 40, 12), 3);
  for (const uint32_t rank : {1, 7, 16, 17, 32, 48, 60, 127, 128, 129}) {
    ExpectOracleBitsOnEveryTarget({.objective = GetParam(), .rank = rank, .epochs = 3}, grid);
  }
}

TEST_P(DeterminismTest, MatchesOracleWithCompactItems) {
  TestData data = GenerateData(GetParam(), 70, 400, 30);
  for (uint32_t user = 0; user < 5000; ++user) data.training.push_back({user, 400, 2});
  const TestGrid grid(GetParam(), data, 2);
  for (const uint32_t rank : {7, 40}) {
    ExpectOracleBitsOnEveryTarget({.objective = GetParam(),
                                   .rank = rank,
                                   .epochs = 2,
                                   .item_precision = ItemPrecision::kCompact},
                                  grid);
  }
}

TEST_P(DeterminismTest, MatchesOracleAtMaximumRank) {
  // One epoch of ratings needs no eigendecomposition, which takes seconds at this rank.
  const uint32_t rank = GetParam() == Objective::kRatings ? kMaxRank : 272;
  ExpectOracleBitsOnEveryTarget({.objective = GetParam(), .rank = rank, .epochs = 1},
                                {GetParam(), GenerateData(GetParam(), 9, 8, 4), 2});
}

TEST_P(DeterminismTest, MatchesOracleWithHitItems) {
  TestData data = GenerateData(GetParam(), 50, 20, 6);
  uint32_t item = 20;
  for (const size_t run_size : {kLongRunSize, kLongRunSize + kWindowSize, size_t{16}, size_t{17},
                                kLongRunSize + kLargeBatchSize + kChunkSize + 21, size_t{3}}) {
    for (uint32_t user = 0; user < run_size; ++user) {
      data.training.push_back({user, item, static_cast<float>(1 + user % 5)});
    }
    ++item;
  }
  ExpectOracleBitsOnEveryTarget({.objective = GetParam(), .rank = 20, .epochs = 2},
                                {GetParam(), data, 1});
}

TEST_P(DeterminismTest, MatchesOracleWithJumpEntries) {
  TestData data;
  for (uint32_t item = 0; item < 2000; ++item) {
    data.training.push_back({0, item, static_cast<float>(item % 4)});
    if (item % 700 >= 697) data.training.push_back({1, item, 2});
    if (item % 700 == 600) data.validation.push_back({1, item, 2});
  }
  ExpectOracleBitsOnEveryTarget({.objective = GetParam(), .rank = 8, .epochs = 2},
                                {GetParam(), data, 2});
}

TEST_F(KernelDeterminismTest, MatchesOracleWithDislikes) {
  TestData data = GenerateData(Objective::kPlays, 70, 40, 12);
  for (uint32_t user = 0; user < 8192; ++user) data.training.push_back({user, 40, 2});
  for (size_t index = 0; index < data.training.size(); index += 7) data.training[index].value *= -1;
  ExpectOracleBitsOnEveryTarget({.objective = Objective::kPlays, .rank = 20, .epochs = 4},
                                {Objective::kPlays, data, 2});
}

TEST_F(KernelDeterminismTest, MatchesOracleWithWeightedRatings) {
  TestData data = GenerateData(Objective::kRatings, 70, 40, 12);
  for (uint32_t user = 0; user < 3 * kLongRunSize; ++user) data.training.push_back({user, 40, 0});
  for (TestRating& rating : data.training) {
    rating.value = AttachRatingWeight(rating.value,
                                      2 / static_cast<float>(1 + (rating.user + rating.item) % 8));
  }
  TestGrid grid(Objective::kRatings, data, 2);
  grid.summary.has_rating_weights = true;
  ExpectOracleBitsOnEveryTarget({.rank = 20, .epochs = 3}, grid);
}

// These users saturate in their steps, and their dot products and gradient norms wrap around.
TEST_F(KernelDeterminismTest, MatchesOracleOnSaturatedUsers) {
  const TestGrid grid(Objective::kRatings, GenerateData(Objective::kRatings, 70, 40, 12), 1);
  const auto block = grid.stripes[0].training.DecodeBlock(0);
  ThreadPool pool(1);
  for (const uint32_t rank : {32, 96, 128}) {
    const TrainingOptions options{.rank = rank, .learning_rate = 20};
    const EpochParameters epoch(options, grid.summary, {});
    const auto create_rows = [&] {
      StripeRows rows = CreateInitialRows(options, grid.stripes[0], grid.summary);
      for (size_t offset = 0; offset < rows.users.size(); offset += GetRowBytes(options)) {
        const auto row = rows.users.AsMutableSpan<int16_t>().subspan(offset / sizeof(int16_t));
        for (int16_t& factor : row.first(rank)) factor = factor < 0 ? INT16_MIN : INT16_MAX;
      }
      return rows;
    };
    StripeRows expected = create_rows();
    const double expected_error =
        serial::BlockTrainer(epoch.GetKernelParameters(), expected, expected).Train(block);
    hwy::SetSupportedTargetsForTest(0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(fmt::format("{}, rank {}", hwy::TargetName(target), rank));
      hwy::SetSupportedTargetsForTest(target);
      StripeRows actual = create_rows();
      const BlockLoss loss =
          TrainBlock(epoch.GetKernelParameters(), block, actual.users.mutable_data(),
                     actual.items.mutable_data(), pool);
      EXPECT_EQ(loss.squared_error, expected_error);
      EXPECT_EQ(ComputeDigest({actual.users, actual.items}),
                ComputeDigest({expected.users, expected.items}));
    }
  }
}

// Replicas compare the digests of their rows before the coordinator looks at the loss.
TEST_F(KernelDeterminismTest, DivergedRowsAreEqualOnEveryTarget) {
  const TestGrid grid(Objective::kRatings, GenerateData(Objective::kRatings, 300, 200, 60), 2);
  for (const double learning_rate : {1e3, 1e6, 1e12}) {
    for (const ItemPrecision precision : {ItemPrecision::kFull, ItemPrecision::kCompact}) {
      const TrainingOptions options{.rank = 32,
                                    .learning_rate = learning_rate,
                                    .regularization = 0,
                                    .item_precision = precision};
      std::set<std::string> digests;
      hwy::SetSupportedTargetsForTest(0);
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        hwy::SetSupportedTargetsForTest(target);
        TestTrainer trainer(options, grid, CreateFirstPass(options, grid.summary, nullptr));
        ExpectError([&] { trainer.RunToEnd(); }, ErrorCode::kDiverged);
        digests.insert(ComputeDigest(trainer.EncodeShards()));
      }
      EXPECT_EQ(digests.size(), 1) << learning_rate;
    }
  }
}

TEST_F(KernelDeterminismTest, SolverMatchesOracleAtExtremeOptions) {
  const TestGrid grid(Objective::kPlays, GenerateData(Objective::kPlays, 70, 20, 12), 2);
  for (const double regularization : {0.0, 1e6}) {
    for (const double learning_rate : {1e-6, 0.5, 1e12}) {
      ExpectOracleBitsOnEveryTarget({.objective = Objective::kPlays,
                                     .rank = 32,
                                     .epochs = 9,
                                     .learning_rate = learning_rate,
                                     .regularization = regularization,
                                     .item_precision = ItemPrecision::kCompact},
                                    grid);
    }
  }
}

TEST_P(DeterminismTest, SeedChangesModel) {
  const TestGrid grid(GetParam(), GenerateData(GetParam(), 30, 20, 8), 2);
  EXPECT_NE(
      ComputeDigest(TrainModel({.objective = GetParam(), .rank = 8, .seed = 1}, grid).shards),
      ComputeDigest(TrainModel({.objective = GetParam(), .rank = 8, .seed = 2}, grid).shards));
}

TEST_P(DeterminismTest, ResumesFromEveryPass) {
  const TrainingOptions options{.objective = GetParam(), .rank = 20, .epochs = 3};
  const TestGrid cold_grid(GetParam(), GenerateData(GetParam(), 60, 40, 10), 4);
  const TestModel initial = TrainModel(options, cold_grid);
  for (const Json& warm_start : {Json(), initial.metadata}) {
    const TestGrid grid =
        warm_start.is_null() ? cold_grid : AddInitialShards(cold_grid, initial.shards);
    const TestModel expected = TrainModel(options, grid, 1, warm_start);
    TestTrainer trainer(options, grid, CreateFirstPassFromJson(options, grid.summary, warm_start));
    while (!trainer.spec.is_final) {
      trainer.RunPass();
      TestTrainer resumed(options, AddInitialShards(grid, trainer.EncodeShards()), trainer.spec);
      EXPECT_EQ(resumed.RunToEnd(), expected.metadata);
      EXPECT_EQ(ComputeDigest(resumed.EncodeShards()), ComputeDigest(expected.shards));
    }
  }
}

TEST_P(DeterminismTest, MergedStatisticsDoNotDependOnOrderOrGrouping) {
  const TrainingOptions options{.objective = GetParam(), .rank = 8, .epochs = 2};
  const TestGrid grid(GetParam(), GenerateData(GetParam(), 60, 100, 10), 4);
  const auto merge = [](const std::vector<std::string_view>& parts) {
    return MergeStatistics(parts);
  };
  TestTrainer trainer(options, grid, CreateFirstPass(options, grid.summary, nullptr));
  while (!trainer.spec.is_final) {
    const std::vector<std::string> parts = trainer.RunPass();
    EXPECT_EQ(merge({parts[0], parts[1], parts[2], parts[3]}),
              merge({merge({parts[3], parts[1]}), merge({parts[2]}), parts[0]}));
  }
}

INSTANTIATE_TEST_SUITE_P(Objectives, DeterminismTest,
                         testing::Values(Objective::kRatings, Objective::kPlays),
                         [](const auto& info) { return info.index == 0 ? "Ratings" : "Plays"; });

}  // namespace
}  // namespace dsgd
