// Workers get a notice or are replaced in turn. Copies are counted on the simulated disks.
#include <gmock/gmock.h>

#include <algorithm>
#include <map>

#include "simulation/parallel_simulations.h"
#include "simulation/simulation.h"
#include "worker/departure.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

constexpr Duration kDowntime = 20s;

void UseLongJob(Scenario& scenario) {
  scenario.worker_count = scenario.domain_count = 8;
  scenario.jobs[0].request.options.grid_size = 16;
  scenario.jobs[0].request.options.rank = 4;
  scenario.jobs[0].request.options.epochs = 60;
}

bool IsReady(const Script& script, const std::string& name) {
  const SimulatedCluster::Process* process = script.cluster.FindProcess(name);
  return process != nullptr && process->link.HasLease() && process->link.HasRepairEnded();
}

size_t CountFewestCopies(const Script& script) {
  size_t count = SIZE_MAX;
  for (const Digest& blob : script.history.ListNeededBlobs())
    count = std::min(count, script.cluster.CountDurableCopies(blob));
  EXPECT_NE(count, SIZE_MAX);
  return count;
}

// Returns the holders of the first segment, and one more worker.
Names SelectHalf(const Script& script) {
  script.WaitForEpoch(1);
  Names names = script.ListMembers(0);
  for (const std::string& name : script.cluster.worker_names) {
    if (names.size() < 4 && std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return names;
}

void WaitForHandovers(const Script& script, const Names& names) {
  for (const std::string& name : names)
    script.WaitUntil([&] { return script.cluster.FindProcess(name) == nullptr; }, "an exit");
  EXPECT_FALSE(script.record.path_counts.contains("exit without a handover"));
}

void Preempt(const Script& script, const Names& names, Duration interval = {}) {
  for (const std::string& name : names) {
    script.faults.PreemptFor(name, kDowntime);
    script.RunFor(interval);
  }
  WaitForHandovers(script, names);
}

// Replaces each worker, without a notice, as soon as the previous replacement is ready.
void ReplaceInTurn(const Script& script, bool keeps_names) {
  for (const std::string& name : Names(script.cluster.worker_names)) {
    if (keeps_names) {
      script.faults.ReplaceWorker(name);
    } else {
      script.faults.DestroyWorker(name);
      script.faults.AddWorker();
    }
    const std::string replacement = keeps_names ? name : script.cluster.worker_names.back();
    script.WaitUntil([&] { return IsReady(script, replacement); }, "readiness");
    ASSERT_GE(CountFewestCopies(script), 3) << "after " << name;
  }
}

TEST(Handover, HalfOfTheWorkersHandOverAVersion) {
  for (const Duration interval : {0ms, 150ms}) {
    ExpectScriptToPass(
        [&](Script& script) {
          const Names names = SelectHalf(script);
          script.WaitForJob();
          Preempt(script, names, interval);
          EXPECT_GE(CountFewestCopies(script), 3);
        },
        [](Scenario& scenario) { scenario.worker_count = 8; });
  }
}

TEST(Handover, HalfOfTheWorkersHandOverSegmentsAndACheckpoint) {
  // The shorter job may end during the handover.
  for (const uint32_t epochs : {60, 80}) {
    ExpectScriptToPass(
        [&](Script& script) {
          const Names names = SelectHalf(script);
          script.WaitUntil([&] { return script.history.state.has_checkpoint(); }, "a checkpoint");
          Preempt(script, names);
          ASSERT_TRUE(epochs == 60 || !script.HasJobEnded());
          if (!script.HasJobEnded()) {
            EXPECT_GE(CountFewestCopies(script), 3);
          }
          EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
        },
        [&](Scenario& scenario) {
          UseLongJob(scenario);
          scenario.jobs[0].request.options.epochs = epochs;
          scenario.jobs[0].request.checkpoint_interval_seconds = 1;
        });
  }
}

TEST(Handover, TheOnlyReplicaOfASegmentIsHandedOver) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        Preempt(script, script.ListMembers(0));
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        UseLongJob(scenario);
        scenario.jobs[0].request.replica_count = 1;
      });
}

TEST(Handover, ItContinuesUnderANewLeader) {
  ExpectScriptToPass(
      [](Script& script) {
        const Names names = SelectHalf(script);
        for (const std::string& name : names) script.faults.PreemptFor(name, kDowntime);
        script.RunFor(script.cluster.simulator.DrawDuration(300ms));
        script.faults.CrashFor(script.cluster.GetLeaderName(), 10s);
        WaitForHandovers(script, names);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      UseLongJob);
}

TEST(Handover, ALeaderThatReachesOnlyLeavingWorkersLetsNoneExit) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        const Names names = script.ListMembers(0);
        Names staying_names = script.cluster.worker_names;
        for (const std::string& name : names) std::erase(staying_names, name);
        script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(), staying_names, 15s);
        Preempt(script, names);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      UseLongJob);
}

// Until the commit, only the leader's memory lists the final shards. Its successor needs a replica.
TEST(Handover, SegmentsAreHandedOverUntilTheCommit) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(proto::run::RunState::COMMIT);
        const Names names = script.ListMembers(0);
        // The commit waits for this worker's copies, while the others store theirs.
        script.faults.StallDiskFor(script.ListMembers(3).front(), 10s);
        script.RunFor(1s);
        ASSERT_FALSE(script.HasJobEnded());
        Preempt(script, names);
        script.faults.CrashFor(script.cluster.GetLeaderName(), 10s);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        scenario.domain_count = scenario.worker_count;
        scenario.max_etcd_latency = 200ms;  // It delays the copy of a segment, not of a shard.
      });
}

TEST(Handover, ALeaderThatCannotCommitLetsNoWorkerExit) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    script.cluster.FindProcess(script.cluster.GetLeaderName())->leader->store.CutOff();
    script.faults.PreemptFor("worker-0", kDowntime);
    script.RunFor(3s);
    EXPECT_TRUE(script.cluster.IsRunning("worker-0"));
    script.cluster.EndTerm({});
    WaitForHandovers(script, {"worker-0"});
  });
}

TEST(Handover, OnlyTheAbsenceOfALeaderEndsAHandoverWithoutATimeout) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        for (const std::string& name : script.cluster.worker_names)
          script.cluster.links.blob_send_rates[name] = 1;
        for (const std::string& name : script.cluster.meta_names)
          script.cluster.links.blob_send_rates[name] = 1;
        SimulatedCluster::Process& process = *script.cluster.FindProcess("worker-0");
        const auto has_exited = std::make_shared<bool>();
        StartDeparture(process.loop, process.link, std::nullopt, [=] { *has_exited = true; });
        script.RunFor(60s);
        EXPECT_FALSE(*has_exited);
        script.faults.CutOffFor({"worker-0"}, script.cluster.meta_names, 40s);
        script.RunFor(35s);
        EXPECT_TRUE(*has_exited);
        script.cluster.links.blob_send_rates.clear();
        script.faults.CrashFor("worker-0", 1s);
      },
      {}, /*seed_count=*/2);
}

TEST(Handover, OneWorkerLeavesThreeCopiesBehind) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    Preempt(script, {"worker-0"});
    EXPECT_GE(CountFewestCopies(script), 3);
  });
}

TEST(Handover, AWorkerThatReturnsWithItsDiskBecomesReady) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    CoordinatorLink& link = script.cluster.nodes.at("worker-0").process->link;
    link.AnnounceDeparture();
    script.WaitUntil([&] { return link.MayExit(); }, "the end of the handover");
    script.faults.CrashFor("worker-0", 500ms);
    script.RunFor(10s);
    EXPECT_TRUE(IsReady(script, "worker-0"));
    EXPECT_GE(CountFewestCopies(script), 3);
  });
}

TEST(Handover, AJobStartsNoPassWhileAVersionHasSingleCopies) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        const Names names = script.ListMembers(0);
        script.WaitForJob();
        const std::string job_id = script.SubmitJob(1).at("job_id");
        const auto get_status = [&] {
          return script.CallLeader([&](Coordinator& coordinator, Coordinator::Reply reply) {
            coordinator.GetJob(job_id, std::move(reply));
          });
        };
        for (int step = 0; step < 1000 && get_status().at("epochs_committed") == 0; ++step)
          script.RunFor(20ms);
        for (const std::string& name : script.cluster.worker_names)
          script.cluster.links.blob_send_rates[name] = 1;
        for (const std::string& name : names) script.faults.PreemptFor(name, kDowntime);
        script.RunFor(1s);
        const Json epoch_count = get_status().at("epochs_committed");
        script.RunFor(5s);
        const Json status = get_status();
        EXPECT_EQ(status.at("epochs_committed"), epoch_count);
        EXPECT_THAT(status.value("waiting_reason", ""), testing::HasSubstr("handing over"));
        EXPECT_EQ(script.GetClusterStatus().at("tolerated_failure_count"), 0);
        script.cluster.links.blob_send_rates.clear();
      },
      [](Scenario& scenario) {
        UseLongJob(scenario);
        AddScriptedJob(scenario, "second", 0);
      });
}

TEST(Handover, RandomPreemptionsAmongOtherFaultsKeepEveryPromise) {
  EXPECT_GT(ExpectSeedsToPass(30, {.seed = kFirstPreemptionSeed})["exit after a handover"], 30);
}

class RollingReplacement : public testing::TestWithParam<bool> {};

TEST_P(RollingReplacement, KeepsThreeCopiesOfAVersion) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    ReplaceInTurn(script, GetParam());
  });
}

TEST_P(RollingReplacement, KeepsAJobAndItsCheckpoint) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitUntil([&] { return script.history.state.has_checkpoint(); }, "a checkpoint");
        ReplaceInTurn(script, GetParam());
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        UseLongJob(scenario);
        scenario.jobs[0].request.checkpoint_interval_seconds = 1;
      },
      /*seed_count=*/3);
}

INSTANTIATE_TEST_SUITE_P(Names, RollingReplacement, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Kept" : "New"; });

TEST(Readiness, AWorkerThatIsCutOffFromTheHoldersWaitsOnlyForOtherTargets) {
  for (const bool has_full_disks : {true, false}) {
    ExpectScriptToPass(
        [&](Script& script) {
          script.WaitForJob();
          script.faults.ReplaceWorker("worker-0");
          for (const std::string& name : script.cluster.meta_names)
            script.cluster.nodes.at(name).disk.SetFull(has_full_disks);
          script.faults.CutOffFor({"worker-0"}, script.cluster.worker_names, 100s);
          script.WaitUntil([&] { return IsReady(script, "worker-0"); }, "readiness");
          EXPECT_EQ(CountFewestCopies(script), has_full_disks ? 2 : 3);
          for (const std::string& name : script.cluster.meta_names)
            script.cluster.nodes.at(name).disk.SetFull(false);
        },
        [](Scenario& scenario) { scenario.worker_count = 3; }, /*seed_count=*/2);
  }
}

TEST(Readiness, AReadyWorkerStaysReadyDuringARepairAndAfterAnElection) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    script.WaitUntil([&] { return IsReady(script, "worker-1"); }, "readiness");
    script.faults.DestroyWorker("worker-0");
    script.cluster.EndTerm({});
    EXPECT_FALSE(
        script.cluster.simulator.RunUntil([&] { return !IsReady(script, "worker-1"); }, 20s));
    EXPECT_GE(CountFewestCopies(script), 3);
  });
}

}  // namespace
}  // namespace dsgd
