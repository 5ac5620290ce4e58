// Runs simulations at once, each in a child process, since they share global state such as the log.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <deque>
#include <memory>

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

}  // namespace dsgd
