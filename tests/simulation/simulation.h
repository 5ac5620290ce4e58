// One seeded run of a whole cluster under faults, checked against the promises P1 to P7.
#pragma once

#include <cstdint>
#include <functional>

#include "simulation/planted_bugs.h"
#include "simulation/record.h"
#include "simulation/scenario.h"

namespace dsgd {

struct SimulationOptions {
  uint64_t seed = 0;
  PlantedBug bug = PlantedBug::kNone;
  std::function<void(Scenario&)> change_scenario;  // May be empty.
  bool prints_log = false;                         // To stderr, with virtual times.
};

// Stops at the first violation.
SimulationRecord RunSimulation(const SimulationOptions& options);

}  // namespace dsgd
