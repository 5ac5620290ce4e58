#include "coordinator/jobs/worker_failures.h"

#include <spdlog/spdlog.h>

#include <map>

namespace dsgd {

bool WorkerFailures::RecordReport(const RunState& state, const NodeRecord& node,
                                  const proto::job::Report& report, bool has_shared_memory) {
  const std::string& name = node.identity.name;
  if (report.has_corruption()) {
    attempt_end_ = {fmt::format("a replica on {} is damaged: {}", name, report.corruption()),
                    AttemptEnd::kCorruption};
  } else if (report.has_conflict()) {
    attempt_end_ = {report.conflict()};
  } else if (report.has_cache_overflow()) {
    attempt_end_ = {fmt::format("the cache of partitions does not fit into memory on {}", name),
                    AttemptEnd::kCacheOverflow};
  } else if (report.has_failure()) {
    if (!job_failure_) job_failure_ = {report.failure()};
  } else if (report.has_input_failure() && HasPlacedSegments(state) && !HasTrained(state)) {
    // Another slot has finished, so the input has changed since. The next attempt lists it again.
    attempt_end_ = {report.input_failure()};
  } else if (report.has_input_failure()) {
    RecordInputError(node, report.input_failure());
    return true;
  } else if (report.has_local_failure()) {
    RecordError(node, report.local_failure());
    return true;
  }
  if (!report.has_memory_failure()) return false;
  if (has_shared_memory) {
    attempt_end_ = {fmt::format("it does not fit beside a transfer on {}", name),
                    AttemptEnd::kTransferMemory};
  } else if (state.placement().nodes(0).speed() > 0 && !state.requires_equal_segments()) {
    attempt_end_ = {fmt::format("unequal segments or spares do not fit on {}", name),
                    AttemptEnd::kUnequalSegments};
  } else if (!monitor_.HasLittleMemory(node)) {
    RecordMemoryShortage(state, report.memory_failure());
  } else {
    ExcludeSmallWorker(state, node, report.memory_failure());
    return true;
  }
  return false;
}

std::string WorkerFailures::DescribeLastExclusion() const {
  const bool is_cause =
      !job_failure_ && !last_exclusion_.empty() && monitor_.ListHealthyWorkers().empty();
  return is_cause ? last_exclusion_ : "";
}

// It is final only if the attempt had every worker, or the job has waited for the others in vain.
void WorkerFailures::RecordMemoryShortage(const RunState& state, const std::string& reason) {
  monitor_.ReinstateWorkers();
  if (monitor_.ListHealthyWorkers().size() > state.healthy_worker_count() ||
      (monitor_.MayGainWorkers() && !state.has_worker_wait_expired())) {
    attempt_end_ = {reason, AttemptEnd::kTooFewWorkers};
  } else if (!job_failure_) {
    job_failure_ = {last_exclusion_.empty()
                        ? reason
                        : fmt::format("{}; on the other workers: {}", last_exclusion_, reason)};
  }
}

// The job continues as after a crash, until so many hosts fail that the cause is not theirs.
void WorkerFailures::RecordError(const NodeRecord& node, const std::string& reason) {
  ExcludeWorker(node, reason);
  failed_names_.insert(node.identity.name);
  std::map<uint32_t, size_t> failed_counts;  // By host.
  const std::map<std::string, uint32_t> hosts = monitor_.MapWorkersToHosts();
  for (const std::string& name : failed_names_) ++failed_counts[hosts.at(name)];
  // Each further worker of such a host would repeat the work that leads to the error.
  if (const uint32_t host = hosts.at(node.identity.name);
      failed_counts[host] > kToleratedFailureCount) {
    for (const NodeRecord* worker : monitor_.ListHealthyRecords()) {
      if (hosts.at(worker->identity.name) == host) ExcludeWorker(*worker, reason);
    }
  }
  const bool is_widespread = failed_counts.size() > kToleratedFailureCount ||
                             monitor_.CountExpectedWorkers() == 0 ||
                             (failed_counts.size() > 1 && monitor_.ListHealthyRecords().empty());
  if (is_widespread && !job_failure_) job_failure_ = {reason};
}

// A second host confirms it. After further exclusions the attempt could end, and the next one would
// list a changed input again and train it without the healthy workers that have noticed the change.
void WorkerFailures::RecordInputError(const NodeRecord& node, const std::string& reason) {
  RecordError(node, reason);
  if (first_input_reporter_.empty()) first_input_reporter_ = node.identity.name;
  const std::map<std::string, uint32_t> hosts = monitor_.MapWorkersToHosts();
  if (hosts.at(first_input_reporter_) != hosts.at(node.identity.name) && !job_failure_)
    job_failure_ = {reason};
}

// The remaining workers decide whether the job fits. Once several have failed, the others of their
// size are not tried, since each could cost an attempt.
void WorkerFailures::ExcludeSmallWorker(const RunState& state, const NodeRecord& node,
                                        const std::string& reason) {
  ExcludeWorker(node, reason);
  if (++small_worker_count_ <= kToleratedFailureCount || !IsBeforeTraining(state)) return;
  for (const NodeRecord* worker : monitor_.ListHealthyRecords()) {
    if (worker->identity.memory_limit_bytes <= node.identity.memory_limit_bytes)
      ExcludeWorker(*worker, reason);
  }
}

void WorkerFailures::ExcludeWorker(const NodeRecord& node, const std::string& reason) {
  spdlog::warn("job {}: worker {} is excluded: {}", spec_.job_id, node.identity.name, reason);
  monitor_.RecordFailure(node);
  last_exclusion_ = fmt::format("{} was excluded: {}", node.identity.name, reason);
}

}  // namespace dsgd
