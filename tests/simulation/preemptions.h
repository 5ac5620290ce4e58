// Gives workers a notice, erases their disks when they exit, and counts the copies that remain.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/failure_tracker.h"
#include "simulation/store_history.h"

namespace dsgd {

// The name under which FailureTracker counts all workers that have handed over their data. They are
// one failure, since two of three copies remain.
inline constexpr const char* kHandoverFailure = "handover";

class Preemptions {
 public:
  using ScheduleRecovery = std::function<void(TimePoint, std::function<void()>)>;

  Preemptions(SimulatedCluster& cluster, const StoreHistory& history, FailureTracker& failures,
              SimulationRecord& record, ScheduleRecovery schedule_recovery);

  // An empty worker with the same name starts `downtime` after the exit. Returns false, and does
  // nothing, if the worker is down or draining.
  bool Preempt(const std::string& name, Duration downtime);

 private:
  void RemoveWorker(const std::string& name, Duration downtime);
  bool HasRecipient(const Digest& digest) const;

  SimulatedCluster& cluster_;
  const StoreHistory& history_;
  FailureTracker& failures_;
  SimulationRecord& record_;
  const ScheduleRecovery schedule_recovery_;
};

}  // namespace dsgd
