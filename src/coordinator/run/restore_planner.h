// Decides whether an attempt takes its segments from the workers' disks instead of ingesting
// (journal/design/storage-design.md). Each change of RunState::restore starts a new run of the same
// attempt.
#pragma once

#include <optional>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// Sets the first step of a new attempt.
void StartRestore(const JobRunSpec& spec, RunState& state);

// Sets state.dataset to the result of the ingest that has just ended. The state has its summary and
// its segments.
void RecordDataset(const WorkerView& workers, RunState& state);

// Returns nothing if the workers ingest. `step_time` is the time since the current step started.
// The state of a NewPlacement has its summary, its ring and only an owner for each segment.
std::optional<AttemptStep> PlanRestoreStep(const JobRunSpec& spec, const RunState& state,
                                           const WorkerView& workers, const BlobView& blobs,
                                           Duration step_time);

}  // namespace dsgd
