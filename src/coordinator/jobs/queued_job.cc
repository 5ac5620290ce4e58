#include "coordinator/jobs/queued_job.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kQueuePrefix = "catalog/queue/";

QueuedJob DecodeJob(const Json& record) {
  const Json& request = record.at("request");
  QueuedJob job{
      .id = record.at("job_id"),
      .sequence = record.at("sequence"),
      .request = {.model = request.at("model"), .request_id = request.value("request_id", "")},
      .request_digest = record.at("request_digest"),
      .submitted_at_ms = record.at("submitted_at_ms"),
      .is_started = record.at("is_started"),
      .is_suspended = record.value("is_suspended", false),
      .compared_version = ReadNullable<uint64_t>(record, "compared_version"),
      .baseline = record.value("baseline", Json()),
      .has_selected_warm_start = record.value("has_selected_warm_start", false),
      .has_reserved_warm_start = record.value("has_reserved_warm_start", false)};
  try {
    job.request = JobRequest::Parse(request);
    job.request.overwrites = record.value("overwrite", true);  // Release 0.5.0 always did.
  } catch (const Error& error) {
    job.load_error = fmt::format("this release refuses the job's request: {}", error.what());
  }
  return job;
}

}  // namespace

std::vector<QueuedJob> QueuedJob::ReadAll(const KeyValueMap& snapshot) {
  std::vector<QueuedJob> jobs;
  LoadRecords(snapshot, kQueuePrefix,
              [&](const Json& record) { jobs.push_back(DecodeJob(record)); });
  return jobs;
}

MetaWrite QueuedJob::Encode() const {
  return {GetKey(), EncodeRecord({{"job_id", id},
                                  {"sequence", sequence},
                                  {"request", request.ToJson()},
                                  {"request_digest", request_digest},
                                  {"submitted_at_ms", submitted_at_ms},
                                  {"is_started", is_started},
                                  {"is_suspended", is_suspended},
                                  {"overwrite", request.overwrites},
                                  {"compared_version", compared_version},
                                  {"baseline", baseline},
                                  {"has_selected_warm_start", has_selected_warm_start},
                                  {"has_reserved_warm_start", has_reserved_warm_start}})};
}

std::string QueuedJob::GetKey() const { return fmt::format("{}{:020}", kQueuePrefix, sequence); }

std::set<VersionId> QueuedJob::ListSourceVersions() const {
  std::set<VersionId> versions;
  if (const auto& source = request.warm_start; source && (is_started || has_reserved_warm_start))
    versions.emplace(source->model, source->version.value());
  if (compared_version) versions.emplace(request.model, *compared_version);
  return versions;
}

}  // namespace dsgd
