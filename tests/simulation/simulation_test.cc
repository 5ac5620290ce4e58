// DSGD_SIMULATION_SEEDS=FIRST-LAST selects the seeds of SeedRange. A single seed also prints its
// log.
#include "simulation/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <ostream>
#include <set>

#include "simulation/parallel_simulations.h"

namespace dsgd {
namespace {

constexpr uint64_t kPartCount = 8;  // The range is split into tests that can run in parallel.
constexpr const char* kDefaultSeeds = "0-239";

class SeedRange : public testing::TestWithParam<uint64_t> {};

TEST_P(SeedRange, KeepsEveryPromise) {
  const char* variable = std::getenv("DSGD_SIMULATION_SEEDS");
  const std::string range = variable != nullptr ? variable : kDefaultSeeds;
  const uint64_t first_seed = std::stoull(range);
  const uint64_t last_seed = std::stoull(range.substr(range.find('-') + 1));
  std::map<std::string, std::pair<uint64_t, uint64_t>> totals;  // Seeds and occurrences.
  for (uint64_t seed = first_seed + GetParam(); seed <= last_seed; seed += kPartCount) {
    fmt::print(stderr, "seed {}\n", seed);  // The last line names the seed of a crash.
    const SimulationRecord record =
        RunSimulation({.seed = seed, .prints_log = first_seed == last_seed});
    EXPECT_TRUE(record.violations.empty()) << "seed " << seed << ": " << record.violations.front();
    for (const auto& [path, count] : record.path_counts) {
      ++totals[path].first;
      totals[path].second += count;
    }
  }
  for (const auto& [path, total] : totals) {
    fmt::print("{:6} seeds reached, {:7} times: {}\n", total.first, total.second, path);
  }
}

INSTANTIATE_TEST_SUITE_P(Parts, SeedRange, testing::Range(uint64_t{0}, kPartCount));

TEST(Simulation, LinkFaultsAmongOtherFaultsKeepEveryPromise) {
  const auto path_counts = ExpectSeedsToPass(30, {.seed = kFirstLinkFaultSeed});
  for (const char* path : {"fault: leader isolation", "fault: failing links"})
    EXPECT_TRUE(path_counts.contains(path)) << path;
}

TEST(Simulation, TheOnlyLinkOfAWorkerAndItsCrashAreTwoFailures) {
  EXPECT_THAT(RunSimulation({.seed = 3431}).violations, testing::IsEmpty());
}

TEST(Simulation, TheSameSeedGivesTheSameTrace) {
  std::set<uint64_t> trace_hashes;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const SimulationRecord record = RunSimulation({.seed = seed});
    EXPECT_EQ(RunSimulation({.seed = seed}).trace_hash, record.trace_hash) << "seed " << seed;
    EXPECT_TRUE(trace_hashes.insert(record.trace_hash).second) << "seed " << seed;
  }
}

// Returns a change that replaces the scenario's faults with `faults`, three times over.
std::function<void(Scenario&)> ReplaceFaults(const std::vector<FaultPlan>& faults) {
  return [faults](Scenario& scenario) {
    scenario.limits_failures = true;
    scenario.faults.clear();
    for (int count = 0; count < 3; ++count)
      scenario.faults.insert(scenario.faults.end(), faults.begin(), faults.end());
  };
}

TEST(Simulation, TheStoredStateDoesNotGrowWithTheEpochs) {
  const auto change_scenario = [](Scenario& scenario) {
    ReplaceFaults({{FaultKind::kStaleLeader, Trigger::kCommit}})(scenario);
    scenario.worker_count = 3;
    for (JobPlan& job : scenario.jobs) {
      job.request.options.epochs = 200;
      job.request.options.early_stopping_epochs = 0;
      job.request.options.grid_size = 3;
    }
  };
  EXPECT_THAT(RunSimulation({.seed = 1, .change_scenario = change_scenario}).violations,
              testing::IsEmpty());
}

// With one epoch, half of the sub-epochs are in the pass that has its own routes.
void CrashInValidationPass(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kCrash, Trigger::kMidPass},
                 {FaultKind::kDrain, Trigger::kMidPass},
                 {FaultKind::kCrash, Trigger::kCommit}})(scenario);
  for (JobPlan& job : scenario.jobs) {
    TrainingOptions& options = job.request.options;
    options.objective = Objective::kRatings;
    options.item_precision = ItemPrecision::kCompact;
    options.epochs = 1;
    if (job.request.input.validation_inputs.empty()) options.validation_fraction = 0.3;
  }
}

void CrashAroundTheBestEpoch(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kCrash, Trigger::kBarrier},
                 {FaultKind::kDrain, Trigger::kMidPass},
                 {FaultKind::kPowerCut, Trigger::kCheckpoint}})(scenario);
  scenario.limits_failures = false;
  for (JobPlan& job : scenario.jobs) {
    TrainingOptions& options = job.request.options;
    options.epochs = 12;
    options.early_stopping_epochs = 4;
    job.request.checkpoint_interval_seconds = 0;
    if (job.request.input.validation_inputs.empty()) options.validation_fraction = 0.3;
  }
}

// Runs seeds until each of `paths` has been reached by `required_count` of them. So a change of the
// protocol cannot leave the test without its subject.
struct PathCase {
  const char* name;
  std::vector<std::string> paths;
  std::function<void(Scenario&)> change_scenario;
  int required_count = 5;
};

void PrintTo(const PathCase& path_case, std::ostream* stream) { *stream << path_case.name; }

class Paths : public testing::TestWithParam<PathCase> {};

TEST_P(Paths, AreReachedAndKeepEveryPromise) {
  constexpr uint64_t kMinSeedCount = 20;
  constexpr uint64_t kMaxSeedCount = 2000;
  constexpr uint64_t kProcessCount = 6;
  std::map<std::string, int> missing_counts;
  for (const std::string& path : GetParam().paths) missing_counts[path] = GetParam().required_count;
  ParallelSimulations simulations;
  const auto get_seed_count = [&] {
    return missing_counts.empty() ? kMinSeedCount : kMaxSeedCount;
  };
  for (uint64_t seed = 0, next_seed = 0; seed < std::max(next_seed, get_seed_count()); ++seed) {
    while (next_seed < std::min(seed + kProcessCount, get_seed_count())) {
      simulations.Start({.seed = next_seed++, .change_scenario = GetParam().change_scenario});
    }
    const SimulationRecord record = simulations.WaitForOldest();
    ASSERT_THAT(record.violations, testing::IsEmpty()) << "seed " << seed;
    for (const auto& [path, count] : record.path_counts) {
      if (missing_counts.contains(path) && --missing_counts[path] == 0) missing_counts.erase(path);
    }
  }
  EXPECT_THAT(missing_counts, testing::IsEmpty());
}

std::vector<std::string> ListPathsOfRandomSeeds() {
  std::vector<std::string> paths = {"cancelled job",
                                    "checkpoint",
                                    "committed job with dislikes",
                                    "committed job with min_item_pairs",
                                    "committed warm start",
                                    "comparison with the previous version",
                                    "crash with a lost disk",
                                    "crash with an old disk",
                                    "ledger entry with several owners",
                                    "owner far ahead of a joining replica",
                                    "packet of a newer generation",
                                    "pass definition fetched from a worker",
                                    "promotion that repeats a sub-epoch",
                                    "read of a whole version",
                                    "request to a deposed leader",
                                    "restart after a digest mismatch",
                                    "restart beyond the tolerated failures",
                                    "restart from a checkpoint",
                                    "restart from the input",
                                    "rows of an older generation",
                                    "slot moved during ingest",
                                    "slot moved during the first replication",
                                    "snapshot at a barrier",
                                    "snapshot in mid-pass"};
  for (size_t kind = 0; kind <= static_cast<size_t>(FaultKind::kRowBitFlip); ++kind) {
    paths.push_back(fmt::format("fault: {}", kFaultNames[kind]));
  }
  for (const char* trigger : kTriggerNames) paths.push_back(fmt::format("fault at: {}", trigger));
  return paths;
}

void ChangeLeaderWithSpares(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kLeaderCrash, Trigger::kBarrier},
                 {FaultKind::kIsolation, Trigger::kLeaderChange},
                 {FaultKind::kStaleLeader, Trigger::kBarrier}})(scenario);
  scenario.worker_count = 8;
  for (JobPlan& job : scenario.jobs) job.request.options.grid_size = 4;
}

void CrashOnSmallGrid(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kCrash, Trigger::kMidPass}, {FaultKind::kCrash, Trigger::kBarrier}})(
      scenario);
  for (JobPlan& job : scenario.jobs) job.request.options.grid_size = 2;
}

void CrashInPassesWithoutSubEpochs(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kCrash, Trigger::kBarrier}, {FaultKind::kDrain, Trigger::kBarrier}})(
      scenario);
  for (JobPlan& job : scenario.jobs) {
    job.request.options.objective = Objective::kPlays;
    job.request.options.epochs = 1;
  }
}

void CorruptOnlyCopy(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kDiskBitFlip, Trigger::kCommit}})(scenario);
  scenario.worker_count = 1;
}

// The deadline is shorter than the wait for a segment whose replicas are all unreachable.
void CrashBeforeFirstStandby(Scenario& scenario) {
  ReplaceFaults({{FaultKind::kCrash, Trigger::kFirstReplication}})(scenario);
  scenario.worker_count = 4;
  scenario.max_link_delay = scenario.max_bulk_delay = scenario.max_task_delay =
      scenario.max_disk_delay = scenario.max_etcd_latency = std::chrono::milliseconds(1);
  scenario.jobs.resize(1);
  scenario.jobs[0].request.deadline_seconds = 9;
}

// From WorkersAreReleasedAfterTheCommit on, each has exposed a bug (journal/design/simulation.md).
INSTANTIATE_TEST_SUITE_P(
    Simulation, Paths,
    testing::Values(PathCase{"RandomSeeds", ListPathsOfRandomSeeds(), {}, 1},
                    PathCase{"CompactRowsInTheValidationPassAndTheCommit",
                             {"committed job with compact rows", "promotion in a validation pass",
                              "snapshot in a validation pass", "repair during a commit"},
                             CrashInValidationPass,
                             2},
                    PathCase{"TheRowsOfTheBestEpoch",
                             {"committed rows of an earlier epoch", "restart from a checkpoint",
                              "snapshot in mid-pass"},
                             CrashAroundTheBestEpoch,
                             10},
                    PathCase{"ASnapshotOutlastsItsGeneration",
                             {"snapshot installed in a later generation"},
                             ReplaceFaults({{FaultKind::kCrash, Trigger::kMidPass},
                                            {FaultKind::kCrash, Trigger::kRepair}}),
                             10},
                    PathCase{"ASupersededOwnerStops",
                             {"block of a superseded owner"},
                             ReplaceFaults({{FaultKind::kPause, Trigger::kMidPass}}),
                             10},
                    PathCase{"WorkersAreReleasedAfterTheCommit",
                             {"new leader during a commit"},
                             ReplaceFaults({{FaultKind::kStaleLeader, Trigger::kCommit}}),
                             10},
                    PathCase{"ASmallGridGetsThreeReplicas",
                             {"more replicas than segments", "promotion"},
                             CrashOnSmallGrid},
                    PathCase{"APassWithoutSubEpochsRepeatsNone",
                             {"promotion in a pass without sub-epochs"},
                             CrashInPassesWithoutSubEpochs},
                    PathCase{"AShortIngestRestartsWithoutALongWait",
                             {"fault at: first replication"},
                             CrashBeforeFirstStandby},
                    PathCase{"AWorkerKeepsItsNewestPass",
                             {"older pass released again"},
                             ChangeLeaderWithSpares,
                             1},
                    PathCase{"ALostShardIsSavedAgain", {"shards saved again"}, CorruptOnlyCopy, 2}),
    testing::PrintToStringParamName());

struct PlantedCase {
  const char* name;
  PlantedBug bug;
  const char* expected_violation;  // A regular expression.
  std::function<void(Scenario&)> change_scenario;
  std::function<void(Script&)> run_script;
  const char* lesser_violation = nullptr;  // The search continues after a seed that starts with it.
};

void PrintTo(const PlantedCase& planted, std::ostream* stream) { *stream << planted.name; }

class PlantedBugs : public testing::TestWithParam<PlantedCase> {};

TEST_P(PlantedBugs, AreCaught) {
  const PlantedCase& planted = GetParam();
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SimulationOptions options{seed, planted.bug, planted.change_scenario, false,
                              planted.run_script};
    const SimulationRecord record = RunSimulation(options);
    if (record.violations.empty()) continue;
    fmt::print("seed {}: {}\n", seed, record.violations.front());
    if (planted.lesser_violation != nullptr &&
        record.violations.front().starts_with(planted.lesser_violation))
      continue;
    EXPECT_THAT(record.violations.front(), testing::ContainsRegex(planted.expected_violation));
    options.bug = PlantedBug::kNone;
    EXPECT_THAT(RunSimulation(options).violations, testing::IsEmpty());
    return;
  }
  FAIL() << "no seed caught the bug";
}

void UseOneLongPass(Scenario& scenario) {
  scenario.worker_count = 3;
  scenario.faults.clear();
  scenario.jobs.resize(1);
  scenario.jobs[0].cancel_delay.reset();
  scenario.jobs[0].request.replica_count = 3;
  scenario.jobs[0].request.options = {.rank = 4, .epochs = 1, .grid_size = 64};
  scenario.jobs[0].request.quality_gate = {};
}

void UseItemEpochs(Scenario& scenario) {
  UseOneLongPass(scenario);
  scenario.worker_count = 4;
  scenario.jobs[0].request.audit_fraction = 0.01;
  scenario.jobs[0].request.options.objective = Objective::kPlays;
  scenario.jobs[0].request.options.epochs = 2;
}

// Slow links between the workers make the pass outlast the lease.
template <auto kCallback>
void CutOffWorkersAtTheFirstEvent(Script& script) {
  bool has_started = false;
  auto on_event = std::exchange(script.cluster.*kCallback, nullptr);
  script.cluster.*kCallback = [&](const std::string& name, const auto& event) {
    has_started = true;
    on_event(name, event);
  };
  script.WaitUntil([&] { return has_started; }, "the first block");
  script.cluster.*kCallback = std::move(on_event);
  const Duration max_delay =
      std::exchange(script.cluster.links.max_delay, std::chrono::milliseconds(300));
  constexpr std::chrono::seconds kDuration(6);
  script.faults.CutOffFor(script.cluster.worker_names, script.cluster.meta_names, kDuration);
  script.RunFor(kDuration);
  script.cluster.links.max_delay = max_delay;
}

INSTANTIATE_TEST_SUITE_P(
    Simulation, PlantedBugs,
    testing::Values(
        PlantedCase{"NoFencing", PlantedBug::kNoFencing,
                    "^(P4: training restarts|P6|P1: .* training diverged)",
                    ReplaceFaults({{FaultKind::kPause, Trigger::kMidPass}})},
        PlantedCase{"NoLagRule", PlantedBug::kNoLagRule, "^P4: .* more than one sub-epoch ahead"},
        PlantedCase{"NoColumnOrder", PlantedBug::kNoColumnOrder,
                    "^P3: the owner .* trains a column"},
        PlantedCase{"NoThirdCopy", PlantedBug::kNoThirdCopy, "^P4: .* unfinished blocks",
                    UseItemEpochs},
        PlantedCase{"NoLeaseInAnItemEpoch", PlantedBug::kNoLease,
                    "^P5: .* after it last heard a leader", UseItemEpochs,
                    CutOffWorkersAtTheFirstEvent<&SimulatedCluster::on_visit>},
        PlantedCase{"NoFsync", PlantedBug::kNoFsync,
                    "^P2: a version commits with 0 durable copies"},
        PlantedCase{"NoLease", PlantedBug::kNoLease, "^P5: .* after it last heard a leader",
                    UseOneLongPass, CutOffWorkersAtTheFirstEvent<&SimulatedCluster::on_progress>},
        PlantedCase{
            "NoDigestComparison", PlantedBug::kNoDigestComparison, "^P6: the model|diverged",
            ReplaceFaults({{FaultKind::kRowBitFlip, Trigger::kMidPass}}), nullptr, "P6: the rmse"},
        PlantedCase{"NoTermCheck", PlantedBug::kNoTermCheck, "^P[1235]",
                    ReplaceFaults({{FaultKind::kStaleLeader, Trigger::kBarrier}})}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace dsgd
