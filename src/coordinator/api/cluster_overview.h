// What the status page and the metrics show: the reply of GET /v1/overview.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "base/json.h"

namespace dsgd {

// Each Json field has the form of another reply of the HTTP API.
struct ClusterOverview {
  int64_t time_ms = 0;  // On the leader's clock.
  Json cluster;
  Json models;    // Each has `publication`, the status of its newest one, if it has any.
  Json versions;  // The list of versions of each model, by name.
  Json jobs;
  Json job;  // The whole status of one job, usually the running or the newest one, or null.
  size_t under_replicated_version_shard_count = 0;
  size_t under_replicated_segment_count = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterOverview, time_ms, cluster, models, versions, jobs, job,
                                   under_replicated_version_shard_count,
                                   under_replicated_segment_count)

inline bool HasJobEnded(const Json& job) {
  return job.at("state") == "committed" || job.at("state") == "failed";
}

// Returns the job that runs or is the next to run, or null.
inline const Json* FindUnfinishedJob(const Json& jobs) {
  for (const Json& job : jobs) {
    if (!HasJobEnded(job)) return &job;
  }
  return nullptr;
}

// Returns the last job of each model that has ended, by the model's name.
inline std::map<std::string, const Json*> FindLastEndedJobs(const Json& jobs) {
  std::map<std::string, const Json*> last_jobs;
  for (const Json& job : jobs) {
    if (HasJobEnded(job)) last_jobs[job.at("model")] = &job;
  }
  return last_jobs;
}

// `entry` is a job or a model.
inline bool HasFailedPublication(const Json& entry) {
  return entry.contains("publication") && entry["publication"].at("state") == "failed";
}

// A final status keeps is_slow as a record, but the worker no longer delays anything.
inline bool IsStraggler(const Json& job, const Json& worker) {
  return worker.at("is_slow") && !HasJobEnded(job);
}

}  // namespace dsgd
