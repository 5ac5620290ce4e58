// `dsgd train`: the cluster's ingest and engine with one segment and no network.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "engine/segment_data.h"
#include "io/input_options.h"
#include "model/metadata.h"
#include "model/options.h"
#include "protocol/job_status.h"

namespace dsgd {

struct LocalTrainingSpec {
  TrainingOptions options;
  InputOptions input;
  uint64_t memory_limit_bytes = UINT64_MAX;
  bool allows_only_dislikes = false;  // As in IngestSpec.
  // For a warm start: the model's shards and its metadata.
  std::vector<Buffer> initial_shards;
  std::optional<ModelMetadata> warm_start_metadata;
};

struct LocalModel {
  std::vector<Buffer> shards;
  ModelMetadata metadata;
};

// Blocks until the input is ingested as a single segment. Throws Error.
std::shared_ptr<const SegmentData> IngestSegment(const LocalTrainingSpec& spec, Executor& executor);

// Blocks until training has ended. After ingest and after each pass it updates `status` and calls
// `on_progress`. Throws Error.
LocalModel RunLocalTraining(const LocalTrainingSpec& spec, Executor& executor, JobStatus& status,
                            const std::function<void()>& on_progress);

}  // namespace dsgd
