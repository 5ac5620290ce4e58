// A change of leader or a loaded leader must not change a job's placement.
#include <gmock/gmock.h>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

// The first placement assigns every replica, so a member of a later generation is a replacement.
void ExpectCommitWithoutEviction(const Script& script) {
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  for (const auto& [key, placement] : script.history.placements) {
    ASSERT_THAT(placement.slot_moves(), testing::IsEmpty());
    for (const auto& segment : placement.segments()) {
      ASSERT_EQ(std::ranges::count(segment.members(), 1, &Member::since_generation), 3);
    }
  }
}

TEST(LeaderChange, AShortPauseDuringTheElectionEvictsNobody) {
  ExpectScriptToPass([](Script& script) {
    script.WaitForEpoch(3);
    script.cluster.EndTerm(/*notice_delay=*/0s);
    script.WaitUntil([&] { return !script.cluster.GetLeaderName().empty(); }, "a leader");
    script.faults.PauseFor("worker-2", 750ms);
    ExpectCommitWithoutEviction(script);
  });
}

// Direct heartbeats alone would take 2.4 times the leader's time.
void UseLoadedLeader(Scenario& scenario) {
  scenario.worker_count = scenario.domain_count = 120;
  scenario.relay_group_count = 8;
  scenario.meta_packet_cost = 1ms;
  scenario.max_disk_delay = 10ms;
  JobPlan& job = scenario.jobs.front();
  job.submit_delay = 20s;
  job.request.options = {.rank = 4, .epochs = 2, .grid_size = 24};
}

class LoadedLeader : public testing::TestWithParam<RunState::Timer> {};

TEST_P(LoadedLeader, IsReplacedWithoutAnEviction) {
  const auto run_script = [](Script& script) {
    script.WaitUntil([&] { return script.history.state.attempt() > 0; }, "the first attempt");
    ASSERT_EQ(script.history.state.placement().nodes_size(), script.cluster.worker_names.size());
    script.WaitForTimer(GetParam());
    script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
    script.WaitForTimer(RunState::COMMIT);
    const TimePoint commit_start_time = script.cluster.simulator.GetTime();
    ExpectCommitWithoutEviction(script);
    EXPECT_LT(ToSeconds(script.cluster.simulator.GetTime() - commit_start_time),
              GetParam() == RunState::COMMIT ? 5 : 1);
  };
  ExpectScriptToPass(run_script, UseLoadedLeader, /*seed_count=*/1);
}

INSTANTIATE_TEST_SUITE_P(Phases, LoadedLeader,
                         testing::Values(RunState::INGEST, RunState::TRAIN, RunState::COMMIT));

}  // namespace
}  // namespace dsgd
