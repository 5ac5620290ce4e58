#include "coordinator/run/pass_sequencer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "coordinator/run/ledger.h"
#include "protocol/relay_tree.h"
#include "unit/coordinator/fake_run_views.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint64_t kRatingCount = 100;

class PassSequencerTest : public testing::Test {
 protected:
  PassSequencerTest() {
    const DatasetSummary summary{
        .grid_size = 1, .training_count = kRatingCount, .user_count = 10, .item_count = 10};
    state.set_summary_json(Json(summary).dump());
  }

  RecoveryStep RecoverPass(bool is_replicated = true) {
    return sequencer.RecoverPass(state, is_replicated, {now});
  }

  bool ReportStatus(const std::string& worker, uint32_t pass, uint32_t finished_sub_epochs = 0) {
    proto::job::WorkerStatus status;
    status.set_pass(pass);
    status.set_finished_sub_epochs(finished_sub_epochs);
    return sequencer.RecordStatus(worker, status, now);
  }

  void ReportPass(const std::string& worker, uint64_t digest,
                  uint64_t rating_count = kRatingCount) {
    proto::job::PassReport report;
    report.set_generation(1);
    report.add_digests(digest);
    proto::job::StripeEntry& stripe = *report.add_stripes();
    stripe.set_block_count(1);
    stripe.set_distinct_column_count(1);
    stripe.set_rating_count(rating_count);
    stripe.add_owners();
    sequencer.GetBarrier().AddReport(state.placement(), worker, report, {});
  }

  BarrierStep CheckBarrier() { return sequencer.CheckBarrier(state, permission, /*unix_ms=*/0); }

  JobRunSpec spec{.job_id = "job"};
  LagPermission permission{true, [](const PassSpec&) { return false; }};
  FakeWorkers workers{3};
  FakeBlobs blobs;
  RunState state = CreateTrainingState(workers);
  TimePoint now = TimePoint(1h);
  PassSequencer sequencer{spec, blobs, now};
};

TEST_F(PassSequencerTest, TheFirstPassWaitsForTheStandbys) {
  state.set_timer(RunState::INGEST);
  EXPECT_TRUE(IsWaiting(RecoverPass(/*is_replicated=*/false)));
  state = std::get<TrainingStart>(RecoverPass()).state;
  EXPECT_EQ(state.timer(), RunState::TRAIN);
  EXPECT_EQ(std::get<PassRelease>(RecoverPass()).spec.index, 0);
}

TEST_F(PassSequencerTest, ANewLeaderFetchesThePassFromAWorkerThatHoldsIt) {
  state.set_next_pass(5);
  ReportStatus("worker-0", 3);
  EXPECT_TRUE(IsWaiting(RecoverPass()));
  EXPECT_TRUE(ReportStatus("worker-1", 4));
  EXPECT_EQ(std::get<PassRequest>(RecoverPass()).worker, "worker-1");
  sequencer.ReceivePass(PassSpec{.index = 3}.Encode());
  EXPECT_TRUE(IsWaiting(RecoverPass()));
  sequencer.ReceivePass(PassSpec{.index = 4}.Encode());
  sequencer.SetPass(state, std::get<PassRelease>(RecoverPass()), now);
  EXPECT_FALSE(sequencer.NeedsRecovery());
  EXPECT_TRUE(ReportStatus("worker-2", 5));
  EXPECT_FALSE(sequencer.IsUnstarted({.index = 5}));
  sequencer.ForgetWorker("worker-2");
  EXPECT_FALSE(sequencer.NeedsRecovery());
}

TEST_F(PassSequencerTest, AResumedAttemptFetchesThePassOfItsCheckpoint) {
  const std::string digest = Digest::Compute("pass").ToHex();
  state.set_next_pass(5);
  state.mutable_resumed_checkpoint()->set_pass(5);
  state.mutable_resumed_checkpoint()->set_pass_digest(digest);
  blobs.are_readable = false;
  EXPECT_EQ(std::get<PassRequest>(RecoverPass()).pass_digest, digest);
  now += 31s;
  EXPECT_EQ(std::get<AttemptEnd>(RecoverPass()).cause, AttemptEnd::kLoss);
}

TEST_F(PassSequencerTest, AnEpochNeedsEqualDigestsAndEveryRating) {
  sequencer.SetPass(state, {{.trained_epoch = 1}}, now);
  ReportPass("worker-0", 7);
  ReportPass("worker-1", 7);
  EXPECT_TRUE(IsWaiting(CheckBarrier()));
  ReportPass("worker-2", 8);
  EXPECT_THAT(std::get<AttemptEnd>(CheckBarrier()).reason, HasSubstr("worker-2"));
  ReportPass("worker-2", 7);
  ASSERT_TRUE(std::holds_alternative<FinishedPass>(CheckBarrier()));
  sequencer.SetNextPass(state, PassRelease{{.index = 1}});
  EXPECT_EQ(std::get<PassTransition>(CheckBarrier()).writes.at(0).key, GetLedgerKey("job", 1));
  ReportPass("worker-0", 7, kRatingCount - 1);
  EXPECT_EQ(std::get<AttemptEnd>(CheckBarrier()).cause, AttemptEnd::kStall);
}

TEST_F(PassSequencerTest, OnlyAFinishedSubEpochIsProgress) {
  sequencer.SetPass(state, {{.trained_epoch = 1}}, now);
  now += 9min;
  ReportStatus("worker-0", 0, 3);
  now += 9min;
  ReportStatus("worker-0", 0, 3);
  EXPECT_FALSE(sequencer.CheckProgress(now));
  EXPECT_TRUE(sequencer.CheckProgress(now + 2min));
  EXPECT_EQ(sequencer.CountUncommittedSubEpochs(state), 3);
  state.set_epochs_committed(1);
  EXPECT_EQ(sequencer.CountUncommittedSubEpochs(state), 0);
}

// Only worker-1 has finished a user epoch.
class EarlyEndTest : public PassSequencerTest {
 protected:
  EarlyEndTest() {
    spec.options.objective = Objective::kPlays;
    spec.audit_fraction = 0.01;
    sequencer.SetPass(state, {{.trained_epoch = 1, .solved_side = Side::kUsers}}, now);
    for (const char* worker : {"worker-0", "worker-2"}) ReportStatus(worker, 0);
    ReportPass("worker-1", 7);
    sequencer.SetNextPass(state, PassRelease{item_epoch});
  }

  void StartItemEpoch() {
    const auto step = std::get<PassTransition>(CheckBarrier());
    EXPECT_THAT(step.writes, testing::IsEmpty());
    state = step.state;
    sequencer.SetPass(state, step.next.value(), now);
  }

  const PassSpec item_epoch{.index = 1, .trained_epoch = 2, .solved_side = Side::kItems};
};

TEST_F(EarlyEndTest, TheEpochCommitsOnceTheLateReplicasAgree) {
  EXPECT_TRUE(sequencer.UpdateLag(state, permission, now));
  EXPECT_EQ(GetReporter(state.placement(), sequencer.GetLag(), 0), 1);
  StartItemEpoch();
  EXPECT_EQ(state.epochs_committed(), 0);
  EXPECT_EQ(sequencer.CountUncommittedSubEpochs(state), 1);
  ReportPass("worker-0", 7);
  EXPECT_TRUE(IsWaiting(CheckBarrier()));
  EXPECT_TRUE(sequencer.UpdateLag(state, permission, now + 1s));
  EXPECT_THAT(sequencer.GetLag().late_nodes(), testing::ElementsAre(2));
  ReportPass("worker-2", 7);
  const auto step = std::get<PassTransition>(CheckBarrier());
  EXPECT_EQ(step.state.epochs_committed(), 1);
  EXPECT_EQ(step.writes.at(0).key, GetLedgerKey("job", 1));
  EXPECT_FALSE(step.next);
}

TEST_F(EarlyEndTest, ANewLeaderComparesWithTheDigestOfALostReplica) {
  StartItemEpoch();
  state.mutable_placement()->mutable_segments(0)->mutable_members()->DeleteSubrange(1, 1);
  sequencer.GetBarrier() = {};
  for (const char* worker : {"worker-0", "worker-2"}) ReportPass(worker, 8);
  EXPECT_THAT(std::get<AttemptEnd>(CheckBarrier()).reason, HasSubstr("differ after pass 0"));
}

TEST_F(EarlyEndTest, SomePassesWaitForEveryReplica) {
  for (const PassSpec& next :
       {PassSpec{.index = 1, .is_final = true}, PassSpec{.index = 1, .rotates = true},
        PassSpec{.index = 1, .solved_side = Side::kUsers}}) {
    sequencer.SetNextPass(state, PassRelease{next});
    EXPECT_TRUE(IsWaiting(CheckBarrier()));
  }
  sequencer.SetNextPass(state, PassRelease{item_epoch});
  permission.is_checkpoint_due = [](const PassSpec&) { return true; };
  EXPECT_TRUE(IsWaiting(CheckBarrier()));
}

TEST_F(EarlyEndTest, ALateWorkerMustHoldThePass) {
  sequencer.ForgetWorker("worker-2");
  EXPECT_TRUE(IsWaiting(CheckBarrier()));
  ReportStatus("worker-2", 0);
  StartItemEpoch();
}

TEST_F(EarlyEndTest, DivergenceFailsTheJobOnlyIfAllReplicasAgree) {
  sequencer.SetNextPass(state, Error(ErrorCode::kDiverged, "diverged"));
  EXPECT_TRUE(IsWaiting(CheckBarrier()));
  for (const char* worker : {"worker-0", "worker-2"}) ReportPass(worker, 7);
  EXPECT_EQ(std::get<JobFailure>(CheckBarrier()).reason, "diverged");
}

}  // namespace
}  // namespace dsgd
