// Estimates what replacing a worker costs a job, and so whether to wait for the worker, and whether
// to rebuild its replicas (journal/design/late-repairs.md).
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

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

// One instance serves one attempt.
class RepairSchedule {
 public:
  // Returns whether the commit will make the missing copies within about three times the time that
  // a repair takes. A segment with two replicas then gets no new one. Call it for each plan.
  bool DefersRepairs(const JobRunSpec& spec, const RunState& state, const WorkerView& workers,
                     Instant now);

 private:
  double EstimateRemainingSeconds(const RunState& state, Instant now);

  uint32_t epoch_count_ = 0;  // At the previous call.
  double epoch_seconds_ = 0;
  // The time and the epoch count at which this leader first saw the attempt train.
  std::optional<std::pair<TimePoint, uint32_t>> first_observation_;
};

}  // namespace dsgd
