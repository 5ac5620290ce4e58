#include "engine/segment_plan.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/hash.h"

namespace dsgd {
namespace {

constexpr uint32_t kReplicaCount = 3;

std::vector<uint32_t> MakeSpeeds(size_t fast_count, size_t slow_count, uint32_t slow_speed = 50) {
  std::vector<uint32_t> speeds(fast_count, 100);
  speeds.resize(fast_count + slow_count, slow_speed);
  return speeds;
}

// Returns the planned time of an epoch over the time that the total speed allows.
double ComputeOverhead(uint32_t grid_size, const std::vector<uint32_t>& speeds) {
  const Grid grid = PlanSegments(grid_size, speeds, kReplicaCount);
  return ComputePeakLoad(grid, speeds, kReplicaCount) *
         std::reduce(speeds.begin(), speeds.end(), 0.0) / kReplicaCount / grid_size;
}

TEST(SegmentPlan, HalfTheWorkersAtHalfTheSpeedCostLittleMoreThanTheirSpeed) {
  for (const uint32_t count : {2U, 3U, 4U, 6U, 8U, 16U, 32U}) {
    EXPECT_LT(ComputeOverhead(1024, MakeSpeeds(count, count)), 1.1) << count;
  }
  EXPECT_LT(ComputeOverhead(1024, MakeSpeeds(5, 5)), 1.16);  // The worst size.
  EXPECT_LT(ComputeOverhead(64, MakeSpeeds(4, 4)), 1.15);
  EXPECT_LT(ComputeOverhead(2048, MakeSpeeds(250, 250)), 1.1);
}

TEST(SegmentPlan, EqualSimilarOrUnknownSpeedsGiveEqualSegments) {
  for (const auto& speeds : {MakeSpeeds(8, 0), MakeSpeeds(4, 4, 96), MakeSpeeds(0, 201, 0)}) {
    const Grid grid = PlanSegments(1024, speeds, kReplicaCount);
    EXPECT_EQ(grid.segment_count, speeds.size());
    EXPECT_EQ(grid.first_stripes, nullptr);
  }
}

TEST(SegmentPlan, TrailingSpeedsOfZeroSelectTheSpares) {
  EXPECT_EQ(PlanSegments(1024, MakeSpeeds(200, 1, 0), kReplicaCount).segment_count, 200);
}

TEST(SegmentPlan, TheRemainingStripesGoToFasterWorkers) {
  const Grid grid = PlanSegments(2048, MakeSpeeds(250, 250, 75), kReplicaCount);
  for (uint32_t segment = 250; segment < grid.segment_count; ++segment) {
    EXPECT_LE(grid.GetStripeCount(segment), 4);
  }
}

TEST(SegmentPlan, ALargeClusterKeepsSparesForFailuresAndAnyThatAreFree) {
  EXPECT_EQ(PlanSegments(2048, MakeSpeeds(500, 0), kReplicaCount).segment_count, 475);
  EXPECT_EQ(PlanSegments(2048, MakeSpeeds(100, 0), kReplicaCount).segment_count, 98);
  EXPECT_EQ(PlanSegments(2048, MakeSpeeds(99, 0), kReplicaCount).segment_count, 99);
  // A sixth spare would give some workers 13 stripes instead of 12.
  EXPECT_EQ(PlanSegments(2048, MakeSpeeds(517, 0), kReplicaCount).segment_count, 512);
}

TEST(SegmentPlan, AMispredictedGridSizeMovesLessThanOneStripeOfEachSegment) {
  for (const std::vector<uint32_t>& speeds : {MakeSpeeds(128, 0), MakeSpeeds(96, 32, 60)}) {
    const Grid predicted = PlanSegments(5632, speeds, kReplicaCount);
    for (const uint32_t grid_size : {1024, 2816, 3072, 3328}) {
      const Grid grid = PlanSegments(grid_size, speeds, kReplicaCount);
      ASSERT_EQ(grid.segment_count, predicted.segment_count);
      for (uint32_t segment = 0; segment < grid.segment_count; ++segment) {
        EXPECT_NEAR(grid.GetFirstStripe(segment),
                    1.0 * predicted.GetFirstStripe(segment) * grid_size / predicted.size, 1);
      }
    }
  }
}

TEST(SegmentPlan, EveryPlanCoversEachStripeOnceAndIsNoSlowerThanEqualSegments) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    uint64_t counter = 0;
    const auto draw = [&](uint32_t max) {
      return static_cast<uint32_t>(1 + HashCounter(MixBits(seed), counter++) % max);
    };
    const uint32_t grid_size = draw(200);
    const uint32_t replica_count = draw(4);
    std::vector<uint32_t> speeds(draw(20));
    for (uint32_t& speed : speeds) speed = draw(400);
    const Grid grid = PlanSegments(grid_size, speeds, replica_count);
    uint32_t stripe = 0;
    for (uint32_t segment = 0; segment < grid.segment_count; ++segment) {
      ASSERT_GT(grid.GetFirstStripe(segment + 1), stripe) << seed;
      for (; stripe < grid.GetFirstStripe(segment + 1); ++stripe) {
        ASSERT_EQ(grid.GetSegment(stripe), segment) << seed;
      }
    }
    ASSERT_EQ(stripe, grid_size) << seed;
    ASSERT_LE(ComputePeakLoad(grid, speeds, replica_count),
              ComputePeakLoad({grid_size, grid.segment_count}, speeds, replica_count));
  }
}

}  // namespace
}  // namespace dsgd
