#include "coordinator/health/straggler_detector.h"

#include <gmock/gmock.h>

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kWorkerCount = 8;
constexpr uint32_t kSlowNode = 5;
constexpr double kTickSeconds = 0.2;
constexpr uint32_t kSubEpochsPerTick = 10;

struct WorkerModel {
  double utilization = 0.2;
  double cpu_share = 1;
  double loop_utilization = 0;
  double link_busy_fraction = 0.05;  // A link has the larger value of its ends.
  int replica_count = 3;
  uint32_t sub_epochs_per_tick = kSubEpochsPerTick;
  uint64_t link_bytes = 1 << 20;
  std::vector<uint32_t> saturated_peers;
};

// Each worker sends to its two successors in a ring.
class StragglerDetectorTest : public testing::Test {
 protected:
  StragglerDetectorTest() {
    AddWorkers(kWorkerCount);
    placement_.add_segments()->add_members()->set_stage(Member::IN_SYNC);
  }

  void AddWorkers(size_t total_count) {
    for (auto node = static_cast<uint32_t>(nodes_.size()); node < total_count; ++node) {
      nodes_.push_back(node);
      proto::job::Node& description = *placement_.add_nodes();
      description.set_incarnation(node);
      description.set_name(std::to_string(node));
    }
    workers_.resize(total_count);
    statuses_.resize(total_count);
  }

  void RecordStatus(uint32_t node) {
    const WorkerModel& worker = workers_[node];
    UsageWindow::Status& status = statuses_[node];
    const double task_seconds = kTickSeconds * worker.utilization;
    status.set_elapsed_seconds(status.elapsed_seconds() + kTickSeconds);
    status.set_task_seconds(status.task_seconds() + task_seconds);
    status.set_cpu_seconds(status.cpu_seconds() + task_seconds * worker.cpu_share);
    status.set_loop_seconds(status.loop_seconds() + kTickSeconds * worker.loop_utilization);
    status.set_sub_epoch_index(status.sub_epoch_index() + worker.sub_epochs_per_tick);
    status.set_stripe_count(4 * worker.replica_count);
    status.clear_replicas();
    while (status.replicas_size() < worker.replica_count) status.add_replicas();
    status.clear_links();
    for (const uint32_t distance : {1U, 2U}) {
      const auto peer = static_cast<uint32_t>((node + distance) % nodes_.size());
      proto::job::LinkUsage& link = *status.add_links();
      link.set_node(peer);
      link.set_sent_bytes(worker.link_bytes);
      const bool is_saturated = std::ranges::count(worker.saturated_peers, peer) > 0;
      link.set_busy_seconds(kTickSeconds *
                            std::max({worker.link_busy_fraction, workers_[peer].link_busy_fraction,
                                      is_saturated ? 1.0 : 0.0}));
    }
    detector_.RecordStatus(node, /*thread_count=*/1, status);
  }

  // Returns the first stragglers within `seconds`, and retires them.
  std::vector<uint32_t> FindStragglers(double seconds = 10) {
    std::vector<uint32_t> slow_nodes;
    for (int tick = 0; slow_nodes.empty() && tick * kTickSeconds < seconds; ++tick) {
      estimate_.remaining_sub_epochs -= kSubEpochsPerTick;
      for (const uint32_t node : nodes_) RecordStatus(node);
      for (const Straggler& straggler : detector_.DetectStragglers(
               {placement_, estimate_, nodes_, replica_count_, [&] { return spare_count_; }})) {
        slow_nodes.push_back(straggler.node);
        std::erase(nodes_, straggler.node);
      }
    }
    return slow_nodes;
  }

  void SetAllWorkers(const WorkerModel& worker) { std::ranges::fill(workers_, worker); }

  std::vector<WorkerModel> workers_;
  std::vector<UsageWindow::Status> statuses_;
  std::vector<uint32_t> nodes_;
  Placement placement_;
  ProgressEstimate estimate_{.ingest_seconds = 1, .remaining_sub_epochs = 50'000};
  uint32_t replica_count_ = 3;
  size_t spare_count_ = 0;
  StragglerDetector detector_;
};

TEST_F(StragglerDetectorTest, FindsASlowProcessorEvenWithAFullCpuShare) {
  workers_[kSlowNode].utilization = 1;
  EXPECT_THAT(FindStragglers(1.2), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, KeepsAWorkerThatHasCostLessThanTheJoinOfItsSuccessor) {
  workers_[kSlowNode].utilization = 1;
  estimate_.join_seconds = 40;
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, FindsASlowWorkerInAJobThatIsBoundByLatency) {
  SetAllWorkers({.utilization = 0.05});
  workers_[kSlowNode].utilization = 0.25;
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, FindsTheCommonEndOfSlowLinks) {
  workers_[kSlowNode].link_busy_fraction = 1;
  EXPECT_THAT(FindStragglers(1.2), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, OneStalledLinkMayBeBrokenButSeveralShowASlowWorker) {
  workers_[kSlowNode] = {.saturated_peers = {kSlowNode + 1}};
  EXPECT_THAT(FindStragglers(), IsEmpty());
  workers_[kSlowNode].saturated_peers.push_back(kSlowNode + 2);
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, KeepsSlowLinksThatNoWorkerWaitsFor) {
  SetAllWorkers({.utilization = 0.8});
  workers_[kSlowNode].link_busy_fraction = 1;
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, IngestKeepsMachinesThatDifferAsHealthyOnesDo) {
  SetAllWorkers({.link_busy_fraction = 1.0 / 3});
  workers_[kSlowNode] = {.utilization = 0.4, .cpu_share = 0.5, .link_busy_fraction = 1};
  estimate_.ingest_seconds.reset();
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, FindsAWorkerWhoseSaturatedLinksAreThreeTimesAsSlow) {
  SetAllWorkers({.link_busy_fraction = 1.0 / 3});
  workers_[kSlowNode] = {.utilization = 0.4, .cpu_share = 0.5, .link_busy_fraction = 1};
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, KeepsAnUnsaturatedWorkerWithHalfTheCpuShare) {
  SetAllWorkers({.link_busy_fraction = 1.0 / 3});
  workers_[kSlowNode] = {.utilization = 0.4, .cpu_share = 0.5, .link_busy_fraction = 1.0 / 3};
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, KeepsTheSlowestOfEvenlySpreadMachines) {
  for (const uint32_t node : nodes_) {
    workers_[node] = {.utilization = 0.5 + node / 14.0, .link_busy_fraction = (1 + node / 3.5) / 3};
  }
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, ReplacesModeratelySlowWorkersTogetherIfAllHaveSpares) {
  AddWorkers(100);
  SetAllWorkers({.utilization = 0.6});
  for (const uint32_t node : {10U, 20U, 30U, 40U}) workers_[node].utilization = 1 - node / 400.0;
  EXPECT_THAT(FindStragglers(), IsEmpty());
  spare_count_ = 10;
  EXPECT_THAT(FindStragglers(), ElementsAre(10, 20, 30, 40));
}

TEST_F(StragglerDetectorTest, FindsAWorkerWhoseLinksStallInTurn) {
  SetAllWorkers({.utilization = 0.3});
  workers_[kSlowNode].link_busy_fraction = 0.35;
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, FindsAWorkerWithOneStalledLinkInEachWindow) {
  std::vector<uint32_t> stragglers;
  for (uint32_t index = 0; index < 6 && stragglers.empty(); ++index) {
    workers_[kSlowNode].saturated_peers = {kSlowNode + 1 + index % 2};
    stragglers = FindStragglers(index == 0 ? 0.5 : 0.3);  // One window.
  }
  EXPECT_THAT(stragglers, ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, BurstsOfOtherWorkersDoNotHideAStraggler) {
  std::vector<uint32_t> stragglers;
  for (uint32_t index = 0; index < 20 && stragglers.empty(); ++index) {
    SetAllWorkers({});
    workers_[kSlowNode].utilization = workers_[index % kSlowNode].utilization = 1;
    stragglers = FindStragglers(index == 0 ? 0.5 : 0.3);  // One window.
  }
  EXPECT_THAT(stragglers, ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, JudgesTheWorkersOfAHostTogether) {
  AddWorkers(36);
  // Each host has every third of 12 positions, and only its first worker has busy links.
  for (const uint32_t node : nodes_) {
    placement_.mutable_nodes(static_cast<int>(node))->set_host_id(1 + node / 12 * 3 + node % 3);
    if (node % 12 < 3) workers_[node] = {.utilization = 0.4, .link_busy_fraction = 0.5};
  }
  spare_count_ = 20;
  EXPECT_THAT(FindStragglers(), IsEmpty());
  spare_count_ = 0;
  for (const uint32_t node : {13U, 16U, 19U, 22U}) workers_[node].utilization = 1;
  EXPECT_THAT(FindStragglers(), ElementsAre(13, 16, 19, 22));
}

TEST_F(StragglerDetectorTest, FindsASaturatedEventLoop) {
  workers_[kSlowNode].loop_utilization = 1;
  EXPECT_THAT(FindStragglers(1.2), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, KeepsAWorkerThatCatchesUpWhileTheOthersWait) {
  SetAllWorkers({.utilization = 0.02, .sub_epochs_per_tick = 1});
  workers_[kSlowNode] = {.utilization = 1, .sub_epochs_per_tick = 50};
  EXPECT_THAT(FindStragglers(), IsEmpty());
  for (const auto& [name, totals] : detector_.GetTrainingTotals()) {
    EXPECT_NEAR(totals.block_count / totals.busy_seconds, 3000, 1) << name;
  }
  EXPECT_EQ(detector_.GetTrainingTotals().size(), kWorkerCount);
}

TEST_F(StragglerDetectorTest, IngestKeepsTheOnlyReaderOfTheInput) {
  estimate_.ingest_seconds.reset();
  SetAllWorkers({.link_bytes = 1 << 15});
  workers_[kSlowNode] = {.utilization = 1, .saturated_peers = {kSlowNode + 1, kSlowNode + 2}};
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, KeepsAWorkerThatWasSlowOnce) {
  workers_[kSlowNode].utilization = 1;
  EXPECT_THAT(FindStragglers(0.5), IsEmpty());
  workers_[kSlowNode] = {};
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, KeepsAWorkerThatHoldsAdditionalReplicas) {
  SetAllWorkers({.utilization = 0.6});
  workers_[kSlowNode] = {.utilization = 1, .replica_count = 5};
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, KeepsAWorkerThatIsBusyWithARepair) {
  placement_.mutable_segments(0)->add_members()->set_stage(Member::COPYING);
  workers_[kSlowNode] = {.utilization = 1, .link_busy_fraction = 1};
  EXPECT_THAT(FindStragglers(), IsEmpty());
  placement_.mutable_segments(0)->mutable_members(1)->set_stage(Member::IN_SYNC);
  workers_[kSlowNode] = {};
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, WithoutASpareTheAdditionalLoadCancelsASmallGain) {
  SetAllWorkers({.utilization = 0.7});
  workers_[kSlowNode].utilization = 1;
  EXPECT_THAT(FindStragglers(), IsEmpty());
  spare_count_ = 2;  // Those are needed for failures.
  EXPECT_THAT(FindStragglers(), IsEmpty());
  spare_count_ = 3;
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, ALargeJobToleratesALongerSlowdown) {
  estimate_.ingest_seconds = 60;
  workers_[kSlowNode].utilization = 1;
  EXPECT_THAT(FindStragglers(7), IsEmpty());
  EXPECT_THAT(FindStragglers(2), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, KeepsAStragglerIfTheJobEndsBeforeAReplacementWould) {
  estimate_ = {.ingest_seconds = 60, .remaining_sub_epochs = 1000};
  workers_[kSlowNode].utilization = 1;
  EXPECT_THAT(FindStragglers(20), IsEmpty());
}

TEST_F(StragglerDetectorTest, KeepsAStragglerThatTheReplicasNeedOrThatFollowsAnother) {
  workers_[kSlowNode].utilization = 1;
  replica_count_ = kWorkerCount;
  EXPECT_THAT(FindStragglers(), IsEmpty());
  replica_count_ = 3;
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
  workers_[0].utilization = 1;
  EXPECT_THAT(FindStragglers(), IsEmpty());
}

TEST_F(StragglerDetectorTest, IngestToleratesUnevenWorkButNotALowCpuShare) {
  estimate_.ingest_seconds.reset();
  workers_[kSlowNode].utilization = 1;
  EXPECT_THAT(FindStragglers(1), IsEmpty());
  workers_[kSlowNode].cpu_share = 0.2;
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, TheRecoveryOfASlotIsNoSlowness) {
  estimate_.ingest_seconds.reset();
  placement_.add_slot_moves();
  workers_[kSlowNode] = {.utilization = 1, .cpu_share = 0.2, .link_busy_fraction = 1};
  EXPECT_THAT(FindStragglers(), IsEmpty());
  estimate_.ingest_seconds = 1;
  EXPECT_THAT(FindStragglers(), ElementsAre(kSlowNode));
}

TEST_F(StragglerDetectorTest, FindsSlowLinksDuringIngest) {
  estimate_.ingest_seconds.reset();
  workers_[kSlowNode].link_busy_fraction = 1;
  EXPECT_THAT(FindStragglers(1.2), ElementsAre(kSlowNode));
}

}  // namespace
}  // namespace dsgd
