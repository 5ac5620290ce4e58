// Estimates what replacing a worker costs a job, and so how long to wait for the worker
// (journal/design/late-repairs.md).
#pragma once

#include <cstdint>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// Returns the time in which one worker receives the rows of all its segments, or 0 if no rate has
// been measured.
double EstimateJoinSeconds(const JobRunSpec& spec, const RunState& state,
                           const WorkerView& workers);

// Returns how long the job waits for a worker that has fallen silent: half of what its loss would
// cost. Most stalls are far shorter than that, and a silent crash costs at most half as much again.
Duration ComputeSilenceTimeout(const JobRunSpec& spec, const RunState& state,
                               const WorkerView& workers, uint64_t incarnation, int64_t unix_ms);

}  // namespace dsgd
