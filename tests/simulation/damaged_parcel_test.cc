#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/parallel_simulations.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

TEST(Simulation, AParcelOfTheWrongSizeRestartsTheAttempt) {
  const auto change_scenario = [](Scenario& scenario) {
    scenario.faults = {{FaultKind::kRowBitFlip, Trigger::kMidPass}};
    scenario.truncates_rows = true;
  };
  auto path_counts = ExpectSeedsToPass(30, {.seed = 0, .change_scenario = change_scenario});
  EXPECT_GT(path_counts["truncated parcel"], 0);
}

}  // namespace
}  // namespace dsgd
