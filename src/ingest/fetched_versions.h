#pragma once

#include <cstdint>
#include <optional>

#include "ingest/job_size.h"
#include "model/metadata.h"

namespace dsgd {

// `baseline` is the version that the job is compared with.
FetchedVersions EstimateFetchedVersions(const TrainingOptions& options,
                                        const std::optional<ModelMetadata>& warm_start,
                                        const std::optional<ModelMetadata>& baseline,
                                        uint32_t worker_count);

}  // namespace dsgd
