#include "coordinator/run/worker_selection.h"

#include <gtest/gtest.h>

#include "coordinator/run/ring_spread.h"

namespace dsgd {
namespace {

std::vector<proto::job::Node> MakeWorkers(size_t fast_count, size_t slow_count,
                                          uint32_t slow_speed = 50) {
  std::vector<proto::job::Node> workers(fast_count + slow_count);
  for (size_t index = 0; index < workers.size(); ++index) {
    workers[index].set_speed(index < fast_count ? 100 : slow_speed);
  }
  return workers;
}

// Expects every worker to take part in ingest, since it may have cached partitions.
uint32_t CountSegments(const std::vector<proto::job::Node>& workers, uint32_t grid_size) {
  Placement placement;
  for (const auto& node : SelectIngestWorkers(workers, false)) *placement.add_nodes() = node;
  EXPECT_EQ(placement.nodes_size(), workers.size());
  return PlanGrid(placement, grid_size, 3).segment_count;
}

TEST(WorkerSelection, OmitsOnlyAFewClearlySlowWorkersOfALargeCluster) {
  EXPECT_EQ(CountSegments(MakeWorkers(58, 6), 1024), 58);
  EXPECT_EQ(CountSegments(MakeWorkers(58, 6), 64), 58);
  EXPECT_EQ(CountSegments(MakeWorkers(58, 6, 70), 1024), 64);
  EXPECT_EQ(CountSegments(MakeWorkers(32, 32), 1024), 64);
  EXPECT_EQ(CountSegments(MakeWorkers(7, 1), 1024), 8);
}

TEST(WorkerSelection, SlowWorkersCountAsTheSparesOfALargeCluster) {
  EXPECT_EQ(CountSegments(MakeWorkers(118, 10), 2816), 118);
  EXPECT_EQ(CountSegments(MakeWorkers(127, 1), 2816), 126);
}

TEST(WorkerSelection, EqualSegmentsUseEveryWorkerAndNoSpeed) {
  const auto workers = SelectIngestWorkers(MakeWorkers(58, 6), /*requires_equal_segments=*/true);
  EXPECT_EQ(workers.size(), 64);
  EXPECT_EQ(workers.front().speed(), 0);
}

TEST(WorkerSelection, EqualSpeedsMatterOnlyForTheSparesOfALargeCluster) {
  EXPECT_EQ(SelectIngestWorkers(MakeWorkers(99, 0), false).front().speed(), 0);
  EXPECT_EQ(SelectIngestWorkers(MakeWorkers(100, 0), false).front().speed(), 100);
}

TEST(WorkerSelection, ALargeClusterHasTwoSparesThatCanTakeAnyPosition) {
  Placement placement;
  for (const auto& node : SelectIngestWorkers(MakeWorkers(10, 118), false))
    *placement.add_nodes() = node;
  EXPECT_LE(PlanGrid(placement, 832, 3).segment_count, 126);
  for (const int index : {126, 127}) EXPECT_EQ(placement.nodes(index).speed(), 100);
}

TEST(WorkerSelection, ASpareMustBeFasterThanAFourthReplicaOnTheNeighbours) {
  const proto::job::Node failed = MakeWorkers(1, 0)[0];
  EXPECT_TRUE(IsFastEnoughSpare(MakeWorkers(0, 1, 75)[0], failed, 3));
  EXPECT_FALSE(IsFastEnoughSpare(MakeWorkers(0, 1, 74)[0], failed, 3));
}

}  // namespace
}  // namespace dsgd
