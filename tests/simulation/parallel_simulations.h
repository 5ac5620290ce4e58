// Runs simulations at once, each in a child process, since they share global state such as the log.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "simulation/simulation.h"

namespace dsgd {

class ParallelSimulations {
 public:
  ParallelSimulations() = default;
  ParallelSimulations(const ParallelSimulations&) = delete;
  ParallelSimulations& operator=(const ParallelSimulations&) = delete;
  ~ParallelSimulations();  // Kills the simulations that still run.

  void Start(const SimulationOptions& options);

  // Returns the records in the order of Start. A crash or a sanitizer's report is a violation.
  SimulationRecord WaitForOldest();

 private:
  struct Child {
    pid_t pid;
    std::shared_ptr<std::FILE> record_file;
  };

  std::deque<Child> children_;
};

// Runs a few simulations at a time, with `get_options` of each index below `count`, and fails the
// test for each violation. Returns the sums of their path counts.
std::map<std::string, uint64_t> ExpectSimulationsToPass(
    uint64_t count, const std::function<SimulationOptions(uint64_t index)>& get_options);

// The same, for consecutive seeds from that of `first_options`.
std::map<std::string, uint64_t> ExpectSeedsToPass(uint64_t count,
                                                  const SimulationOptions& first_options);

}  // namespace dsgd
