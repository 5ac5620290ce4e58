// The status of a job, on a cluster or in `dsgd train`.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "model/dataset.h"
#include "model/metadata.h"
#include "protocol/gate_check.h"

namespace dsgd {

enum class JobState : uint8_t {
  kQueued,
  kIngesting,
  kTraining,
  kCommitting,
  kCommitted,
  kFailed,
  kSuspended
};

std::string_view GetJobStateName(JobState state);

struct PhaseSeconds {
  double ingest = 0;
  double train = 0;
  double commit = 0;
  double total = 0;  // From the submission, so it includes the time in the queue.
};

struct WorkerProgress {
  std::string name;
  std::vector<uint32_t> segments;  // Those of which it has a replica.
  double progress = 0;             // Through the current pass, from 0 to 1.
  double waiting_seconds = 0;      // Idle time per thread.
  bool is_slow = false;
  double measured_seconds = 0;  // The time that `waiting_seconds` covers: that of its process.
};

struct TrainingPoint {
  uint32_t epochs_committed = 0;
  double retained_train_seconds = 0;
};

struct WarmStartSource {
  std::string model;
  std::optional<uint64_t> version;  // Empty for the newest, until the job starts.
};

// What the queue of a cluster knows about a job.
struct JobSubmission {
  std::string model;
  std::string request_id;
  int64_t submitted_at_ms = 0;
  std::optional<WarmStartSource> warm_start;
  int32_t priority = 0;
  // 0 for the job that has the workers, 1 for the next one, and so on. Empty once it has ended.
  std::optional<uint32_t> queue_position;
  std::string options_digest;  // Equal for jobs with the same TrainingOptions.
};

// The current attempt of a cluster job that has left the queue.
struct AttemptStatus {
  uint32_t number = 0;
  uint64_t generation = 0;
  size_t replica_count = 0;  // The fewest in-sync replicas of any segment.
  uint32_t checkpoint_epoch = 0;
  bool has_skipped_ingest = false;    // It loaded its segments from the workers' disks.
  size_t stored_copy_count = 0;       // The fewest replicas of any segment that have it on disk.
  double retained_train_seconds = 0;  // Training time without what restarts have lost.
  uint32_t suspension_count = 0;
  std::vector<WorkerProgress> workers;
  std::optional<TrainingPoint> uninterrupted_since;  // As TrainingWindow::GetStart.
};

// The validation metric of the job's model and of an earlier version, on the same rows.
struct VersionComparison {
  uint64_t version = 0;
  uint64_t user_count = 0;
  double value = 0;
  double version_value = 0;
  double standard_error = 0;  // Of their difference.
};

struct JobStatus {
  void SetFailed(std::string reason);
  void SetCommitted(const ModelMetadata& metadata);
  // The revision depends only on the job's progress, so it survives a change of leader. It fits the
  // integers of every JSON parser.
  uint64_t ComputeRevision() const;

  std::string job_id;
  JobState state = JobState::kQueued;
  std::string waiting_reason;  // What an operator must resolve; empty once the job has ended.
  std::optional<std::string> error;
  std::optional<std::string> digest;
  std::optional<uint64_t> version;
  uint32_t reused_partition_count = 0;    // Not in `dataset`, which is part of the model.
  std::string cache_miss_reason;          // Why ingest has read input.
  std::optional<DatasetSummary> dataset;  // Set by ingest.
  TrainingProgress progress;
  PhaseSeconds seconds;
  double initialization_seconds = 0;  // The part of the training time before the first epoch.
  uint64_t max_sub_epochs_repeated = 0;
  uint64_t training_bytes_sent = 0;

  std::optional<JobSubmission> submission;      // Only on a cluster.
  std::optional<AttemptStatus> attempt;         // Only on a cluster.
  std::optional<VersionComparison> comparison;  // Only with max_regression.
  std::vector<GateCheck> checks;                // Only on a cluster: those that have run so far.
  std::optional<std::string> output;            // Only in `dsgd train`: the model's location.
};

// Writes the form in docs/cli.md, which the HTTP API returns and the job history stores.
void to_json(Json& json, const JobStatus& status);

}  // namespace dsgd
