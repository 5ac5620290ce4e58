// Describes a run from its stored state and its workers' reports.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"
#include "protocol/job_status.h"

namespace dsgd {

// What the workers of one attempt have counted.
class AttemptCounters {
 public:
  void RecordStatus(uint64_t incarnation, const WorkerView::Status& status);

  // Both include the earlier attempts of `state`.
  uint64_t GetBytesSent(const RunState& state) const;
  uint64_t GetMaxRepeatedSubEpochs(const RunState& state) const;

 private:
  std::map<uint64_t, uint64_t> bytes_sent_;  // By incarnation.
  uint32_t repeated_sub_epochs_ = 0;
};

// Returns the status of a run that has no workers.
JobStatus DescribeStoredRun(const RunState& state, int64_t unix_ms);
// `pass` is the index of the newest released pass.
JobStatus DescribeRun(const RunState& state, const WorkerView& workers,
                      const AttemptCounters& counters, std::optional<uint32_t> pass,
                      int64_t unix_ms);

// As the methods of JobRun. The replicas of awaited and of leaving workers do not count.
size_t CountToleratedFailures(const RunState& state, const WorkerView& workers);
size_t CountUnderReplicatedSegments(const RunState& state, const WorkerView& workers,
                                    uint32_t replica_count);
std::vector<std::string> ListRing(const RunState& state);
bool IsWorkerInUse(const RunState& state, const std::string& name);

}  // namespace dsgd
