// Injects the scenario's faults when their triggers occur, and ends each after a random time.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/clients.h"
#include "simulation/cluster.h"
#include "simulation/failure_tracker.h"
#include "simulation/preemptions.h"
#include "simulation/store_history.h"

namespace dsgd {

inline constexpr Duration kMaxSlowTaskDelay = std::chrono::milliseconds(100);

class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, const StoreHistory& history, FailureTracker& failures,
                Clients& clients, SimulationRecord& record);

  void Start();
  // Injects no further fault.
  void Stop() {
    scope_.CancelAll();
    pending_faults_.clear();
  }
  // `name` is the node at which the event occurred, and the most likely target.
  void Signal(Trigger trigger, const std::string& name, double weight = 1);

  // For scripts: faults that start now and end after `duration`. A crash keeps the disk.
  void CrashFor(const std::string& name, Duration duration);
  // The worker never returns, and its disk is lost.
  void DestroyWorker(const std::string& worker);
  void PauseFor(const std::string& worker, Duration duration);
  void CutOffFor(const std::vector<std::string>& workers, const std::vector<std::string>& others,
                 Duration duration);
  // It is one failure, that of `meta_node`, however many `workers` there are.
  void CutOffMetaNodeFor(const std::string& meta_node, const std::vector<std::string>& workers,
                         Duration duration);
  void StallDiskFor(const std::string& name, Duration duration);
  // As Preemptions::Preempt.
  bool PreemptFor(const std::string& worker, Duration downtime);
  // Kills the worker, and starts it at once with an empty disk.
  void ReplaceWorker(const std::string& worker);
  void AddWorker();
  // Sets the longest delay of each task that `worker` submits from now on.
  void DelayTasks(const std::string& worker, Duration max_delay);
  // Delays every packet that `worker` sends from now on.
  void DelayLinks(const std::string& worker, Duration delay);

  // Flips a bit in the rows that one replica receives, if such a fault is due.
  void CorruptRows(Buffer& rows);

  bool HasInjectedFault() const { return has_injected_fault_; }
  // Returns whether a row was corrupted that no restart has yet been attributed to.
  bool TakeRowCorruption();
  // When the last fault so far ends.
  TimePoint GetRecoveryTime() const { return recovery_time_; }
  TimePoint GetResumeTime(const std::string& name) { return resume_times_[name]; }

 private:
  using Names = std::vector<std::string>;

  void StartSlowBurst();
  void Fire(FaultPlan fault, const std::string& name);
  // These return false if the fault cannot be injected now.
  bool Inject(FaultKind kind, const std::string& worker);
  bool InjectLeaderFault(FaultKind kind);
  bool CrashWorkers(const Names& names);
  bool Isolate(const std::string& worker);
  bool BreakLink(const std::string& worker);
  bool IsolateLeader(const std::string& worker);
  bool BreakLinksInSequence(const std::string& worker);
  bool PartitionMinority(const std::string& worker);
  bool Drain(const std::string& worker);
  bool PreemptWorkers(const std::string& worker);
  bool StallDisk(const std::string& name);
  bool CorruptDisk(const std::string& name);
  bool CanFail(const Names& workers) const;
  bool CanDamageDisk(const std::string& name) const;

  void Crash(const std::string& name, bool keeps_disk, std::optional<Duration> duration = {});
  void Pause(const std::string& name, TimePoint ends_at);
  // Blocks the links between the groups in both directions or, at random, in one.
  void Partition(const Names& left, const Names& right, TimePoint ends_at,
                 bool may_be_one_way = true);
  void AddIsolationFailure(const std::string& worker, const Names& peers, TimePoint ends_at);
  void AddWorkerFailures(const Names& workers, TimePoint ends_at);
  TimePoint DrawEndTime();
  void ScheduleRecovery(TimePoint time, std::function<void()> recover);
  // Returns `worker` and others that share a segment with it, `count` in all if there are enough.
  Names DrawNeighbours(const std::string& worker, size_t count);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const StoreHistory& history_;
  FailureTracker& failures_;
  Clients& clients_;
  SimulationRecord& record_;
  Preemptions preemptions_{cluster_, history_, failures_, record_,
                           std::bind_front(&FaultInjector::ScheduleRecovery, this)};
  std::list<FaultPlan> pending_faults_;
  std::string last_target_;
  std::map<std::string, SimulatedDisk::Image> old_disks_;
  std::map<std::string, TimePoint> resume_times_;
  size_t permanent_loss_count_ = 0;
  size_t due_row_flip_count_ = 0;
  size_t row_corruption_count_ = 0;
  bool has_injected_fault_ = false;
  TimePoint recovery_time_;
  CallbackScope scope_;
};

}  // namespace dsgd
