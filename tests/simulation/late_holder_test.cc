// All workers with a shard of a warm start's version are away when its job starts.
#include <gmock/gmock.h>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

constexpr std::array kHolders = {"worker-3", "worker-4", "worker-5"};

// After the first job come two warm starts, and then a job of another model.
void AddLaterJobs(Scenario& scenario) {
  scenario.jobs.front().request.options.epochs = 1;
  scenario.jobs.resize(4, scenario.jobs.front());
  for (int index = 1; index < 4; ++index) {
    JobPlan& job = scenario.jobs[index];
    job.submit_delay = 20s + index * 1s;
    job.request.request_id += std::to_string(index);
    if (index < 3) job.request.warm_start = {.model = job.request.model};
  }
  scenario.jobs.back().request.model += "-other";
  ++scenario.jobs.back().request.options.seed;  // Equal shards would restore the first version.
}

// Returns the final states in order of submission, and "" for an unfinished job.
Names ListFinalStates(const Script& script) {
  Names states;
  for (const auto& [id, job] : script.history.jobs)
    states.push_back(job.final_status.is_null() ? "" : job.final_status.at("state"));
  return states;
}

TEST(LateHolder, AJobWaitsForThemAndLetsOtherModelsPass) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        for (const char* name : kHolders) script.faults.CrashFor(name, 15min);
        script.RunFor(3min);
        EXPECT_EQ(ListFinalStates(script), (Names{"committed", "", "", "committed"}));
        script.RunFor(11min + 50s);
        EXPECT_EQ(script.history.state.attempt(), 1);
        script.RunFor(1min);
        EXPECT_EQ(ListFinalStates(script), Names(4, "committed"));
      },
      AddLaterJobs, /*seed_count=*/2);
}

TEST(LateHolder, ANewLeaderContinuesTheJobThatHasPassed) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        for (const char* name : kHolders) script.faults.CrashFor(name, 2min);
        script.WaitUntil(
            [&] {
              return script.history.jobs.size() == 4 && script.history.IsTraining() &&
                     script.history.running_job_id == script.history.jobs.rbegin()->first;
            },
            "the last job");
        script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
        script.RunFor(20s);
        EXPECT_EQ(ListFinalStates(script), (Names{"committed", "", "", "committed"}));
      },
      AddLaterJobs, /*seed_count=*/2);
}

TEST(LateHolder, TheJobFailsOnceTheyAreRemoved) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        for (const char* name : kHolders) script.faults.DestroyWorker(name);
        script.RunFor(5min);
        EXPECT_EQ(ListFinalStates(script), (Names{"committed", "", "", "committed"}));
        for (const char* name : kHolders) {
          script.CallLeader([&](Coordinator& coordinator, Coordinator::Reply reply) {
            coordinator.RemoveNode(name, std::move(reply));
          });
        }
        script.RunFor(5s);
        EXPECT_EQ(ListFinalStates(script), (Names{"committed", "failed", "failed", "committed"}));
      },
      AddLaterJobs, /*seed_count=*/1);
}

}  // namespace
}  // namespace dsgd
