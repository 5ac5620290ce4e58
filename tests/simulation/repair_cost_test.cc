// What a job waits for if a repair takes long: silent workers, but no new replica that it can do
// without.
#include <gmock/gmock.h>

#include "base/proto.h"
#include "coordinator/run/placement_policy.h"
#include "coordinator/run/run_state.h"
#include "simulation/parallel_simulations.h"
#include "simulation/script.h"
#include "simulation/simulation.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

// The coordinator expects a join to take minutes, and the job takes under one.
void UseSlowRepairs(Scenario& scenario) {
  scenario.worker_count = scenario.domain_count = 9;
  scenario.reported_send_rate = 5;
  scenario.max_task_delay = 40ms;
  scenario.thread_count = 1;
  scenario.jobs.front().request.options.epochs = 20;
  scenario.jobs.front().request.options.grid_size = 18;
}

size_t CountJoiners(const Script& script) {
  size_t count = 0;
  for (const auto& segment : script.history.state.placement().segments())
    count += std::ranges::count(segment.members(), Member::JOINING, &Member::stage);
  return count;
}

// Delays the training messages for which `is_held` returns true.
void HoldMessages(const Script& script, bool (*is_held)(const proto::job::PeerMessage&)) {
  script.cluster.links.is_packet_held = [is_held](Channel channel, const Packet& packet) {
    return channel == Channel::kTraining &&
           is_held(ParseProto<proto::job::PeerMessage>(packet.header));
  };
}

// The item epochs run as visits.
void TrainPlays(Scenario& scenario) {
  std::vector<TestRating> plays(4000);
  for (uint64_t index = 0; index < plays.size(); ++index)
    plays[index] = {std::to_string(index % 97), std::to_string(MixBits(index) % 500), 1};
  JobRequest& request = scenario.jobs.front().request;
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(plays), std::vector<TestRating>(), 500);
  scenario.worker_count = scenario.domain_count = 12;
  scenario.max_link_delay = 1ms;
  scenario.thread_count = 1;
  request.input.validation_inputs.clear();
  request.audit_fraction = 0.01;
  request.options = {.objective = Objective::kPlays, .rank = 8, .epochs = 5, .grid_size = 24};
  request.options.validation_fraction = 0;
}

// Crashes a worker in the epoch that follows `epoch_count` epochs. On return its replicas are
// joining in that epoch, and their snapshots are held.
void StartJoinAfterEpoch(Script& script, uint32_t epoch_count) {
  script.WaitUntil([&] { return CountEndedEpochs(script.history.state) == epoch_count; },
                   "the epoch");
  HoldMessages(script, [](const auto& message) {
    return message.has_column_reply() || message.has_visits() || message.has_snapshot();
  });
  script.faults.CrashFor(script.ListMembers(4).front(), 200s);
  script.WaitUntil([&] { return CountJoiners(script) == 3; }, "the joins");
  ASSERT_EQ(CountEndedEpochs(script.history.state), epoch_count);
  HoldMessages(script, [](const auto& message) { return message.has_snapshot(); });
}

TEST(RepairCost, TwoCrashesLongAfterAnEarlierOneRepeatNoEpoch) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::vector<std::string> members = script.ListMembers(2);
        script.faults.CrashFor(members[0], 500ms);
        script.WaitForEpoch(8);
        ASSERT_TRUE(script.cluster.IsRunning(members[0]));
        script.faults.CrashFor(members[1], 500ms);
        script.faults.CrashFor(members[2], 500ms);
        const Json status = script.WaitForJob();
        EXPECT_EQ(status.at("attempt"), 1);
        EXPECT_EQ(status.at("max_sub_epochs_repeated"), 1);
      },
      UseSlowRepairs);
}

TEST(RepairCost, AUserEpochAndTheVisitsAfterItDoNotWaitForAJoin) {
  ExpectScriptToPass(
      [](Script& script) {
        StartJoinAfterEpoch(script, 2);
        uint64_t last_visit_count = 0;
        auto on_visit = script.cluster.on_visit;
        script.cluster.on_visit = [&](const std::string& name, const VisitEvent& event) {
          last_visit_count += event.is_visit && event.end_position == event.grid.size;
          on_visit(name, event);
        };
        script.WaitUntil([&] { return last_visit_count >= 24; }, "the last visit of each column");
        script.cluster.on_visit = std::move(on_visit);
        EXPECT_EQ(CountJoiners(script), 3);
        script.cluster.links.is_packet_held = {};
        script.WaitForEpoch(4);
        script.WaitUntil([&] { return script.ListFewestReplicas().size() == 3; }, "the repair");
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      TrainPlays);
}

// The second and third failure leave only the joiner, which has caught up from retained input.
TEST(RepairCost, AnItemEpochAndTheUserEpochAfterItDoNotWaitForAJoin) {
  ExpectScriptToPass(
      [](Script& script) {
        // An item epoch ends early only if the user epoch before it has committed.
        script.WaitForEpoch(1);
        StartJoinAfterEpoch(script, 1);
        script.WaitUntil([&] { return CountEndedEpochs(script.history.state) == 3; }, "two epochs");
        EXPECT_EQ(CountJoiners(script), 3);
        script.cluster.links.is_packet_held = {};
        script.WaitUntil([&] { return script.ListFewestReplicas().size() == 3; }, "the repair");
        const auto members = script.history.state.placement().segments(4).members();
        for (const Member& member : members) {
          if (member.since_generation() <= 2)
            script.faults.CrashFor(GetNode(script.history.state.placement(), member.node()).name(),
                                   5s);
        }
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      TrainPlays);
}

TEST(RepairCost, TheCommitDoesNotWaitForAJoinAndItsVersionHasThreeCopies) {
  ExpectScriptToPass(
      [](Script& script) {
        StartJoinAfterEpoch(script, 4);
        const Json status = script.WaitForJob();
        EXPECT_EQ(status.at("state"), "committed");
        EXPECT_EQ(status.at("attempt"), 1);
        for (const Digest& shard : script.history.ListLiveShards())
          EXPECT_GE(script.cluster.CountDurableCopies(shard), 3);
      },
      TrainPlays);
}

TEST(RepairCost, AWorkerThatReturnsAfterItsRepairStartsNoJoin) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        HoldMessages(script, [](const auto& message) {
          return message.has_column_reply() || message.has_visits();
        });
        const std::string name = script.ListMembers(4).front();
        script.faults.PauseFor(name, 30s);
        script.RunFor(29s);
        ASSERT_EQ(script.GetStatus().at("replicas"), 3);
        const Placement repaired = script.history.state.placement();
        ASSERT_THAT(script.ListMembers(4), testing::Not(testing::Contains(name)));
        script.RunFor(30s);
        EXPECT_TRUE(HasSameMembers(script.history.state.placement(), repaired));
        script.cluster.links.is_packet_held = {};
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      TrainPlays);
}

TEST(RepairCost, ARestartedWorkerIsReadyOnlyAfterTheRepair) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::string name = script.ListMembers(0).front();
        script.faults.CrashFor(name, 500ms);
        script.RunFor(1s);
        script.WaitUntil([&] { return script.cluster.FindProcess(name)->link.HasRepairEnded(); },
                         "readiness");
        EXPECT_EQ(script.GetStatus().at("state"), "training");
        EXPECT_EQ(script.GetStatus().at("replicas"), 3);
      },
      UseSlowRepairs);
}

TEST(RepairCost, ALeavingWorkerIsReplaced) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::string name = script.ListMembers(0).front();
        script.faults.PreemptFor(name, 200s);
        script.WaitUntil([&] { return script.cluster.FindProcess(name) == nullptr; }, "the exit");
        script.RunFor(1s);
        const Json status = script.GetStatus();
        EXPECT_EQ(status.at("state"), "training");
        EXPECT_EQ(status.at("replicas"), 3);
      },
      UseSlowRepairs);
}

TEST(RepairCost, AnAwaitedWorkerCountsAsNoReplica) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        EXPECT_EQ(script.GetClusterStatus().at("tolerated_failure_count"), 2);
        const uint64_t generation = script.history.state.placement().generation();
        const std::string name = script.ListMembers(0).front();
        script.faults.PauseFor(name, 5s);
        script.RunFor(3s);
        const Json status = script.GetStatus();
        EXPECT_EQ(status.at("generation"), generation);
        EXPECT_EQ(status.at("replicas"), 2);
        EXPECT_THAT(status.value("waiting_reason", ""), testing::HasSubstr(name));
        const Json cluster = script.GetClusterStatus();
        EXPECT_GT(cluster.at("under_replicated"), 0);
        EXPECT_EQ(cluster.at("tolerated_failure_count"), 1);
      },
      UseSlowRepairs);
}

TEST(RepairCost, AStallWithoutAKnownCauseHasAWaitingReason) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        EXPECT_FALSE(script.GetStatus().contains("waiting_reason"));
        const auto& names = script.cluster.worker_names;
        for (const std::string& name : names) script.faults.CutOffFor({name}, names, 30s);
        script.RunFor(15s);
        EXPECT_TRUE(script.GetStatus().contains("waiting_reason"));
      },
      UseSlowRepairs, /*seed_count=*/2);
}

TEST(RepairCost, ASegmentWithOneReplicaGetsASecond) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::vector<std::string> members = script.ListMembers(2);
        script.faults.CrashFor(members[0], 200s);
        script.faults.CrashFor(members[1], 200s);
        script.WaitUntil([&] { return script.ListFewestReplicas().size() == 1; }, "the evictions");
        script.WaitUntil([&] { return script.ListFewestReplicas().size() >= 2; }, "the repair");
        script.faults.CrashFor(members[2], 200s);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      UseSlowRepairs);
}

TEST(RepairCost, AStallCostsNoReplicaButRepeatedOnesDo) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const uint64_t generation = script.history.state.placement().generation();
        const auto is_evicted = [&] {
          return script.history.state.placement().generation() > generation;
        };
        int pause_count = 0;
        for (; !is_evicted() && !script.HasJobEnded(); ++pause_count) {
          script.faults.PauseFor("worker-3", 4s);
          script.RunFor(4100ms);
        }
        EXPECT_TRUE(is_evicted());
        EXPECT_GT(pause_count, 2);
      },
      UseSlowRepairs);
}

TEST(RepairCost, AStallLateInIngestCostsNoSlot) {
  ExpectScriptToPass(
      [](Script& script) {
        const RunState& state = script.history.state;
        script.WaitUntil([&] { return state.placement().segments_size() > 0; }, "the segments");
        script.faults.PauseFor(script.ListMembers(2).front(), 2s);
        const Json status = script.WaitForJob();
        EXPECT_EQ(status.at("attempt"), 1);
        EXPECT_FALSE(script.record.path_counts.contains("slot moved during the first replication"));
      },
      [](Scenario& scenario) {
        scenario.max_task_delay = 600ms;
        scenario.jobs.front().request.options.epochs = 1;
        scenario.jobs.front().request.options.grid_size = 6;
      });
}

TEST(RepairCost, TheFirstPassDoesNotWaitForTheReplacementOfAStandby) {
  ExpectScriptToPass(
      [](Script& script) {
        const RunState& state = script.history.state;
        script.WaitUntil([&] { return state.placement().segments_size() > 0; }, "the segments");
        const std::string worker = script.ListMembers(2).front();
        const auto count_in_sync = [&](int segment) {
          return std::ranges::count(state.placement().segments(segment).members(), Member::IN_SYNC,
                                    &Member::stage);
        };
        // Its own segment is copied, but it receives no other.
        for (const int segment : {3, 4}) {
          for (const std::string& source : script.ListMembers(segment))
            script.cluster.links.max_packet_bytes[{source, worker}] = 200;
        }
        script.WaitUntil([&] { return count_in_sync(2) == 3; }, "the copies of its segment");
        script.faults.CrashFor(worker, 200s);
        script.cluster.links.max_packet_bytes.clear();
        script.WaitForTimer(RunState::TRAIN);
        EXPECT_EQ(count_in_sync(3), 2);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        UseSlowRepairs(scenario);
        scenario.max_task_delay = 2ms;
      });
}

TEST(RepairCost, RandomFaultsBreakNoPromise) {
  ExpectSeedsToPass(30, {.seed = kFirstSlowRepairSeed});
}

}  // namespace
}  // namespace dsgd
