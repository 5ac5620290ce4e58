// Replicas that are still in a user epoch when later passes start.
#include <gmock/gmock.h>

#include "coordinator/run/run_state.h"
#include "simulation/parallel_simulations.h"
#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Twelve segments make a relay tree of two levels. The passes after the last user epoch rank items.
void TrainPlays(Scenario& scenario) {
  std::vector<TestRating> plays(4000);
  for (uint64_t index = 0; index < plays.size(); ++index) {
    plays[index] = {std::to_string(index % 40), std::to_string(MixBits(index) % 500), 1};
  }
  JobRequest& request = scenario.jobs[0].request;
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(plays), std::vector<TestRating>(), 500);
  scenario.worker_count = scenario.domain_count = 12;
  scenario.max_link_delay = 1ms;
  request.input.validation_inputs.clear();
  request.audit_fraction = 0.01;
  request.options = {.objective = Objective::kPlays, .rank = 8, .epochs = 3, .grid_size = 24};
  request.options.validation_fraction = 0.2;
}

bool HasUncommittedEpoch(const Script& script) {
  return std::ranges::any_of(script.history.state.uncommitted_passes(),
                             [](const auto& pass) { return pass.record().epoch() > 0; });
}

// Its tasks are delayed from the start of training, and it is in the first user epoch on return.
void MakeWorkerLate(Script& script, const std::string& worker) {
  script.faults.DelayTasks(worker, kMaxSlowTaskDelay);
  script.WaitUntil([&] { return HasUncommittedEpoch(script); }, "the item epoch");
}

std::vector<std::string> WaitForMembers(const Script& script, int segment) {
  script.WaitForTimer(proto::run::RunState::TRAIN);
  return script.ListMembers(segment);
}

void ExpectCommitWithoutRestart(const Script& script) {
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_LE(status.at("max_sub_epochs_repeated"), 1);
}

// Segment 0 has children in the relay tree, so their statistics must bypass its owner too.
TEST(LateReplica, VisitsRunWhileAnOwnerIsInTheUserEpoch) {
  ExpectScriptToPass(
      [](Script& script) {
        MakeWorkerLate(script, WaitForMembers(script, 0).front());
        uint64_t visit_count = 0;
        auto on_visit = script.cluster.on_visit;
        script.cluster.on_visit = [&](const std::string& name, const VisitEvent& event) {
          if (event.is_visit && script.history.state.epochs_committed() == 0) ++visit_count;
          on_visit(name, event);
        };
        ExpectCommitWithoutRestart(script);
        script.cluster.on_visit = std::move(on_visit);
        EXPECT_GT(visit_count, 24);
      },
      TrainPlays);
}

TEST(LateReplica, ItContinuesWhenBothOtherReplicasAreLost) {
  ExpectScriptToPass(
      [](Script& script) {
        const std::vector<std::string> members = WaitForMembers(script, 4);
        MakeWorkerLate(script, members[1]);
        for (const size_t index : {0, 2}) script.faults.DestroyWorker(members[index]);
        ExpectCommitWithoutRestart(script);
      },
      TrainPlays);
}

TEST(LateReplica, ItContinuesWhenTheLeaderAndTheReporterAreLost) {
  ExpectScriptToPass(
      [](Script& script) {
        const std::vector<std::string> members = WaitForMembers(script, 4);
        MakeWorkerLate(script, members[0]);
        script.faults.CrashFor(script.cluster.GetLeaderName(), 5s);
        script.faults.DestroyWorker(members[1]);
        ExpectCommitWithoutRestart(script);
      },
      TrainPlays);
}

// The passes that were sent to the paused worker are lost with the leader.
TEST(LateReplica, AWorkerMissesNoPassWhenTheLeaderChanges) {
  ExpectScriptToPass(
      [](Script& script) {
        script.faults.PauseFor(WaitForMembers(script, 4).back(), 800ms);
        script.RunFor(700ms);
        script.faults.CrashFor(script.cluster.GetLeaderName(), 5s);
        ExpectCommitWithoutRestart(script);
      },
      TrainPlays);
}

TEST(LateReplica, SlowBurstsAmongOtherFaultsKeepEveryPromise) {
  const auto path_counts = ExpectSeedsToPass(80, {.seed = kFirstSlowBurstSeed});
  for (const char* path : {"replica is three passes late", "generation with a late user epoch",
                           "new leader with late replicas", "snapshot with retained columns"}) {
    EXPECT_TRUE(path_counts.contains(path)) << path;
  }
}

}  // namespace
}  // namespace dsgd
