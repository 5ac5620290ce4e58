// A node that answers the leader, or the leader itself, cannot do its part while others could.
#include <gmock/gmock.h>

#include "coordinator/records/cluster_overview.h"
#include "simulation/job_sequence_test.h"
#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

void ExpectVersionWithin(const Script& script, Duration timeout, size_t version_count = 1) {
  EXPECT_TRUE(script.cluster.simulator.RunUntil(
      [&] { return script.history.versions.size() == version_count; }, timeout));
}

void DelaySubmission(Scenario& scenario) {
  scenario.meta_count = 5;
  scenario.jobs.front().submit_delay = 10s;
}

TEST(IsolatedLeader, ResignsWithoutAJob) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    const std::string leader = script.cluster.GetLeaderName();
    script.faults.CutOffMetaNodeFor(leader, script.cluster.worker_names, 100s);
    script.RunFor(60s);
    EXPECT_NE(script.cluster.GetLeaderName(), leader);
  });
}

TEST(IsolatedLeader, ResignsIfItHasNeverReachedAWorker) {
  ExpectScriptToPass(
      [](Script& script) {
        script.RunFor(3s);
        for (const char* name : {"meta-0", "meta-1"})
          script.faults.CutOffMetaNodeFor(name, script.cluster.worker_names, 200s);
        while (script.cluster.etcd.term == 1 || script.cluster.GetLeaderName() != "meta-0") {
          script.cluster.EndTerm({});
          script.WaitUntil([&] { return !script.cluster.GetLeaderName().empty(); }, "a leader");
        }
        ExpectVersionWithin(script, 100s);
      },
      DelaySubmission);
}

TEST(IsolatedLeader, ResignationsEndIfNoMetaNodeReachesTheWorkers) {
  ExpectScriptToPass(
      [](Script& script) {
        script.RunFor(3s);
        script.faults.CutOffFor(script.cluster.worker_names, script.cluster.meta_names, 200s);
        script.RunFor(90s);
        const uint64_t term = script.cluster.etcd.term;
        script.RunFor(130s);
        EXPECT_EQ(script.cluster.etcd.term, term);
        // The outage has ended, so it does not limit the resignations in the next one.
        script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(), script.cluster.worker_names,
                                        30s);
        script.RunFor(20s);
        EXPECT_GT(script.cluster.etcd.term, term);
      },
      DelaySubmission, /*seed_count=*/2);
}

TEST(IsolatedLeader, ResignsIfAFirewallRejectsItsConnections) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    script.cluster.links.rejects_blocked_connections = true;
    const std::string leader = script.cluster.GetLeaderName();
    script.faults.CutOffMetaNodeFor(leader, {"worker-0", "worker-1", "worker-2"}, 100s);
    script.RunFor(60s);
    EXPECT_NE(script.cluster.GetLeaderName(), leader);
  });
}

TEST(IsolatedLeader, ResignsIfAnOutageEndsOnlyForTheOtherMetaNodes) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForJob();
    script.faults.CutOffFor(script.cluster.worker_names, script.cluster.meta_names, 61s);
    script.RunFor(60s);
    const std::string leader = script.cluster.GetLeaderName();
    script.faults.CutOffMetaNodeFor(leader, script.cluster.worker_names, 100s);
    script.RunFor(60s);
    EXPECT_NE(script.cluster.GetLeaderName(), leader);
  });
}

TEST(PausingWorkers, CauseNoResignation) {
  for (const size_t paused_count : {2, 4}) {
    ExpectScriptToPass([=](Script& script) {
      script.WaitForJob();
      const uint64_t term = script.cluster.etcd.term;
      for (int pause_index = 0; pause_index < 5; ++pause_index) {
        for (size_t index = 0; index < paused_count; ++index)
          script.faults.PauseFor(script.cluster.worker_names[index], 9s);
        script.RunFor(12s);
      }
      EXPECT_EQ(script.cluster.etcd.term, term);
    });
  }
}

TEST(IsolatedWorker, DoesNotBlockTheCommit) {
  // With five workers, the isolated one is alone in the third failure domain.
  for (const uint32_t worker_count : {3, 5}) {
    ExpectScriptToPass(
        [](Script& script) {
          script.WaitForEpoch(1);
          script.faults.CutOffFor({"worker-2"}, script.cluster.worker_names, 200s);
          ExpectVersionWithin(script, 90s);
        },
        [=](Scenario& scenario) {
          scenario.worker_count = worker_count;
          scenario.domain_count = 3;
        },
        /*seed_count=*/3);
  }
}

TEST(StalledDisk, DoesNotBlockAWarmStartOrALoadOfStoredSegments) {
  for (const bool is_warm_start : {true, false}) {
    SCOPED_TRACE(is_warm_start);
    ExpectScriptToPass(
        [](Script& script) {
          script.WaitUntil([&] { return script.history.jobs.size() == 2; }, "the second job");
          script.faults.StallDiskFor("worker-2", 200s);
          ExpectVersionWithin(script, 120s, /*version_count=*/2);
        },
        [=](Scenario& scenario) {
          JobPlan job = scenario.jobs.front();
          job.request.request_id = "second";
          job.submit_delay = 30s;
          if (is_warm_start) job.request.warm_start = {.model = job.request.model};
          scenario.jobs.push_back(job);
        },
        /*seed_count=*/3);
  }
}

TEST(SlowCommit, HasAWaitingReasonWhileNoCopyIsWritten) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(RunState::COMMIT);
        script.cluster.links.max_bulk_delay = 1h;
        script.RunFor(50s);
        EXPECT_THAT(script.GetStatus().value("waiting_reason", ""),
                    testing::HasSubstr("not reaching three disks"));
        script.cluster.links.max_bulk_delay = {};
      },
      [](Scenario& scenario) { scenario.worker_count = 1; }, /*seed_count=*/2);
}

TEST(SlowCommit, IsNotRestartedWhileCopiesAreWritten) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(RunState::COMMIT);
        script.cluster.FindProcess("worker-0")->disk_executor.SetMaxTaskDelay(12s);
        ExpectVersionWithin(script, 1h);
        const Json status = script.WaitForJob();
        EXPECT_GT(status.at("seconds").at("commit"), 620);
        EXPECT_EQ(status.at("attempt"), 1);
      },
      [](Scenario& scenario) {
        scenario.worker_count = scenario.domain_count = 1;
        scenario.jobs.front().request.options.grid_size = 512;
        scenario.jobs.front().request.options.epochs = 1;
      },
      /*seed_count=*/1);
}

class AvailabilityTest : public JobSequenceTest {
 protected:
  void SetUp() override {
    StartCluster(3);
    ASSERT_EQ(RunJob(CreateRequest()).at("state"), "committed");
  }

  std::string GetAvailability() {
    return CallLeader(&Coordinator::ListVersions, "m").at(0).at("availability");
  }

  size_t CountUnreadableVersions() {
    return CallLeader(&Coordinator::DescribeCluster).at("unreadable_version_count");
  }
};

TEST_F(AvailabilityTest, ALeaderThatIsCutOffFromTheWorkersListsNoVersionAsUnreadable) {
  const std::string leader = cluster->GetLeaderName();
  for (const std::string& name : cluster->worker_names) {
    cluster->links.blocked.emplace(leader, name);
    cluster->links.blocked.emplace(name, leader);
  }
  std::set<std::string> states;
  const auto record_state = [&](const CoordinatorResult& result) {
    const ClusterOverview overview = std::get<Json>(result);
    states.insert(overview.models.at(0).at("availability"));
    EXPECT_EQ(overview.cluster.at("unreadable_version_count"), 0);
  };
  for (int poll = 0; poll < 300; ++poll) {
    if (const auto& term = cluster->FindProcess(leader)->leader)
      term->coordinator.DescribeOverview(record_state);
    simulator.RunFor(100ms);
  }
  EXPECT_THAT(states, testing::ElementsAre("readable", "unknown"));
}

TEST_F(AvailabilityTest, AVersionIsUnreadableOnceNoMetaNodeReachesItsHolders) {
  for (const std::string& name : cluster->worker_names) {
    for (const std::string& meta_name : cluster->meta_names) {
      cluster->links.blocked.emplace(meta_name, name);
      cluster->links.blocked.emplace(name, meta_name);
    }
  }
  simulator.RunFor(60s);
  EXPECT_EQ(GetAvailability(), "unreadable");
  EXPECT_EQ(CountUnreadableVersions(), 1);
}

}  // namespace
}  // namespace dsgd
