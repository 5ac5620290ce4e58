// Every replica of a segment, or a leader, is out of reach for a time.
#include <gmock/gmock.h>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

void ExpectWaitWithoutRestart(const Script& script) {
  script.RunFor(1s);
  const uint32_t epoch_count = script.history.state.epochs_committed();
  script.RunFor(55s);
  const Json status = script.GetStatus();
  EXPECT_THAT(status.value("waiting_reason", ""),
              testing::ContainsRegex("no replica of segment . is reachable .worker-"));
  EXPECT_GE(status.at("epochs_committed"), epoch_count);
  const Json final_status = script.WaitForJob();
  EXPECT_EQ(final_status.at("state"), "committed");
  EXPECT_EQ(final_status.at("attempt"), 1);
}

TEST(Outage, APartitionOfAllReplicasDiscardsNoEpoch) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    const std::vector<std::string> members = script.ListMembers(2);
    script.faults.CutOffFor(members, script.ListNodes(), 60s);
    ExpectWaitWithoutRestart(script);
  });
}

TEST(Outage, APauseOfAllReplicasDuringTheCommitDiscardsNoEpoch) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForTimer(RunState::COMMIT);
    const std::vector<std::string> members = script.ListMembers(2);
    for (const std::string& name : members) script.faults.PauseFor(name, 60s);
    ExpectWaitWithoutRestart(script);
  });
}

TEST(Outage, ANewLeaderKeepsWaiting) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    const std::vector<std::string> members = script.ListMembers(2);
    for (const std::string& name : members) script.faults.PauseFor(name, 70s);
    script.RunFor(5s);
    script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
    ExpectWaitWithoutRestart(script);
  });
}

TEST(Outage, ALongPartitionEndsInARestartOnTheOtherWorkers) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    script.faults.CutOffFor(script.ListMembers(2), script.ListNodes(), 200s);
    script.RunFor(120s);
    ASSERT_TRUE(script.HasJobEnded());
    EXPECT_EQ(script.WaitForJob().at("attempt"), 2);
  });
}

TEST(Outage, ReplicasWhoseProcessesHaveEndedAreNotAwaited) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    for (const std::string& name : script.ListMembers(2)) script.faults.CrashFor(name, 100s);
    script.RunFor(15s);
    EXPECT_TRUE(script.HasJobEnded() || script.history.state.attempt() == 2);
  });
}

// The second exclusion lasts 20 s, but its worker holds the only replica and keeps training.
TEST(Outage, ASegmentThatFinishesPassesIsNotAwaited) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(3);
        for (int count = 0; count < 2; ++count) {
          script.faults.CutOffFor(script.ListMembers(1), script.ListMembers(2), 4s);
          script.RunFor(17s);
        }
        ASSERT_FALSE(script.HasJobEnded());
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        auto& request = scenario.jobs.front().request;
        request.replica_count = 1;
        request.checkpoint_interval_seconds = 0;
        request.options.epochs = 130;
        scenario.max_task_delay = 40ms;
      });
}

TEST(Outage, WorkersLeaveAStaleLeader) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    const uint64_t generation = script.history.state.placement().generation();
    script.cluster.EndTerm(/*notice_delay=*/60s);
    script.RunFor(30s);
    ASSERT_TRUE(script.HasJobEnded());
    EXPECT_EQ(script.WaitForJob().at("generation"), generation);
  });
}

// The new replica on worker-1 cannot fetch its ratings, and one end of the link is excluded.
TEST(Outage, ABrokenLinkSparesTheLastReplica) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(3);
        script.faults.CrashFor("worker-1", 500ms);
        script.faults.CrashFor("worker-2", 60s);
        script.faults.CutOffFor({"worker-1"}, {"worker-0"}, 60s);
        script.WaitUntil(
            [&] {
              return script.ListMembers(0).size() == 2 && script.ListMembers(0)[1] == "worker-1";
            },
            "the new replica");
        std::vector<std::string> last_members;  // A job that has committed has none.
        for (int step = 0; step < 60; ++step) {
          script.RunFor(100ms);
          if (!script.ListMembers(0).empty()) last_members = script.ListMembers(0);
        }
        EXPECT_EQ(last_members, std::vector<std::string>{"worker-0"});
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        scenario.worker_count = scenario.domain_count = 3;
        scenario.jobs.front().request.options.epochs = 100;
      });
}

}  // namespace
}  // namespace dsgd
