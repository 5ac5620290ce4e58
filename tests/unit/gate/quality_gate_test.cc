#include "gate/quality_gate.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "gate/metric_checks.h"

namespace dsgd {
namespace {

using enum CheckOutcome;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;
using testing::StartsWith;

class QualityGateTest : public testing::Test {
 protected:
  std::vector<GateCheck> RunChecks(double value, double previous_value,
                                   double standard_error = 0.001) const {
    return gate.CheckModel(dataset, CreateProgress(value),
                           ModelComparison{.user_count = 8000,
                                           .value = value,
                                           .previous_value = previous_value,
                                           .regression_standard_error = standard_error,
                                           .known_pair_count = 9000});
  }

  static TrainingProgress CreateProgress(double value) {
    return {.validation = {{"ndcg_at_10", value}, {"recall_at_20", value}, {"rmse", value}}};
  }

  GateHistory CreateHistory(const std::vector<double>& metrics) const {
    GateHistory history;
    for (const double metric : metrics)
      history.push_back(VersionRecord::Create(options, {}, dataset, CreateProgress(metric)));
    return history;
  }

  static GateCheck FindCheck(const std::vector<GateCheck>& checks, const std::string& name) {
    return checks.at(std::ranges::find(checks, name, &GateCheck::name) - checks.begin());
  }

  DatasetSummary dataset = {.rating_count = 1'000'000,
                            .training_count = 990'000,
                            .validation_count = 10'000,
                            .user_count = 20'000,
                            .item_count = 1000,
                            .sampled_user_count = 8000};
  const TrainingOptions options{.objective = Objective::kPlays, .validation_fraction = 0.01};
  QualityGate gate{.limits = {.max_regression = 0.02, .max_lost_pairs = 1},
                   .options = options,
                   .previous = PreviousVersion{7, {.options = options, .dataset = dataset}},
                   .history = CreateHistory({0.1})};
};

TEST_F(QualityGateTest, ShrinkageLimitsUsersAndItemsSeparately) {
  const auto describe_refusal = [&](uint64_t user_count, uint64_t item_count) {
    return DescribeRefusal(gate.CheckDataset({.user_count = user_count, .item_count = item_count}));
  };
  EXPECT_FALSE(describe_refusal(10'000, 500));
  EXPECT_THAT(describe_refusal(9999, 5000), Optional(HasSubstr("9999 users")));
  EXPECT_THAT(describe_refusal(90'000, 499), Optional(HasSubstr("499 items")));
  gate.limits.max_shrinkage = 1;
  EXPECT_FALSE(describe_refusal(1, 1));
}

TEST_F(QualityGateTest, ALimitOnTheMetricNeedsValidationRows) {
  dataset.validation_count = 0;
  EXPECT_THAT(DescribeRefusal(gate.CheckModel(dataset, {}, {})),
              Optional(HasSubstr("gave no ndcg_at_10")));
}

TEST_F(QualityGateTest, TheThresholdFollowsTheDirectionOfTheMetric) {
  gate.limits = {.threshold = 0.5};
  EXPECT_FALSE(DescribeRefusal(RunChecks(0.5, 0)));
  EXPECT_TRUE(DescribeRefusal(RunChecks(0.49, 0)));
  gate.options.objective = Objective::kRatings;
  EXPECT_FALSE(DescribeRefusal(RunChecks(0.5, 0)));
  EXPECT_TRUE(DescribeRefusal(RunChecks(0.51, 0)));
}

TEST_F(QualityGateTest, ARegressionFailsIfItExceedsTheLimitAndTheNoise) {
  EXPECT_THAT(gate.ListWarnings(RunChecks(0.197, 0.2)), IsEmpty());
  EXPECT_FALSE(DescribeRefusal(RunChecks(0.197, 0.2)));
  EXPECT_THAT(DescribeRefusal(RunChecks(0.19, 0.2)),
              Optional(StartsWith("quality gate failed: ndcg_at_10 0.19 is more than 2%")));
  EXPECT_FALSE(DescribeRefusal(RunChecks(0.19, 0.2, 0.01)));
  EXPECT_THAT(gate.ListWarnings(RunChecks(0.19, 0.2, 0.01)),
              ElementsAre(HasSubstr("within noise")));
}

TEST_F(QualityGateTest, NoiseExcusesNoLargeRegression) {
  EXPECT_EQ(FindCheck(RunChecks(0.12, 0.2, 0.04), "regression").outcome, kFailed);
}

TEST_F(QualityGateTest, OnlyAnUnchangedJobGetsTheAllowanceForItsRefit) {
  dataset.training_count = 600'000;
  dataset.refit = {.training_count = 700'000};
  const auto get_threshold = [&] { return FindCheck(RunChecks(0.2, 0.2), "regression").threshold; };
  EXPECT_NEAR(get_threshold(), 0.02 + 1 - std::sqrt(6.0 / 7), 1e-9);
  gate.options.regularization = 0.1;
  EXPECT_EQ(get_threshold(), 0.02);
  gate.options = options;
  gate.previous->metadata.dataset.training_count = 600'000;  // The window grows.
  EXPECT_EQ(get_threshold(), 0.02);
}

TEST_F(QualityGateTest, RowsThatDefeatBothModelsFailAgainstTheMedian) {
  gate.history = CreateHistory({0.3, 0.01, 0.1});
  EXPECT_FALSE(DescribeRefusal(RunChecks(0.081, 0.081)));
  for (const double value : {0.079, 0.002, std::nan("")})
    EXPECT_EQ(FindCheck(RunChecks(value, value), "metric_drop").outcome, kFailed);
}

TEST_F(QualityGateTest, TooFewUsersAreSkippedOnlyIfTheVersionHadFewToo) {
  dataset.sampled_user_count = 20;
  EXPECT_EQ(FindCheck(RunChecks(0.1, 0.1), "metric_drop").outcome, kFailed);
  gate.history = CreateHistory({0.1});
  EXPECT_EQ(FindCheck(RunChecks(0.1, 0.1), "metric_drop").outcome, kSkipped);
}

TEST_F(QualityGateTest, AComparisonWithoutPairsFails) {
  const GateCheck check =
      FindCheck(gate.CheckModel(dataset, CreateProgress(0.1), ModelComparison()), "regression");
  EXPECT_EQ(check.outcome, kFailed);
  EXPECT_FALSE(check.value);
}

TEST_F(QualityGateTest, AVersionWithoutBaselineDataSkipsChecksWithAWarning) {
  gate.limits.max_lost_pairs.reset();
  EXPECT_FALSE(gate.NeedsComparison());
  const auto checks = gate.CheckModel(dataset, CreateProgress(0.1), {});
  EXPECT_FALSE(DescribeRefusal(checks));
  EXPECT_THAT(gate.ListWarnings(checks),
              ElementsAre(HasSubstr("skipped regression"), HasSubstr("skipped lost_pairs")));
}

TEST_F(QualityGateTest, AVersionThatLostItsTrainedPairsFailsUnlessItWasImported) {
  gate.previous->metadata.dataset.pair_sample = "AAAAAAAA";
  const auto get_outcome = [&] {
    return FindCheck(gate.CheckModel(dataset, CreateProgress(0.1), {}), "regression").outcome;
  };
  EXPECT_EQ(get_outcome(), kFailed);
  gate.previous->is_imported = true;
  EXPECT_EQ(get_outcome(), kSkipped);
}

TEST_F(QualityGateTest, APromotionLowersTheBaselineButNeverRaisesIt) {
  const auto get_baseline = [&](double promoted_metric) {
    GateHistory history = CreateHistory({0.2, 0.2, 0.2, promoted_metric});
    history.back().is_accepted_by_user = true;
    return ComputeBaseline(history, history.back().method).all_users.metric;
  };
  EXPECT_EQ(get_baseline(0.1), 0.1);
  EXPECT_EQ(get_baseline(0.4), 0.2);
}

TEST_F(QualityGateTest, AnErrorMayRiseLessThanARecallMayFall) {
  gate.options.objective = gate.history[0].method.objective = Objective::kRatings;
  dataset.held_out.user_count = 8000;
  EXPECT_EQ(FindCheck(RunChecks(0.109, 0.109), "metric_drop").outcome, kPassed);
  EXPECT_EQ(FindCheck(RunChecks(0.112, 0.112), "metric_drop").outcome, kFailed);
}

// Release 0.6.0 recorded no ItemTurnover, and with a sampled holdout no unknown pairs.
TEST_F(QualityGateTest, VanishedItemsFailWithoutARecordOfTheUsualTurnover) {
  gate.options.validation_fraction = 0;
  gate.window.validation_after = kMicrosecondsPerDay;
  dataset.holdout_user_fraction = 0.1;
  gate.history = {VersionRecord::Create(gate.options, gate.window, dataset, CreateProgress(0.1))};
  const auto get_outcome = [&](uint64_t vanished_count) {
    dataset.held_out = {9000, 1000, 8000, 0, {1000, 150, 150, 1000, vanished_count}};
    return FindCheck(RunChecks(0.1, 0.1), "unknown_rows").outcome;
  };
  EXPECT_NE(get_outcome(40), kFailed);
  EXPECT_EQ(get_outcome(140), kFailed);
}

TEST_F(QualityGateTest, AfterSkippedDaysOnlyOneAlbumMayVanish) {
  gate.options.validation_fraction = 0;
  gate.window.validation_after = 5 * kMicrosecondsPerDay;
  dataset.held_out = {9000, 100, 8000, 0, {300, 3, 9, 50, 0}};
  gate.history = {VersionRecord::Create(gate.options, gate.window, dataset, CreateProgress(0.1))};
  gate.history[0].last_day = 0;
  dataset.held_out.items.vanished_count = 10;
  EXPECT_EQ(FindCheck(RunChecks(0.1, 0.1), "unknown_rows").outcome, kPassed);
  dataset.held_out.items.vanished_count = 20;
  EXPECT_EQ(FindCheck(RunChecks(0.1, 0.1), "unknown_rows").outcome, kFailed);
}

TEST(GateHistoryTest, HasOneRecordPerDayAndABoundedSize) {
  VersionRecord record;
  for (size_t group = 0; group < kMaxGroupCount; ++group) {
    record.groups[fmt::format("{:064}", group)] = {1.0 / 3,  2048,     1e8 / 3,  2.0 / 3,
                                                   1e8,      1e8,      1.0 / 30, 1.0 / 30,
                                                   1.0 / 30, 1.0 / 30, 1.0 / 30};
  }
  GateHistory history;
  for (record.number = 0; record.number < 40; ++record.number) {
    record.last_day = record.number / 2 * kMicrosecondsPerDay;
    AppendRecord(record, history);
  }
  EXPECT_EQ(history.size(), kMaxHistoryLength);
  EXPECT_EQ(history.front().number, 27);
  EXPECT_LT(Json(history).dump().size(), 340'000);
}

}  // namespace
}  // namespace dsgd
