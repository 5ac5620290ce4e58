#pragma once

#include <cstdint>

#include "coordinator/run/run_state.h"
#include "ingest/job_size.h"

namespace dsgd {

// It omits a checkpoint, whose size follows from the job's own.
FetchedVersions EstimateFetchedVersions(const JobRunSpec& spec, uint32_t worker_count);

}  // namespace dsgd
