// What a job waits for if a repair takes long: silent workers, but no new replica near its end.
#include <gmock/gmock.h>

#include "simulation/parallel_simulations.h"
#include "simulation/script.h"
#include "simulation/simulation.h"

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

bool HasNewMember(const Script& script, uint64_t generation) {
  return std::ranges::any_of(script.history.state.placement().segments(), [&](const auto& segment) {
    return std::ranges::any_of(segment.members(), [&](const Member& member) {
      return member.since_generation() > generation;
    });
  });
}

TEST(RepairCost, AJobEndsWithTwoReplicasAndItsVersionHasThreeCopies) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const uint64_t generation = script.history.state.placement().generation();
        const std::string first = script.ListMembers(0).front();
        const std::string second = script.ListMembers(4).front();
        script.faults.CrashFor(first, 200s);
        script.faults.CrashFor(second, 2s);
        script.WaitUntil([&] { return script.HasJobEnded() || HasNewMember(script, generation); },
                         "the end of the job");
        ASSERT_TRUE(script.HasJobEnded());
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
        for (const Digest& shard : script.history.ListLiveShards())
          EXPECT_GE(script.cluster.CountDurableCopies(shard), 3);
      },
      UseSlowRepairs);
}

TEST(RepairCost, ARestartedWorkerIsReadyOnlyAfterTheCommitIfTheRepairIsDeferred) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::string name = script.ListMembers(0).front();
        script.faults.CrashFor(name, 500ms);
        script.RunFor(1s);
        script.WaitUntil([&] { return script.cluster.FindProcess(name)->link.HasRepairEnded(); },
                         "readiness");
        EXPECT_TRUE(script.HasJobEnded() || script.history.state.timer() == RunState::COMMIT);
      },
      UseSlowRepairs);
}

TEST(RepairCost, TheReplacementOfALeavingWorkerIsNotDeferred) {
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
