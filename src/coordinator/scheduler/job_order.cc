#include "coordinator/scheduler/job_order.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

namespace dsgd {

std::vector<ScheduledJob> OrderJobs(std::vector<ScheduledJob> jobs) {
  std::map<std::string, int32_t> inherited_priorities;  // By model.
  const auto raise_priority = [&](const std::string& model, int32_t priority) {
    int32_t& inherited = inherited_priorities.try_emplace(model, priority).first->second;
    return inherited = std::max(inherited, priority);
  };
  for (ScheduledJob& job : jobs | std::views::reverse) {
    job.priority = raise_priority(job.model, job.priority);
    raise_priority(job.source_model, job.priority);
  }
  std::set<std::string> blocked_models;
  for (ScheduledJob& job : jobs) {
    job.is_blocked |=
        blocked_models.contains(job.model) || blocked_models.contains(job.source_model);
    if (job.is_blocked) blocked_models.insert(job.model);
  }
  std::ranges::stable_sort(jobs, {}, [](const ScheduledJob& job) {
    return std::pair(job.is_blocked, -int64_t{job.priority});
  });
  return jobs;
}

}  // namespace dsgd
