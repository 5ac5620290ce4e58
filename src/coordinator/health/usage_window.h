// Measures what a unit of a job's progress costs each worker (journal/design/stragglers.md).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "protocol/placement.h"

namespace dsgd {

// The costs are seconds per unit of progress. The unit is a sub-epoch of the worker's own replicas,
// so a worker that is catching up is not slow. Ingest has no such measure, and its unit is a
// second.
struct WorkerCost {
  double GetCost() const { return processor_cost + link_cost; }

  uint32_t node = 0;
  uint32_t host = 0;  // As in ListHostIndices.
  double elapsed_seconds = 0;
  double progress = 0;
  // The wall time of its average compute thread, which includes preemption by the kernel, other
  // processes and a hypervisor. It is the time of its event loop if that is longer.
  double processor_cost = 0;
  // The part of its idle time that is due to its host's links being busier than the median host's.
  double link_cost = 0;
  double median_cost = 0;  // The processor cost of the same work on the median worker.
  uint32_t stripe_count = 0;
};

// Sums the statuses of the workers, from its creation on.
class UsageWindow {
 public:
  using Status = proto::job::WorkerStatus;

  explicit UsageWindow(bool is_training) : is_training_(is_training) {}

  bool IsTraining() const { return is_training_; }
  void RecordStatus(uint64_t incarnation, uint32_t thread_count, const Status& status);
  // Returns the costs of `nodes`, or none until each of them was measured for `min_seconds`.
  std::vector<WorkerCost> ComputeCosts(const Placement& placement,
                                       const std::vector<uint32_t>& nodes,
                                       double min_seconds) const;
  // Multiplies the sums by `factor`. With 0, the window restarts at each worker's last status.
  void ScaleSums(double factor);

 private:
  struct Sample {
    double elapsed_seconds = 0;
    double progress = 0;
    double task_seconds = 0;  // Per thread, as is the next.
    double cpu_seconds = 0;
    double loop_seconds = 0;
    int replica_count = 0;
    uint32_t stripe_count = 0;
  };
  struct LinkUsage {
    double sent_bytes = 0;
    double busy_seconds = 0;
  };
  struct WorkerUsage {
    std::optional<Sample> first;
    Sample last;
    std::map<uint32_t, LinkUsage> links;  // By receiving node.
  };

  void AddLinkCosts(const Placement& placement, std::vector<WorkerCost>& costs) const;

  bool is_training_;
  std::map<uint64_t, WorkerUsage> usages_;  // By incarnation.
};

}  // namespace dsgd
