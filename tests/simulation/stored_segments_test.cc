// Restarts and further jobs that take their segments from the workers' disks, under faults.
#include <gmock/gmock.h>

#include <set>
#include <string>

#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Returns the paths that any seed reached. Further seeds run until one has reached `rare_path`.
std::set<std::string> RunSeeds(const std::function<void(Scenario&)>& change_scenario,
                               const std::string& rare_path = "") {
  std::set<std::string> paths;
  const auto is_rare_path_missing = [&] {
    return !rare_path.empty() && !paths.contains(rare_path);
  };
  for (uint64_t seed = 0; seed < (is_rare_path_missing() ? 300 : 30); ++seed) {
    const SimulationRecord record =
        RunSimulation({.seed = seed, .change_scenario = change_scenario});
    EXPECT_THAT(record.violations, testing::IsEmpty()) << "seed " << seed;
    for (const auto& [path, count] : record.path_counts) paths.insert(path);
  }
  return paths;
}

TEST(StoredSegments, ASweepSkipsIngestUnderAnyFaults) {
  const auto create_sweep = [](Scenario& scenario) {
    scenario.jobs.resize(3, scenario.jobs.front());
    for (size_t index = 0; index < scenario.jobs.size(); ++index) {
      JobRequest& request = (scenario.jobs[index] = scenario.jobs.front()).request;
      request.request_id = request.model = fmt::format("sweep-{}", index);
      request.options.rank += static_cast<uint32_t>(index);
    }
  };
  EXPECT_THAT(RunSeeds(create_sweep), testing::IsSupersetOf({"further job with stored segments",
                                                             "standby with a stored segment"}));
}

// Three jobs on windows of a log that move by one day.
void CreateNights(Scenario& scenario) {
  scenario.jobs.resize(3, scenario.jobs.front());
  for (size_t index = 0; index < scenario.jobs.size(); ++index) {
    JobRequest& request = (scenario.jobs[index] = scenario.jobs.front()).request;
    request.request_id = request.model = fmt::format("night-{}", index);
    request.options.objective = Objective::kPlays;
    request.options.validation_fraction = 0;
    request.quality_gate.max_regression.reset();
    request.input = {.inputs = {"synthetic:users=40,days=6,plays_per_day=3"},
                     .time_column = "day",
                     .since = fmt::format("2027-01-0{}", index + 1),
                     .until = fmt::format("2027-01-0{}", index + 5),
                     .validation_after = fmt::format("2027-01-0{}", index + 4),
                     .half_life = "2d"};
    const std::string path = "/" + request.model;
    scenario.inputs[path] = OpenInputSource(request.input, Objective::kPlays, {});
    request.input.inputs = {path};
  }
}

TEST(StoredSegments, NightsReusePartitionsUnderAnyFaults) {
  EXPECT_THAT(RunSeeds(CreateNights), testing::Contains("further job with cached partitions"));
}

TEST(StoredSegments, NightsReadWhatDamageAndCrashesHaveTakenFromTheCache) {
  const auto set_faults = [](Scenario& scenario) {
    CreateNights(scenario);
    scenario.limits_failures = false;
    scenario.max_disk_delay = 1ms;
    scenario.faults = {{FaultKind::kDiskBitFlip, Trigger::kBarrier},
                       {FaultKind::kDiskBitFlip, Trigger::kCheckpoint},
                       {FaultKind::kCrash, Trigger::kIngest},
                       {FaultKind::kStalledDisk, Trigger::kIngest},
                       {FaultKind::kCrash, Trigger::kIngest},
                       {FaultKind::kPowerCut, Trigger::kBarrier}};
  };
  EXPECT_THAT(RunSeeds(set_faults), testing::Contains("further job with cached partitions"));
}

TEST(StoredSegments, ARestartUsesWhatPowerCutsAndDamageHaveLeft) {
  const auto set_faults = [](Scenario& scenario) {
    scenario.limits_failures = false;
    scenario.max_disk_delay = 1ms;
    scenario.faults = {{FaultKind::kDiskBitFlip, Trigger::kBarrier},
                       {FaultKind::kPowerCut, Trigger::kBarrier},
                       {FaultKind::kCrash, Trigger::kIngest},
                       {FaultKind::kThreeNeighbourCrash, Trigger::kMidPass},
                       {FaultKind::kStalledDisk, Trigger::kOtherFault},
                       {FaultKind::kPowerCut, Trigger::kCheckpoint}};
  };
  EXPECT_THAT(
      RunSeeds(set_faults, "stored segment fails to load"),
      testing::IsSupersetOf({"restart with stored segments", "stored segments and a checkpoint",
                             "one worker loads two stored segments", "stored segment fails to load",
                             "restart with another ingest"}));
}

}  // namespace
}  // namespace dsgd
