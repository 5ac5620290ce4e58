// Jobs on twelve workers whose memory barely holds them.
#pragma once

#include <cstdint>
#include <functional>

#include "simulation/scenario.h"

namespace dsgd {

// Most of the job's memory is user rows, which the workers divide among them.
std::function<void(Scenario&)> UseMemoryLimit(uint64_t limit_bytes);

// Runs two jobs of one model. In that with `job_index`, one worker is destroyed, and five epochs
// later the other two replicas of one of its segments crash. Returns that job's number of attempts,
// or 0 if it fails.
uint32_t CountAttemptsAfterThreeFailures(uint64_t limit_bytes, size_t job_index);

// Returns a limit that is 10 to 21% above what those jobs need, which holds no fourth replica.
uint64_t FindLimitOfThreeReplicas();

}  // namespace dsgd
