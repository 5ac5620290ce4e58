// The changes of the stored state between the phases of an attempt.
#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// Returns the state in which the next attempt ingests or loads its segments on `workers`. It
// resumes from the job's checkpoint if `has_checkpoint`.
RunState BeginAttempt(const JobRunSpec& spec, const RunState& state, const WorkerView& workers,
                      bool has_checkpoint, int64_t unix_ms);

// Returns the state in which the host of each slot owns its segment. `first_status` is that of a
// finished slot.
RunState RecordIngestResult(const JobRunSpec& spec, const RunState& state,
                            const WorkerView& workers, const WorkerView::Status& first_status);

// Returns the state in which the job waits for its next attempt, unless it has had too many.
// `uncommitted_sub_epochs` are those that the attempt finished after its last committed epoch.
std::variant<RunState, JobFailure> EndAttempt(RunState state, const AttemptEnd& end,
                                              uint32_t uncommitted_sub_epochs, int64_t unix_ms);

// Returns the state in which the job waits without workers, and is charged no time. An attempt that
// trains must be between two passes, with the next one as its checkpoint.
RunState SuspendRun(RunState state, int64_t unix_ms);

}  // namespace dsgd
