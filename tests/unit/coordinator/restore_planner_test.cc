#include "coordinator/run/restore_planner.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "unit/coordinator/fake_run_views.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::job::RestoreOrder;
using proto::job::RestoreStatus;
using testing::ElementsAre;

// Five workers have stored five segments, each its own and the next.
class RestorePlannerTest : public testing::Test {
 protected:
  RestorePlannerTest() {
    dataset.set_id("id");
    dataset.set_input_version("version");
    dataset.set_fingerprint("fingerprint");
    dataset.set_summary_json(Json(DatasetSummary{.grid_size = 16}).dump());
    dataset.set_segment_count(5);
    dataset.set_worker_count(5);
    for (uint32_t index = 0; index < 5; ++index) {
      GetStatus(index).set_state(RestoreStatus::LISTED);
      proto::job::StoredDataset& stored = *GetStatus(index).add_datasets();
      *stored.mutable_dataset() = dataset;
      for (const uint32_t segment : {index, (index + 1) % 5}) {
        stored.add_segments()->set_segment(segment);
      }
      stored.mutable_segments(0)->set_was_owned(true);
    }
  }

  RestoreStatus& GetStatus(size_t index) {
    return *workers.processes[index].status.mutable_restore();
  }

  void StartAttempt(bool has_ingested) {
    if (has_ingested) {
      *state.mutable_dataset() = dataset;
      state.set_summary_json(dataset.summary_json());
      state.set_fingerprint(dataset.fingerprint());
      (*state.mutable_elapsed_ms())[RunState::TRAIN] = 1000;
    }
    const auto nodes = workers.ListHealthyWorkers();
    state.mutable_placement()->mutable_nodes()->Assign(nodes.begin(), nodes.end());
    StartRestore(spec, state);
  }

  AttemptStep PlanStep(Duration step_time = {}) {
    return PlanRestoreStep(spec, state, workers, blobs, step_time)
        .value_or(AttemptEnd{"ingesting"});
  }
  bool IsWaitingAt(Duration step_time) {
    return std::holds_alternative<AttemptWait>(PlanStep(step_time));
  }
  RestoreOrder::Step CommitStep(Duration step_time = {}) {
    state = std::get<NewAttempt>(PlanStep(step_time)).state;
    return state.restore().step();
  }

  JobRunSpec spec;
  FakeWorkers workers{5};
  FakeBlobs blobs;
  proto::job::Dataset dataset;
  RunState state;
};

TEST_F(RestorePlannerTest, AFurtherJobLoadsOnlyIfTheInputHasTheSameVersion) {
  StartAttempt(false);
  EXPECT_TRUE(IsWaitingAt(1min));
  GetStatus(0).mutable_input()->set_version("other");
  EXPECT_EQ(CommitStep(), RestoreOrder::INGEST);
  StartAttempt(false);
  GetStatus(0).mutable_input()->set_version("version");
  EXPECT_EQ(CommitStep(), RestoreOrder::LOAD);
  EXPECT_THAT(state.restore().loaders(), ElementsAre(0, 1, 2, 3, 4));
  // The dataset was never loaded, so the next attempt checks the input again.
  StartAttempt(false);
  EXPECT_EQ(state.restore().step(), RestoreOrder::INGEST_UNLESS_STORED);
}

TEST_F(RestorePlannerTest, ANeighbourLoadsTheSegmentOfAMissingWorker) {
  workers.processes[2].health = NodeHealth::kGone;
  StartAttempt(true);
  EXPECT_EQ(CommitStep(), RestoreOrder::LOAD);
  EXPECT_THAT(state.restore().loaders(), ElementsAre(0, 1, 1, 2, 3));
  EXPECT_TRUE(IsWaitingAt(1min));
  for (size_t index = 0; index < 5; ++index) GetStatus(index).set_state(RestoreStatus::LOADED);
  state = std::get<NewPlacement>(PlanStep()).state;
  EXPECT_THAT(state.ring(), ElementsAre(0, 1, 4, 2, 3));
  EXPECT_EQ(GetOwner(state.placement(), 2), 1);
}

TEST_F(RestorePlannerTest, AFailedLoadListsTheSegmentsAgain) {
  StartAttempt(true);
  CommitStep();
  GetStatus(3).set_state(RestoreStatus::LOAD_FAILED);
  EXPECT_EQ(CommitStep(), RestoreOrder::LIST);
  EXPECT_THAT(state.restore().loaders(), ElementsAre());
}

TEST_F(RestorePlannerTest, WaitsForMissingWorkersOnlyIfTheInputIsGone) {
  for (const size_t index : {2, 3}) workers.processes[index].health = NodeHealth::kUnreachable;
  StartAttempt(true);
  EXPECT_EQ(CommitStep(), RestoreOrder::LIST_WITH_INPUT);
  GetStatus(0).mutable_input();
  EXPECT_THAT(std::get<AttemptWait>(PlanStep(4min)).reason, testing::HasSubstr("1 of 5 segments"));
  const RunState waiting = state;
  EXPECT_EQ(CommitStep(6min), RestoreOrder::INGEST);
  state = waiting;
  GetStatus(0).mutable_input()->set_fingerprint("fingerprint");
  EXPECT_EQ(CommitStep(), RestoreOrder::INGEST);
}

TEST_F(RestorePlannerTest, WaitsForTheListsOfReturnedWorkers) {
  for (const size_t index : {2, 3}) workers.processes[index].health = NodeHealth::kUnreachable;
  StartAttempt(true);
  EXPECT_EQ(CommitStep(), RestoreOrder::LIST_WITH_INPUT);
  GetStatus(0).mutable_input();
  const RestoreStatus listed_status = GetStatus(2);
  for (const size_t index : {2, 3}) {
    workers.processes[index].health = NodeHealth::kHealthy;
    GetStatus(index).clear_datasets();
    GetStatus(index).set_state(RestoreStatus::BUSY);
  }
  EXPECT_TRUE(IsWaitingAt(1min));
  GetStatus(2) = listed_status;
  EXPECT_EQ(CommitStep(1min), RestoreOrder::LOAD);
}

TEST_F(RestorePlannerTest, WorkersWithoutSegmentsDoNotEndTheWait) {
  for (const size_t index : {2, 3}) {
    workers.processes[index].health = NodeHealth::kUnreachable;
    workers.Start(fmt::format("spare-{}", index));
    GetStatus(workers.processes.size() - 1).set_state(RestoreStatus::LISTED);
  }
  StartAttempt(true);
  ASSERT_EQ(CommitStep(), RestoreOrder::LIST_WITH_INPUT);
  GetStatus(0).mutable_input();
  EXPECT_TRUE(IsWaitingAt(1min));
}

TEST_F(RestorePlannerTest, AWarmStartNeedsItsRowsOrACheckpoint) {
  spec.warm_start_shards.resize(1);
  StartAttempt(true);
  EXPECT_EQ(CommitStep(), RestoreOrder::INGEST);
  state.mutable_resumed_checkpoint();
  StartAttempt(true);
  EXPECT_EQ(CommitStep(), RestoreOrder::LOAD);
}

TEST_F(RestorePlannerTest, TheKeyCoversWhatIngestReads) {
  const auto compute_key = [](const JobRunSpec& job) {
    RunState next;
    StartRestore(job, next);
    return next.restore().key();
  };
  const std::string key = compute_key({});
  EXPECT_EQ(compute_key({.options = {.rank = 3, .epochs = 1, .learning_rate = 1}}), key);
  EXPECT_NE(compute_key({.options = {.objective = Objective::kPlays}}), key);
  EXPECT_NE(compute_key({.options = {.seed = 1}}), key);
  EXPECT_NE(compute_key({.input = {.value_column = "x"}}), key);
  const auto compute_warm_key = [&](const std::string& digest, const std::string& shard) {
    JobRunSpec job{.warm_start_shards = {Digest::Compute(shard)}};
    job.warm_start_metadata.emplace().digest = digest;
    return compute_key(job);
  };
  EXPECT_NE(compute_warm_key("first", "shard"), key);
  EXPECT_NE(compute_warm_key("first", "shard"), compute_warm_key("second", "shard"));
  EXPECT_EQ(compute_warm_key("first", "shard"), compute_warm_key("first", "restored shard"));
}

TEST_F(RestorePlannerTest, AJobFindsItsSegmentsUnderTheKeyOfAnEarlierRelease) {
  RunState stored;
  stored.set_summary_json("{}");
  stored.mutable_dataset()->set_key("earlier");
  StartRestore({}, stored);
  EXPECT_EQ(stored.restore().key(), "earlier");
}

}  // namespace
}  // namespace dsgd
