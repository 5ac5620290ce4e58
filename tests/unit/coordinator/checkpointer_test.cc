#include "coordinator/run/checkpointer.h"

#include <gmock/gmock.h>

#include "unit/coordinator/fake_run_views.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

class CheckpointerTest : public testing::Test {
 protected:
  void StartPass(const PassSpec& spec, bool is_unstarted = true) {
    pass = spec;
    state.set_next_pass(spec.index);
    state.set_epochs_committed(spec.index);
    checkpointer.StartPass(state, spec, spec.Encode(), is_unstarted, {now, 5000});
  }
  void StartEpoch(uint32_t epoch) {
    StartPass({.index = epoch - 1, .trained_epoch = epoch, .is_resumable = true});
  }

  void ReportShard(const std::string& worker, std::string_view content = "rows") {
    proto::job::SavedShards report;
    report.set_pass(pass.index);
    report.add_digests(Digest::Compute(content).ToHex());
    checkpointer.AddReport(worker, report, now);
  }

  SaveStep PlanStep() { return checkpointer.PlanStep(state, pass, now); }

  FakeWorkers workers{2};
  FakeBlobs blobs;
  RunState state = CreateTrainingState(workers);
  TimePoint now = TimePoint(1h);
  PassSpec pass;
  Checkpointer checkpointer{blobs, /*interval_seconds=*/60, state, now};
};

TEST_F(CheckpointerTest, SavesOnlyAnUnstartedResumablePassAfterTheInterval) {
  now += 59s;
  StartEpoch(2);
  EXPECT_EQ(checkpointer.GetSavedPass(), std::nullopt);
  now += 1s;
  StartPass({.index = 2, .trained_epoch = 3});
  StartPass({.index = 3, .trained_epoch = 4, .is_resumable = true}, /*is_unstarted=*/false);
  EXPECT_EQ(checkpointer.GetSavedPass(), std::nullopt);
  StartEpoch(5);
  EXPECT_EQ(checkpointer.GetSavedPass(), 4);
}

TEST_F(CheckpointerTest, ACheckpointNeedsEveryReplicaAndDurableShards) {
  now += 60s;
  StartEpoch(3);
  blobs.are_durable = true;
  ReportShard("worker-0");
  EXPECT_TRUE(IsWaiting(PlanStep()));
  blobs.are_durable = false;
  ReportShard("worker-1");
  EXPECT_TRUE(IsWaiting(PlanStep()));
  blobs.are_durable = true;
  state = std::get<NewCheckpoint>(PlanStep()).state;
  EXPECT_EQ(state.checkpoint().epoch_count(), 2);
  EXPECT_EQ(state.checkpoint().training_ms(), 5000);
  EXPECT_EQ(state.checkpoint().pass_digest(), Digest::Compute(pass.Encode().AsText()).ToHex());
  checkpointer.ResetToState(state);
  EXPECT_EQ(blobs.reference_count, 2);
  EXPECT_EQ(blobs.suspension_count, 0);
}

TEST_F(CheckpointerTest, DoesNotWaitForAReplicaThatJoinedDuringThePass) {
  now += 60s;
  StartEpoch(3);
  blobs.are_durable = true;
  ReportShard("worker-0");
  EXPECT_TRUE(IsWaiting(PlanStep()));
  StartEpoch(4);
  EXPECT_EQ(std::get<NewCheckpoint>(PlanStep()).state.checkpoint().epoch_count(), 2);
}

TEST_F(CheckpointerTest, GivesUpACheckpointThatNoReplicaReported) {
  now += 60s;
  StartEpoch(3);
  StartEpoch(4);
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_EQ(checkpointer.GetSavedPass(), std::nullopt);
  EXPECT_EQ(blobs.suspension_count, 0);
}

TEST_F(CheckpointerTest, ANewLeaderSuspendsDeletionUntilItKnowsThePass) {
  EXPECT_EQ(blobs.suspension_count, 1);
  StartEpoch(2);
  EXPECT_EQ(blobs.suspension_count, 0);
}

TEST_F(CheckpointerTest, DifferentShardsEndTheAttempt) {
  StartPass({.index = 5, .is_final = true});
  ReportShard("worker-0");
  ReportShard("worker-1", "other rows");
  EXPECT_THAT(std::get<AttemptEnd>(PlanStep()).reason, testing::HasSubstr("worker-1 differ"));
}

TEST_F(CheckpointerTest, FinalShardsWithoutACopyAreSavedAgain) {
  StartPass({.index = 5, .is_final = true});
  ReportShard("worker-0");
  ReportShard("worker-1");
  blobs.are_readable = false;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_FALSE(checkpointer.IsModelStored());
  now += 30s;
  EXPECT_TRUE(std::holds_alternative<SaveAgain>(PlanStep()));
  EXPECT_TRUE(IsWaiting(PlanStep()));
  blobs.are_readable = blobs.are_durable = true;
  EXPECT_TRUE(checkpointer.IsModelStored());
  EXPECT_EQ(std::get<DurableModel>(PlanStep()).shards, std::vector{Digest::Compute("rows")});
}

}  // namespace
}  // namespace dsgd
