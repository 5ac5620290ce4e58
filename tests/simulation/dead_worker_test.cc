// The records of workers that never return.
#include <gmock/gmock.h>

#include "coordinator/run/worker_view.h"
#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

std::vector<std::string> ListDeadNodes(const Json& status) {
  std::vector<std::string> names;
  for (const Json& node : status.at("nodes")) {
    if (node.at("state") == "dead") names.push_back(node.at("name"));
  }
  return names;
}

// Returns the virtual time from the next election until its term has settled.
Duration ReplaceLeader(Script& script) {
  script.cluster.EndTerm(/*notice_delay=*/0s);
  script.WaitUntil([&] { return !script.cluster.GetLeaderName().empty(); }, "a leader");
  const TimePoint start_time = script.cluster.simulator.GetTime();
  while (script.GetClusterStatus().at("is_settled") == false) script.RunFor(20ms);
  return script.cluster.simulator.GetTime() - start_time;
}

TEST(DeadWorker, RecordsNeitherDelayATermNorHideRunningWorkers) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        for (int count = 0; count < 60; ++count) script.faults.AddWorker();
        script.RunFor(3s);
        for (const std::string& name : script.cluster.worker_names | std::views::drop(6))
          script.faults.DestroyWorker(name);
        script.RunFor(6s);
        EXPECT_LT(ToSeconds(ReplaceLeader(script)), 1);
        EXPECT_THAT(ListDeadNodes(script.GetClusterStatus()), testing::SizeIs(60));
      },
      [](Scenario& scenario) {
        scenario.relay_group_count = 8;
        scenario.jobs[0].request.options.epochs = 1;
      },
      /*seed_count=*/2);
}

TEST(DeadWorker, ATermWaitsAgainForAWorkerThatHasReturned) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        script.faults.PauseFor("worker-2", 6s);
        script.RunFor(10s);
        script.faults.PauseFor("worker-2", 10s);
        EXPECT_GT(ToSeconds(ReplaceLeader(script)), 1);
      },
      {}, /*seed_count=*/1);
}

TEST(DeadWorker, ARecordExpiresAcrossTermsUnlessItsWorkerIsDraining) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        script.CallLeader([](Coordinator& coordinator, Coordinator::Reply reply) {
          coordinator.SetDraining("worker-1", true, std::move(reply));
        });
        for (const char* name : {"worker-0", "worker-1"}) script.faults.DestroyWorker(name);
        script.RunFor(kDeadWorkerLifetime / 2);
        ReplaceLeader(script);
        script.RunFor(kDeadWorkerLifetime / 2 - 1min);
        EXPECT_THAT(ListDeadNodes(script.GetClusterStatus()), testing::SizeIs(2));
        script.RunFor(2min);
        ReplaceLeader(script);
        EXPECT_THAT(ListDeadNodes(script.GetClusterStatus()), testing::ElementsAre("worker-1"));

        script.cluster.StartProcess("worker-0");
        script.RunFor(3s);
        EXPECT_THAT(script.GetClusterStatus().at("nodes"),
                    testing::SizeIs(script.cluster.nodes.size()));
      },
      [](Scenario& scenario) {
        scenario.meta_count = 3;
        scenario.worker_count = 3;
        scenario.jobs[0].request.options.epochs = 1;
      },
      /*seed_count=*/1);
}

}  // namespace
}  // namespace dsgd
