// The entries of "Known issues" in README.md. Each test expects its violation, so it fails once the
// bug is fixed.
#include <gmock/gmock.h>

#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// journal/bugs/training/rack-move-overlaps-training.md
TEST(KnownIssue, AMoveToAnotherWorkerOverlapsTheFirstPass) {
  const auto change_scenario = [](Scenario& scenario) {
    SimplifyScenario(scenario);
    scenario.worker_count = 4;
    scenario.domain_count = 3;
    scenario.jobs.front().request.options.grid_size = 1;
    scenario.jobs.front().request.options.epochs = 200;
  };
  const auto run_script = [](Script& script) {
    script.WaitUntil([&] { return script.history.IsTraining(); }, "the first placement");
    ASSERT_THAT(script.ListMembers(0), testing::SizeIs(4));
    // It shares the rack of the owner, which it replaces. Its requests for ratings arrive last.
    script.cluster.links.send_delays["worker-3"] = 400ms;
  };
  for (uint64_t seed = 0; seed < 3; ++seed) {
    const SimulationRecord record =
        RunSimulation({.seed = seed, .change_scenario = change_scenario, .run_script = run_script});
    EXPECT_THAT(record.violations, testing::ElementsAre("P7: ratings move in a clean pass"))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace dsgd
