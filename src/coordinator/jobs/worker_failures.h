// Decides what a failure that a worker reports ends: the worker's part in the job, the attempt or
// the job (journal/design/faulty-machines.md).
#pragma once

#include <optional>
#include <set>
#include <string>

#include "coordinator/health/worker_monitor.h"
#include "coordinator/run/run_state.h"

namespace dsgd {

// One instance serves all attempts of a run. The references outlive it.
class WorkerFailures {
 public:
  WorkerFailures(const JobRunSpec& spec, WorkerMonitor& monitor) : spec_(spec), monitor_(monitor) {}

  // Ignores a report of no failure. `has_shared_memory` is as in MemoryGrant. Returns whether it
  // has excluded the worker.
  bool RecordReport(const RunState& state, const NodeRecord& node, const proto::job::Report& report,
                    bool has_shared_memory);
  void ResetAttempt() { attempt_end_.reset(); }

  const std::optional<JobFailure>& GetJobFailure() const { return job_failure_; }
  const std::optional<AttemptEnd>& GetAttemptEnd() const { return attempt_end_; }
  // Returns the last excluded worker and its error if that explains why none is healthy, and
  // otherwise an empty string.
  std::string DescribeLastExclusion() const;

 private:
  void RecordError(const NodeRecord& node, const std::string& reason);
  void RecordInputError(const NodeRecord& node, const std::string& reason);
  void RecordMemoryShortage(const RunState& state, const std::string& reason);
  void ExcludeSmallWorker(const RunState& state, const NodeRecord& node, const std::string& reason);
  void ExcludeWorker(const NodeRecord& node, const std::string& reason);

  const JobRunSpec& spec_;
  WorkerMonitor& monitor_;
  std::optional<JobFailure> job_failure_;
  std::optional<AttemptEnd> attempt_end_;
  std::set<std::string> failed_names_;  // Of the workers that have reported an error.
  size_t small_worker_count_ = 0;       // Excluded for their memory limits.
  std::string first_input_reporter_;    // The first that has found the input invalid.
  std::string last_exclusion_;
};

}  // namespace dsgd
