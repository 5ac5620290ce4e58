#include "simulation/script.h"

#include <gmock/gmock.h>

#include <optional>

#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWaitTimeout = 5min;

}  // namespace

void SimplifyScenario(Scenario& scenario) {
  scenario.worker_count = scenario.domain_count = 6;
  scenario.max_task_delay = 2ms;
  scenario.max_bulk_delay = 50ms;
  scenario.max_etcd_latency = 5ms;
  scenario.cpu_counts.clear();
  scenario.relay_group_count = kDefaultRelayGroupCount;
  scenario.faults.clear();
  scenario.jobs.resize(1);
  JobPlan& job = scenario.jobs.front();
  job.cancel_delay.reset();
  job.request.replica_count = 3;
  job.request.checkpoint_interval_seconds = 3600;
  job.request.options.grid_size = 12;
  job.request.options.epochs = 8;
  job.request.options.early_stopping_epochs = 0;
  job.request.options.refit = false;
  job.request.input.min_item_pairs = 0;
  job.request.quality_gate = {};
}

JobRequest& AddScriptedJob(Scenario& scenario, const std::string& model, int32_t priority) {
  JobPlan& job = scenario.jobs.emplace_back(JobPlan{scenario.jobs.front().request, 4min});
  job.request.request_id = fmt::format("request-{}", scenario.jobs.size());
  job.request.model = model;
  job.request.priority = priority;
  job.request.options.seed += scenario.jobs.size();
  return job.request;
}

void Script::WaitUntil(const std::function<bool()>& is_reached,
                       const std::string& description) const {
  cluster.simulator.RunUntil([&] { return is_reached() || !record.violations.empty(); },
                             kWaitTimeout);
  if (!is_reached())
    throw Error(ErrorCode::kUnavailable, "the script did not reach {}", description);
}

void Script::WaitForEpoch(uint32_t epoch) const {
  WaitUntil([&] { return history.state.epochs_committed() >= epoch; },
            fmt::format("epoch {}", epoch));
}

void Script::WaitForTimer(proto::run::RunState::Timer timer) const {
  WaitUntil([&] { return history.state.timer() == timer; },
            proto::run::RunState::Timer_Name(timer));
}

bool Script::HasJobEnded() const {
  return !history.jobs.empty() && !history.jobs.begin()->second.final_status.is_null();
}

Json Script::WaitForJob() const {
  WaitUntil([&] { return HasJobEnded(); }, "the end of the job");
  return history.jobs.begin()->second.final_status;
}

Json Script::CallLeader(const std::function<void(Coordinator&, Coordinator::Reply)>& call) const {
  const auto reply = std::make_shared<std::optional<Json>>();
  WaitUntil([&] { return !cluster.GetLeaderName().empty(); }, "a leader");
  call(cluster.FindProcess(cluster.GetLeaderName())->leader->coordinator,
       [reply](const CoordinatorResult& result) { *reply = std::get<Json>(result); });
  WaitUntil([&] { return reply->has_value(); }, "a reply");
  return **reply;
}

Json Script::SubmitJob(size_t index) const {
  return CallLeader([&](Coordinator& coordinator, Coordinator::Reply reply) {
    coordinator.SubmitJob(cluster.scenario.jobs.at(index).request, std::move(reply));
  });
}

Json Script::GetStatus() const {
  return CallLeader([&](Coordinator& coordinator, Coordinator::Reply reply) {
    coordinator.WaitForJob(history.jobs.begin()->first, 0, 0s, std::move(reply));
  });
}

Json Script::GetClusterStatus() const { return CallLeader(&Coordinator::DescribeCluster); }

std::vector<std::string> Script::ListFewestReplicas() const {
  const Placement& placement = history.state.placement();
  std::optional<std::vector<std::string>> fewest;
  for (const auto& segment : placement.segments()) {
    std::vector<std::string> names;
    for (const Member& member : segment.members()) {
      if (member.stage() == Member::IN_SYNC)
        names.push_back(GetNode(placement, member.node()).name());
    }
    if (!fewest || names.size() < fewest->size()) fewest = std::move(names);
  }
  return fewest.value_or(std::vector<std::string>());
}

std::vector<std::string> Script::ListMembers(int segment) const {
  const Placement& placement = history.state.placement();
  std::vector<std::string> names;
  for (const Member& member : placement.segments(segment).members()) {
    names.push_back(GetNode(placement, member.node()).name());
  }
  return names;
}

std::vector<std::string> Script::ListNodes() const {
  std::vector<std::string> names = cluster.meta_names;
  names.insert(names.end(), cluster.worker_names.begin(), cluster.worker_names.end());
  return names;
}

void ExpectScriptToPass(const std::function<void(Script&)>& script,
                        const std::function<void(Scenario&)>& change_scenario,
                        uint64_t seed_count) {
  const auto create_scenario = [&](Scenario& scenario) {
    SimplifyScenario(scenario);
    if (change_scenario) change_scenario(scenario);
  };
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const SimulationOptions options{.seed = seed,
                                    .change_scenario = create_scenario,
                                    .prints_log = std::getenv("DSGD_SIMULATION_LOG") != nullptr,
                                    .run_script = script};
    ASSERT_THAT(RunSimulation(options).violations, testing::IsEmpty());
  }
}

}  // namespace dsgd
