#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/schedule/statistics.h"
#include "model/training.pb.h"
#include "support/first_pass.h"
#include "unit/model/expect_error.h"
#include "unit/model/test_models.h"

namespace dsgd {
namespace {

constexpr Objective kRatings = Objective::kRatings;
constexpr Objective kPlays = Objective::kPlays;

TestData ScaleValues(TestData data, float scale, float offset) {
  for (auto* ratings : {&data.training, &data.validation}) {
    for (TestRating& rating : *ratings) rating.value = rating.value * scale + offset;
  }
  return data;
}

// Returns the cosine between the item factors of `left` and the same rows of `right`.
TEST(TrainingTest, RatingsApproachNoiseFloorOnEveryValueScale) {
  const TestData original = GenerateData(kRatings, 500, 200, 60);
  for (const auto& [scale, offset] :
       {std::pair{1.F, 0.F}, {0.2F, 0.F}, {20.F, -20.F}, {1e-9F, 0.F}, {1e20F, 0.F}, {1.F, 1e4F}}) {
    const TestData data = ScaleValues(original, scale, offset);
    const TestModel model = TrainModel({}, {kRatings, data, 4});
    EXPECT_LT(model.GetMetric("rmse") / scale, 0.24) << scale;
    EXPECT_NEAR(model.GetMetric("rmse") / scale, model.ComputeRmse(data.validation) / scale, 1e-4);
  }
}

TEST(TrainingTest, TallAndWideMatricesAreLearned) {
  TestData data = GenerateData(kRatings, 40000, 20, 25);
  // The noise is 0.2 and the signal 1.
  for (const char* shape : {"tall", "wide"}) {
    EXPECT_LT(TrainModel({.rank = 32}, {kRatings, data, 4}, 2).GetMetric("rmse"), 0.3) << shape;
    for (auto* ratings : {&data.training, &data.validation}) {
      for (TestRating& rating : *ratings) std::swap(rating.user, rating.item);
    }
  }
}

TEST(TrainingTest, DominantBiasesDoNotMakeFactorsFitNoise) {
  TestData data = GenerateData(kRatings, 2000, 2000, 25);
  const auto get_uniform = [](uint64_t stream, uint64_t index) {
    return static_cast<float>(HashCounter(stream, index) % 1001) / 1000 - 0.5F;
  };
  for (auto* ratings : {&data.training, &data.validation}) {
    for (TestRating& rating : *ratings) {
      rating.value = 3 * (get_uniform(1, rating.user) + get_uniform(2, rating.item)) +
                     get_uniform(3 + rating.user, rating.item);
    }
  }
  // The noise is 0.289, and estimating two biases from 22 ratings each raises it to 0.302.
  EXPECT_LT(TrainModel({}, {kRatings, data, 4}, 2).GetMetric("rmse"), 0.31);
}

TEST(TrainingTest, WeakDimensionsOfNoiseFreeDataAreLearned) {
  TestData data = GenerateData(kRatings, 1000, 600, 300);
  for (auto* ratings : {&data.training, &data.validation}) {
    for (TestRating& rating : *ratings) {
      const uint64_t signs = HashCounter(1, rating.user) ^ HashCounter(2, rating.item);
      rating.value = 0;
      for (int k = 0; k < 30; ++k) {
        rating.value += ((signs >> k) % 2 == 0 ? 1.F : -1.F) / static_cast<float>(k + 1);
      }
    }
  }
  // Without the 10 weakest dimensions, the RMSE is 0.127.
  EXPECT_LT(TrainModel({.rank = 64}, {kRatings, data, 4}, 2).GetMetric("rmse"), 0.07);
}

TEST(TrainingTest, UsersWithFewRatingsDoNotFitNoise) {
  const TestModel model =
      TrainModel({.rank = 32}, {kRatings, GenerateData(kRatings, 20000, 10, 5), 4}, 2);
  // The variance of the noise is 0.04.
  EXPECT_GT(model.metadata["metrics"]["history"].back()["training_loss"].get<double>(), 0.02);
}

TEST(TrainingTest, BiasPenaltyFollowsTheVarianceOfTheBiases) {
  const auto learn_penalty = [](float bias_deviation) {
    TestData data = GenerateData(kRatings, 3000, 100, 40);
    for (TestRating& rating : data.training) {
      rating.value = (HashCounter(rating.user, rating.item) % 2 == 0 ? 1.F : -1.F) +
                     (MixBits(rating.user) % 2 == 0 ? bias_deviation : -bias_deviation);
    }
    return TrainModel({.rank = 8}, {kRatings, data, 2})
        .metadata["fold_in"]["bias_regularization"]
        .get<double>();
  };
  // The best penalty is the variance of the noise, 1, over that of the biases.
  EXPECT_NEAR(learn_penalty(1), 1, 0.2);
  EXPECT_NEAR(learn_penalty(0.25F), 16, 4);
}

TEST(TrainingTest, ObservationWeightIsLearnedWhereUsersRateWhatTheyLike) {
  TestData data = GenerateData(kRatings, 1000, 300, 100);
  const auto learn_weight = [&] {
    return TrainModel({.rank = 8}, {kRatings, {data.training, {}}, 2})
        .metadata["fold_in"]["observation_weight"]
        .get<double>();
  };
  const double random_weight = learn_weight();
  std::erase_if(data.training, [](const TestRating& rating) {
    return rating.value < 3 && HashCounter(rating.user, rating.item) % 3 != 0;
  });
  const double selected_weight = learn_weight();
  EXPECT_GT(selected_weight, 0.01);
  EXPECT_LT(random_weight, selected_weight / 5);
}

TEST(TrainingTest, LongRunsAndChainsOfWarmStartsDoNotFitNoise) {
  TestData data = GenerateData(kRatings, 600, 300, 40);
  for (auto* ratings : {&data.training, &data.validation}) {
    for (TestRating& rating : *ratings) {
      rating.value += HashCounter(rating.user, rating.item) % 2 == 0 ? 0.8F : -0.8F;
    }
  }
  const TestGrid grid(kRatings, data, 2);
  TestModel model = TrainModel({.rank = 32}, grid);
  const double max_rmse = 1.01 * model.GetMetric("rmse");
  EXPECT_LT(TrainModel({.rank = 32, .epochs = 160}, grid).GetMetric("rmse"), max_rmse);
  for (int night = 0; night < 10; ++night) {
    model = TrainModel({.rank = 32}, AddInitialShards(grid, model.shards), 1, model.metadata);
    EXPECT_EQ(model.metadata["warm_start_share"], 1);
  }
  EXPECT_LT(model.GetMetric("rmse"), max_rmse);
}

TEST(TrainingTest, PlaysOfFewItemsBeatPopularityAndSettle) {
  const TestModel model = TrainModel({.objective = kPlays, .rank = 32, .epochs = 16},
                                     {kPlays, GenerateData(kPlays, 30000, 200, 12), 4}, 2);
  const Json& metrics = model.metadata["metrics"];
  EXPECT_GT(model.GetMetric("recall_at_20"),
            2 * metrics["popularity"]["recall_at_20"].get<double>());
  const double last_loss = metrics["history"][15]["training_loss"].get<double>();
  for (size_t epoch = 12; epoch < 15; ++epoch) {
    EXPECT_NEAR(metrics["history"][epoch]["training_loss"].get<double>(), last_loss, 0.05);
  }
}

// Each user has 1 to 3 training plays and one held-out play. Popularity is 1 / (rank + 3), and 60%
// of the plays are in the user's cluster.
TestData GenerateSparsePlays(uint32_t item_count) {
  constexpr uint32_t kClusterCount = 8;
  std::vector<double> weights(item_count);
  for (uint32_t item = 0; item < item_count; ++item) weights[item] = 1.0 / (item + 3);
  std::discrete_distribution<uint32_t> popularity(weights.begin(), weights.end());
  std::mt19937 random(7);
  TestData data;
  std::vector<bool> is_trained(item_count);
  for (uint32_t user = 0; user < 30'000; ++user) {
    std::set<uint32_t> items;
    for (uint32_t remaining = 2 + user % 3; remaining-- > 0;) {
      const bool is_clustered = random() % 10 < 6;
      uint32_t item = popularity(random);
      while (is_clustered && item % kClusterCount != user % kClusterCount)
        item = popularity(random);
      if (!items.insert(item).second || (remaining == 0 && !is_trained[item])) continue;
      (remaining == 0 ? data.validation : data.training).push_back({user, item, 1});
      is_trained[item] = true;
    }
  }
  return data;
}

TEST(TrainingTest, SparseUsersRankFarAbovePopularity) {
  for (const uint32_t item_count : {1000, 20'000}) {
    const TestGrid grid(kPlays, GenerateSparsePlays(item_count), 4);
    const TestModel model = TrainModel({.objective = kPlays, .rank = 64, .epochs = 8}, grid, 2);
    const double popularity = model.metadata["metrics"]["popularity"]["ndcg_at_10"];
    EXPECT_GT(model.GetMetric("ndcg_at_10"), 1.2 * popularity) << item_count;
  }
}

TEST(TrainingTest, HitItemAndBotUserAreLearned) {
  // Users and items have signs, and the rating is their product.
  TestData data;
  const auto add_rating = [](uint32_t user, uint32_t item, std::vector<TestRating>& ratings) {
    ratings.push_back({user, item, (MixBits(user) ^ MixBits(item + 77)) % 2 == 0 ? 1.F : 5.F});
  };
  for (uint32_t user = 1; user < 100000; ++user) {
    add_rating(user, 0, user % 100 == 0 ? data.validation : data.training);
    for (uint32_t draw = 0; draw < 8; ++draw) {
      add_rating(user, 1 + 8 * (HashCounter(user, draw) % 2000) + draw, data.training);
    }
  }
  for (uint32_t item = 1; item <= 16000; ++item) {
    add_rating(0, item, item % 100 == 0 ? data.validation : data.training);
  }
  EXPECT_LT(TrainModel({.rank = 16}, {kRatings, data, 2}, 2).GetMetric("rmse"), 0.2);
}

TEST(TrainingTest, TinyAndConstantInputsWork) {
  for (const float value : {0.F, 4.F}) {
    TestData data;
    for (uint32_t index = 0; index < 9; ++index)
      data.training.push_back({index / 3, index % 3, value});
    for (const uint32_t grid_size : {1, 8}) {
      EXPECT_LT(TrainModel({}, {kRatings, data, grid_size}).ComputeRmse(data.training), 1e-5);
      EXPECT_GT(TrainModel({.objective = kPlays}, {kPlays, data, grid_size}).ComputeScore(0, 0), 0);
    }
  }
}

TEST(TrainingTest, PlayCountsOfZeroDoNotShrinkUsers) {
  const auto compute_loss = [](float small_count) {
    TestData data = GenerateData(kPlays, 300, 1000, 200);
    for (size_t index = 0; index < data.training.size(); index += 3) {
      data.training[index].value = small_count;
    }
    const TestModel model = TrainModel({.objective = kPlays, .rank = 16}, {kPlays, data, 2});
    return model.metadata["metrics"]["history"].back()["training_loss"].get<double>();
  };
  EXPECT_NEAR(compute_loss(0), compute_loss(1e-6F), 0.02);
}

TEST(TrainingTest, RankingMetricsMatchFullRanking) {
  const TestData data = GenerateData(kPlays, 300, 250, 25);
  const TestModel model = TrainModel({.objective = kPlays, .rank = 16}, {kPlays, data, 3});
  std::map<uint32_t, std::set<uint32_t>> relevant;
  std::map<uint32_t, std::set<uint32_t>> excluded;
  std::map<uint32_t, double> popularity;
  for (const TestRating& rating : data.validation) relevant[rating.user].insert(rating.item);
  for (const TestRating& rating : data.training) {
    excluded[rating.user].insert(rating.item);
    ++popularity[rating.item];
  }
  for (const bool is_baseline : {false, true}) {
    double ndcg = 0;
    double recall = 0;
    for (const auto& [user, items] : relevant) {
      std::vector<std::pair<double, uint32_t>> ranking;
      for (const auto& [item, count] : popularity) {
        if (excluded[user].contains(item)) continue;
        ranking.emplace_back(is_baseline ? -count : -model.ComputeScore(user, item), item);
      }
      std::ranges::sort(ranking);
      double gain = 0;
      double ideal_gain = 0;
      for (size_t position = 0; position < 20; ++position) {
        const double discount = position < 10 ? 1 / std::log2(position + 2) : 0;
        const double is_hit = items.contains(ranking[position].second) ? 1 : 0;
        gain += is_hit * discount;
        ideal_gain += position < items.size() ? discount : 0;
        recall += is_hit / static_cast<double>(items.size()) / static_cast<double>(relevant.size());
      }
      ndcg += gain / ideal_gain / static_cast<double>(relevant.size());
    }
    const Json& reported = model.metadata["metrics"][is_baseline ? "popularity" : "validation"];
    EXPECT_NEAR(reported["ndcg_at_10"].get<double>(), ndcg, 1e-9);
    EXPECT_NEAR(reported["recall_at_20"].get<double>(), recall, 1e-9);
  }
  EXPECT_GT(model.GetMetric("recall_at_20"),
            3 * model.metadata["metrics"]["popularity"]["recall_at_20"].get<double>());
}

TEST(TrainingTest, ValidationDoesNotChangeModelAndIsTheOnlyExtraRotation) {
  for (const Objective objective : {kRatings, kPlays}) {
    const TrainingOptions options{.objective = objective, .rank = 8, .epochs = 3};
    const TestData data = GenerateData(objective, 50, 30, 10);
    const TestGrid grid(objective, {data.training, {}}, 2);
    TestTrainer trainer(options, grid, CreateFirstPass(options, grid.summary, nullptr));
    int rotation_count = 0;
    for (; !trainer.spec.is_final; trainer.RunPass())
      rotation_count += trainer.spec.rotates ? 1 : 0;
    EXPECT_EQ(rotation_count, 3);
    EXPECT_EQ(ComputeDigest(trainer.EncodeShards()),
              ComputeDigest(TrainModel(options, {objective, data, 2}).shards));
  }
}

TEST(TrainingTest, EarlyStoppingEndsAfterEpochsWithoutImprovement) {
  for (const Objective objective : {kRatings, kPlays}) {
    TestData data = GenerateData(objective, 100, 50, 20);
    for (TestRating& rating : data.validation) rating.value = 3;
    const TrainingOptions options{
        .objective = objective, .rank = 8, .epochs = 100, .early_stopping_epochs = 2};
    const Json history = TrainModel(options, {objective, data, 2}).metadata["metrics"]["history"];
    const auto best = std::ranges::min_element(history, {}, [](const Json& epoch) {
      return epoch["validation"].value("rmse", 0.0) - epoch["validation"].value("ndcg_at_10", 0.0);
    });
    EXPECT_EQ(history.end() - best, 3);
    EXPECT_LT(history.size(), 100);
    ExpectError([&] { TrainModel(options, {objective, {data.training, {}}, 2}); },
                ErrorCode::kInvalidArgument, "no validation ratings");
  }
}

TEST(TrainingTest, EarlyStoppingKeepsTheModelOfTheBestEpoch) {
  TestData data = GenerateData(kRatings, 100, 50, 20);
  for (TestRating& rating : data.validation) rating.value = 3;
  const TestGrid grid(kRatings, data, 2);
  const TestModel initial = TrainModel({.rank = 8, .epochs = 1}, grid);
  for (const bool is_warm_start : {false, true}) {
    // With 5 epochs, training ends as planned, after the best epoch.
    for (const uint32_t epochs : {5, 100}) {
      const TrainingOptions options{.rank = 8, .epochs = epochs, .early_stopping_epochs = 6};
      const TestModel model =
          is_warm_start
              ? TrainModel(options, AddInitialShards(grid, initial.shards), 1, initial.metadata)
              : TrainModel(options, grid);
      const Json& metrics = model.metadata.at("metrics");
      const uint32_t best_epoch = metrics.at("best_epoch");
      ASSERT_LT(best_epoch, metrics.at("history").size());
      for (const Json& epoch : metrics.at("history")) {
        EXPECT_GE(epoch.at("validation").at("rmse"), model.GetMetric("rmse"));
      }
      EXPECT_EQ(metrics.at("history").at(best_epoch - 1).at("validation"),
                metrics.at("validation"));
      EXPECT_NEAR(model.ComputeRmse(data.validation), model.GetMetric("rmse"), 1e-3);
      EXPECT_EQ(Shard::Decode(model.shards[0]).header.epoch_count, best_epoch);
    }
  }
}

TEST(TrainingTest, DivergenceNamesLearningRate) {
  const TestGrid grid(kRatings, GenerateData(kRatings, 200, 100, 20), 2);
  for (const double learning_rate : {1e3, 1e6, 1e12}) {
    for (const uint32_t epochs : {1, 5}) {
      const TrainingOptions options{.epochs = epochs, .learning_rate = learning_rate};
      ExpectError([&] { TrainModel(options, grid); }, ErrorCode::kDiverged, "learning_rate");
    }
  }
}

TEST(TrainingTest, LearningRateOfPlaysIsLimitedToOne) {
  const TestGrid grid(kPlays, GenerateData(kPlays, 200, 100, 20), 2);
  const auto train = [&](double learning_rate) {
    return ComputeDigest(
        TrainModel({.objective = kPlays, .rank = 8, .learning_rate = learning_rate}, grid).shards);
  };
  EXPECT_EQ(train(1e12), train(1));
  EXPECT_NE(train(0.5), train(1));
}

TEST(TrainingTest, ObjectiveWithoutDefinitionIsRefused) {
  ExpectError([] { CreateFirstPass({.objective = static_cast<Objective>(99)}, {}, {}); },
              ErrorCode::kInvalidArgument, "objective 99 has no definition");
}

TEST(TrainingTest, CountsPastTwoToThe32AreKept) {
  const DatasetSummary summary{.grid_size = 2048,
                               .training_count = 25'000'000'000,
                               .user_count = 5'000'000'000,
                               .item_count = 60'000'000,
                               .value_stddev = 2};
  EXPECT_EQ(Json(summary).get<DatasetSummary>().user_count, summary.user_count);
  proto::model::Statistics stripe;
  stripe.set_training_error(ToFixedPoint(0.75 * 25e9 / 2048));
  const std::string encoded = stripe.SerializeAsString();
  const TrainingOptions options{.epochs = 1};
  const PassSpec last =
      CreateNextPass(options, summary, CreateFirstPass(options, summary, nullptr),
                     MergeStatistics(std::vector<std::string_view>(2048, encoded)));
  EXPECT_DOUBLE_EQ(DescribeProgress(options, last).history.at(0).training_loss, 3);
}

TEST(WarmStartTest, ContinuesWithNewRowsAndComparableEmbeddings) {
  for (const Objective objective : {kRatings, kPlays}) {
    const TestData today = GenerateData(objective, 600, 250, 50);
    TestData yesterday{today.training, {}};
    std::erase_if(yesterday.training, [](const TestRating& rating) {
      return rating.user % 20 == 3 || rating.item % 50 == 7;
    });
    const TestModel initial =
        TrainModel({.objective = objective, .rank = 16}, {objective, yesterday, 3});
    const TrainingOptions options{.objective = objective, .rank = 16, .seed = 9};
    const TestGrid grid(objective, today, 3);
    const TestModel cold = TrainModel(options, grid);
    const TestModel warm =
        TrainModel(options, AddInitialShards(grid, initial.shards), 1, initial.metadata);
    EXPECT_GT(ComputeItemCosine(initial, warm), 0.9);
    if (objective == kRatings) {
      EXPECT_LT(warm.metadata["options"]["epochs"], cold.metadata["options"]["epochs"]);
      EXPECT_LT(warm.ComputeRmse(today.validation), 1.03 * cold.GetMetric("rmse"));
    } else {
      // No loss can accumulate over a chain of nights.
      for (const TestRating& pair : today.validation) {
        ASSERT_NEAR(warm.ComputeScore(pair.user, pair.item),
                    cold.ComputeScore(pair.user, pair.item), 1e-3);
      }
    }
  }
}

class WarmStartQualityTest : public testing::TestWithParam<Objective> {
 protected:
  TestModel Train(const TestData& data, const TestModel* initial = nullptr) const {
    const TestGrid grid(GetParam(), data, 3);
    if (initial == nullptr) return TrainModel(options_, grid);
    return TrainModel(options_, AddInitialShards(grid, initial->shards), 1, initial->metadata);
  }

  void ExpectQualityOfColdStart(const TestData& data, const TestModel& warm) const {
    if (GetParam() == kRatings) {
      EXPECT_LT(warm.GetMetric("rmse"), 1.03 * Train(data).GetMetric("rmse"));
    } else {
      EXPECT_GT(warm.GetMetric("recall_at_20"), 0.95 * Train(data).GetMetric("recall_at_20"));
    }
  }

  void ExpectColdStart(const TestModel& initial, const std::string& cause) const {
    const TestModel warm = Train(data_, &initial);
    EXPECT_EQ(ComputeDigest(warm.shards), ComputeDigest(Train(data_).shards));
    EXPECT_THAT(warm.metadata["metrics"]["warnings"].dump(), testing::HasSubstr(cause));
  }

  TestData SampleData(uint64_t percent) const {
    TestData sample{data_.training, {}};
    std::erase_if(sample.training, [&](const TestRating& rating) {
      return HashCounter(rating.user, rating.item) % 100 >= percent;
    });
    return sample;
  }

  // With more epochs, plays do not continue from the initial rows.
  const TrainingOptions options_{.objective = GetParam(),
                                 .rank = 16,
                                 .epochs = GetParam() == kPlays ? std::optional(4U) : std::nullopt};
  const TestData data_ = GenerateData(GetParam(), 600, 250, 50);
};
INSTANTIATE_TEST_SUITE_P(Objectives, WarmStartQualityTest, testing::Values(kRatings, kPlays));

TEST_P(WarmStartQualityTest, ModelOfSmallSampleIsDiscarded) {
  ExpectColdStart(Train(SampleData(1)), "started from random rows");
}

TEST_P(WarmStartQualityTest, ModelsOfLargeSamplesReachTheQualityOfAColdStart) {
  for (const uint64_t percent : {20, 40, 65}) {
    const TestModel initial = Train(SampleData(percent));
    ExpectQualityOfColdStart(data_, Train(data_, &initial));
  }
}

TEST_P(WarmStartQualityTest, CollapsedFactorsAreDiscarded) {
  TrainingOptions options = options_;
  options.regularization = 100;
  TestModel initial = TrainModel(options, {GetParam(), data_, 3});
  ExpectColdStart(initial, GetParam() == kRatings ? "regularization 100" : "its factors explain");
  // Release 0.2.0 passed such factors on to models with default options.
  initial.metadata["options"] = Train(data_).metadata["options"];
  ExpectColdStart(initial, "its factors explain");
}

TEST_P(WarmStartQualityTest, ModelOfOtherIdsIsDiscarded) {
  TestData data{data_.training, {}};
  for (TestRating& rating : data.training) rating.item += 1000;
  TestModel initial = Train(data);
  for (Buffer& encoded : initial.shards) {  // Ingest drops the rows of unknown ids.
    Shard shard = Shard::Decode(encoded);
    shard.items = {};
    encoded = shard.Encode();
  }
  ExpectColdStart(initial, "its factors explain");
}

TEST_P(WarmStartQualityTest, RenumberedIdsRestartTheSchedule) {
  TestData data{data_.training, {}};
  for (TestRating& rating : data.training) rating.item = rating.item * 7 % 250;
  const TestModel initial = Train(data);
  const TestModel warm = Train(data_, &initial);
  // Plays solve each side anew, and these items keep their clusters.
  if (GetParam() == kRatings) {
    EXPECT_LT(warm.metadata["warm_start_share"].get<double>(), 0.7);
  }
  ExpectQualityOfColdStart(data_, warm);
}

TEST_P(WarmStartQualityTest, ModelOfNoiseIsReplaced) {
  TestData data{data_.training, {}};
  for (TestRating& rating : data.training) {
    rating.item = (rating.item + static_cast<uint32_t>(MixBits(rating.user) % 250)) % 250;
  }
  const TestModel initial = Train(data);
  ExpectQualityOfColdStart(data_, Train(data_, &initial));
}

TEST_P(WarmStartQualityTest, ScaledOrShiftedValuesKeepTheModel) {
  const TestModel initial = Train(data_);
  for (const auto& [scale, offset] : {std::pair{5.F, 0.F}, {10.F, 0.F}, {1.F, 10.F}}) {
    const TestData data = ScaleValues(data_, scale, offset);
    const TestModel warm = Train(data, &initial);
    EXPECT_EQ(warm.metadata["warm_start_share"], 1);
    ExpectQualityOfColdStart(data, warm);
  }
}

TEST(WarmStartTest, ExportedFactorsGiveSameModelAsShards) {
  const TestGrid grid(kRatings, GenerateData(kRatings, 100, 50, 20), 1);
  const TestModel initial = TrainModel({.rank = 20}, grid);
  Shard shard = Shard::Decode(initial.shards[0]);
  shard.header = CreateShardHeader(initial.metadata);
  for (const auto& [table, rows] :
       {std::pair{&shard.users, &initial.users}, std::pair{&shard.items, &initial.items}}) {
    std::vector<float> features;
    std::vector<float> biases;
    for (const auto& [id, row] : *rows) {
      features.insert(features.end(), row.features.begin(), row.features.end());
      biases.push_back(row.bias);
    }
    table->rows = EncodeFactors(shard.header, features, biases);
  }
  const auto train_from = [&](const std::vector<Buffer>& shards) {
    return TrainModel({.rank = 20}, AddInitialShards(grid, shards), 1, initial.metadata).shards;
  };
  EXPECT_EQ(ComputeDigest(train_from({shard.Encode()})), ComputeDigest(train_from(initial.shards)));
}

TEST(WarmStartTest, RejectsOtherRankOrObjective) {
  const TestGrid grid(kRatings, GenerateData(kRatings, 10, 10, 5), 1);
  const Json metadata = TrainModel({.rank = 4}, grid).metadata;
  ExpectError([&] { CreateFirstPassFromJson({.rank = 8}, grid.summary, metadata); },
              ErrorCode::kInvalidArgument, "has rank 4, but the job has rank 8");
  ExpectError(
      [&] { CreateFirstPassFromJson({.objective = kPlays, .rank = 4}, grid.summary, metadata); },
      ErrorCode::kInvalidArgument, "objective");
  ExpectError([&] { CreateFirstPassFromJson({}, grid.summary, Json::object()); },
              ErrorCode::kInvalidInput);
}

}  // namespace
}  // namespace dsgd
