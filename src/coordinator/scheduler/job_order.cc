#include "coordinator/scheduler/job_order.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

namespace dsgd {
namespace {

// Raises `field` of each job to the highest value of the jobs that precede it in `jobs` and
// conflict with it, as ScheduledJob::DependsOn defines.
template <typename Value>
void PropagateMaximum(auto&& jobs, Value ScheduledJob::* field) {
  std::map<std::string, Value> by_model;
  std::map<std::string, Value> by_source_model;
  const auto inherit = [](const auto& maxima, const std::string& model, Value& value) {
    if (const auto entry = maxima.find(model); entry != maxima.end())
      value = std::max(value, entry->second);
  };
  for (ScheduledJob& job : jobs) {
    Value& value = job.*field;
    inherit(by_model, job.model, value);
    inherit(by_model, job.source_model, value);
    inherit(by_source_model, job.model, value);
    by_model[job.model] = value;
    Value& source_maximum = by_source_model.try_emplace(job.source_model, value).first->second;
    source_maximum = std::max(source_maximum, value);
  }
}

}  // namespace

std::vector<ScheduledJob> OrderJobs(std::vector<ScheduledJob> jobs) {
  PropagateMaximum(jobs | std::views::reverse, &ScheduledJob::priority);
  PropagateMaximum(jobs, &ScheduledJob::is_blocked);
  std::ranges::stable_sort(jobs, {}, [](const ScheduledJob& job) {
    return std::pair(job.is_blocked, -int64_t{job.priority});
  });
  return jobs;
}

}  // namespace dsgd
