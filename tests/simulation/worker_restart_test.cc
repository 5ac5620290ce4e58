// Workers restart while one of them has little memory, is late or reaches no other host.
#include <gmock/gmock.h>

#include <algorithm>
#include <climits>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// A fourth worker with `spare_memory_bytes` joins a job on three, and then one of those restarts.
bool IsReplicaRebuiltAfterRestart(uint64_t spare_memory_bytes) {
  bool is_rebuilt = false;
  ExpectScriptToPass(
      [&](Script& script) {
        script.WaitForEpoch(1);
        const std::string spare = script.cluster.AddNode(NodeRole::kWorker);
        script.cluster.nodes.at(spare).identity.memory_limit_bytes = spare_memory_bytes;
        script.cluster.StartProcess(spare);
        script.RunFor(2s);
        script.faults.CrashFor("worker-0", 3s);
        script.RunFor(20s);
        ASSERT_FALSE(script.HasJobEnded());
        is_rebuilt = script.ListFewestReplicas().size() == 3;
      },
      [](Scenario& scenario) {
        scenario.worker_count = 3;
        scenario.max_link_delay = 1ms;
        scenario.max_task_delay = 20ms;
        scenario.jobs[0].request.options.rank = 1;
        scenario.jobs[0].request.options.epochs = 400;
      },
      /*seed_count=*/1);
  return is_rebuilt;
}

// All workers of five hosts restart, and those of the last host reach only the meta nodes.
bool DoesJobResumeWithIsolatedHost(uint32_t workers_per_host) {
  bool has_resumed = false;
  ExpectScriptToPass(
      [&](Script& script) {
        script.WaitUntil([&] { return script.history.state.checkpoint().epoch_count() > 1; },
                         "a checkpoint");
        const std::vector<std::string>& names = script.cluster.worker_names;
        for (const std::string& name : names) script.faults.CrashFor(name, 3s);
        script.faults.CutOffFor({names.end() - workers_per_host, names.end()}, names, 280s);
        script.RunFor(3s);
        const uint32_t epoch_count = script.history.state.epochs_committed();
        has_resumed = script.cluster.simulator.RunUntil(
            [&] { return script.history.state.epochs_committed() > epoch_count + 1; }, 60s);
      },
      [&](Scenario& scenario) {
        scenario.domain_count = 5;
        scenario.workers_per_host = workers_per_host;
        scenario.worker_count = 5 * workers_per_host;
        scenario.max_disk_delay = 1ms;
        scenario.jobs[0].request.options.grid_size = 30;
        scenario.jobs[0].request.options.epochs = 12;
        scenario.jobs[0].request.checkpoint_interval_seconds = 0;
      },
      /*seed_count=*/1);
  return has_resumed;
}

TEST(WorkerRestart, AReplicaIsRebuiltWithALargeSpare) {
  EXPECT_TRUE(IsReplicaRebuiltAfterRestart(UINT64_MAX));
}

TEST(WorkerRestart, AReplicaIsRebuiltWithASmallSpare) {
  EXPECT_TRUE(IsReplicaRebuiltAfterRestart(/*spare_memory_bytes=*/1024));
}

TEST(WorkerRestart, AJobResumesWithAnIsolatedHostOfTwoWorkers) {
  EXPECT_TRUE(DoesJobResumeWithIsolatedHost(2));
}

TEST(WorkerRestart, AJobResumesWithAnIsolatedHostOfThreeWorkers) {
  EXPECT_TRUE(DoesJobResumeWithIsolatedHost(3));
}

// The host's workers reach each other, and the fault outlasts the job.
TEST(WorkerRestart, AJobCommitsWithAnIsolatedHostOfSixWorkers) {
  for (const bool is_restart : {false, true}) {
    SCOPED_TRACE(is_restart ? "a restart" : "the first attempt");
    ExpectScriptToPass(
        [&](Script& script) {
          const std::vector<std::string>& names = script.cluster.worker_names;
          if (is_restart) {
            script.WaitForEpoch(3);
            for (const std::string& name : names) script.faults.CrashFor(name, 3s);
          }
          script.faults.CutOffFor({names.begin() + 6, names.begin() + 12}, names, 200s);
          EXPECT_TRUE(script.cluster.simulator.RunUntil(
              [&] { return !script.history.versions.empty(); }, 45s));
        },
        [](Scenario& scenario) {
          scenario.domain_count = 4;
          scenario.workers_per_host = 6;
          scenario.worker_count = 24;
          scenario.max_disk_delay = 1ms;
          scenario.jobs[0].submit_delay = {};
          scenario.jobs[0].request.options.grid_size = 24;
          scenario.jobs[0].request.checkpoint_interval_seconds = 0;
        },
        /*seed_count=*/2);
  }
}

// All links between the workers fail during ingest. Returns the lowest count of three seeds.
int CountSegmentsAfterLinkFault(uint32_t worker_count) {
  int segment_count = INT_MAX;
  ExpectScriptToPass(
      [&](Script& script) {
        const std::vector<std::string>& names = script.cluster.worker_names;
        for (const std::string& name : names) script.faults.CutOffFor({name}, names, 50s);
        script.RunFor(45s);
        script.WaitForEpoch(1);
        segment_count = std::min(segment_count, script.history.state.placement().segments_size());
      },
      [&](Scenario& scenario) {
        scenario.worker_count = worker_count;
        scenario.jobs[0].submit_delay = {};
        scenario.jobs[0].request.options.grid_size = 12;
      },
      /*seed_count=*/3);
  return segment_count;
}

TEST(WorkerRestart, AFaultOfAllLinksDuringIngestLeavesSeveralSegments) {
  EXPECT_GE(CountSegmentsAfterLinkFault(/*worker_count=*/6), 3);
}

TEST(WorkerRestart, AFaultOfAllLinksOfFourWorkersLeavesSeveralSegments) {
  const int segment_count = CountSegmentsAfterLinkFault(/*worker_count=*/4);
  EXPECT_GT(segment_count, 1);
}

TEST(WorkerRestart, AWarmStartCommitsWithThreeIsolatedHolders) {
  bool has_ended = false;
  ExpectScriptToPass(
      [&](Script& script) {
        script.WaitForJob();
        script.faults.CutOffFor({"worker-3", "worker-4", "worker-5"}, script.cluster.worker_names,
                                5min);
        script.RunFor(290s);
        ASSERT_EQ(script.history.jobs.size(), 2);
        has_ended = !script.history.jobs.rbegin()->second.final_status.is_null();
      },
      [](Scenario& scenario) {
        JobPlan job = scenario.jobs.front();
        job.submit_delay = 20s;
        job.request.request_id += "-warm";
        job.request.warm_start = {.model = job.request.model};
        scenario.jobs.push_back(std::move(job));
      },
      /*seed_count=*/1);
  EXPECT_TRUE(has_ended);
}

// They have the only copies of a shard of the checkpoint.
TEST(WorkerRestart, AJobCommitsWithThreeIsolatedNeighbours) {
  bool has_committed = false;
  ExpectScriptToPass(
      [&](Script& script) {
        script.WaitUntil([&] { return script.history.state.checkpoint().epoch_count() > 1; },
                         "a checkpoint");
        script.faults.CutOffFor(script.ListMembers(2), script.cluster.worker_names, 10min);
        has_committed = script.cluster.simulator.RunUntil(
            [&] { return !script.history.versions.empty(); }, 9min);
      },
      [](Scenario& scenario) {
        scenario.worker_count = scenario.domain_count = 9;
        scenario.max_disk_delay = 1ms;
        scenario.jobs[0].request.checkpoint_interval_seconds = 0;
      },
      /*seed_count=*/1);
  EXPECT_TRUE(has_committed);
}

// All workers restart, and all but one only after `delay`. Returns the second attempt's first
// epoch.
uint32_t RestartWithLateWorkers(Duration delay) {
  uint32_t epoch_count = 0;
  ExpectScriptToPass(
      [&](Script& script) {
        const proto::run::RunState& state = script.history.state;
        script.WaitUntil([&] { return state.checkpoint().epoch_count() > 1; }, "a checkpoint");
        for (const std::string& name : script.cluster.worker_names)
          script.faults.CrashFor(name, name == "worker-0" ? 3s : delay);
        script.WaitUntil([&] { return state.attempt() > 1; }, "the restart");
        epoch_count = state.epochs_committed();
      },
      [](Scenario& scenario) {
        scenario.max_disk_delay = 1ms;
        scenario.jobs[0].request.options.epochs = 16;
        scenario.jobs[0].request.checkpoint_interval_seconds = 0;
      },
      /*seed_count=*/2);
  return epoch_count;
}

TEST(WorkerRestart, AJobKeepsItsCheckpointIfMostWorkersReturnLate) {
  EXPECT_GT(RestartWithLateWorkers(70s), 1);
}

TEST(WorkerRestart, AJobCommitsWithoutACheckpointThatStaysUnreadable) {
  EXPECT_EQ(RestartWithLateWorkers(200s), 0);
}

}  // namespace
}  // namespace dsgd
