#include "coordinator/run/quality_gate.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "model/history_sample.h"

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const DatasetSummary kDataset = {.rating_count = 1'000'000,
                                 .validation_count = 10'000,
                                 .user_count = 20'000,
                                 .item_count = 1000,
                                 .sampled_user_count = 2048};

// The previous version recorded NDCG@10 0.1 on the same hold-out.
QualityGate CreatePlaysGate() {
  const TrainingOptions options{.objective = Objective::kPlays, .validation_fraction = 0.01};
  const ModelMetadata metadata{
      .options = options, .dataset = kDataset, .metrics = {.validation = {{"ndcg_at_10", 0.1}}}};
  return {{.max_regression = 0.02}, options, PreviousVersion{7, metadata}};
}

ModelComparison CompareNdcg(double value, double previous_value, double standard_error = 0.001) {
  return {8000, value, previous_value, previous_value - value, standard_error, 0.002, 9000};
}

GateVerdict CheckRegression(const QualityGate& gate, const DatasetSummary& dataset,
                            const std::optional<ModelComparison>& comparison,
                            double popularity = 0) {
  const TrainingProgress progress{
      .validation = {{"ndcg_at_10", comparison ? comparison->value : 0}},
      .popularity = Metrics{{"ndcg_at_10", popularity}}};
  return gate.CheckModel(dataset, progress, comparison);
}

std::string CheckThreshold(const QualityGate& gate, const Metrics& validation) {
  return gate.CheckModel(kDataset, {.validation = validation}, std::nullopt).error;
}

void ExpectSilentPass(const GateVerdict& verdict) {
  EXPECT_THAT(verdict.error, IsEmpty());
  EXPECT_THAT(verdict.warnings, IsEmpty());
}

void ExpectWarning(const GateVerdict& verdict, const std::string& text) {
  EXPECT_THAT(verdict.error, IsEmpty());
  EXPECT_THAT(verdict.warnings, ElementsAre(HasSubstr(text)));
}

TEST(QualityGateTest, ShrinkageLimitsUsersAndItemsSeparately) {
  QualityGate gate = CreatePlaysGate();
  gate.limits = {};
  EXPECT_THAT(gate.CheckDataset({.user_count = 10'000, .item_count = 500}), IsEmpty());
  EXPECT_THAT(gate.CheckDataset({.user_count = 9999, .item_count = 5000}), HasSubstr("9999 users"));
  EXPECT_THAT(gate.CheckDataset({.user_count = 90'000, .item_count = 499}), HasSubstr("499 items"));
  gate.limits.max_shrinkage = 0;
  EXPECT_THAT(gate.CheckDataset(kDataset), IsEmpty());
  gate.limits.max_shrinkage = 1;
  EXPECT_THAT(gate.CheckDataset({.user_count = 1, .item_count = 1}), IsEmpty());
}

TEST(QualityGateTest, ALimitOnTheMetricNeedsValidationRows) {
  EXPECT_THAT(CreatePlaysGate().CheckDataset({.user_count = 20'000, .item_count = 1000}),
              HasSubstr("gave no ndcg_at_10"));
}

TEST(QualityGateTest, TheThresholdFollowsTheDirectionOfTheMetric) {
  QualityGate gate{.limits = {.threshold = 0.5}};
  EXPECT_THAT(CheckThreshold(gate, {{"rmse", 0.5}}), IsEmpty());
  EXPECT_THAT(CheckThreshold(gate, {{"rmse", 0.51}}), HasSubstr("worse than the threshold"));
  gate.options.objective = Objective::kPlays;
  EXPECT_THAT(CheckThreshold(gate, {{"ndcg_at_10", 0.51}}), IsEmpty());
  EXPECT_THAT(CheckThreshold(gate, {{"ndcg_at_10", 0.49}}), HasSubstr("worse than the threshold"));
}

TEST(QualityGateTest, TheScoresOnTheSameRowsDecide) {
  const QualityGate gate = CreatePlaysGate();
  ExpectSilentPass(CheckRegression(gate, kDataset, CompareNdcg(0.05, 0.05, 0)));
  ExpectSilentPass(CheckRegression(gate, kDataset, CompareNdcg(0.197, 0.2)));
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.19, 0.2)).error,
              HasSubstr("version 7, on the same validation rows of 8000 users"));
  ExpectWarning(CheckRegression(gate, kDataset, CompareNdcg(0.19, 0.2, 0.01)), "within noise");
}

TEST(QualityGateTest, UnknownRowsFailAndAnotherObjectiveGivesAWarning) {
  QualityGate gate = CreatePlaysGate();
  EXPECT_THAT(CheckRegression(gate, kDataset, ModelComparison()).error, HasSubstr("knows none"));
  gate.options.objective = Objective::kRatings;
  EXPECT_FALSE(gate.NeedsComparison());
  ExpectWarning(CheckRegression(gate, kDataset, std::nullopt), "another objective");
  gate.previous.reset();
  ExpectSilentPass(CheckRegression(gate, kDataset, std::nullopt));
}

TEST(QualityGateTest, AVersionThatTrainedOnTheRowsCountsWithItsRecordedMetric) {
  QualityGate gate = CreatePlaysGate();
  gate.options.seed = 1;
  ExpectWarning(CheckRegression(gate, kDataset, CompareNdcg(0.097, 0.4)), "recorded");
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.05, 0.4)).error,
              HasSubstr("as its own job measured"));
  gate.options.seed = 0;
  gate.previous->metadata.options.validation_fraction = 0;
  gate.previous->metadata.metrics.validation.clear();
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.1, 0.4)).error,
              HasSubstr("cannot be compared fairly"));
}

TEST(QualityGateTest, RowsWithoutStructureCannotHideARegression) {
  QualityGate gate = CreatePlaysGate();
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.05}};
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.05, 0.04), 0.049).error,
              HasSubstr("hardly better than ranking by popularity"));
  ExpectSilentPass(CheckRegression(gate, kDataset, CompareNdcg(0.05, 0.04), 0.025));
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.099}};
  ExpectSilentPass(CheckRegression(gate, kDataset, CompareNdcg(0.05, 0.04), 0.05));
}

TEST(QualityGateTest, TheFurtherDayOfARefittedVersionExplainsOnlyASmallRegression) {
  QualityGate gate = CreatePlaysGate();
  ModelMetadata& previous = gate.previous->metadata;
  previous.options = gate.options = {.objective = Objective::kPlays, .refit = true};
  previous.dataset.training_count = 700'000;
  previous.dataset.last_row_time = 1;
  DatasetSummary dataset = kDataset;
  dataset.training_count = 600'000;
  dataset.refit = {.training_count = 700'000};
  dataset.first_validation_time = 2;
  ExpectWarning(CheckRegression(gate, dataset, CompareNdcg(0.1, 0.106)), "had more pairs");
  ExpectWarning(CheckRegression(gate, dataset, CompareNdcg(0.1, 0.11)), "had more pairs");
  ExpectWarning(CheckRegression(gate, dataset, CompareNdcg(0.1, 0.116, 0.005)), "had more pairs");
  EXPECT_THAT(CheckRegression(gate, dataset, CompareNdcg(0.1, 0.116)).error,
              HasSubstr("same validation rows"));
  EXPECT_THAT(CheckRegression(gate, dataset, CompareNdcg(0.1, 0.111)).error,
              HasSubstr("same validation rows"));
  gate.options.regularization = 0.1;
  EXPECT_THAT(CheckRegression(gate, dataset, CompareNdcg(0.1, 0.11)).error,
              HasSubstr("same validation rows"));
}

TEST(QualityGateTest, DeletedDaysDoNotFailADayWithFewRows) {
  QualityGate gate = CreatePlaysGate();
  ModelMetadata& previous = gate.previous->metadata;
  previous.options = gate.options = {.objective = Objective::kPlays};
  previous.metrics.popularity = {{"ndcg_at_10", 0.05}};
  previous.dataset.rows_per_day = {{"2026-03-01", 4}, {"2026-03-02", 96}};
  previous.dataset.last_row_time = 1;
  DatasetSummary dataset = kDataset;
  dataset.rows_per_day = {{"2026-03-02", 96}, {"2026-03-03", 2}};
  dataset.has_validation_time = true;
  dataset.first_validation_time = 2;
  const ModelComparison paired = CompareNdcg(0.08, 0.0801);
  gate.limits.max_regression = 0.05;
  ExpectSilentPass(CheckRegression(gate, dataset, paired, 0.04));
  gate.limits.max_regression = 0.02;
  EXPECT_THAT(CheckRegression(gate, dataset, paired, 0.04).error, HasSubstr("no longer has"));
  dataset.validation_count = 6000;
  ExpectWarning(CheckRegression(gate, dataset, paired, 0.04), "no longer has");
  EXPECT_THAT(CheckRegression(gate, dataset, paired, 0.05).error, HasSubstr("no longer has"));
}

TEST(QualityGateTest, AScaledRecordHasAnAllowanceForNoise) {
  QualityGate gate = CreatePlaysGate();
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.02}};
  gate.options.validation_fraction = 0.1;
  ExpectWarning(CheckRegression(gate, kDataset, CompareNdcg(0.19, 0.4), 0.04), "recorded");
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.17, 0.4), 0.04).error,
              HasSubstr("0.17 is more than 2% worse than the current version's 0.2 "));
  gate.options.rank = 8;
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.19, 0.4), 0.04).error,
              HasSubstr("cannot be compared fairly"));
}

TEST(QualityGateTest, TheFitRatioExcusesALossOnlyWithTheSameHyperparameters) {
  QualityGate gate = CreatePlaysGate();
  ModelComparison paired = CompareNdcg(0.07, 0.02);
  paired.training_fit_ratio = 1;
  EXPECT_THAT(CheckRegression(gate, kDataset, paired).error, IsEmpty());
  gate.options.regularization = 10;
  EXPECT_THAT(CheckRegression(gate, kDataset, paired).error, HasSubstr("changed their meaning"));
}

TEST(QualityGateTest, AGainOverACollapsedBaselineIsNoStructure) {
  QualityGate gate = CreatePlaysGate();
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.008}};
  EXPECT_THAT(CheckRegression(gate, kDataset, CompareNdcg(0.002, 0.0019), 0.001).error,
              HasSubstr("hardly better than ranking by popularity"));
  ExpectSilentPass(CheckRegression(gate, kDataset, CompareNdcg(0.05, 0.049), 0.004));
}

TEST(QualityGateTest, ATenthOfTheRecordFailsDespiteTheMultipleOfPopularity) {
  QualityGate gate = CreatePlaysGate();
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.008}};
  const double value = gate.previous->metadata.metrics.validation.at("ndcg_at_10") / 12;
  ModelComparison paired = CompareNdcg(value, 0.99 * value);
  paired.value_standard_error = value / 20;
  EXPECT_NE(CheckRegression(gate, kDataset, paired, value / 10).error, "");
}

TEST(QualityGateTest, TheRecordDecidesIfTheRefitReplacedTheOptions) {
  QualityGate gate = CreatePlaysGate();
  const double value = gate.previous->metadata.metrics.validation.at("ndcg_at_10");
  const ModelComparison paired = CompareNdcg(value, 1.5 * value);
  EXPECT_NE(CheckRegression(gate, kDataset, paired).error, "");
  gate.options.regularization = 2;
  gate.previous->metadata.options.regularization = 0.1;
  gate.refit_options = gate.previous->metadata.options;
  gate.previous->metadata.options_before_refit = gate.options;
  EXPECT_EQ(CheckRegression(gate, kDataset, paired).error, "");

  // None of these jobs has a refit that replaces its regularization.
  std::vector<QualityGate> others(3, gate);
  others[0].refit_options.reset();
  others[1].refit_options = gate.options;
  others[2].options.regularization.reset();
  others[2].refit_options = others[2].options;
  for (const QualityGate& other : others) {
    EXPECT_NE(CheckRegression(other, kDataset, paired).error, "");
  }
}

// An open bug: journal/bugs/gate/gate-mostly-wrong-day.md.
TEST(QualityGateTest, AVeryHardDayPasses) {
  QualityGate gate = CreatePlaysGate();
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.008}};
  ModelComparison paired = CompareNdcg(0.01, 0.0099);
  paired.value_standard_error = 0.0005;
  const std::string error = CheckRegression(gate, kDataset, paired, 0.001).error;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error, ""), "hardly better");
}

TEST(QualityGateTest, AHardDayThatKeepsTheMultipleOfPopularityPasses) {
  QualityGate gate = CreatePlaysGate();
  gate.previous->metadata.metrics.popularity = {{"ndcg_at_10", 0.008}};
  ModelComparison paired = CompareNdcg(0.02, 0.0199);
  paired.value_standard_error = 0.0005;
  ExpectSilentPass(CheckRegression(gate, kDataset, paired, 0.002));
}

TEST(QualityGateTest, ReplacedIdsFailWithoutAValidHistorySample) {
  QualityGate gate = CreatePlaysGate();
  ModelComparison paired = CompareNdcg(0.1, 0.1);
  for (const bool is_known : {true, true, false}) paired.users.AddId(10, is_known);
  for (const char* sample : {"", "not Base64!"}) {
    gate.previous->metadata.dataset.user_histories = sample;
    EXPECT_THAT(gate.CheckDataset(kDataset), IsEmpty());
    EXPECT_THAT(CheckRegression(gate, kDataset, paired).error, HasSubstr("have replaced 33%"));
  }
}

TEST(QualityGateTest, ChanceMatchesDoNotSuggestChangedIds) {
  const auto suggests_change = [](uint32_t count, uint32_t moved_count, double chance_count) {
    return HistoryMatches{kHistorySampleSize, count, moved_count, chance_count}
        .SuggestsChangedIds();
  };
  EXPECT_TRUE(suggests_change(200, 20, 7.3));
  EXPECT_FALSE(suggests_change(0, 0, 0));     // The version has no sample.
  EXPECT_FALSE(suggests_change(16, 16, 12));  // Disjoint windows.
  EXPECT_FALSE(suggests_change(28, 4, 3.6));  // A real turnover.
  EXPECT_FALSE(suggests_change(400, 10, 1));  // Merged accounts.
}

TEST(QualityGateTest, MissingPairsCannotHideARegression) {
  const QualityGate gate = CreatePlaysGate();
  DatasetSummary dataset = kDataset;
  dataset.rating_count /= 10;
  EXPECT_THAT(CheckRegression(gate, dataset, CompareNdcg(0.04, 0.03)).error,
              HasSubstr("1000000 pairs to this job's 100000"));
  dataset.user_count /= 10;  // The remaining users have all their pairs.
  ExpectSilentPass(CheckRegression(gate, dataset, CompareNdcg(0.04, 0.03)));
}

}  // namespace
}  // namespace dsgd
