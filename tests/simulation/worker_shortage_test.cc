// A job starts or restarts while some of the cluster's workers are missing.
#include <gmock/gmock.h>

#include "simulation/memory_limits.h"
#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Returns the job's final status. It ignores the checker, whose reference has no memory limit.
Json RunWithMemoryLimit(uint64_t limit_bytes,
                        const std::function<void(Script&)>& inject_faults = {}) {
  Json status;
  RunSimulation({.change_scenario = UseMemoryLimit(limit_bytes), .run_script = [&](Script& script) {
                   if (inject_faults) inject_faults(script);
                   status = script.WaitForJob();
                 }});
  return status;
}

// Returns a limit that is 10 to 21% above what the job needs on all workers.
uint64_t FindTightMemoryLimit() {
  uint64_t limit_bytes = 1 << 20;
  while (RunWithMemoryLimit(limit_bytes).at("state") != "committed") {
    limit_bytes += limit_bytes / 10;
    DSGD_CHECK(limit_bytes < 1 << 30, "the job fails with every memory limit");
  }
  return limit_bytes + limit_bytes / 10;
}

// Worker N is down for `duration` + N * `interval`, from before the submission.
void CrashFirstWorkers(Script& script, int count, Duration duration, Duration interval = {}) {
  script.RunFor(3s);
  for (int index = 0; index < count; ++index) {
    script.faults.CrashFor(script.cluster.worker_names[index], duration + index * interval);
  }
}

TEST(WorkerShortage, AJobThatFitsWaitsForMissingWorkers) {
  ExpectScriptToPass(
      [](Script& script) {
        CrashFirstWorkers(script, 10, 60s);
        script.RunFor(40s);
        EXPECT_THAT(script.GetStatus().value("waiting_reason", ""),
                    HasSubstr("does not fit into the memory of 2 of the cluster's 12 workers"));
        EXPECT_EQ(script.WaitForJob().at("state"), "committed");
      },
      UseMemoryLimit(FindTightMemoryLimit()), /*seed_count=*/2);
}

void AddSmallJob(Scenario& scenario, int32_t priority) {
  AddScriptedJob(scenario, "small", priority).options.rank = 1;
}

TEST(WorkerShortage, AJobThatWaitsForMemoryLetsASmallerOnePass) {
  ExpectScriptToPass(
      [](Script& script) {
        CrashFirstWorkers(script, 6, 3min);
        script.RunFor(30s);
        script.SubmitJob(1);
        script.RunFor(90s);
        EXPECT_EQ(script.SubmitJob(1).at("state"), "committed");
        EXPECT_FALSE(script.HasJobEnded());
        EXPECT_EQ(script.WaitForJob().at("state"), "committed");
      },
      [limit_bytes = FindTightMemoryLimit()](Scenario& scenario) {
        UseMemoryLimit(limit_bytes)(scenario);
        AddSmallJob(scenario, /*priority=*/-1);
      },
      /*seed_count=*/2);
}

// A job that resumes also holds its checkpoint's rows. The checker notices if they displace a
// replica.
TEST(WorkerShortage, AJobIsSuspendedOnlyIfItCanResumeWithAllReplicas) {
  for (const auto& [worker_count, replica_count] : {std::pair(1, 3), {2, 3}, {3, 1}, {6, 3}}) {
    SCOPED_TRACE(fmt::format("{} workers, {} replicas", worker_count, replica_count));
    uint64_t limit_bytes = 1 << 20;
    const auto change_scenario = [&](Scenario& scenario) {
      UseMemoryLimit(limit_bytes)(scenario);
      scenario.worker_count = scenario.domain_count = worker_count;
      scenario.jobs.front().request.replica_count = replica_count;
      scenario.jobs.front().request.options.epochs = 3;
      AddSmallJob(scenario, /*priority=*/1);
    };
    std::string waiting_reason;
    Json status = Json::object();
    const auto run_script = [&](Script& script) {
      script.WaitUntil(
          [&] {
            return script.history.state.timer() == proto::run::RunState::TRAIN ||
                   script.HasJobEnded();
          },
          "training");
      script.GetStatus();  // The leader has then applied that state.
      waiting_reason = script.SubmitJob(1).value("waiting_reason", "");
      status = script.WaitForJob();
    };
    size_t refusal_count = 0;
    for (; status.value("suspension_count", 0) == 0; limit_bytes += limit_bytes / 4) {
      ASSERT_LT(limit_bytes, 1 << 30);
      const SimulationRecord record =
          RunSimulation({.change_scenario = change_scenario, .run_script = run_script});
      if (status.value("state", "") != "committed" && refusal_count == 0)
        continue;  // It does not fit.
      ASSERT_THAT(record.violations, testing::IsEmpty()) << limit_bytes;
      EXPECT_EQ(status.at("max_sub_epochs_repeated"), 0);
      refusal_count +=
          waiting_reason.find("lack the memory to resume") != std::string::npos ? 1 : 0;
    }
    EXPECT_GT(refusal_count, 0);
  }
}

TEST(WorkerShortage, AJobWithoutMemoryForAFourthReplicaKeepsSparesForRepairs) {
  EXPECT_EQ(CountAttemptsAfterThreeFailures(FindLimitOfThreeReplicas(), /*job_index=*/1), 1);
}

TEST(WorkerShortage, AJobThatFitsCommitsWhenWorkersStartOneByOne) {
  const uint64_t limit_bytes = FindTightMemoryLimit();
  for (const Duration interval : {50ms, 20'000ms}) {
    ExpectScriptToPass(
        [=](Script& script) {
          CrashFirstWorkers(script, 12, 30s, interval);
          EXPECT_EQ(script.WaitForJob().at("state"), "committed");
        },
        UseMemoryLimit(limit_bytes), /*seed_count=*/2);
  }
}

TEST(WorkerShortage, AJobThatFitsCommitsAfterCrashesRestartItsIngest) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(proto::run::RunState::INGEST);
        for (const char* name : {"worker-0", "worker-1", "worker-2"})
          script.faults.CrashFor(name, 20s);
        script.WaitUntil([&] { return script.history.state.insufficient_worker_count() == 9; },
                         "a lack of memory");
        EXPECT_EQ(script.WaitForJob().at("state"), "committed");
      },
      UseMemoryLimit(FindTightMemoryLimit()), /*seed_count=*/2);
}

// The cluster has never had these workers, so it cannot know how many will follow.
TEST(WorkerShortage, AJobThatFitsCommitsWhileNewWorkersJoin) {
  ExpectScriptToPass(
      [](Script& script) {
        script.RunFor(20s);
        for (int count = 0; count < 12; ++count) {
          script.faults.AddWorker();
          script.RunFor(2s);
        }
        EXPECT_EQ(script.WaitForJob().at("state"), "committed");
      },
      [limit_bytes = FindTightMemoryLimit()](Scenario& scenario) {
        UseMemoryLimit(limit_bytes)(scenario);
        scenario.worker_count = 0;
      },
      /*seed_count=*/2);
}

TEST(WorkerShortage, AJobThatExceedsTheWholeClusterFailsAtOnce) {
  const Json status = RunWithMemoryLimit(1000);
  EXPECT_THAT(status.value("error", ""), HasSubstr("not enough memory"));
  EXPECT_LT(status.at("seconds").at("total"), 3);
}

TEST(WorkerShortage, TheWaitForMissingWorkersEndsAfterFiveMinutes) {
  const Json status = RunWithMemoryLimit(1000, [](Script& script) {
    CrashFirstWorkers(script, 1, 400s);
    script.RunFor(100s);
  });
  EXPECT_THAT(status.value("error", ""), HasSubstr("not enough memory"));
  EXPECT_NEAR(status.at("seconds").at("total"), 310, 10);
}

// With shared hosts, an attempt selects its workers again after it has listed the input.
TEST(WorkerShortage, ALossBeforeTheIngestDoesNotEndTheWait) {
  const auto change_scenario = [](Scenario& scenario) {
    UseMemoryLimit(1000)(scenario);
    scenario.workers_per_host = 2;
  };
  Json status;
  const auto run_script = [&](Script& script) {
    CrashFirstWorkers(script, 1, 20s);
    script.WaitUntil([&] { return script.history.state.attempt() == 2; }, "the second attempt");
    script.faults.CrashFor(script.history.state.placement().nodes(1).name(), 60s);
    script.RunFor(30s);
    EXPECT_FALSE(script.HasJobEnded());
    status = script.WaitForJob();
  };
  RunSimulation({.change_scenario = change_scenario, .run_script = run_script});
  EXPECT_EQ(status.at("attempt"), 3);
}

// The first leader is deposed before it has stored any node, and keeps answering the workers.
TEST(WorkerShortage, ANewLeaderFindsWorkersThatItsPredecessorDidNotStore) {
  for (uint64_t seed = 0; seed < 5; ++seed) {
    Simulator simulator(seed);
    const Scenario scenario{.worker_count = 3, .max_link_delay = 1ms, .max_etcd_latency = 5ms};
    SimulatedCluster cluster(simulator, scenario);
    cluster.on_elected = [](const std::string&) {};
    const auto has_leader = [&] { return !cluster.GetLeaderName().empty(); };
    ASSERT_TRUE(simulator.RunUntil(has_leader, 10s));
    cluster.FindProcess(cluster.GetLeaderName())->leader->store.CutOff();
    simulator.RunFor(1s);
    for (const std::string& name : cluster.meta_names) {
      if (name != cluster.GetLeaderName())
        cluster.links.blocked.emplace(cluster.GetLeaderName(), name);
    }
    cluster.EndTerm(/*notice_delay=*/60s);
    ASSERT_TRUE(simulator.RunUntil(has_leader, 10s));
    Json status = {{"is_settled", false}};
    for (int poll = 0; poll < 500 && status.at("is_settled") == false; ++poll) {
      cluster.FindProcess(cluster.GetLeaderName())
          ->leader->coordinator.DescribeCluster(
              [&](const CoordinatorResult& result) { status = std::get<Json>(result); });
      simulator.RunFor(20ms);
    }
    const auto is_live_worker = [](const Json& node) {
      return node.at("role") == "worker" && node.at("state") == "live";
    };
    EXPECT_EQ(std::ranges::count_if(status.at("nodes"), is_live_worker), 3);
  }
}

TEST(WorkerShortage, ANewJobAfterAnEarlyChangeOfLeaderKeepsEveryPromise) {
  EXPECT_THAT(RunSimulation({.seed = 5128}).violations, testing::IsEmpty());
}

}  // namespace
}  // namespace dsgd
