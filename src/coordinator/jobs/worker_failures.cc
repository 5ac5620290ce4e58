#include "coordinator/jobs/worker_failures.h"

#include <spdlog/spdlog.h>

namespace dsgd {
namespace {

constexpr size_t kMaxFailedWorkerCount = 2;

}  // namespace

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
  } else if (report.has_local_failure()) {
    ExcludeWorker(node, report.local_failure());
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
    ExcludeWorker(node, report.memory_failure());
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
    job_failure_ = {reason};
  }
}

// The job continues as after a crash, until so many workers fail that the cause is not theirs.
void WorkerFailures::ExcludeWorker(const NodeRecord& node, const std::string& reason) {
  spdlog::warn("job {}: worker {} is excluded: {}", spec_.job_id, node.identity.name, reason);
  monitor_.RecordFailure(node);
  last_exclusion_ = fmt::format("{} was excluded: {}", node.identity.name, reason);
  const bool is_widespread =
      monitor_.CountFailedWorkers() > kMaxFailedWorkerCount || monitor_.CountExpectedWorkers() == 0;
  if (is_widespread && !job_failure_) job_failure_ = {reason};
}

}  // namespace dsgd
