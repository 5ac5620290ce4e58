// Warm starts of plays that keep only the initial items.
#include <gmock/gmock.h>

#include <array>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "unit/model/test_models.h"

namespace dsgd {
namespace {

constexpr uint32_t kTasteCount = 60;
constexpr uint32_t kItemCount = 20 * kTasteCount;
constexpr TrainingOptions kColdOptions{.objective = Objective::kPlays, .rank = 16};
constexpr TrainingOptions kWarmOptions{.objective = Objective::kPlays, .rank = 16, .epochs = 3};

// There are more tastes than dimensions, and they have unequal sizes. Each user has two.
TestData GenerateTastes() {
  std::mt19937 random(7);
  const auto draw_taste = [&] {
    const uint32_t first = random() % kTasteCount;
    return std::min<uint32_t>(first, random() % (2 * kTasteCount));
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
  static TestModel TrainCold(const TestData& data, const TrainingOptions& options = kColdOptions) {
    return TrainModel(options, {Objective::kPlays, data, 3});
  }

  TestModel TrainWarm(const TestModel& initial,
                      const TrainingOptions& options = kWarmOptions) const {
    return TrainModel(options, AddInitialShards(grid_, initial.shards), 1, initial.metadata);
  }

  // Returns the cold model with each item's row moved to another item.
  TestModel CreateUnrelatedModel() const {
    TestData data{data_.training, {}};
    for (TestRating& rating : data.training)
      rating.item = rating.item % 20 * kTasteCount + rating.item / 20;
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
  const TestModel cold_ = TrainModel(kColdOptions, grid_);
};

TEST_F(WarmStartItemsTest, AChainWithOneSeedKeepsTheQualityOfAColdStart) {
  TestModel model = cold_;
  for (int night = 0; night < 10; ++night) {
    model = TrainWarm(model);
    EXPECT_EQ(model.metadata["metrics"]["epochs_committed"], 3);
    EXPECT_EQ(model.metadata["warm_start_share"], 1);
    EXPECT_GT(GetNdcg(model), 0.97 * GetNdcg(cold_)) << night;
  }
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
  TestTrainer trainer(kWarmOptions, grid,
                      CreateFirstPassFromJson(kWarmOptions, grid.summary, cold_.metadata));
  while (!trainer.spec.is_final) {
    trainer.RunPass();
    TestTrainer resumed(kWarmOptions, AddInitialShards(grid, trainer.EncodeShards()), trainer.spec);
    resumed.RunToEnd();
    EXPECT_EQ(ComputeDigest(resumed.EncodeShards()), expected);
  }
}

TEST_F(WarmStartItemsTest, UnrelatedItemsGiveAColdStart) {
  const TestModel model = TrainWarm(CreateUnrelatedModel());
  ExpectColdScores(model, TrainCold(data_, kWarmOptions));
  EXPECT_THAT(GetWarnings(model), testing::HasSubstr("has items that fit this input"));
}

}  // namespace
}  // namespace dsgd
