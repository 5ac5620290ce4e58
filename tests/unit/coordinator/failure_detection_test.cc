#include <gtest/gtest.h>

#include "coordinator/health/worker_monitor.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr size_t kWorkerCount = 8;

std::string GetWorkerName(size_t index) { return fmt::format("worker-{}", index); }

class FailureDetectionTest : public testing::Test {
 protected:
  Membership& GetMembership() { return cluster_.leader->membership; }

  size_t CountDeadNodes() {
    return std::ranges::count_if(GetMembership().GetNodes(),
                                 [](const auto& entry) { return !entry.second.is_live; });
  }

  void KillWorkers(size_t count) {
    for (size_t index = 0; index < count; ++index) cluster_.processes.erase(GetWorkerName(index));
  }

  // Returns whether a node was declared dead.
  bool PauseWorkers(size_t count, Duration duration) {
    for (size_t index = 0; index < count; ++index) GetLoop(index).Pause();
    bool has_evicted = false;
    const auto record_evictions = [&] {
      has_evicted |= CountDeadNodes() > 0;
      return false;
    };
    cluster_.simulator.RunUntil(record_evictions, duration);
    for (size_t index = 0; index < count; ++index) GetLoop(index).Resume();
    cluster_.simulator.RunUntil(record_evictions, 400ms);
    return has_evicted;
  }

  // Pauses `count` workers until their sessions end, and then runs them for `running_time`.
  void InterruptWorkers(WorkerMonitor& monitor, size_t count, Duration running_time) {
    GetMembership().SetHandler(Topic::kJob, {[&monitor](const NodeRecord& node) {
                                 if (!node.is_live) monitor.RecordSessionEnd(node);
                               }});
    for (size_t index = 0; index < count; ++index) GetLoop(index).Pause();
    UpdateBackoffs(monitor, 2s);
    for (size_t index = 0; index < count; ++index) GetLoop(index).Resume();
    UpdateBackoffs(monitor, running_time);
    GetMembership().SetHandler(Topic::kJob, {});
    ASSERT_EQ(CountDeadNodes(), 0);
  }

  void UpdateBackoffs(WorkerMonitor& monitor, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      cluster_.simulator.RunFor(100ms);
      monitor.UpdateBackoffs();
    }
  }

  WorkerMonitor CreateMonitor(uint32_t replica_count = 3) {
    return {cluster_.processes.at("meta-0").loop, GetMembership(), speeds_, replica_count};
  }

  SimulatedProcess& GetLoop(size_t index) {
    return cluster_.processes.at(GetWorkerName(index)).loop;
  }

  WorkerSpeeds speeds_{KeyValueMap()};
  StorageCluster cluster_{kWorkerCount, kWorkerCount};
};

TEST_F(FailureDetectionTest, DeadWorkersAreNoEvidenceOfOverload) {
  KillWorkers(kWorkerCount - 1);
  cluster_.simulator.RunFor(1600ms);
  EXPECT_EQ(CountDeadNodes(), kWorkerCount - 1);
}

TEST_F(FailureDetectionTest, TimeoutGrowsWhileManyWorkersAreLateAndShrinksAfterwards) {
  const Duration initial_timeout = GetMembership().GetFailureTimeout();
  EXPECT_FALSE(PauseWorkers(kWorkerCount, 1100ms));
  EXPECT_FALSE(PauseWorkers(kWorkerCount, 3s));
  EXPECT_FALSE(PauseWorkers(1, 3s));
  cluster_.simulator.RunFor(20s);
  EXPECT_EQ(GetMembership().GetFailureTimeout(), initial_timeout);
}

TEST_F(FailureDetectionTest, WrongSuspicionsAreNotRepeated) {
  EXPECT_TRUE(PauseWorkers(kWorkerCount, 3s));
  EXPECT_TRUE(cluster_.simulator.RunUntil([&] { return CountDeadNodes() == 0; }, 1s));
  cluster_.simulator.RunFor(100ms);
  EXPECT_FALSE(PauseWorkers(kWorkerCount, 3s));
}

TEST_F(FailureDetectionTest, TwoLateWorkersDoNotDelayDetection) {
  const Duration initial_timeout = GetMembership().GetFailureTimeout();
  EXPECT_FALSE(PauseWorkers(2, 700ms));
  EXPECT_EQ(GetMembership().GetFailureTimeout(), initial_timeout);
}

TEST_F(FailureDetectionTest, LeaderSuspectsItselfOnlyAfterLosingMostWorkers) {
  KillWorkers(kWorkerCount / 2);
  cluster_.simulator.RunFor(10s);
  EXPECT_FALSE(GetMembership().HasLostMostWorkers());
  KillWorkers(kWorkerCount);
  cluster_.simulator.RunFor(4s);
  EXPECT_TRUE(GetMembership().HasLostMostWorkers());
  cluster_.ElectLeader("meta-1");
  cluster_.simulator.RunFor(10s);
  EXPECT_FALSE(GetMembership().HasLostMostWorkers());
}

TEST_F(FailureDetectionTest, EachLostSessionExtendsTheBackoff) {
  WorkerMonitor monitor = CreateMonitor();
  const WorkerMonitor::Node worker = monitor.ListHealthyWorkers().front();
  InterruptWorkers(monitor, 1, 2s);
  EXPECT_EQ(monitor.GetHealth(worker), NodeHealth::kRetiring);
  UpdateBackoffs(monitor, 2s);
  EXPECT_EQ(monitor.GetHealth(worker), NodeHealth::kHealthy);
  InterruptWorkers(monitor, 1, 10s);
  EXPECT_EQ(monitor.GetHealth(worker), NodeHealth::kRetiring);
  UpdateBackoffs(monitor, 3s);
  EXPECT_EQ(monitor.GetHealth(worker), NodeHealth::kHealthy);
}

TEST_F(FailureDetectionTest, AWorkerThatAReplicaNeedsHasNoBackoff) {
  WorkerMonitor monitor = CreateMonitor(/*replica_count=*/kWorkerCount);
  InterruptWorkers(monitor, 1, 1s);
  EXPECT_EQ(monitor.ListHealthyWorkers().size(), kWorkerCount);
}

TEST_F(FailureDetectionTest, ManyWorkersThatTimedOutAtOnceHaveNoBackoff) {
  WorkerMonitor monitor = CreateMonitor();
  InterruptWorkers(monitor, kWorkerCount / 2, 1s);
  EXPECT_EQ(monitor.ListHealthyWorkers().size(), kWorkerCount);
}

TEST_F(FailureDetectionTest, BlockedWorkersAreExcludedOnlyIfTheyAreFewAndOthersRemain) {
  // Returns the number of excluded workers. The first `survivor_count` workers are in service.
  const auto block_workers = [&](size_t count, size_t survivor_count = kWorkerCount) {
    WorkerMonitor monitor = CreateMonitor();
    const std::vector<const NodeRecord*> workers = monitor.ListHealthyRecords();
    for (const NodeRecord* worker : workers | std::views::drop(survivor_count))
      monitor.RecordFailure(*worker);
    WorkerMonitor::Status status;
    status.set_activity(WorkerMonitor::Status::BLOCKED);
    for (const NodeRecord* worker : workers | std::views::take(count))
      monitor.RecordStatus(*worker, status);
    cluster_.simulator.RunFor(90s);
    monitor.DetectBlockedWorkers();
    return monitor.CountExcludedWorkers();
  };
  EXPECT_EQ(block_workers(2), 2);
  EXPECT_EQ(block_workers(3), 0);
  EXPECT_EQ(block_workers(2, /*survivor_count=*/2), 0);
}

TEST_F(FailureDetectionTest, LinkTimeoutFollowsStallsThatEndedByThemselves) {
  WorkerMonitor monitor = CreateMonitor();
  Placement placement;
  placement.set_generation(1);
  for (const WorkerMonitor::Node& node : monitor.ListHealthyWorkers())
    *placement.add_nodes() = node;
  // Stalls the link from worker 0 to `peer`, and returns whether `peer` is excluded.
  const auto stall_link = [&](uint32_t peer, Duration duration) {
    const NodeRecord& reporter = GetMembership().GetNodes().at(placement.nodes(0).name());
    WorkerMonitor::Status status;
    status.add_stalled_nodes(peer);
    for (Duration elapsed{}; elapsed <= duration; elapsed += 100ms) {
      monitor.RecordStatus(reporter, elapsed < duration ? status : WorkerMonitor::Status());
      monitor.DetectBrokenLinks(placement, /*is_ingesting=*/false);
      cluster_.simulator.RunFor(100ms);
    }
    return monitor.GetHealth(placement.nodes(static_cast<int>(peer))) == NodeHealth::kUnreachable;
  };
  EXPECT_TRUE(stall_link(1, 1500ms));
  EXPECT_FALSE(stall_link(2, 2500ms));
  EXPECT_FALSE(stall_link(3, 5s));
  EXPECT_TRUE(stall_link(4, 15s));
}

TEST_F(FailureDetectionTest, OneReportOfAStallExcludesNobody) {
  WorkerMonitor monitor = CreateMonitor();
  Placement placement;
  for (const WorkerMonitor::Node& node : monitor.ListHealthyWorkers())
    *placement.add_nodes() = node;
  WorkerMonitor::Status status;
  status.add_stalled_nodes(1);
  monitor.RecordStatus(GetMembership().GetNodes().at(placement.nodes(0).name()), status);
  cluster_.simulator.RunFor(2s);
  monitor.DetectBrokenLinks(placement, /*is_ingesting=*/false);
  EXPECT_EQ(monitor.ListHealthyWorkers().size(), kWorkerCount);
}

TEST_F(FailureDetectionTest, BrokenLinkDoesNotExcludeTheLastInSyncReplica) {
  WorkerMonitor monitor = CreateMonitor();
  Placement placement;
  placement.set_generation(1);
  auto& segment = *placement.add_segments();
  for (const Member::Stage stage : {Member::IN_SYNC, Member::JOINING}) {
    Member& member = *segment.add_members();
    member.set_node(placement.nodes_size());
    member.set_stage(stage);
    *placement.add_nodes() = monitor.ListHealthyWorkers().at(member.node());
  }
  WorkerMonitor::Status status;
  status.add_stalled_nodes(0);
  for (Duration elapsed{}; elapsed < 2s; elapsed += 100ms) {
    monitor.RecordStatus(GetMembership().GetNodes().at(placement.nodes(1).name()), status);
    monitor.DetectBrokenLinks(placement, /*is_ingesting=*/false);
    cluster_.simulator.RunFor(100ms);
  }
  EXPECT_EQ(monitor.GetHealth(placement.nodes(0)), NodeHealth::kHealthy);
  EXPECT_EQ(monitor.GetHealth(placement.nodes(1)), NodeHealth::kUnreachable);
}

}  // namespace
}  // namespace dsgd
