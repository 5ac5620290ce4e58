// Jobs that the gate refuses, and the promotion, expiry and deletion of their candidates.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "model/objectives/objective.h"
#include "simulation/parallel_simulations.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

void SetUnreachableThreshold(JobRequest& request) {
  if (request.input.validation_inputs.empty()) request.options.validation_fraction = 0.3;
  request.quality_gate.threshold = IsValidatedByRanking(request.options.objective) ? 2 : 0;
}

// Replaces the jobs with four nights of one model. It keeps the faults of the seed.
void PlanRefusedJobs(Scenario& scenario) {
  const JobPlan first_job = scenario.jobs.front();
  Simulator simulator(first_job.request.options.seed);
  scenario.worker_count = std::min(scenario.worker_count, 8U);
  scenario.jobs.assign(4, first_job);
  for (size_t index = 0; index < scenario.jobs.size(); ++index) {
    JobPlan& job = scenario.jobs[index];
    JobRequest& request = job.request;
    request.request_id = fmt::format("request-{}", index);
    request.options.seed += index;
    request.options.epochs = std::min(request.options.epochs.value(), 3U);
    request.options.grid_size = std::min(request.options.grid_size.value(), 12U);
    request.warm_start = {.model = request.model};
    if (simulator.DrawBool(0.6)) request.keep_versions = 1;
    if (simulator.DrawBool(0.7)) SetUnreachableThreshold(request);
    job.submit_delay = simulator.DrawDuration(4s);
    job.cancel_delay.reset();
    // The short delay overlaps the next job. The long one outlasts the deletion of unused blobs.
    const Duration max_delay = simulator.DrawBool(0.6) ? 1500ms : 20s;
    if (simulator.DrawBool(0.8)) job.promotion_delay = simulator.DrawDuration(max_delay);
    if (simulator.DrawBool(0.2)) job.candidate_deletion_delay = simulator.DrawDuration(1s);
  }
  // The trigger kCommit includes the transaction of a promotion.
  if (!scenario.faults.empty()) {
    for (const FaultKind kind : {FaultKind::kLeaderCrash, FaultKind::kStaleLeader})
      scenario.faults.insert(scenario.faults.end(), 2, {kind, Trigger::kCommit});
  }
}

// DSGD_CANDIDATE_SEEDS=FIRST-LAST selects other seeds. A single seed also prints its log.
TEST(Candidates, KeepEveryPromiseUnderFaults) {
  const char* variable = std::getenv("DSGD_CANDIDATE_SEEDS");
  const std::string range = variable != nullptr ? variable : "0-55";
  const uint64_t first_seed = std::stoull(range);
  const uint64_t last_seed = std::stoull(range.substr(range.find('-') + 1));
  const auto path_counts = ExpectSimulationsToPass(last_seed - first_seed + 1, [&](uint64_t index) {
    const uint64_t seed = first_seed + index;
    // Odd seeds may draw preemptions and link faults too.
    return SimulationOptions{.seed = seed + seed % 2 * kFirstPreemptionSeed,
                             .change_scenario = PlanRefusedJobs,
                             .prints_log = first_seed == last_seed};
  });
  std::set<std::string> paths;
  for (const auto& [path, count] : path_counts) paths.insert(path);
  if (variable != nullptr) return;
  EXPECT_THAT(
      paths, testing::IsSupersetOf({"candidate promoted", "candidate replaced", "candidate deleted",
                                    "candidate outdated by a version", "candidate of a refit",
                                    "candidate retires the warm start of a running job",
                                    "promotion of an expired candidate",
                                    "promotion repeated after its version is deleted"}));
}

TEST(Candidates, AreRepairedAfterALeaderChange) {
  const auto replace_every_worker = [](Script& script) {
    const Json status = script.WaitForJob();
    const std::vector<Digest> shards = script.history.ListLiveShards();
    ASSERT_THAT(shards, testing::Not(testing::IsEmpty()));
    script.faults.CrashFor(script.cluster.GetLeaderName(), 1s);
    const auto is_replicated = [&](const Digest& shard) {
      return script.cluster.CountDurableCopies(shard) >= 3;
    };
    for (const std::string& worker : std::vector(script.cluster.worker_names)) {
      script.faults.ReplaceWorker(worker);
      script.RunFor(10s);
      script.WaitUntil([&] { return std::ranges::all_of(shards, is_replicated); }, "the repair");
    }
    const Json reply = script.CallLeader([&](Coordinator& coordinator,
                                             Coordinator::Reply on_reply) {
      coordinator.PromoteCandidate(status.at("model"), status.at("job_id"), std::move(on_reply));
    });
    EXPECT_EQ(reply.at("version"), 1);
  };
  ExpectScriptToPass(
      replace_every_worker,
      [](Scenario& scenario) { SetUnreachableThreshold(scenario.jobs.front().request); }, 2);
}

}  // namespace
}  // namespace dsgd
