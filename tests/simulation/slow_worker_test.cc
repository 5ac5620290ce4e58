// Workers that are slower than the others, or that come and go.
#include <gmock/gmock.h>

#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Not;

std::vector<std::string> ListAllMembers(const Script& script) {
  std::vector<std::string> names;
  for (int segment = 0; segment < script.history.state.placement().segments_size(); ++segment) {
    std::ranges::copy(script.ListMembers(segment), std::back_inserter(names));
  }
  return names;
}

void ExpectCommitInAttempt(const Script& script, int attempt) {
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), attempt);
}

void UseManyItemRows(Scenario& scenario) {
  // Enough item rows for the minimum sample of a link.
  std::vector<TestRating> ratings(4000);
  for (size_t index = 0; index < ratings.size(); ++index) {
    ratings[index] = {std::to_string(index % 97), std::to_string(index),
                      static_cast<float>(1 + index % 5)};
  }
  JobRequest& request = scenario.jobs[0].request;
  request.input.validation_inputs.clear();
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(ratings), std::vector<TestRating>(), 997);
  request.options = {.rank = 32, .epochs = 20, .grid_size = 12};
  request.options.rotation = Rotation::kWholeColumn;
  request.options.item_precision = ItemPrecision::kFull;
  scenario.max_link_delay = 1ms;
}

void WaitForReplacementOfSlowWorker(Script& script) {
  script.WaitForEpoch(1);
  script.faults.DelayLinks("worker-2", 100ms);
  script.WaitUntil([&] { return std::ranges::count(ListAllMembers(script), "worker-2") == 0; },
                   "the replacement");
}

TEST(SlowWorker, ASlowLinkIsReplacedWithoutARestart) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForReplacementOfSlowWorker(script);
        EXPECT_LT(script.history.state.epochs_committed(), 20);
        ExpectCommitInAttempt(script, 1);
      },
      UseManyItemRows);
}

TEST(SlowWorker, ASlowLinkIsReplacedInAJobWithVisits) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForReplacementOfSlowWorker(script);
        EXPECT_LT(script.history.state.epochs_committed(), 20);
        EXPECT_GT(script.record.path_counts["item epoch with visits"], 0);
        ExpectCommitInAttempt(script, 1);
      },
      [](Scenario& scenario) {
        UseManyItemRows(scenario);
        scenario.jobs[0].request.options.objective = Objective::kPlays;
        scenario.jobs[0].request.audit_fraction = 0.01;
      });
}

TEST(SlowWorker, IsUsedAgainWhenTooFewOthersRemain) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForReplacementOfSlowWorker(script);
        script.faults.DelayLinks("worker-2", {});
        for (const std::string& name : script.cluster.worker_names) {
          if (name != "worker-2") script.faults.CrashFor(name, 200s);
        }
        script.RunFor(1s);
        ASSERT_TRUE(script.cluster.simulator.RunUntil(
            [&] { return std::ranges::count(ListAllMembers(script), "worker-2") > 0; }, 100s));
        const Json status = script.GetStatus();
        ASSERT_EQ(status.at("workers").size(), 1);
        EXPECT_EQ(status.at("workers")[0].at("is_slow"), false);
      },
      UseManyItemRows, /*seed_count=*/1);
}

TEST(SlowWorker, IsReplacedAgainOnceTheOthersHaveReturned) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForReplacementOfSlowWorker(script);
        script.faults.CrashFor("worker-0", 3s);
        script.RunFor(8s);
        ASSERT_FALSE(script.HasJobEnded());
        EXPECT_THAT(ListAllMembers(script), Not(Contains("worker-2")));
      },
      [](Scenario& scenario) {
        UseManyItemRows(scenario);
        scenario.worker_count = 4;
        scenario.jobs[0].request.options.epochs = 300;
      },
      /*seed_count=*/1);
}

TEST(SlowWorker, IsReplacedAgainAfterItsOwnRestart) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForReplacementOfSlowWorker(script);
        script.faults.CrashFor("worker-2", 2s);
        script.WaitUntil([&] { return std::ranges::count(ListAllMembers(script), "worker-2") > 0; },
                         "a replica on the new process");
        script.cluster.simulator.RunUntil(
            [&] { return std::ranges::count(ListAllMembers(script), "worker-2") == 0; }, 10s);
        ASSERT_FALSE(script.HasJobEnded());
        EXPECT_THAT(ListAllMembers(script), Not(Contains("worker-2")));
        script.faults.DelayLinks("worker-2", {});
        ExpectCommitInAttempt(script, 1);
      },
      [](Scenario& scenario) {
        UseManyItemRows(scenario);
        scenario.worker_count = 4;
        scenario.jobs[0].request.options.epochs = 150;
      },
      /*seed_count=*/1);
}

TEST(SlowWorker, AWorkerThatPausesRepeatedlyIsTakenBackOnlyAfterItStops) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        for (int count = 0; count < 2; ++count) {
          script.faults.PauseFor("worker-2", 1300ms);
          script.RunFor(2s);
          EXPECT_THAT(ListAllMembers(script), Not(Contains("worker-2")));
        }
        script.RunFor(13s);
        EXPECT_THAT(ListAllMembers(script), Contains("worker-2"));
        ExpectCommitInAttempt(script, 1);
      },
      [](Scenario& scenario) {
        scenario.max_link_delay = 1ms;
        scenario.jobs[0].request.options.rank = 1;
        scenario.jobs[0].request.options.epochs = 150;
        scenario.max_task_delay = 20ms;
      });
}

TEST(SlowWorker, UnequalSegmentsSurviveTwoCrashes) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::vector<std::string> members = script.ListMembers(1);
        for (const size_t index : {0U, 1U}) script.faults.CrashFor(members[index], 1min);
        ExpectCommitInAttempt(script, 1);
        EXPECT_EQ(script.record.path_counts["epoch on unequal segments"], 8);
      },
      [](Scenario& scenario) {
        scenario.cpu_counts = {1, 2};
        scenario.jobs[0].request.options.grid_size = 32;
      });
}

TEST(SlowWorker, AVerySlowWorkerOfALargeClusterReplacesOnlyTheThirdFailure) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        for (const char* name : {"worker-3", "worker-7", "worker-11"}) {
          EXPECT_THAT(ListAllMembers(script), Not(Contains("worker-0")));
          script.faults.CrashFor(name, 1min);
          script.RunFor(2s);
        }
        EXPECT_THAT(ListAllMembers(script), Contains("worker-0"));
        ExpectCommitInAttempt(script, 1);
      },
      [](Scenario& scenario) {
        scenario.worker_count = scenario.domain_count = 16;
        scenario.cpu_counts.assign(16, 2);
        scenario.cpu_counts[0] = 1;
        scenario.max_task_delay = 40ms;
        scenario.jobs[0].request.options.grid_size = 16;
        scenario.jobs[0].request.options.epochs = 20;
        scenario.jobs[0].request.options.rank = 1;
      });
}

}  // namespace
}  // namespace dsgd
