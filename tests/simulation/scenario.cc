#include "simulation/scenario.h"

#include "base/json.h"
#include "support/memory_input_source.h"

#include <nlohmann/json.hpp>

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kRelayWorkerCount = 40;  // More than kMaxHopCount.

std::vector<TestRating> DrawRatings(Simulator& simulator, uint64_t rating_count,
                                    uint64_t user_count, uint64_t item_count) {
  std::vector<TestRating> ratings;
  ratings.reserve(rating_count);
  while (ratings.size() < rating_count) {
    const uint64_t user = simulator.DrawInteger(user_count);
    const uint64_t item = simulator.DrawInteger(1 + simulator.DrawInteger(item_count));
    ratings.push_back({std::to_string(user), fmt::format("item-{}", item),
                       static_cast<float>(1 + (user * item + simulator.DrawInteger(2)) % 5)});
  }
  return ratings;
}

void AddDislikes(std::vector<TestRating>& plays) {
  for (size_t index = 0; index < plays.size(); index += 6) plays[index].value *= -1;
}

uint32_t DrawGridSize(Simulator& simulator, uint32_t worker_count) {
  if (worker_count == kRelayWorkerCount) return worker_count + simulator.DrawInteger(5);
  if (simulator.DrawBool(0.15)) return 1 + simulator.DrawInteger(worker_count);
  if (worker_count <= 4 && simulator.DrawBool(0.1)) return 64;  // Flow control, and long passes.
  return worker_count + simulator.DrawInteger(16);
}

void AddJob(Simulator& simulator, uint64_t seed, Scenario& scenario,
            double same_model_probability = 0.6) {
  const size_t index = scenario.jobs.size();
  JobPlan& job = scenario.jobs.emplace_back();
  JobRequest& request = job.request;
  TrainingOptions& options = request.options;
  request.request_id = fmt::format("request-{}", index);
  if (index > 0 && simulator.DrawBool(same_model_probability)) {
    request.model = scenario.jobs[index - 1].request.model;
    options = scenario.jobs[index - 1].request.options;
    if (simulator.DrawBool(0.6)) request.warm_start = {.model = request.model};
    if (request.warm_start && !options.initialization)
      options.initialization = Initialization::kPrevious;
    if (simulator.DrawBool(0.2)) request.keep_versions = 1;
  } else {
    request.model = fmt::format("model-{}", index);
    options.objective = simulator.DrawBool(seed >= kFirstPlaysSeed ? 1 : 0.3) ? Objective::kPlays
                                                                              : Objective::kRatings;
    options.rank = DrawElement(simulator, std::array{1, 4, 8, 17});
  }
  options.seed = simulator.DrawInteger(1000);
  options.epochs = 1 + simulator.DrawInteger(scenario.worker_count == kRelayWorkerCount
                                                 ? 2
                                                 : DrawElement(simulator, std::array{3, 6, 16}));
  options.grid_size = DrawGridSize(simulator, scenario.worker_count);
  options.rotation = simulator.DrawBool(0.1) ? Rotation::kWholeColumn : Rotation::kSparse;
  if (simulator.DrawBool(0.5)) options.item_precision = ItemPrecision::kCompact;
  request.replica_count = simulator.DrawBool(0.85) ? 3 : 1 + simulator.DrawInteger(2);
  request.audit_fraction = std::array{0.0, 0.01, 0.2, 0.2, 0.999}[options.seed / 7 % 5];
  if (seed < kFirstPlaysSeed && options.seed / 35 % 3 > 0) {
    request.audit_fraction = options.seed / 35 % 3 == 1 ? std::optional(1.0) : std::nullopt;
  }
  request.checkpoint_interval_seconds = DrawElement(simulator, std::array{0.0, 0.0, 0.2, 60.0});

  const uint64_t rating_count = DrawElement(simulator, std::array{60, 300, 1000});
  const uint64_t user_count = 10 + simulator.DrawInteger(100);
  const uint64_t item_count = 10 + simulator.DrawInteger(100);
  request.input.inputs = {fmt::format("/input-{}", index)};
  std::vector<TestRating> training = DrawRatings(simulator, rating_count, user_count, item_count);
  std::vector<TestRating> validation;
  const uint64_t validation_kind = simulator.DrawInteger(4);
  options.validation_fraction = validation_kind == 0 ? 0.3 : 0;
  if (validation_kind == 1) {
    request.input.validation_inputs = {"/validation"};
    validation = DrawRatings(simulator, 60, user_count, item_count);
  }
  options.early_stopping_epochs = validation_kind < 2 && simulator.DrawBool(0.3) ? 1 : 0;
  options.refit = validation_kind < 2 && options.seed % 3 == 0;
  request.input.min_item_pairs = options.seed % 5 == 0 ? 2 + rating_count / 300 : 0;
  if (options.objective == Objective::kPlays && options.seed % 7 < 3) {
    AddDislikes(training);
    AddDislikes(validation);
  }
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(training), std::move(validation), 97);

  // The limit on the metric is out of reach, so the comparison runs and refuses nothing.
  request.quality_gate.max_shrinkage = 1;
  if (validation_kind < 2) request.quality_gate.max_regression = 1e6;
  job.submit_delay = simulator.DrawDuration(index * 1s + 500ms);
  job.submitter_count = 1 + simulator.DrawInteger(3);
  if (simulator.DrawBool(0.1)) job.cancel_delay = simulator.DrawDuration(1500ms);
}

// Later jobs tend to have higher priorities, and to arrive while an earlier one trains.
void AddPrioritizedJobs(Simulator& simulator, uint64_t seed, Scenario& scenario) {
  const size_t job_count =
      scenario.worker_count == kRelayWorkerCount ? 2 : 3 + simulator.DrawInteger(3);
  while (scenario.jobs.size() < job_count)
    AddJob(simulator, seed, scenario, /*same_model_probability=*/0.2);
  Duration submit_delay{};
  for (int32_t index = 0; JobPlan& job : scenario.jobs) {
    job.request.priority = static_cast<int32_t>(simulator.DrawInteger(3)) - 2 + index++ / 2;
    if (scenario.worker_count < kRelayWorkerCount)
      *job.request.options.epochs += simulator.DrawInteger(8);
    job.submit_delay = submit_delay;
    submit_delay +=
        simulator.DrawDuration(DrawElement(simulator, std::array<Duration, 3>{300ms, 2s, 6s}));
    if (job.cancel_delay) *job.cancel_delay *= 3;
  }
}

Trigger DrawTrigger(Simulator& simulator) {
  if (simulator.DrawBool(0.45)) {
    return DrawElement(simulator,
                       std::array{Trigger::kMidPass, Trigger::kRepair, Trigger::kOtherFault});
  }
  return static_cast<Trigger>(simulator.DrawInteger(kTriggerNames.size()));
}

void AddFaults(Simulator& simulator, uint64_t seed, Scenario& scenario) {
  const uint64_t mode = simulator.DrawInteger(100);
  if (mode < 3) return;
  FaultKind last_kind = FaultKind::kDiskBitFlip;
  if (mode < 10) {
    // Comparing replicas cannot find a flipped bit if the intact replicas fail as well.
    scenario.faults.assign(1 + simulator.DrawInteger(2),
                           {FaultKind::kRowBitFlip, Trigger::kMidPass});
    last_kind = FaultKind::kStaleLeader;
  } else if (mode < 40) {
    scenario.limits_failures = false;
    last_kind = FaultKind::kControlPlanePartition;
  }
  // Each seed uses a few kinds only, which makes their combinations more likely.
  std::vector<FaultKind> kinds(1 + simulator.DrawInteger(5));
  for (FaultKind& kind : kinds) {
    kind = static_cast<FaultKind>(simulator.DrawInteger(static_cast<uint64_t>(last_kind) + 1));
  }
  if (mode >= 10 && simulator.DrawBool(0.5)) kinds.push_back(FaultKind::kCrash);
  for (const FaultKind kind : {FaultKind::kLeaderIsolation, FaultKind::kFailingLinks}) {
    if (seed >= kFirstLinkFaultSeed && mode >= 10 && simulator.DrawBool(0.6)) kinds.push_back(kind);
  }
  if (seed >= kFirstPreemptionSeed && mode >= 10)
    kinds.insert(kinds.end(), 2, FaultKind::kPreemption);
  scenario.targets_item_epochs = seed >= kFirstPlaysSeed && seed % 4 > 0;
  if (scenario.targets_item_epochs && mode >= 10)
    kinds.insert(kinds.end(), {FaultKind::kCrash, FaultKind::kPause, FaultKind::kDrain});
  for (uint64_t count = 1 + simulator.DrawInteger(20); count > 0; --count) {
    scenario.faults.push_back({DrawElement(simulator, kinds), DrawTrigger(simulator)});
    if (scenario.targets_item_epochs && simulator.DrawBool(0.7))
      scenario.faults.back().trigger = Trigger::kMidPass;
  }
}

// It has its own random numbers, so that a seed has the same faults with any speeds.
std::vector<double> DrawCpuCounts(uint64_t seed) {
  Simulator simulator(seed);
  std::vector<double> counts(simulator.DrawBool(0.4) ? 1 + simulator.DrawInteger(12) : 0);
  for (double& count : counts) count = DrawElement(simulator, std::array{1, 2, 2, 4});
  return counts;
}

void AddSlowBursts(Simulator& simulator, Scenario& scenario) {
  scenario.has_slow_bursts = true;
  scenario.max_task_delay = std::min<Duration>(scenario.max_task_delay, 10ms);
  if (simulator.DrawBool(0.3)) scenario.reported_send_rate = 1e3F;
  for (JobPlan& job : scenario.jobs) {
    if (simulator.DrawBool(0.8)) job.request.checkpoint_interval_seconds = 60;
  }
}

}  // namespace

Scenario Scenario::Draw(Simulator& simulator, uint64_t seed) {
  const bool has_priorities = seed >= kFirstPrioritySeed;
  seed %= kFirstPrioritySeed;
  Scenario scenario;
  scenario.meta_count = simulator.DrawBool(0.5) ? 5 : 3;
  scenario.worker_count =
      simulator.DrawBool(0.01) ? kRelayWorkerCount : 1 + simulator.DrawInteger(12);
  if (seed >= kFirstPlaysSeed && simulator.DrawBool(0.2)) scenario.worker_count += 12;
  scenario.domain_count = 1 + simulator.DrawInteger(scenario.worker_count);
  scenario.thread_count = 1 + simulator.DrawInteger(3);
  scenario.max_link_delay = DrawElement(simulator, std::array<Duration, 4>{100us, 1ms, 3ms, 8ms});
  scenario.max_task_delay = DrawElement(simulator, std::array<Duration, 4>{100us, 2ms, 10ms, 40ms});
  scenario.max_bulk_delay = DrawElement(simulator, std::array<Duration, 3>{0ms, 50ms, 400ms});
  scenario.max_disk_delay = DrawElement(simulator, std::array<Duration, 3>{100us, 10ms, 150ms});
  scenario.max_etcd_latency = DrawElement(simulator, std::array<Duration, 3>{1ms, 5ms, 50ms});
  const uint64_t max_job_count = scenario.worker_count == kRelayWorkerCount ? 1 : 3;
  for (uint64_t count = 1 + simulator.DrawInteger(max_job_count); count > 0; --count) {
    AddJob(simulator, seed, scenario);
  }
  if (has_priorities) AddPrioritizedJobs(simulator, seed, scenario);
  AddFaults(simulator, seed, scenario);
  const uint64_t job_seed = scenario.jobs.front().request.options.seed;
  scenario.column_part_count = 1 + job_seed / 4 % 3;
  scenario.cpu_counts = DrawCpuCounts(job_seed);
  if (job_seed % 4 < 2) scenario.relay_group_count = 1 + job_seed % 4;
  if (seed >= kFirstSlowBurstSeed && seed < kFirstSlowRepairSeed)
    AddSlowBursts(simulator, scenario);
  if (seed >= kFirstSlowRepairSeed)
    scenario.reported_send_rate = DrawElement(simulator, std::array{1e2F, 1e3F, 1e4F});
  return scenario;
}

std::string Scenario::Describe() const {
  std::string text = fmt::format(
      "{} meta nodes, {} workers, {} relay groups; delays: link {} s, task {} s, etcd {} s",
      meta_count, worker_count, relay_group_count, ToSeconds(max_link_delay),
      ToSeconds(max_task_delay), ToSeconds(max_etcd_latency));
  for (const JobPlan& job : jobs) text += "\n" + job.request.ToJson().dump();
  return text;
}

}  // namespace dsgd
