#include "coordinator/run/pass_sequencer.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "coordinator/run/ledger.h"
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
    report.set_digest(digest);
    proto::job::StripeEntry& stripe = *report.add_stripes();
    stripe.set_block_count(1);
    stripe.set_distinct_column_count(1);
    stripe.set_rating_count(rating_count);
    stripe.add_owners();
    sequencer.GetBarrier().AddReport(state.placement(), worker, report, {});
  }

  const JobRunSpec spec{.job_id = "job"};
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
  sequencer.SetPass(std::get<PassRelease>(RecoverPass()), now);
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
  sequencer.SetPass({{.trained_epoch = 1}}, now);
  ReportPass("worker-0", 7);
  ReportPass("worker-1", 7);
  EXPECT_TRUE(IsWaiting(sequencer.CheckBarrier(state)));
  ReportPass("worker-2", 8);
  EXPECT_THAT(std::get<AttemptEnd>(sequencer.CheckBarrier(state)).reason, HasSubstr("worker-2"));
  ReportPass("worker-2", 7);
  EXPECT_EQ(std::get<FinishedPass>(sequencer.CheckBarrier(state)).writes.at(0).key,
            GetLedgerKey("job", 1));
  ReportPass("worker-0", 7, kRatingCount - 1);
  EXPECT_EQ(std::get<AttemptEnd>(sequencer.CheckBarrier(state)).cause, AttemptEnd::kStall);
}

TEST_F(PassSequencerTest, OnlyAFinishedSubEpochIsProgress) {
  sequencer.SetPass({{.trained_epoch = 1}}, now);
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

}  // namespace
}  // namespace dsgd
