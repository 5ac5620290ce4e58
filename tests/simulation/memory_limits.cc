#include "simulation/memory_limits.h"

#include <gtest/gtest.h>

#include "simulation/script.h"
#include "simulation/simulation.h"
#include "support/memory_input_source.h"

namespace dsgd {

using namespace std::chrono_literals;

std::function<void(Scenario&)> UseMemoryLimit(uint64_t limit_bytes) {
  return [=](Scenario& scenario) {
    std::vector<TestRating> ratings(6000);
    for (size_t index = 0; index < ratings.size(); ++index) {
      ratings[index] = {std::to_string(index), std::to_string(index % 20),
                        static_cast<float>(1 + index % 5)};
    }
    scenario.worker_count = scenario.domain_count = 12;
    scenario.thread_count = 1;
    scenario.memory_limit_bytes = limit_bytes;
    scenario.needs_memory_of_all_workers = true;
    scenario.cpu_counts.clear();
    scenario.faults.clear();
    scenario.jobs = {{.submit_delay = 5s}};
    JobRequest& request = scenario.jobs.front().request;
    request.model = "model";
    request.request_id = "request";
    request.input.inputs = {"/users"};
    request.options = {.rank = 256, .epochs = 2, .grid_size = 12};
    request.options.validation_fraction = 0;
    scenario.inputs["/users"] = std::make_shared<MemoryInputSource>(std::move(ratings));
  };
}

uint32_t CountAttemptsAfterThreeFailures(uint64_t limit_bytes, size_t job_index) {
  const auto change_scenario = [&](Scenario& scenario) {
    UseMemoryLimit(limit_bytes)(scenario);
    scenario.max_task_delay = 20ms;
    scenario.jobs.front().request.options.grid_size = 33;
    scenario.jobs.front().request.options.epochs = 8;
    AddScriptedJob(scenario, "model", /*priority=*/0);
  };
  uint32_t attempt_count = 0;
  const auto run_script = [&](Script& script) {
    if (job_index > 0) script.WaitForJob();
    const Json& status =
        script.history.jobs.at(script.SubmitJob(job_index).at("job_id")).final_status;
    const auto wait_for_epoch = [&](uint32_t epoch) {
      script.WaitUntil(
          [&] {
            return !status.is_null() || (script.history.IsTraining() &&
                                         script.history.state.epochs_committed() == epoch);
          },
          "an epoch");
      return status.is_null();
    };
    if (!wait_for_epoch(1)) return;
    const std::vector<std::string> members = script.ListMembers(2);
    script.faults.DestroyWorker(members[0]);
    ASSERT_TRUE(wait_for_epoch(6));
    for (const size_t index : {1, 2}) script.faults.CrashFor(members[index], 5s);
    script.WaitUntil([&] { return !status.is_null() || script.history.state.attempt() > 1; },
                     "the end of the attempt");
    attempt_count = status.is_null() ? 2 : status.at("attempt").get<uint32_t>();
  };
  RunSimulation({.change_scenario = change_scenario, .run_script = run_script});
  return attempt_count;
}

uint64_t FindLimitOfThreeReplicas() {
  uint64_t limit_bytes = 1 << 20;
  while (CountAttemptsAfterThreeFailures(limit_bytes, /*job_index=*/0) == 0) {
    limit_bytes += limit_bytes / 10;
    DSGD_CHECK(limit_bytes < 1 << 30, "the job fails with every memory limit");
  }
  return limit_bytes + limit_bytes / 10;
}

}  // namespace dsgd
