#include "protocol/job_status.h"

#include <fmt/format.h>

#include <array>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/hash.h"
#include "base/timestamp.h"

namespace dsgd {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_ONLY_SERIALIZE(PhaseSeconds, ingest, train, commit, total)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_ONLY_SERIALIZE(WorkerProgress, name, segments, progress,
                                                  waiting_seconds, is_slow, measured_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_ONLY_SERIALIZE(TrainingPoint, epochs_committed,
                                                  retained_train_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_ONLY_SERIALIZE(WarmStartSource, model, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_ONLY_SERIALIZE(VersionComparison, version, user_count, value,
                                                  version_value, standard_error)

std::string_view GetJobStateName(JobState state) {
  static constexpr std::array kNames = {"queued",    "ingesting", "training", "committing",
                                        "committed", "failed",    "suspended"};
  return kNames.at(static_cast<size_t>(state));
}

void JobStatus::SetFailed(std::string reason) {
  state = JobState::kFailed;
  error = std::move(reason);
  waiting_reason.clear();
  if (submission) submission->queue_position.reset();
}

void JobStatus::SetCommitted(const ModelMetadata& metadata) {
  state = JobState::kCommitted;
  digest = metadata.digest;
  progress = metadata.metrics;
  waiting_reason.clear();
  if (submission) submission->queue_position.reset();
}

uint64_t JobStatus::ComputeRevision() const {
  std::string text =
      fmt::format("{},{},{},{},{},{}", GetJobStateName(state), dataset ? dataset->rating_count : 0,
                  progress.initialization_passes_committed, progress.epochs_committed,
                  progress.epochs_planned, waiting_reason);
  if (attempt)
    text += fmt::format(",{},{},{}", attempt->number, attempt->generation, attempt->replica_count);
  if (submission) text += fmt::format(",{}", submission->queue_position.value_or(0));
  return (HashBytes(text.data(), text.size()) >> 12) + 1;
}

void to_json(Json& json, const JobStatus& status) {
  json = status.progress;
  json.update({{"job_id", status.job_id},
               {"state", GetJobStateName(status.state)},
               {"error", status.error},
               {"model", status.submission ? Json(status.submission->model) : Json()},
               {"version", status.version},
               {"digest", status.digest},
               {"rating_count", status.dataset ? status.dataset->rating_count : 0},
               {"grid_size", status.dataset ? status.dataset->grid_size : 0},
               {"max_sub_epochs_repeated", status.max_sub_epochs_repeated},
               {"seconds", status.seconds},
               {"training_bytes_sent", status.training_bytes_sent}});
  if (!status.waiting_reason.empty()) json["waiting_reason"] = status.waiting_reason;
  if (status.state == JobState::kTraining && status.initialization_seconds > 0) {
    json["initialization_seconds"] = status.initialization_seconds;
  }
  if (status.dataset) {
    json["dataset"] = *status.dataset;
    json["dataset"].erase("groups");
    for (size_t index = 0; const GroupCounts& counts : status.dataset->groups) {
      Json& group = json["groups"][index++];
      group.emplace("validation", Json::object());
      group.update(counts);
    }
    for (const char* key : {"pair_sample", "held_out_pair_sample"}) json["dataset"].erase(key);
    json["dataset"]["reused_partition_count"] = status.reused_partition_count;
  }
  if (!status.cache_miss_reason.empty()) json["cache_miss_reason"] = status.cache_miss_reason;
  if (status.comparison) json["comparison"] = *status.comparison;
  if (status.submission) json["checks"] = status.checks;
  if (status.output) json["output"] = *status.output;
  if (const auto& attempt = status.attempt) {
    json.update({{"attempt", attempt->number},
                 {"generation", attempt->generation},
                 {"replicas", attempt->replica_count},
                 {"checkpoint_epoch", attempt->checkpoint_epoch},
                 {"skipped_ingest", attempt->has_skipped_ingest},
                 {"stored_segment_copies", attempt->stored_copy_count},
                 {"suspension_count", attempt->suspension_count},
                 {"workers", attempt->workers}});
    if (status.state == JobState::kTraining) {
      json["retained_train_seconds"] = attempt->retained_train_seconds;
      if (attempt->uninterrupted_since) json["uninterrupted_since"] = *attempt->uninterrupted_since;
    }
  }
  if (const auto& submission = status.submission) {
    json.emplace("workers", Json::array());
    json["request_id"] = submission->request_id;
    json["options_digest"] = submission->options_digest;
    json["priority"] = submission->priority;
    if (submission->queue_position) json["queue_position"] = *submission->queue_position;
    json["submitted_at"] = FormatTimestamp(submission->submitted_at_ms);
    if (submission->warm_start) json["warm_start"] = *submission->warm_start;
    json["revision"] = status.ComputeRevision();
  }
}

}  // namespace dsgd
