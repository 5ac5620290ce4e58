#include "worker/visits/visit_protocol.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "engine/visit_policy.h"
#include "support/visit_cluster.h"

namespace dsgd {
namespace {

// The links are the limit, as on 40 machines with 150 MB/s.
const VisitClusterShape kShape{.worker_count = 24, .grid_size = 240, .block_seconds = 1e-4};

class VisitProtocolTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t, double>> {};

TEST_P(VisitProtocolTest, TrainsEachBlockOnceAndKeepsOnlyFinalColumns) {
  const auto [worker_count, replica_count, audit_fraction] = GetParam();
  constexpr uint32_t kGridSize = 41;
  for (const auto& [column_seconds, part_count] :
       {std::pair(1e-6, 1U), {1e-2, 1}, {1e-6, 3}, {1e-2, 3}}) {
    VisitCluster cluster({.worker_count = worker_count,
                          .grid_size = kGridSize,
                          .part_count = part_count,
                          .replica_count = replica_count,
                          .audit_fraction = audit_fraction,
                          .block_seconds = 1e-3,
                          .column_seconds = column_seconds});
    cluster.RunEpoch();
    uint64_t block_count = 0;
    for (uint32_t worker = 0; worker < worker_count; ++worker) {
      block_count += cluster.workers[worker].block_count;
      EXPECT_EQ(cluster.CountStates(worker), 0);
      EXPECT_FALSE(cluster.workers[worker].protocol->HasUnfinishedWork());
    }
    EXPECT_EQ(block_count, kGridSize * kGridSize * part_count);
    for (uint32_t part = 0; part < kGridSize * part_count; ++part) {
      const uint32_t home = Grid{kGridSize, worker_count}.GetSegment(part / part_count);
      for (const uint32_t node : ListActiveNodes(cluster.placement, home)) {
        EXPECT_EQ(cluster.workers[node].protocol->GetState(part).position, kGridSize);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, VisitProtocolTest,
                         testing::Combine(testing::Values(1, 2, 3, 4, 7, 20, 41),
                                          testing::Values(1, 2, 3), testing::Values(0, 0.2, 1)));

TEST(VisitScheduleTest, BusyLinksCarryFewWitnessCopiesAndWorkersKeepFewStates) {
  VisitCluster cluster(kShape);
  uint32_t max_state_count = 0;
  cluster.on_visit = [&](uint32_t worker, const Visit&) {
    max_state_count = std::max(max_state_count, cluster.CountStates(worker));
  };
  cluster.RunEpoch();
  EXPECT_LT(cluster.trainer_copy_count, 1.15 * kShape.grid_size * kShape.worker_count / 3);
  EXPECT_LT(cluster.witness_copy_count, cluster.trainer_copy_count / 8);
  EXPECT_LT(max_state_count, 24);
}

// The cores and the links need 1.5 s each, and a window has room for two visits of whole columns.
TEST(VisitScheduleTest, PartsKeepSixteenWorkersOfFourThreadsBusy) {
  VisitClusterShape shape{.worker_count = 16,
                          .grid_size = 416,
                          .thread_count = 4,
                          .visit_thread_count = 1,
                          .block_seconds = 1.4e-4,
                          .column_seconds = 8e-3,
                          .delay_seconds = 1e-3};
  EXPECT_GT(VisitCluster(shape).RunEpoch(), 5);
  shape.part_count = CountColumnParts({416, 16}, /*rating_count=*/2'000'000'000);
  EXPECT_LT(VisitCluster(shape).RunEpoch(), 2);
}

TEST(VisitScheduleTest, AnInventoryDoesNotGrowWithTheVisits) {
  VisitCluster cluster({.worker_count = 60, .grid_size = 600});
  cluster.RunEpoch();
  cluster.placement.set_generation(2);
  VisitProtocol& protocol = *cluster.workers[0].protocol;
  protocol.SetPlacement(std::make_shared<const Placement>(cluster.placement));
  // It has visited 200 columns, of which 30 are its own.
  EXPECT_LT(protocol.GetInventory()->parts_size(), 90);
}

TEST(VisitScheduleTest, ASlowWorkerTrainsLess) {
  VisitClusterShape shape = kShape;
  shape.column_seconds = 1e-5;
  const double clean_seconds = VisitCluster(shape).RunEpoch();
  shape.get_slowdown = [](uint32_t worker, double) { return worker == 5 ? 4 : 1; };
  VisitCluster cluster(shape);
  EXPECT_LT(cluster.RunEpoch(), 1.8 * clean_seconds);
  EXPECT_LT(cluster.workers[5].block_count, cluster.workers[17].block_count / 2);
}

// Without a change of trainers, every third worker would go at the pace of a slow link.
TEST(VisitScheduleTest, PartsAvoidSlowLinks) {
  VisitClusterShape shape = kShape;
  shape.part_count = 8;
  const double clean_seconds = VisitCluster(shape).RunEpoch();
  shape.link_slowdowns.assign(shape.worker_count, 1);
  for (const uint32_t worker : {0, 8, 16}) shape.link_slowdowns[worker] = 4;
  EXPECT_LT(VisitCluster(shape).RunEpoch(), 2.5 * clean_seconds);
}

TEST(VisitScheduleTest, PartsUseSeveralTrainersIfEachPairOfWorkersIsLimited) {
  VisitClusterShape shape{.worker_count = 48, .grid_size = 192, .part_count = 6};
  const double clean_seconds = VisitCluster(shape).RunEpoch();
  shape.pair_column_seconds = 2.4 * shape.column_seconds;
  EXPECT_LT(VisitCluster(shape).RunEpoch(), 1.3 * clean_seconds);
}

// A report of the network may concern the packets of an earlier generation.
TEST(VisitScheduleTest, AStalledNodeIsWatchedAlthoughNoStateIsInTransit) {
  VisitCluster cluster(kShape);
  cluster.RunEpoch();
  VisitProtocol& protocol = *cluster.workers[0].protocol;
  EXPECT_FALSE(protocol.MayHaveStalledNodes());
  protocol.SetStalledNodes({5});
  EXPECT_TRUE(protocol.MayHaveStalledNodes());
}

TEST(VisitScheduleTest, ARetiringWorkerTrainsNothing) {
  VisitCluster cluster(kShape);
  cluster.placement.add_retiring_nodes(5);
  cluster.RunEpoch();
  EXPECT_EQ(cluster.workers[5].block_count, 0);
  EXPECT_EQ(cluster.workers[5].protocol->GetState(50).position, kShape.grid_size);
}

// Every third worker is in the same domain, and those are a column's usual trainers.
TEST(VisitScheduleTest, AStateIsDroppedOnlyAfterLaterOnesAreInThreeDomains) {
  VisitClusterShape shape = kShape;
  shape.domain_count = 3;
  VisitCluster cluster(shape);
  std::map<uint32_t, std::map<uint32_t, uint32_t>> positions;  // By column and domain.
  cluster.on_stored = [&](uint32_t worker, uint32_t column, const PartState& state) {
    positions[column][worker % 3] = state.position;
    std::set<uint32_t> domains;
    for (uint32_t other = 0; other < shape.worker_count; ++other) {
      if (cluster.workers[other].protocol->GetState(column).position > 0) domains.insert(other % 3);
    }
    EXPECT_EQ(domains.size(), positions[column].size());
  };
  cluster.RunEpoch();
  EXPECT_EQ(positions[0].size(), 3);
}

TEST(VisitScheduleTest, AStalledWorkerGetsNoColumnAndNoWitnessCopy) {
  VisitCluster cluster(kShape);
  cluster.stalled_nodes = {5};
  cluster.on_stored = [&](uint32_t worker, uint32_t, const PartState& state) {
    EXPECT_TRUE(worker != 5 || state.position == kShape.grid_size);
  };
  cluster.RunEpoch();
  EXPECT_EQ(cluster.workers[5].block_count, 0);
}

TEST(ColumnLedgerTest, RegularVisitsTakeAFewValues) {
  const Grid grid{2048, 300};
  ColumnLedger ledger;
  for (uint32_t segment = 0; segment < 300; segment += 3) {
    ledger.push_back({grid.GetFirstStripe(segment + 3), segment, 4});
  }
  EXPECT_EQ(EncodeColumnLedger(grid, 0, ledger).size(), 9);
  ledger[50] = {ledger[50].end_position - 2, 7, 5};
  EXPECT_EQ(DecodeColumnLedger(grid, 0, 300, EncodeColumnLedger(grid, 0, ledger)), ledger);
}

TEST(ColumnLedgerTest, PartsFollowEachOther) {
  const Grid grid{12, 4};
  const ColumnLedger ledger = {{8, 0, 1}, {12, 3, 1}, {12, 0, 1}, {1, 1, 1}, {12, 2, 2}};
  EXPECT_EQ(DecodeColumnLedger(grid, 1, 4, EncodeColumnLedger(grid, 1, ledger)), ledger);
  EXPECT_THROW(DecodeColumnLedger(grid, 1, 4, std::array{INT32_MAX, 1, 0}), Error);
}

}  // namespace
}  // namespace dsgd
