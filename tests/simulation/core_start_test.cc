// Jobs with a core start, under faults.
#include <gmock/gmock.h>

#include "simulation/parallel_simulations.h"
#include "simulation/script.h"
#include "simulation/simulation.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

void UseCoreStart(Scenario& scenario) {
  for (JobPlan& job : scenario.jobs) job.request.options.initialization = Initialization::kCore;
}

TEST(CoreStart, KeepsEveryPromiseUnderRandomFaults) {
  ExpectSeedsToPass(40, {.seed = 0, .change_scenario = UseCoreStart});
}

TEST(CoreStart, DivergenceOfTheCoreFailsTheJob) {
  const auto run_script = [](Script& script) {
    const Json status = script.WaitForJob();
    EXPECT_THAT(status.at("error").dump(), testing::HasSubstr("training diverged"));
    EXPECT_EQ(status.at("initialization_passes_committed"), 0);
  };
  ExpectScriptToPass(run_script, [](Scenario& scenario) {
    UseCoreStart(scenario);
    scenario.jobs[0].request.options.objective = Objective::kRatings;
    scenario.jobs[0].request.options.learning_rate = 1e12;
    std::vector<TestRating> ratings(900);
    for (size_t index = 0; index < ratings.size(); ++index) {
      ratings[index] = {std::to_string(index / 30), std::to_string(index % 30),
                        static_cast<float>(index % 7)};
    }
    scenario.inputs[scenario.jobs[0].request.input.inputs[0]] =
        std::make_shared<MemoryInputSource>(ratings, std::vector<TestRating>(), 97);
  });
}

// The parameter is the index of an initialization pass.
class CorePass : public testing::TestWithParam<uint32_t> {
 protected:
  // Calls `inject` with the workers that hold the core, before the pass has committed.
  static void ExpectCommit(
      int expected_attempt,
      const std::function<void(Script&, const std::vector<std::string>& holders)>& inject) {
    const auto run_script = [&](Script& script) {
      const proto::run::RunState& state = script.history.state;
      script.WaitForTimer(proto::run::RunState::TRAIN);
      script.WaitUntil([&] { return state.next_pass() == GetParam(); }, "the pass");
      inject(script, script.ListMembers(state.placement().segments_size() - 1));
      const Json status = script.WaitForJob();
      EXPECT_EQ(status.at("state"), "committed");
      EXPECT_EQ(status.at("attempt"), expected_attempt);
      EXPECT_EQ(status.at("initialization_passes_committed"), 2);
    };
    ExpectScriptToPass(run_script, [](Scenario& scenario) {
      UseCoreStart(scenario);
      scenario.jobs[0].request.options.objective = Objective::kPlays;
      scenario.jobs[0].request.options.epochs = 2;
    });
  }
};

TEST_P(CorePass, SurvivesTheCrashOfTwoHoldersOfTheCore) {
  ExpectCommit(1, [](Script& script, const std::vector<std::string>& holders) {
    script.faults.CrashFor(holders[0], 20s);
    script.faults.CrashFor(holders[1], 20s);
  });
}

TEST_P(CorePass, SurvivesTheCrashOfTheLeaderAndTheOwnerOfTheCore) {
  ExpectCommit(1, [](Script& script, const std::vector<std::string>& holders) {
    script.faults.CrashFor(script.cluster.GetLeaderName(), 20s);
    script.faults.CrashFor(holders[0], 20s);
  });
}

TEST_P(CorePass, ContinuesWhileTwoHoldersOfTheCoreAreCutOff) {
  ExpectCommit(1, [](Script& script, const std::vector<std::string>& holders) {
    script.faults.CutOffFor({holders[0], holders[1]}, script.ListNodes(), 20s);
  });
}

// No epoch would be lost, so the job does not wait for them.
TEST_P(CorePass, RestartsIfAllHoldersOfTheCoreAreCutOff) {
  ExpectCommit(2, [](Script& script, const std::vector<std::string>& holders) {
    script.faults.CutOffFor(holders, script.ListNodes(), 20s);
  });
}

INSTANTIATE_TEST_SUITE_P(CoreStart, CorePass, testing::Values(0, 1));

}  // namespace
}  // namespace dsgd
