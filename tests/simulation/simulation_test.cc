// DSGD_SIMULATION_SEEDS=FIRST-LAST selects the seeds of SeedRange. A single seed also prints its
// log.
#include "simulation/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <sstream>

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
  std::map<std::string, uint64_t> seed_counts;
  for (uint64_t seed = first_seed + GetParam(); seed <= last_seed; seed += kPartCount) {
    fmt::print(stderr, "seed {}\n", seed);  // The last line names the seed of a crash.
    const SimulationRecord record =
        RunSimulation({.seed = seed, .prints_log = first_seed == last_seed});
    EXPECT_TRUE(record.violations.empty()) << "seed " << seed << ": " << record.violations.front();
    for (const auto& [path, count] : record.path_counts) ++seed_counts[path];
  }
  for (const auto& [path, count] : seed_counts) fmt::print("{:6} seeds reached: {}\n", count, path);
}

INSTANTIATE_TEST_SUITE_P(Parts, SeedRange, testing::Range(uint64_t{0}, kPartCount));

}  // namespace
}  // namespace dsgd
