// Warm starts of plays that keep only the initial items.
#include <gmock/gmock.h>

#include <array>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "model/schedule/hyperparameters.h"
#include "model/schedule/warm_start.h"
#include "support/serial_trainer.h"
#include "unit/model/test_models.h"

namespace dsgd {
namespace {

constexpr uint32_t kTasteCount = 60;
constexpr uint32_t kItemCount = 20 * kTasteCount;
constexpr TrainingOptions kOptions{
    .objective = Objective::kPlays, .rank = 16, .initialization = Initialization::kPrevious};

// There are more tastes than dimensions, and they have unequal sizes. Each user has two.
TestData GenerateTastes() {
  std::mt19937 random(7);
  const auto draw_taste = [&] {
    const uint32_t first = random() % kTasteCount;
    return std::min<uint32_t>(first, random() % (uint64_t{2} * kTasteCount));
  };
  TestData data;
  for (uint32_t user = 0; user < 4000; ++user) {
    const std::array tastes = {draw_taste(), draw_taste()};
    std::set<uint32_t> items;
    for (uint32_t draw = 0; draw < 24; ++draw) {
      auto item = static_cast<uint32_t>(random() % kItemCount);
      if (draw % 6 != 5) item += tastes.at(draw % 2) - item % kTasteCount;
      if (items.insert(item).second)
        (draw < 20 ? data.training : data.validation).push_back({user, item, 1});
    }
  }
  return data;
}

class WarmStartItemsTest : public testing::Test {
 protected:
  static TestModel TrainCold(const TestData& data, const TrainingOptions& options = kOptions) {
    return TrainModel(options, {Objective::kPlays, data, 3});
  }

  TestModel TrainWarm(const TestModel& initial, const TrainingOptions& options = kOptions) const {
    return TrainModel(options, AddInitialShards(grid_, initial.shards), 1, initial.metadata);
  }

  // Returns a model of data in which the first `item_count` ids are shuffled.
  TestModel CreateDamagedModel(uint32_t item_count) const {
    TestData data{data_.training, {}};
    const uint32_t items_per_taste = item_count / kTasteCount;
    for (TestRating& pair : data.training) {
      if (pair.item < item_count)
        pair.item = pair.item % kTasteCount * items_per_taste + pair.item / kTasteCount;
    }
    return TrainCold(data);
  }

  void ExpectColdScores(const TestModel& model, const TestModel& cold) const {
    EXPECT_EQ(model.metadata["warm_start_share"], 0);
    for (const TestRating& pair : data_.validation) {
      ASSERT_NEAR(model.ComputeScore(pair.user, pair.item), cold.ComputeScore(pair.user, pair.item),
                  1e-3);
    }
  }

  static std::string GetWarnings(const TestModel& model) {
    return model.metadata["metrics"]["warnings"].dump();
  }

  static double GetNdcg(const TestModel& model) { return model.GetMetric("ndcg_at_10"); }

  const TestData data_ = GenerateTastes();
  const TestGrid grid_{Objective::kPlays, data_, 3};
  const TestModel cold_ = TrainModel(kOptions, grid_);
};

TEST_F(WarmStartItemsTest, AChainKeepsTheQualityAndTheVectorsOfAColdStart) {
  TestModel model = cold_;
  for (int night = 1; night < 14; ++night) {
    model = TrainWarm(model);
    EXPECT_EQ(model.metadata["metrics"]["epochs_committed"], 3);
    EXPECT_EQ(model.metadata["warm_start_share"], 1);
    EXPECT_EQ(model.metadata["warm_night_count"], night);
    EXPECT_GT(GetNdcg(model), 0.97 * GetNdcg(cold_)) << night;
  }
  EXPECT_GT(ComputeItemCosine(cold_, model), 0.95);

  model = TrainWarm(model);
  ExpectColdScores(model, cold_);
  EXPECT_EQ(GetWarnings(model), GetWarnings(cold_));
  EXPECT_EQ(TrainWarm(model).metadata["warm_night_count"], 1);
}

TEST_F(WarmStartItemsTest, LargeInputsPlanThreeEpochs) {
  DatasetSummary summary = grid_.summary;
  summary.training_count = 25'000'000'000;
  Json metadata = cold_.metadata;
  metadata["options"]["regularization"] = *ResolveOptions(kOptions, summary, 0).regularization;
  const PassSpec first = CreateFirstPassFromJson(kOptions, summary, metadata);
  EXPECT_EQ(DescribeProgress(kOptions, first).epochs_planned, 3);
  EXPECT_FALSE(MayContinueTraining(kOptions));
}

TEST_F(WarmStartItemsTest, OnlyTheExportedItemsMatter) {
  TestModel exported = cold_;
  for (Buffer& encoded : exported.shards) {
    Shard shard = Shard::Decode(encoded);
    std::vector<float> biases(shard.items.ids.size());
    std::vector<float> features(biases.size() * shard.header.rank);
    shard.ReadFactors(Side::kItems, 0, features, biases);
    shard.items.rows = EncodeFactors(shard.header, features, biases);
    shard.users = {};
    encoded = shard.Encode();
  }
  EXPECT_EQ(ComputeDigest(TrainWarm(exported).shards), ComputeDigest(TrainWarm(cold_).shards));
}

TEST_F(WarmStartItemsTest, ResumesFromEveryPass) {
  const TestGrid grid = AddInitialShards(grid_, cold_.shards);
  const std::string expected = ComputeDigest(TrainWarm(cold_).shards);
  TestTrainer trainer(kOptions, grid,
                      CreateFirstPassFromJson(kOptions, grid.summary, cold_.metadata));
  while (!trainer.spec.is_final) {
    trainer.RunPass();
    TestTrainer resumed(kOptions, AddInitialShards(grid, trainer.EncodeShards()), trainer.spec);
    resumed.RunToEnd();
    EXPECT_EQ(ComputeDigest(resumed.EncodeShards()), expected);
  }
}

TEST_F(WarmStartItemsTest, ItemsThatDoNotFitGiveAColdStart) {
  TestData sample{data_.training, {}};
  std::erase_if(sample.training,
                [](const TestRating& pair) { return HashCounter(pair.user, pair.item) % 20 > 0; });
  for (TestModel initial :
       {CreateDamagedModel(kItemCount), CreateDamagedModel(kItemCount / 2), TrainCold(sample)}) {
    initial.metadata["options"] = cold_.metadata["options"];
    const TestModel model = TrainWarm(initial);
    ExpectColdScores(model, cold_);
    EXPECT_THAT(GetWarnings(model), testing::HasSubstr("has items that fit this input"));
  }
}

TEST_F(WarmStartItemsTest, ExplicitEpochsApplyOnlyToAColdStart) {
  TrainingOptions options = kOptions;
  options.epochs = 8;
  EXPECT_EQ(TrainWarm(cold_, options).metadata["metrics"]["epochs_committed"], 3);
  const TestModel model = TrainWarm(CreateDamagedModel(kItemCount), options);
  ExpectColdScores(model, TrainCold(data_, options));
  EXPECT_FALSE(model.metadata.contains("warm_night_count"));
}

TEST_F(WarmStartItemsTest, UndetectedDamageDoesNotPersist) {
  TestModel damaged = CreateDamagedModel(kItemCount / 2);
  damaged.metadata["item_affinity"] = 0;
  const TestModel first = TrainWarm(damaged);
  ASSERT_EQ(first.metadata["warm_start_share"], 1);
  EXPECT_GT(GetNdcg(TrainWarm(first)), 0.97 * GetNdcg(cold_));
}

TEST_F(WarmStartItemsTest, AModelOfOtherOptionsOrAnOlderReleaseGivesAColdStart) {
  TestModel older = cold_;
  older.metadata.erase("item_affinity");
  TrainingOptions options = kOptions;
  options.epochs = 2;
  for (const auto& [initial, cause] : {std::pair{older, "has no item_affinity"},
                                       std::pair{TrainCold(data_, options), "and 2 epochs"}}) {
    const TestModel model = TrainWarm(initial);
    ExpectColdScores(model, cold_);
    EXPECT_THAT(GetWarnings(model), testing::HasSubstr(cause));
    EXPECT_EQ(TrainWarm(model).metadata["warm_start_share"], 1);
  }
}

TEST_F(WarmStartItemsTest, AStartThatOnlyRotatesTrainsAfterOnePass) {
  TrainingOptions options = kOptions;
  options.initialization = Initialization::kRandom;
  const TestGrid grid = AddInitialShards(grid_, cold_.shards);
  const PassSpec first = CreateFirstPassFromJson(options, grid.summary, cold_.metadata);
  std::vector<StripeRows> rows(grid.stripes.size());
  const std::string statistics = serial::RunPass(options, grid.summary, grid.stripes, first, rows);
  EXPECT_EQ(CreateNextPass(options, grid.summary, first, statistics).trained_epoch, 1);
}

TEST_F(WarmStartItemsTest, FewItemsPerDimensionGiveAColdStart) {
  TrainingOptions options = kOptions;
  options.rank = 96;
  options.epochs = 6;
  const TestModel cold = TrainCold(data_, options);
  options.epochs.reset();
  const PassSpec first = CreateFirstPassFromJson(options, grid_.summary, cold.metadata);
  EXPECT_EQ(DescribeProgress(options, first).epochs_planned,
            cold_.metadata["metrics"]["epochs_planned"]);
  EXPECT_THAT(DescribeProgress(options, first).warnings, testing::IsEmpty());
  options.epochs = 6;
  EXPECT_GT(ComputeItemCosine(cold, TrainWarm(cold, options)), 0.97);
}

TEST_F(WarmStartItemsTest, ANewMarketIsLearnedInThreeNights) {
  // Its users play only its items, so rows of zeros would stay zeros.
  TestData today = data_;
  for (uint32_t user = 4000; user < 4200; ++user) {
    for (uint32_t index = 0; index < 20; ++index) {
      const uint32_t item = kItemCount + (user + index * index) % 41;
      (index < 16 ? today.training : today.validation).push_back({user, item, 1});
    }
  }
  const TestGrid grid(Objective::kPlays, today, 3);
  TestModel model = cold_;
  for (int night = 0; night < 3; ++night) {
    model = TrainModel(kOptions, AddInitialShards(grid, model.shards), 1, model.metadata);
    ASSERT_EQ(model.metadata["warm_start_share"], 1);
  }
  const TestRating& pair = today.validation.back();
  EXPECT_GT(model.ComputeScore(pair.user, pair.item),
            0.8 * TrainModel(kOptions, grid).ComputeScore(pair.user, pair.item));
}

TEST_F(WarmStartItemsTest, FiveEpochsFromRandomItemsMatchSixFromRandomUsers) {
  TrainingOptions options{.objective = Objective::kPlays, .rank = 16, .epochs = 6};
  const double expected = GetNdcg(TrainModel(options, grid_));
  options.epochs = 5;
  for (const ItemPrecision precision : {ItemPrecision::kFull, ItemPrecision::kCompact}) {
    options.item_precision = precision;
    EXPECT_GT(GetNdcg(TrainModel(options, grid_)), 0.98 * expected);
  }
}

TEST_F(WarmStartItemsTest, OnlyLargeCatalogsWithActiveUsersDefaultToFiveEpochs) {
  const auto get_epochs = [](uint64_t pair_count, uint64_t item_count, double mean_sqrt_count) {
    DatasetSummary summary{.training_count = pair_count, .item_count = item_count};
    summary.user_count = pair_count / 64;
    summary.mean_sqrt_user_ratings = mean_sqrt_count;
    return *ResolveOptions({.objective = Objective::kPlays}, summary, 0).epochs;
  };
  EXPECT_EQ(get_epochs(52'000'000'000, 100'000'000, 7), 5);
  EXPECT_EQ(get_epochs(20'000'000, 100'000, 7), 5);
  EXPECT_EQ(get_epochs(10'000'000, 100'000, 7), 8);
  EXPECT_EQ(get_epochs(100'000'000, 20'000, 7), 6);
  EXPECT_EQ(get_epochs(52'000'000'000, 100'000'000, 2), 8);
}

}  // namespace
}  // namespace dsgd
