#include "coordinator/run/fetched_versions.h"

#include "ingest/fetched_versions.h"

namespace dsgd {

FetchedVersions EstimateFetchedVersions(const JobRunSpec& spec, uint32_t worker_count) {
  std::optional<ModelMetadata> baseline;
  if (spec.gate.NeedsComparison()) baseline = spec.gate.previous->metadata;
  return EstimateFetchedVersions(spec.options, spec.warm_start_metadata, baseline, worker_count);
}

}  // namespace dsgd
