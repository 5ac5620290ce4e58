// Decides how long a job waits for missing workers, shards or replicas (journal/recovery.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

struct OutageWait {
  std::string reason;
};
// std::monostate is a wait that the job's status does not report.
using OutageStep = std::variant<std::monostate, OutageWait, AttemptEnd, JobFailure>;

bool HasReadableCheckpoint(const RunState& state, const BlobView& blobs);

// One instance serves one attempt, or the wait before it. The references outlive it.
class OutagePolicy {
 public:
  OutagePolicy(const JobRunSpec& spec, const WorkerView& workers, const BlobView& blobs)
      : spec_(spec), workers_(workers), blobs_(blobs) {}

  // Returns nothing if an attempt should start on the `worker_count` healthy workers.
  std::optional<OutageStep> AwaitWorkers(const RunState& state, size_t worker_count, TimePoint now);
  // Covers the shards that an ingest fetches.
  OutageStep AwaitShards(const RunState& state, TimePoint now);
  // No in-sync replica of `segments` is reachable.
  OutageStep AwaitSegments(const RunState& state, const std::vector<uint32_t>& segments,
                           Instant now);

  // Starts or ends the outage that AwaitWorkers and AwaitSegments time. Returns its duration.
  Duration RecordBlocked(bool is_blocked, TimePoint now);
  void RecordProgress() { blocked_since_.reset(); }

 private:
  const JobRunSpec& spec_;
  const WorkerView& workers_;
  const BlobView& blobs_;
  std::optional<TimePoint> shard_missing_since_;
  std::optional<TimePoint> blocked_since_;
};

}  // namespace dsgd
