#include "client/cost_model.h"

#include <gtest/gtest.h>

#include "model/pass.h"

namespace dsgd {
namespace {

double EstimateRowsPerWorker(uint64_t rating_count, uint64_t item_count, uint32_t worker_count) {
  const JobSize size{rating_count, 1000, item_count, 128, 2000, worker_count};
  return EstimateCost({.size = size}).training_bytes_sent / worker_count /
         static_cast<double>(GetRowBytes({}));
}

TEST(CostModelTest, TrafficIsBoundedByItemsAndByRatings) {
  EXPECT_EQ(EstimateRowsPerWorker(1'000'000, 1000, 1), 0);
  EXPECT_NEAR(EstimateRowsPerWorker(100'000'000, 1000, 8), 1000, 1);
  const double sparse_rows = EstimateRowsPerWorker(25'000'000'000, 60'000'000, 500);
  EXPECT_GT(sparse_rows, 60'000'000 / 500);
  EXPECT_LT(sparse_rows, 25'000'000'000 / 500);
}

TEST(CostModelTest, CompactItemsAtLeastHalveTheTraffic) {
  JobShape job{.size = {2'000'000'000, 32'000'000, 4'800'000, 128, 576, 64, 3}};
  const double full_bytes = EstimateCost(job).training_bytes_sent;
  job.item_precision = ItemPrecision::kCompact;
  const double ratings_bytes = EstimateCost(job).training_bytes_sent;
  job.objective = Objective::kPlays;
  EXPECT_LT(ratings_bytes, full_bytes / 2);
  EXPECT_LT(EstimateCost(job).training_bytes_sent, ratings_bytes);
}

TEST(CostModelTest, WithVisitsStandbysOfPlaysLowerTheBytesAndCostLessThanTheOwner) {
  JobShape job{.size = {25'000'000'000, 400'000'000, 60'000'000, 128, 2048, 40, 1},
               .objective = Objective::kPlays,
               .epochs = 2,  // One of each side.
               .link_bytes_per_second = 1e12,
               .runs_visits = true};
  const CostEstimate single = EstimateCost(job);
  job.size.replicas_per_worker = 3;
  const CostEstimate replicated = EstimateCost(job);
  EXPECT_LT(replicated.training_bytes_sent, single.training_bytes_sent);
  EXPECT_LT(replicated.train_seconds, 2 * single.train_seconds);
  job.runs_visits = false;
  EXPECT_GT(EstimateCost(job).training_bytes_sent, 1.4 * replicated.training_bytes_sent);
}

TEST(CostModelTest, IngestGrowsWithRepeatedPairsAndTextIds) {
  JobShape job{.size = {1'000'000'000, 16'000'000, 2'400'000, 128, 512, 16, 3}};
  const double distinct_seconds = EstimateCost(job).ingest_seconds;
  job.size.rows.rows_per_pair = 2.5;
  const double repeated_seconds = EstimateCost(job).ingest_seconds;
  job.size.rows.user_text_bytes = 36;
  EXPECT_GT(repeated_seconds, distinct_seconds);
  EXPECT_GT(EstimateCost(job).ingest_seconds, repeated_seconds);
}

TEST(CostModelTest, OnlyRelaysDoubleTheShuffledBytes) {
  // Each worker has one stripe of the same size, and the link takes nearly all the time.
  const auto estimate_seconds = [](uint32_t worker_count) {
    const JobSize size{
        worker_count * uint64_t{1'000'000}, 1000, 1000, 128, worker_count, worker_count};
    return EstimateCost({.size = size}).ingest_seconds;
  };
  const double direct_seconds = estimate_seconds(kMaxDirectWorkerCount);
  EXPECT_NEAR(estimate_seconds(kMaxDirectWorkerCount / 4) / direct_seconds, 1, 0.02);
  EXPECT_NEAR(estimate_seconds(kMaxDirectWorkerCount + 1) / direct_seconds, 2, 0.02);
}

}  // namespace
}  // namespace dsgd
