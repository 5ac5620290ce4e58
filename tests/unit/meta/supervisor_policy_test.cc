#include "meta/supervisor_policy.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using enum RestartPlan::Action;
using enum MembershipChange::Action;

constexpr int kAbsent = -1;
constexpr int kEmpty = 0;

// Returns the reports of stopped nodes whose logs end at `last_indices`.
NodeReports MakeStoppedReports(const std::vector<int>& last_indices) {
  NodeReports reports(last_indices.size());
  for (size_t index = 0; index < reports.size(); ++index) {
    if (last_indices[index] == kAbsent) continue;
    reports[index].set_phase(NodeReport::STOPPED);
    reports[index].set_nonce(index + 1);
    reports[index].set_node_name(std::to_string(index));
    if (last_indices[index] == kEmpty) continue;
    proto::meta::DiskState& disk = *reports[index].mutable_disk();
    disk.set_has_history(true);
    disk.set_generation(1);
    disk.set_last_term(2);
    disk.set_last_index(last_indices[index]);
  }
  return reports;
}

RestartPlan PlanFor(const NodeReports& reports) {
  return PlanRestart(reports, ProposeRound(reports, 0));
}

TEST(PlanRestartTest, BootstrapsOnlyIfEveryNodeReportsAnEmptyDisk) {
  EXPECT_EQ(PlanFor(MakeStoppedReports({kEmpty, kEmpty, kEmpty})).action, kBootstrap);
  EXPECT_EQ(PlanFor(MakeStoppedReports({kEmpty, kEmpty, 9})).action, kWait);
  NodeReports reports = MakeStoppedReports({kEmpty, kEmpty, kAbsent});
  EXPECT_EQ(PlanFor(reports).action, kWait);
  reports[0].set_is_forced(true);
  EXPECT_EQ(PlanFor(reports).action, kWait);
}

TEST(PlanRestartTest, OrdersLogsByGenerationThenTermThenIndex) {
  NodeReports reports = MakeStoppedReports({90, 80, 70, 10, 99});
  for (const size_t index : {0, 1, 2, 3}) reports[index].mutable_disk()->set_generation(2);
  reports[3].mutable_disk()->set_last_term(3);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(3, 0, 1));
  reports[4].set_failed_round_count(1);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(3, 1, 2));
}

TEST(PlanRestartTest, DamagedGenerationDoesNotSelectAnOlderLog) {
  NodeReports reports = MakeStoppedReports({9, 9, 9, 9, 5});
  reports[4].mutable_disk()->set_generation(3);
  EXPECT_EQ(PlanFor(reports).action, kWait);
  EXPECT_THAT(PlanFor(reports).wait_reason, testing::HasSubstr("only meta node 4"));
  reports[4].mutable_disk()->set_last_index(9);
  EXPECT_EQ(PlanFor(reports).action, kForceNewCluster);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(4));
}

TEST(PlanRestartTest, ALostQuorumOfDisksNeedsAForcedRecovery) {
  NodeReports reports = MakeStoppedReports({5, 7, kEmpty, kEmpty, 3});
  reports[4].mutable_disk()->clear_generation();
  EXPECT_EQ(PlanFor(reports).action, kWait);
  reports[0].set_is_forced(true);
  EXPECT_EQ(PlanFor(reports).action, kForceNewCluster);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(1));
  EXPECT_TRUE(PlanFor(reports).may_lose_writes);
}

TEST(PlanRestartTest, DiscardedHistoryForbidsABootstrap) {
  NodeReports reports = MakeStoppedReports({kEmpty, kEmpty, kEmpty});
  reports[1].mutable_disk()->set_has_discarded_history(true);
  EXPECT_EQ(PlanFor(reports).action, kWait);
}

TEST(PlanRestartTest, ASeedLosesToTheGenerationThatContinuedWithoutIt) {
  NodeReports reports = MakeStoppedReports({9, 9, 9, 9, 12});
  proto::meta::DiskState& seed = *reports[4].mutable_disk();
  seed.set_generation(2);
  seed.set_last_term(7);
  proto::meta::Ancestry::Fork& fork = *seed.mutable_ancestry()->add_forks();
  fork.set_generation(1);
  fork.set_last_term(2);
  fork.set_last_index(9);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(4));
  reports[0].mutable_disk()->set_last_term(3);
  reports[0].set_is_forced(true);
  EXPECT_THAT(PlanFor(reports).wait_reason, testing::HasSubstr("only meta node 4"));
}

TEST(PlanRestartTest, WaitsOnlyForALogThatContinuesBeyondARestartThatItLacks) {
  NodeReports reports = MakeStoppedReports({9, 9, 9, 9, 9});
  // Node 4 misses all restarts, and node 3 all but the first, which the history no longer holds.
  for (int count = 0; count < 100; ++count) {
    const RestartPlan plan = PlanFor(reports);
    ASSERT_EQ(plan.action, kRestart);
    for (size_t index = 0; index < (count == 0 ? 4U : 3U); ++index) {
      *reports[index].mutable_disk()->mutable_restart_history() = plan.restart_history;
      reports[index].mutable_disk()->set_last_index(10 + count);
      reports[index].mutable_disk()->set_commit_index(10 + count);
    }
  }
  reports[4].mutable_disk()->set_last_index(100);
  EXPECT_EQ(PlanFor(reports).action, kRestart);  // The entries are not committed.
  reports[4].mutable_disk()->set_commit_index(100);
  EXPECT_THAT(PlanFor(reports).wait_reason, testing::HasSubstr("different histories"));
  reports[4].mutable_disk()->set_has_damaged_restart_history(true);
  EXPECT_EQ(PlanFor(reports).action, kRestart);
}

TEST(PlanRestartTest, ADiskWithKnownDamageCountsAsLost) {
  NodeReports reports = MakeStoppedReports({9, 8, 7, 7, 7});
  reports[0].mutable_disk()->set_is_damaged(true);
  for (const size_t index : {3, 4}) reports[index].set_start_failure_count(2);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(1));
  for (const size_t index : {3, 4}) reports[index].clear_disk();
  EXPECT_EQ(PlanFor(reports).action, kWait);
}

TEST(PlanRestartTest, SkipsADamagedDiskOnlyWhileAQuorumOfOthersRemains) {
  NodeReports reports = MakeStoppedReports({9, 8, 7, 7, kEmpty});
  reports[0].set_start_failure_count(2);
  EXPECT_EQ(PlanFor(reports).action, kForceNewCluster);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(1));
  reports[3].clear_disk();
  reports[1].set_is_forced(true);
  EXPECT_THAT(PlanFor(reports).node_indices, testing::Contains(0));
}

TEST(PlanRestartTest, ForcedRecoveryNeedsAQuorumAndEveryReachableNode) {
  NodeReports reports = MakeStoppedReports({5, 5, 5, kAbsent, kAbsent});
  reports[0].set_is_forced(true);
  reports[3].set_node_name("3");
  EXPECT_EQ(PlanFor(reports).action, kWait);
  for (const size_t index : {2, 3}) reports[index].Clear();
  EXPECT_EQ(PlanFor(reports).action, kWait);
}

TEST(PlanRestartTest, ForcedRecoveryUsesTheReachableDisks) {
  NodeReports reports = MakeStoppedReports({5, 7, 6, kAbsent, kAbsent});
  EXPECT_EQ(PlanFor(reports).action, kWait);
  reports[0].set_is_forced(true);
  EXPECT_THAT(PlanFor(reports).node_indices, ElementsAre(1));
  EXPECT_GT(PlanFor(reports).generation, 1);
  EXPECT_FALSE(PlanFor(reports).may_lose_writes);
  reports[2].clear_disk();
  const RestartPlan plan = PlanFor(reports);
  EXPECT_EQ(plan.action, kForceNewCluster);
  EXPECT_THAT(plan.node_indices, ElementsAre(1));
  EXPECT_GT(plan.generation, 1);
}

RC_GTEST_PROP(PlanRestartTest, NoQuorumOfStartedNodesLacksAnAcknowledgedWrite, ()) {
  constexpr int kWriteIndex = 4;
  const size_t node_count = *rc::gen::element(1, 3, 5, 7);
  const size_t quorum_size = GetQuorumSize(node_count);
  // A quorum held the write, and all but one of those disks may have become old or empty.
  std::vector<int> last_indices(node_count);
  for (int& last_index : last_indices) last_index = *rc::gen::element(kAbsent, 0, 1, 2, 3, 3, 4, 5);
  last_indices[*rc::gen::inRange<size_t>(0, node_count)] = *rc::gen::element(kAbsent, 4, 5, 6);
  NodeReports reports = MakeStoppedReports(last_indices);
  reports[0].set_failed_round_count(*rc::gen::element(0, 1, 2, 3));

  const RestartPlan plan = PlanFor(reports);
  const bool can_restart = std::ranges::count(last_indices, kAbsent) == 0 &&
                           node_count - std::ranges::count(last_indices, kEmpty) >= quorum_size;
  RC_ASSERT(plan.action != kBootstrap);
  RC_ASSERT((plan.action != kWait) == can_restart);
  RC_ASSERT(plan.action != kRestart || plan.node_indices.size() >= quorum_size);
  const size_t lacking_count = std::ranges::count_if(
      plan.node_indices, [&](size_t index) { return last_indices[index] < kWriteIndex; });
  RC_ASSERT(lacking_count < (plan.action == kRestart ? quorum_size : 1));
}

TEST(RoundTest, AgreementSurvivesAStartButNotARestart) {
  NodeReports reports = MakeStoppedReports({1, 1, 1});
  const std::vector<uint64_t> round = ProposeRound(reports, 0);
  for (NodeReport& report : reports) {
    EXPECT_FALSE(IsRoundAgreed(reports, round));
    report.mutable_round()->Assign(round.begin(), round.end());
  }
  reports[1].set_phase(NodeReport::RUNNING);
  EXPECT_EQ(ProposeRound(reports, 0), round);
  EXPECT_TRUE(IsRoundAgreed(reports, round));
  reports[0].set_nonce(99);
  EXPECT_THAT(ProposeRound(reports, 0), ElementsAre(99, 0, 3));
  EXPECT_FALSE(IsRoundAgreed(reports, ProposeRound(reports, 0)));
}

TEST(IsRemovalRecordedTest, MatchesOnlyTheRemovedMemberId) {
  NodeReports reports = MakeStoppedReports({1, 1, 1});
  for (const char* id : {"", "17", ""}) reports[2].add_removal_ids(id);
  EXPECT_TRUE(IsRemovalRecorded(reports, 17));
  EXPECT_FALSE(IsRemovalRecorded(reports, 18));
  EXPECT_FALSE(IsRemovalRecorded(reports, 0));
}

TEST(ShouldStopMemberTest, StopsOnlyIfARoundCanForm) {
  NodeReports reports = MakeStoppedReports({1, 1, 1, 1, kAbsent});
  reports[0].set_phase(NodeReport::RUNNING);
  EXPECT_FALSE(ShouldStopMember(reports, 0, 1h));
  reports[4].set_phase(NodeReport::STOPPED);
  EXPECT_FALSE(ShouldStopMember(reports, 0, 0s));
  EXPECT_TRUE(ShouldStopMember(reports, 0, 2s));
  for (NodeReport& report : reports) report.set_phase(NodeReport::RUNNING);
  EXPECT_FALSE(ShouldStopMember(reports, 0, 1h));
}

TEST(ShouldStopMemberTest, LetsASlowLearnerJoinANewCluster) {
  NodeReports reports = MakeStoppedReports({1, 1, 1, 1, 1});
  reports[0].set_phase(NodeReport::CATCHING_UP);
  reports[1].set_phase(NodeReport::RUNNING);
  reports[1].set_has_raft_leader(true);
  EXPECT_FALSE(ShouldStopMember(reports, 0, 5s));
  EXPECT_TRUE(ShouldStopMember(reports, 0, 11s));
}

TEST(PlanMembershipChangeTest, CompletesAPendingRemovalFirst) {
  NodeReports reports = MakeStoppedReports({1, 1, 1, 1, kAbsent});
  for (const size_t index : {0, 1, 2}) reports[index].set_phase(NodeReport::RUNNING);
  EtcdMembers members(5, EtcdMember{});
  members[4] = EtcdMember{.has_pending_removal = true};
  EXPECT_EQ(PlanMembershipChange(reports, members, {}), (MembershipChange{kRemove, 4}));
  members[2] = EtcdMember{.is_learner = true, .has_pending_removal = true};
  EXPECT_EQ(PlanMembershipChange(reports, members, {}), (MembershipChange{kRemove, 2}));
}

TEST(PlanMembershipChangeTest, RemovesARunningMemberAtOnceButKeepsTheQuorum) {
  NodeReports reports = MakeStoppedReports({1, 1, 1, 1, kAbsent});
  const auto start_node = [&](size_t index) {
    reports[index].set_phase(NodeReport::RUNNING);
    reports[index].set_has_raft_leader(true);
  };
  for (const size_t index : {0, 1, 2}) start_node(index);
  EtcdMembers members(5, EtcdMember{});
  members[0] = EtcdMember{.has_pending_removal = true};
  EXPECT_EQ(PlanMembershipChange(reports, members, {}), std::nullopt);
  start_node(3);
  EXPECT_EQ(PlanMembershipChange(reports, members, {}), (MembershipChange{kRemove, 0}));
}

// A model of five nodes, whose membership follows PlanMembershipChange.
class MembershipModel {
 public:
  MembershipModel() {
    for (NodeReport& report : reports_) report.set_phase(NodeReport::RUNNING);
  }

  void Crash(size_t index) { reports_[index].Clear(); }

  void AdvanceNode(size_t index) {
    NodeReport& report = reports_[index];
    if (report.phase() == NodeReport::UNAVAILABLE) {
      report.set_phase(NodeReport::STOPPED);
      report.set_nonce(++last_id_);
    } else if (report.phase() == NodeReport::CATCHING_UP) {
      report.set_phase(NodeReport::RUNNING);
    } else if (report.phase() == NodeReport::STOPPED && report.nonce() == admission_.nonce()) {
      report.set_phase(NodeReport::CATCHING_UP);
    }
  }

  void ChangeLeader() { admission_.Clear(); }

  void Reconcile() {
    const auto change = PlanMembershipChange(reports_, members_, admission_);
    if (!change) return;
    std::optional<EtcdMember>& member = members_[change->node_index];
    const NodeReport& report = reports_[change->node_index];
    RC_ASSERT(member.has_value() == (change->action == kRemove || change->action == kPromote));
    RC_ASSERT((change->action == kPromote) == (report.phase() == NodeReport::RUNNING));
    member = EtcdMember{++last_id_, change->action == kAddLearner};
    if (change->action == kRemove) member.reset();
    admission_.set_nonce(change->action == kAddLearner ? report.nonce() : 0);
  }

  size_t CountVoters() const {
    return std::ranges::count_if(members_,
                                 [](const auto& member) { return member && !member->is_learner; });
  }
  size_t CountRunningNodes() const {
    return std::ranges::count(reports_, NodeReport::RUNNING, &NodeReport::phase);
  }

 private:
  NodeReports reports_{5};
  EtcdMembers members_{5, EtcdMember{}};
  proto::meta::Admission admission_;
  uint64_t last_id_ = 0;
};

RC_GTEST_PROP(PlanMembershipChangeTest, KeepsQuorumSizeAndConverges, ()) {
  MembershipModel model;
  for (int step = 0; step < 200; ++step) {
    const size_t index = *rc::gen::element(0, 1, 2, 3, 4);
    const int event = *rc::gen::resize(100, rc::gen::inRange(0, 12));
    if (event == 0) model.Crash(index);
    if (event == 1) model.ChangeLeader();
    if (event >= 2 && event < 8) model.AdvanceNode(index);
    if (event >= 8) model.Reconcile();
    RC_ASSERT(model.CountVoters() >= 4U);
  }
  // Two nodes stay away, which must not keep the others from returning.
  model.Crash(0);
  model.Crash(4);
  for (int step = 0; step < 40; ++step) {
    for (const size_t index : {1, 2, 3}) model.AdvanceNode(index);
    model.Reconcile();
  }
  RC_ASSERT(model.CountRunningNodes() >= 3U);
  for (int step = 0; step < 40; ++step) {
    for (size_t index = 0; index < 5; ++index) model.AdvanceNode(index);
    model.Reconcile();
  }
  RC_ASSERT(model.CountVoters() == 5U);
  RC_ASSERT(model.CountRunningNodes() == 5U);
}

}  // namespace
}  // namespace dsgd
