// Typed access to an encoded JobStatus. The HTTP API returns a stored status as its release encoded
// it, so a view is never encoded again.
#pragma once

#include <array>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "protocol/job_status.h"

namespace dsgd {

inline constexpr std::array kJobStates = {
    JobState::kQueued,     JobState::kSuspended, JobState::kIngesting, JobState::kTraining,
    JobState::kCommitting, JobState::kCommitted, JobState::kFailed};

// The status of a transfer that publishes a version.
struct PublicationView {
  std::string state;
  uint64_t version = 0;
  std::string location;
  std::optional<std::string> error;  // Set if it has failed.
  uint32_t top_k = 0;
};

// `owner` is a job's status.
std::optional<PublicationView> ReadPublication(const Json& owner);
// `model` is one of a ClusterOverview.
std::vector<PublicationView> ListPublications(const Json& model);

struct JobView {
  bool HasEnded() const { return state == JobState::kCommitted || state == JobState::kFailed; }
  bool HasUnresolvedFailure() const {
    return state == JobState::kFailed && !promoted_version && !is_dismissed;
  }
  int64_t GetEndTimeMs() const {
    return submitted_at_ms + static_cast<int64_t>(seconds.total * 1000);
  }
  // A final status keeps is_slow as a record, but the worker no longer delays anything.
  bool IsStraggler(const WorkerProgress& worker) const { return worker.is_slow && !HasEnded(); }
  // Returns the time for which the job has run, without its time in the queue.
  double GetRunSeconds() const { return seconds.ingest + seconds.train + seconds.commit; }

  std::string job_id;
  std::string model;
  JobState state = JobState::kQueued;
  std::optional<std::string> waiting_reason;
  std::optional<std::string> error;
  std::optional<uint64_t> version;
  int64_t submitted_at_ms = 0;
  int32_t priority = 0;
  std::optional<uint32_t> queue_position;  // As in JobSubmission.
  uint64_t rating_count = 0;
  // A summary has no history. A null metric is NaN in `history`, and absent from `validation`.
  TrainingProgress progress;
  std::vector<GroupCounts> groups;
  PhaseSeconds seconds;
  double retained_train_seconds = 0;
  TrainingPoint uninterrupted_since;  // The start of the first epoch, unless the job has waited.
  std::string options_digest;
  uint64_t max_sub_epochs_repeated = 0;
  uint64_t training_bytes_sent = 0;
  uint32_t attempt_number = 0;
  std::vector<WorkerProgress> workers;  // A summary has none.
  std::vector<GateCheck> checks;        // Likewise.
  std::optional<PublicationView> publication;
  std::string candidate_state;  // Empty unless the quality gate has refused the job's model.
  std::optional<uint64_t> promoted_version;
  bool is_candidate_readable = true;
  bool is_dismissed = false;  // See JobQueue::DismissFailures.
};

// Reads a status or a summary of any release.
void from_json(const Json& json, JobView& job);

}  // namespace dsgd
