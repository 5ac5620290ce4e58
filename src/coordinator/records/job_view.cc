#include "coordinator/records/job_view.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.h"
#include "base/timestamp.h"
#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

JobState ParseJobState(const std::string& name) {
  const auto* state = std::ranges::find(kJobStates, name, GetJobStateName);
  if (state == kJobStates.end())
    throw Error(ErrorCode::kCorruption, "unknown job state {:?}", name);
  return *state;
}

// JSON encodes a non-finite number as null.
void ReplaceNullsWithNan(Json& json) {
  if (json.is_null()) json = std::numeric_limits<double>::quiet_NaN();
  if (json.is_structured()) std::ranges::for_each(json, ReplaceNullsWithNan);
}

TrainingProgress ReadTrainingProgress(Json status) {
  for (const char* key : {"validation", "history", "popularity"}) {
    if (status.contains(key)) ReplaceNullsWithNan(status[key]);
  }
  TrainingProgress progress = status;
  std::erase_if(progress.validation, [](const auto& metric) { return std::isnan(metric.second); });
  return progress;
}

PublicationView DecodePublication(const Json& json) {
  return {json.at("state"), json.at("version"), json.at("location"),
          ReadNullable<std::string>(json, "error"), json.value("top_k", 0U)};
}

}  // namespace

std::optional<PublicationView> ReadPublication(const Json& owner) {
  const std::optional<Json> json = ReadNullable<Json>(owner, "publication");
  if (!json) return std::nullopt;
  return DecodePublication(*json);
}

std::vector<PublicationView> ListPublications(const Json& model) {
  std::vector<PublicationView> publications;
  for (const Json& json : model.value("publications", Json::array()))
    publications.push_back(DecodePublication(json));
  return publications;
}

void from_json(const Json& json, JobView& job) {
  const Json& seconds = json.at("seconds");
  job = {.job_id = json.at("job_id"),
         .model = json.at("model"),
         .state = ParseJobState(json.at("state")),
         .waiting_reason = ReadNullable<std::string>(json, "waiting_reason"),
         .error = ReadNullable<std::string>(json, "error"),
         .version = ReadNullable<uint64_t>(json, "version"),
         .submitted_at_ms = ParseTimestamp(json.at("submitted_at")),
         .priority = json.value("priority", 0),
         .queue_position = ReadNullable<uint32_t>(json, "queue_position"),
         .rating_count = json.at("rating_count"),
         .progress = ReadTrainingProgress(json),
         .groups = json.value("groups", std::vector<GroupCounts>()),
         .seconds = {seconds.at("ingest"), seconds.at("train"), seconds.at("commit"),
                     seconds.at("total")},
         .retained_train_seconds =
             json.value("retained_train_seconds", seconds.at("train").get<double>()),
         .uninterrupted_since = {0, json.value("initialization_seconds", 0.0)},
         .options_digest = json.value("options_digest", ""),
         .max_sub_epochs_repeated = json.at("max_sub_epochs_repeated"),
         .training_bytes_sent = json.at("training_bytes_sent"),
         .attempt_number = json.value("attempt", 0U),
         .publication = ReadPublication(json)};
  for (const Json& worker : json.value("workers", Json::array())) {
    job.workers.push_back({worker.at("name"), worker.at("segments"), worker.at("progress"),
                           worker.at("waiting_seconds"), worker.value("is_slow", false),
                           worker.value("measured_seconds", job.seconds.train)});
  }
  if (const auto start = ReadNullable<Json>(json, "uninterrupted_since"))
    job.uninterrupted_since = {start->at("epochs_committed"), start->at("retained_train_seconds")};
  job.is_dismissed = json.value("is_dismissed", false);
  const Json candidate = json.value("candidate", Json::object());
  job.candidate_state = candidate.value("state", "");
  job.promoted_version = ReadNullable<uint64_t>(candidate, "version");
  job.is_candidate_readable = candidate.value("is_readable", true);
  job.checks = json.value("checks", std::vector<GateCheck>());
}

}  // namespace dsgd
