#include "coordinator/run/attempt_controller.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "coordinator/run/attempt_state.h"
#include "unit/coordinator/fake_run_views.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class AttemptControllerTest : public testing::Test {
 protected:
  Instant GetInstant() const { return {now, now.time_since_epoch() / 1ms}; }
  AttemptStep PlanStep() { return controller->PlanStep(state, are_replicas_needed, GetInstant()); }
  AttemptStep PlanStepAfter(Duration delay) {
    now += delay;
    return PlanStep();
  }

  void StartAttempt() {
    state = std::get<NewAttempt>(PlanStep()).state;
    controller.emplace(spec, workers, blobs, now);
  }

  void EndCurrentAttempt() {
    state = std::get<RunState>(EndAttempt(state, {}, 0, GetInstant().unix_ms));
    controller.emplace(spec, workers, blobs, now);
  }

  void FinishIngest(uint64_t content_digest = 1) {
    for (FakeWorkers::Worker& worker : workers.processes) {
      worker.status.set_ingest_state(WorkerView::Status::FINISHED);
      worker.status.set_summary_json(
          Json(DatasetSummary{.grid_size = 16, .user_count = 10}).dump());
      worker.status.set_content_digest(content_digest);
    }
  }

  // Returns the first step that is not a placement.
  AttemptStep CommitPlacements() {
    AttemptStep step = PlanStep();
    for (; std::holds_alternative<NewPlacement>(step); step = PlanStep()) {
      state = std::get<NewPlacement>(step).state;
      controller->RecordPlacement(now);
    }
    return step;
  }

  void StartTraining() {
    StartAttempt();
    FinishIngest();
    ASSERT_TRUE(IsWaiting(CommitPlacements()));
    ASSERT_TRUE(controller->IsReplicated());
    SwitchTimer(state, RunState::TRAIN, GetInstant().unix_ms);
  }

  void SetHealth(std::initializer_list<size_t> indices, NodeHealth health) {
    for (const size_t index : indices) workers.processes[index].health = health;
  }

  JobRunSpec spec;
  FakeWorkers workers{6};
  FakeBlobs blobs;
  RunState state;
  TimePoint now = TimePoint(1h);
  bool are_replicas_needed = true;
  std::optional<AttemptController> controller{std::in_place, spec, workers, blobs, now};
};

TEST_F(AttemptControllerTest, FailsAfterFiveMinutesWithoutAWorker) {
  workers.processes.clear();
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(5min)));
  EXPECT_THAT(std::get<JobFailure>(PlanStepAfter(1s)).reason, HasSubstr("no worker"));
}

TEST_F(AttemptControllerTest, ALostSlotWaitsForTheWorkerThatHasItsSnapshot) {
  StartAttempt();
  for (FakeWorkers::Worker& worker : workers.processes) {
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
    worker.status.set_snapshot_bytes(2'000'000'000);
  }
  const auto get_new_host = [](const AttemptStep& step) {
    const Placement& placement = std::get<NewPlacement>(step).state.placement();
    return GetNode(placement, placement.slot_moves(0).node()).name();
  };
  SetHealth({2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(19s)));
  EXPECT_THAT(controller->GetWaitingReason(), HasSubstr("cached partitions"));
  SetHealth({2}, NodeHealth::kHealthy);
  EXPECT_TRUE(IsWaiting(PlanStep()));
  SetHealth({2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStepAfter(1s)));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(19s)));
  EXPECT_NE(get_new_host(PlanStepAfter(1s)), "worker-2");
  workers.Start("worker-2");
  EXPECT_EQ(get_new_host(PlanStep()), "worker-2");
}

TEST_F(AttemptControllerTest, ALostSlotDoesNotWaitAgainForAWorkerThatWasSilent) {
  StartAttempt();
  for (FakeWorkers::Worker& worker : workers.processes) {
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
    worker.status.set_snapshot_bytes(2'000'000'000);
  }
  workers.processes[2].is_awaited = true;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(15s)));
  workers.processes[2].is_awaited = false;
  SetHealth({2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStepAfter(4s)));
  EXPECT_TRUE(std::holds_alternative<NewPlacement>(PlanStepAfter(1s)));
}

TEST_F(AttemptControllerTest, ALostSlotSoonMovesToTheCopyOfItsSnapshot) {
  StartAttempt();
  for (FakeWorkers::Worker& worker : workers.processes) {
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
    worker.status.set_snapshot_bytes(2'000'000'000);
  }
  workers.processes[3].status.add_cached_slots(2);
  SetHealth({2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(2s)));
  const Placement placement = std::get<NewPlacement>(PlanStepAfter(1s)).state.placement();
  EXPECT_EQ(GetNode(placement, placement.slot_moves(0).node()).name(), "worker-3");
}

TEST_F(AttemptControllerTest, NoAttemptStartsAndNoSlotMovesDuringAnUrgentHandover) {
  blobs.has_urgent_handover = true;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_THAT(controller->GetWaitingReason(), HasSubstr("handing over"));
  blobs.has_urgent_handover = false;
  StartAttempt();
  for (FakeWorkers::Worker& worker : workers.processes)
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
  SetHealth({2}, NodeHealth::kGone);
  blobs.has_urgent_handover = true;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  blobs.has_urgent_handover = false;
  EXPECT_EQ(std::get<NewPlacement>(PlanStep()).state.placement().slot_moves_size(), 1);
}

TEST_F(AttemptControllerTest, ASegmentThatIsLostDuringAnUrgentHandoverIsBuiltAgainAfterIt) {
  StartAttempt();
  FinishIngest();
  state = std::get<NewPlacement>(PlanStep()).state;
  blobs.has_urgent_handover = true;
  workers.Start("worker-2");
  EXPECT_TRUE(IsWaiting(CommitPlacements()));
  blobs.has_urgent_handover = false;
  EXPECT_EQ(std::get<NewPlacement>(PlanStep()).state.placement().slot_moves_size(), 1);
}

TEST_F(AttemptControllerTest, ALostSlotGoesToASpare) {
  workers = FakeWorkers(100);
  for (FakeWorkers::Worker& worker : workers.processes) {
    worker.node.set_speed(100);
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
  }
  StartAttempt();
  SetHealth({50}, NodeHealth::kGone);
  EXPECT_GE(std::get<NewPlacement>(PlanStep()).state.placement().slot_moves(0).node(), 98);
}

TEST_F(AttemptControllerTest, ARestartWaitsOnlyIfMostWorkersAreMissing) {
  StartTraining();
  EndCurrentAttempt();
  SetHealth({0, 1, 2, 3}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_EQ(std::get<NewAttempt>(PlanStepAfter(10s)).state.placement().nodes_size(), 2);
}

TEST_F(AttemptControllerTest, ARestartResumesFromAReadableCheckpoint) {
  StartTraining();
  state.set_epochs_committed(5);
  state.mutable_checkpoint()->set_epoch_count(3);
  state.mutable_checkpoint()->set_pass_digest(Digest::Compute("pass").ToHex());
  EndCurrentAttempt();
  const RunState resumed = std::get<NewAttempt>(PlanStep()).state;
  EXPECT_EQ(resumed.epochs_committed(), 3);
  EXPECT_EQ(resumed.max_sub_epochs_repeated(), 2 * 16);
  blobs.are_readable = false;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  EXPECT_EQ(std::get<NewAttempt>(PlanStepAfter(10s)).state.epochs_committed(), 0);
}

TEST_F(AttemptControllerTest, ACheckpointThatReturnsBeforeTheLoadIsResumed) {
  StartTraining();
  state.mutable_checkpoint()->set_pass(4);
  state.mutable_checkpoint()->set_epoch_count(3);
  state.mutable_checkpoint()->set_pass_digest(Digest::Compute("pass").ToHex());
  EndCurrentAttempt();
  blobs.are_readable = false;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  now += 2min;
  StartAttempt();
  ASSERT_EQ(state.epochs_committed(), 0);
  blobs.are_readable = true;
  ASSERT_TRUE(std::holds_alternative<AttemptEnd>(PlanStep()));
  EndCurrentAttempt();
  StartAttempt();
  EXPECT_EQ(state.epochs_committed(), 3);
  EXPECT_FALSE(std::holds_alternative<AttemptEnd>(PlanStep()));
}

TEST_F(AttemptControllerTest, TheWaitsForACheckpointAndAVersionOverlap) {
  for (FakeWorkers::Worker& worker : workers.processes)
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
  spec.warm_start_shards.resize(1);
  spec.reuses_segments = false;
  state.mutable_checkpoint()->set_pass_digest(Digest::Compute("pass").ToHex());
  blobs.are_readable = false;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  state = std::get<NewAttempt>(PlanStepAfter(90s)).state;
  controller.emplace(spec, workers, blobs, now, controller->GetShardOutageStart());
  EXPECT_TRUE(IsWaiting(PlanStepAfter(29s)));
  EXPECT_TRUE(std::holds_alternative<JobFailure>(PlanStepAfter(2s)));
}

TEST_F(AttemptControllerTest, AnIngestWaitsForTheWorkersWithItsWarmStart) {
  for (FakeWorkers::Worker& worker : workers.processes)
    worker.status.set_ingest_state(WorkerView::Status::RUNNING);
  spec.warm_start_shards.resize(1);
  SetHealth({0, 1, 2}, NodeHealth::kUnreachable);
  StartAttempt();
  blobs.are_readable = false;
  EXPECT_THAT(std::get<AttemptWait>(PlanStep()).reason, HasSubstr("warm start's version"));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(210s)));
  EXPECT_TRUE(IsWaiting(PlanStepAfter(kDeadWorkerLifetime - 211s)));
  EXPECT_TRUE(std::holds_alternative<JobFailure>(PlanStepAfter(2s)));
}

TEST_F(AttemptControllerTest, ASpareOfAnotherHostNeedsMemoryToTakeARingPosition) {
  for (FakeWorkers::Worker& worker : workers.processes) worker.node.set_host_id(1);
  StartTraining();
  workers.Start("spare");
  FakeWorkers::Worker& spare = workers.processes.back();
  spare.node.set_host_id(2);
  spare.node.set_domain_id(2);
  spare.memory_limit_bytes = 1024;
  EXPECT_TRUE(IsWaiting(PlanStep()));
  spare.memory_limit_bytes = UINT64_MAX;
  EXPECT_TRUE(std::holds_alternative<NewPlacement>(PlanStep()));
}

TEST_F(AttemptControllerTest, ARestartRefusesOtherRows) {
  StartTraining();
  EndCurrentAttempt();
  StartAttempt();
  StartAttempt();  // No worker lists a stored segment, so ingest follows.
  FinishIngest(/*content_digest=*/2);
  EXPECT_THAT(std::get<JobFailure>(PlanStep()).reason, HasSubstr("the input has changed"));
}

TEST_F(AttemptControllerTest, OnlyTheLossOfAllReplicasOfANeededSegmentEndsTheAttempt) {
  StartTraining();
  SetHealth({0, 1}, NodeHealth::kGone);
  EXPECT_TRUE(std::holds_alternative<NewPlacement>(PlanStep()));
  SetHealth({2}, NodeHealth::kGone);
  EXPECT_EQ(std::get<AttemptEnd>(PlanStep()).cause, AttemptEnd::kLoss);
  are_replicas_needed = false;
  EXPECT_FALSE(std::holds_alternative<AttemptEnd>(PlanStep()));
}

TEST_F(AttemptControllerTest, EarlierProcessesOfAWorkerAreNotMissingWorkers) {
  workers = FakeWorkers(4);
  StartTraining();
  workers.Start("worker-0");
  CommitPlacements();
  EndCurrentAttempt();
  SetHealth({1, 2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(std::holds_alternative<NewAttempt>(PlanStep()));
}

TEST_F(AttemptControllerTest, AnUnreachableSegmentIsAwaitedAsLongAsARestartWouldTake) {
  StartTraining();
  state.set_epochs_committed(4);
  SetHealth({0, 1, 2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStepAfter(10min)));
  // Half of the workers would repeat ten minutes of work.
  EXPECT_EQ(controller->GetWaitingReason(),
            "no replica of segment 2 is reachable (worker-0, worker-1, worker-2); after 1200 s the "
            "job restarts from epoch 0");
  EXPECT_TRUE(IsWaiting(PlanStepAfter(20min)));
  EXPECT_EQ(std::get<AttemptEnd>(PlanStepAfter(1s)).cause, AttemptEnd::kLoss);
}

TEST_F(AttemptControllerTest, AReadableCheckpointShortensTheWaitToItsMinimum) {
  StartTraining();
  state.set_epochs_committed(4);
  state.mutable_checkpoint()->set_epoch_count(3);
  state.mutable_checkpoint()->set_training_ms(9min / 1ms + 50s / 1ms);
  state.mutable_checkpoint()->set_pass_digest(Digest::Compute("pass").ToHex());
  SetHealth({0, 1, 2}, NodeHealth::kUnreachable);
  PlanStepAfter(10min);
  EXPECT_THAT(controller->GetWaitingReason(),
              HasSubstr("after 90 s the job restarts from epoch 3"));
  SetHealth({1}, NodeHealth::kHealthy);
  EXPECT_TRUE(std::holds_alternative<NewPlacement>(PlanStepAfter(89s)));
  EXPECT_EQ(controller->GetWaitingReason(),
            "segment 2 has one reachable replica; the job waits up to 90 s for worker-0, worker-2 "
            "or a replacement");
  CommitPlacements();
  EXPECT_EQ(controller->GetWaitingReason(), "");
}

TEST_F(AttemptControllerTest, ReplicasWhoseProcessesHaveEndedAreNotAwaitedForLong) {
  StartTraining();
  state.set_epochs_committed(4);
  SetHealth({0, 1, 2}, NodeHealth::kUnreachable);
  workers.processes[0].is_refusing = workers.processes[1].is_refusing = true;
  PlanStepAfter(10min);
  EXPECT_TRUE(IsWaiting(PlanStepAfter(11s)));
  workers.processes[2].is_refusing = true;
  EXPECT_TRUE(std::holds_alternative<AttemptEnd>(PlanStep()));
}

TEST_F(AttemptControllerTest, NoReplicaIsDroppedWhileASegmentIsUnreachable) {
  StartTraining();
  SetHealth({0, 1}, NodeHealth::kGone);
  SetHealth({2}, NodeHealth::kUnreachable);
  EXPECT_TRUE(IsWaiting(PlanStepAfter(1s)));
  SetHealth({2}, NodeHealth::kHealthy);
  EXPECT_TRUE(std::holds_alternative<NewPlacement>(PlanStep()));
}

TEST_F(AttemptControllerTest, ARestartedWorkerTakesItsOwnPositionInTheRing) {
  StartTraining();
  SetHealth({1}, NodeHealth::kUnreachable);
  workers.Start("worker-4");
  CommitPlacements();
  EXPECT_EQ(GetNode(state.placement(), state.ring(4)).incarnation(), 6);
}

TEST_F(AttemptControllerTest, SparesTakeThePositionsOfTwoNeighboursWithoutAFourthReplica) {
  workers = FakeWorkers(18);
  StartTraining();
  SetHealth({4}, NodeHealth::kGone);
  SetHealth({5}, NodeHealth::kRetiring);
  std::map<uint32_t, int> replica_counts;
  for (AttemptStep step = PlanStep(); !IsWaiting(step); step = PlanStep()) {
    state = std::get<NewPlacement>(step).state;
    replica_counts.clear();
    for (const auto& segment : state.placement().segments()) {
      for (const Member& member : segment.members()) EXPECT_LE(++replica_counts[member.node()], 3);
    }
  }
  EXPECT_THAT(replica_counts, testing::IsSupersetOf({testing::Pair(16, 3), testing::Pair(17, 3)}));
}

TEST_F(AttemptControllerTest, TheFourthStallFailsTheJob) {
  const AttemptEnd stall{"no progress", AttemptEnd::kStall};
  for (int count = 0; count < 3; ++count)
    state = std::get<RunState>(EndAttempt(state, stall, 0, 0));
  EXPECT_TRUE(std::holds_alternative<RunState>(EndAttempt(state, {}, 0, 0)));
  EXPECT_THAT(std::get<JobFailure>(EndAttempt(state, stall, 0, 0)).reason,
              HasSubstr("no progress"));
}

}  // namespace
}  // namespace dsgd
