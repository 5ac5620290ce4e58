// The order in which unfinished jobs get the workers (journal/design/priorities.md).
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dsgd {

struct ScheduledJob {
  // Whether this job must start after the end of `earlier`, which was submitted before it.
  bool DependsOn(const ScheduledJob& earlier) const {
    return earlier.model == model || earlier.model == source_model;
  }

  std::string id;
  int32_t priority = 0;
  std::string model;
  std::string source_model;  // That of its warm start, unless the version is known.
  bool is_blocked = false;   // It waits for absent workers.
};

// `jobs` are in order of submission. Returns them with unblocked ones first, then by descending
// priority, and then in that order. A job inherits the priority of those that depend on it, and is
// blocked if it depends on a blocked one. So no job precedes one that it depends on.
std::vector<ScheduledJob> OrderJobs(std::vector<ScheduledJob> jobs);

}  // namespace dsgd
