// A broken link between two workers, whose messages a third one forwards.
#include <gmock/gmock.h>

#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

enum class EpochKind : uint8_t { kRatings, kPlays, kPlaysWithVisits };

class Detour : public testing::TestWithParam<EpochKind> {
 protected:
  static void UseLongJob(Scenario& scenario) {
    scenario.max_task_delay = 40ms;
    scenario.thread_count = 1;
    auto& request = scenario.jobs.front().request;
    request.options.epochs = 40;
    request.options.objective =
        GetParam() == EpochKind::kRatings ? Objective::kRatings : Objective::kPlays;
    request.audit_fraction = 1;
    if (GetParam() == EpochKind::kPlaysWithVisits) request.audit_fraction = 0.01;
  }
};

// Returns the forwarder, once the link between `first` and `second` has one.
std::string BreakLink(Script& script, const std::string& first, const std::string& second) {
  const auto& state = script.history.state;
  const int detour_count = state.placement().detours_size();
  script.faults.CutOffFor({first}, {second}, 200s);
  script.WaitUntil([&] { return state.placement().detours_size() > detour_count; }, "a detour");
  return GetNode(state.placement(), state.placement().detours(0).forwarder()).name();
}

TEST_P(Detour, ABrokenLinkCostsNoReplica) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::vector<std::string> members = script.ListMembers(2);
        BreakLink(script, members[0], members[1]);
        const uint64_t generation = script.history.state.placement().generation();
        script.WaitForEpoch(script.history.state.epochs_committed() + 3);
        EXPECT_EQ(script.ListMembers(2), members);
        EXPECT_EQ(script.WaitForJob().at("generation"), generation);
        EXPECT_GT(script.record.path_counts["message forwarded on a detour"], 0);
      },
      UseLongJob, /*seed_count=*/3);
}

TEST_P(Detour, SurvivesItsForwarderAndTheLeader) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::vector<std::string> members = script.ListMembers(2);
        const std::string forwarder = BreakLink(script, members[0], members[1]);
        script.RunFor(script.cluster.simulator.DrawDuration(500ms));
        script.faults.CrashFor(forwarder, 200s);
        script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
        script.WaitForEpoch(script.history.state.epochs_committed() + 3);
        EXPECT_THAT(script.ListMembers(2), testing::IsSupersetOf({members[0], members[1]}));
        script.WaitUntil([&] { return script.ListFewestReplicas().size() == 3; }, "the repair");
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      UseLongJob, /*seed_count=*/3);
}

// Ingest takes no detour, so it excludes an end of the link, which may be the healthy one.
TEST_P(Detour, ReplacesAnExclusionOfIngestBeforeTheFirstPass) {
  ExpectScriptToPass(
      [](Script& script) {
        const auto& state = script.history.state;
        script.faults.CutOffFor({"worker-1"}, {"worker-2"}, 200s);
        script.WaitUntil([&] { return state.placement().slot_moves_size() > 0; }, "an exclusion");
        const std::string excluded =
            GetNode(state.placement(), state.placement().slot_moves(0).slot()).name();
        script.WaitForTimer(proto::run::RunState::TRAIN);
        EXPECT_THAT(script.ListFewestReplicas(), testing::SizeIs(3));
        script.WaitForEpoch(1);
        for (const std::string& name : script.cluster.worker_names) {
          if (name != excluded) script.faults.CrashFor(name, 20s);
        }
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        UseLongJob(scenario);
        scenario.worker_count = 3;
        scenario.jobs.front().request.options.epochs = 4;
      },
      /*seed_count=*/3);
}

INSTANTIATE_TEST_SUITE_P(Epochs, Detour,
                         testing::Values(EpochKind::kRatings, EpochKind::kPlays,
                                         EpochKind::kPlaysWithVisits));

}  // namespace
}  // namespace dsgd
