// What the status page and the metrics show: the reply of GET /v1/overview.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/json.h"
#include "coordinator/records/job_view.h"

namespace dsgd {

inline constexpr size_t kMaxOverviewVersionCount = 100;  // Per model.

// Each Json field has the form of another reply of the HTTP API.
struct ClusterOverview {
  int64_t time_ms = 0;  // On the leader's clock.
  Json cluster;
  Json models;    // Each has `publications`; see TransferQueue::AddToModels.
  Json versions;  // The newest versions of each model, by name.
  Json jobs;
  Json job;  // The whole status of one job, usually the running or the newest one, or null.
  size_t under_replicated_version_shard_count = 0;
  size_t under_replicated_segment_count = 0;
  bool are_copies_counted = true;  // Until then, the count of version shards is 0.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterOverview, time_ms, cluster, models, versions, jobs, job,
                                   under_replicated_version_shard_count,
                                   under_replicated_segment_count, are_copies_counted)

// Returns the job that runs or is the next to run, or null.
inline const JobView* FindUnfinishedJob(const std::vector<JobView>& jobs) {
  const JobView* first = nullptr;
  for (const JobView& job : jobs) {
    if (!job.HasEnded() && (first == nullptr || job.queue_position < first->queue_position))
      first = &job;
  }
  return first;
}

// Returns the job of each model that ended last, by the model's name.
inline std::map<std::string, const JobView*> FindLastEndedJobs(const std::vector<JobView>& jobs) {
  std::map<std::string, const JobView*> last_jobs;
  for (const JobView& job : jobs) {
    if (!job.HasEnded()) continue;
    const JobView*& last_job = last_jobs[job.model];
    // Jobs that ran ended in the order of submission, whatever their leaders' clocks say.
    if (last_job == nullptr || job.GetRunSeconds() > 0 ||
        job.GetEndTimeMs() >= last_job->GetEndTimeMs())
      last_job = &job;
  }
  return last_jobs;
}

}  // namespace dsgd
