// One network fault makes several healthy workers look failed, and then another worker crashes.
#include <gmock/gmock.h>

#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

auto UseLongJob(uint32_t worker_count, uint32_t workers_per_host = 1) {
  return [=](Scenario& scenario) {
    scenario.worker_count = scenario.domain_count = worker_count;
    scenario.workers_per_host = workers_per_host;
    scenario.max_task_delay = 40ms;
    scenario.thread_count = 1;
    scenario.jobs.front().request.options.epochs = 100;
  };
}

// Crashes a worker as soon as it has the only replica of a segment, or any worker after `timeout`.
void ExpectOneCrashToCostNoEpoch(Script& script, Duration timeout) {
  script.cluster.simulator.RunUntil([&] { return script.ListFewestReplicas().size() == 1; },
                                    timeout);
  ASSERT_FALSE(script.HasJobEnded());
  script.faults.CrashFor(script.ListFewestReplicas().front(), 2s);
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_LE(status.at("max_sub_epochs_repeated"), 1);
}

TEST(ReplicaRetention, WorkersThatReconnectOneByOneKeepTheirReplicas) {
  for (const uint32_t worker_count : {3, 8}) {
    ExpectScriptToPass(
        [](Script& script) {
          script.WaitForEpoch(3);
          for (Duration duration = 2s; const std::string& name : script.cluster.worker_names) {
            script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(), {name}, duration);
            duration += 150ms;
          }
          ExpectOneCrashToCostNoEpoch(script, 4s);
        },
        UseLongJob(worker_count), /*seed_count=*/2);
  }
}

TEST(ReplicaRetention, ACopyChangesItsSourceIfThatIsRetainedButUnreachable) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(3);
        const std::vector<std::string> members = script.ListMembers(3);
        script.faults.CrashFor(members[1], 120s);
        script.RunFor(600ms);
        script.faults.PauseFor(members[0], 120s);
        script.RunFor(20s);
        EXPECT_GT(script.GetStatus().at("epochs_committed"), 5);
      },
      UseLongJob(4), /*seed_count=*/2);
}

TEST(ReplicaRetention, ALeaderThatLosesTwoWorkersKeepsTheirReplicas) {
  for (const uint32_t worker_count : {3, 6}) {
    for (const Duration timeout : {1500ms, 15'000ms}) {
      ExpectScriptToPass(
          [=](Script& script) {
            script.WaitForEpoch(3);
            script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(),
                                            {"worker-1", "worker-2"}, 200s);
            ExpectOneCrashToCostNoEpoch(script, timeout);
          },
          UseLongJob(worker_count), /*seed_count=*/2);
    }
  }
}

TEST(ReplicaRetention, ALeaderBehindARejectingFirewallKeepsTheReplicas) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(3);
        script.cluster.links.rejects_blocked_connections = true;
        script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(), {"worker-1", "worker-2"},
                                        200s);
        ExpectOneCrashToCostNoEpoch(script, 15s);
      },
      UseLongJob(3));
}

TEST(ReplicaRetention, ALeaderResignsIfOnlyItCannotReachTheLastReplicas) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    const std::vector<std::string> members = script.ListMembers(2);
    script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(), {members[0], members[1]}, 200s);
    script.faults.CrashFor(members[2], 500ms);
    EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
  });
}

TEST(ReplicaRetention, AWorkerWhoseLinksFailInSequenceIsTheOneExcluded) {
  for (const std::string faulty : {"worker-0", "worker-1", "worker-2"}) {
    ExpectScriptToPass(
        [&](Script& script) {
          script.WaitForEpoch(3);
          for (const std::string& peer : script.cluster.worker_names) {
            if (peer == faulty) continue;
            script.faults.CutOffFor({faulty}, {peer}, 40s);
            script.RunFor(2500ms);
          }
          ExpectOneCrashToCostNoEpoch(script, 30s);
        },
        UseLongJob(3), /*seed_count=*/2);
  }
}

// The links of one worker fail in sequence. The first does not show which end is faulty, and a
// replacement of the healthy end could not copy from the faulty one. Only two workers ever fail.
TEST(ReplicaRetention, FailingLinksAndOneOtherCrashLoseNoSegment) {
  ExpectScriptToPass(
      [](Script& script) {
        const std::string faulty = "worker-3";  // Of two equal scores, the lower name is excluded.
        script.WaitForEpoch(3);
        int segment = 0;
        while (segment < 3 && script.ListMembers(segment).at(1) != faulty) ++segment;
        const std::vector<std::string> members = script.ListMembers(segment);
        const uint64_t generation = script.history.state.placement().generation();
        script.faults.CutOffFor({faulty}, {members[0]}, 10s);
        script.WaitUntil([&] { return script.history.state.placement().generation() > generation; },
                         "the reaction to the first link");
        script.faults.CutOffFor({faulty}, script.cluster.worker_names, 10s);
        script.WaitUntil(
            [&] { return std::ranges::count(script.ListMembers(segment), faulty) == 0; },
            "the exclusion of the faulty worker");
        EXPECT_EQ(script.ListMembers(segment).front(), members[0]);
        script.faults.CrashFor(members[2], 1s);
        script.RunFor(script.faults.GetRecoveryTime() + 1s - script.cluster.simulator.GetTime());
        script.faults.CrashFor(faulty, 1s);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      UseLongJob(4), /*seed_count=*/12);
}

TEST(ReplicaRetention, ReplacementsEndTheWaitForTwoUnreachableWorkers) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        script.RunFor(script.cluster.simulator.DrawDuration(200ms));
        std::vector<std::string> members = script.ListMembers(2);
        std::erase(members, DrawElement(script.cluster.simulator, members));
        script.faults.CutOffFor(members, script.ListNodes(), 30s);
        const TimePoint cut_off_at = script.cluster.simulator.GetTime();
        script.WaitForEpoch(script.history.state.epochs_committed() + 2);
        EXPECT_LT(ToSeconds(script.cluster.simulator.GetTime() - cut_off_at), 15);
      },
      [](Scenario& scenario) {
        scenario.max_link_delay = 8ms;
        scenario.max_task_delay = 100us;
      },
      /*seed_count=*/20);
}

TEST(ReplicaRetention, RandomNetworkFaultsAndCrashesBreakNoPromise) {
  const auto change_scenario = [](Scenario& scenario) {
    scenario.limits_failures = true;
    scenario.faults = {{FaultKind::kLeaderIsolation, Trigger::kMidPass},
                       {FaultKind::kCrash, Trigger::kOtherFault},
                       {FaultKind::kFailingLinks, Trigger::kBarrier},
                       {FaultKind::kCrash, Trigger::kRepair},
                       {FaultKind::kLeaderIsolation, Trigger::kRandomTime},
                       {FaultKind::kCrash, Trigger::kMidPass}};
  };
  for (uint64_t seed = 0; seed < 60; ++seed) {
    EXPECT_THAT(RunSimulation({.seed = seed, .change_scenario = change_scenario}).violations,
                testing::IsEmpty())
        << "seed " << seed;
  }
}

TEST(Checkpoint, SurvivesTheLossOfASegmentsReplicasWithTheirDisks) {
  // At first the new checkpoint is only on the disks of the replicas.
  for (const Duration delay : {0ms, 1000ms}) {
    ExpectScriptToPass(
        [=](Script& script) {
          const proto::run::RunState& state = script.history.state;
          script.WaitUntil([&] { return state.has_checkpoint(); }, "a checkpoint");
          const uint32_t first_epoch = state.checkpoint().epoch_count();
          script.WaitUntil([&] { return state.checkpoint().epoch_count() > first_epoch; },
                           "the second checkpoint");
          const uint32_t expected_epoch =
              delay == 0ms ? first_epoch : state.checkpoint().epoch_count();
          script.RunFor(delay);
          for (const std::string& name : script.ListMembers(2)) script.faults.CrashFor(name, 100s);
          script.WaitUntil([&] { return state.attempt() == 2; }, "the restart");
          EXPECT_EQ(state.epochs_committed(), expected_epoch);
        },
        [](Scenario& scenario) {
          UseLongJob(7)(scenario);
          scenario.jobs.front().request.options.epochs = 30;
          scenario.jobs.front().request.checkpoint_interval_seconds = 2;
        },
        /*seed_count=*/2);
  }
}

TEST(ReplicaCount, AnExcludedWorkerLeavesSegmentsUnderReplicated) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(3);
        script.faults.CutOffFor({"worker-0"}, script.cluster.worker_names, 4s);
        script.RunFor(7s);
        ASSERT_EQ(script.ListFewestReplicas().size(), 2);
        EXPECT_EQ(script.GetClusterStatus().at("under_replicated"), 3);
        script.WaitUntil([&] { return script.ListFewestReplicas().size() == 3; }, "the repair");
        script.RunFor(100ms);
        EXPECT_EQ(script.GetClusterStatus().at("under_replicated"), 0);
      },
      UseLongJob(3), /*seed_count=*/2);
}

TEST(ReplicaCount, TwoOfFourWorkersLeaveSegmentsUnderReplicated) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(3);
        for (const char* name : {"worker-0", "worker-1"}) script.faults.CrashFor(name, 20s);
        script.RunFor(10s);
        ASSERT_EQ(script.ListFewestReplicas().size(), 2);
        EXPECT_EQ(script.GetClusterStatus().at("under_replicated"), 4);
      },
      UseLongJob(4), /*seed_count=*/2);
}

TEST(ReplicaCount, SharedHostsRepairEveryLoss) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        for (size_t index = 0; index < 5; ++index) {
          script.faults.CrashFor(script.cluster.worker_names[index], 100s);
          script.RunFor(8s);
          ASSERT_EQ(script.ListFewestReplicas().size(), 3) << "after crash " << index;
        }
      },
      UseLongJob(8, /*workers_per_host=*/4), /*seed_count=*/2);
}

}  // namespace
}  // namespace dsgd
