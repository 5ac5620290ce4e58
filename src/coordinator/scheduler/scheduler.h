// Grants the workers to one job at a time, and divides their memory between that job and one
// transfer (journal/design/priorities.md). It stores nothing: the queues tell a new leader's
// scheduler their jobs and which of them runs.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/release_handle.h"
#include "coordinator/scheduler/job_order.h"
#include "protocol/membership_view.h"

namespace dsgd {

// The workers of a cluster that starts arrive within this time, so its jobs keep their order.
inline constexpr Duration kYieldDelay = std::chrono::minutes(1);
// A job that has yielded gets the workers again after this time, if no other job is using them, so
// that its own timeouts apply.
inline constexpr Duration kYieldRetryInterval = std::chrono::minutes(5);

// How the running job restricts a transfer.
struct JobMemoryUse {
  bool holds_memory = false;
  bool is_allocating = false;   // Its memory is growing, so a worker cannot measure what it leaves.
  uint64_t transfer_bytes = 0;  // What a transfer may take on each worker meanwhile.
};

// How the running transfer restricts a job.
struct TransferMemoryUse {
  // No attempt of a job starts during a top-k publication, and none of those while a job allocates.
  bool is_publishing_top_k = false;
  uint64_t worker_bytes = 0;  // What an attempt that starts now must leave on each worker.
};

class Scheduler {
 public:
  Scheduler(const EventLoop& loop, const MembershipView& membership)
      : loop_(loop), membership_(membership) {}

  // Workers

  // Call it in order of submission.
  void AddJob(ScheduledJob job);
  void RemoveJob(const std::string& job_id);

  // Returns the job that should start or resume now, if there is one.
  std::optional<std::string> SelectNextJob();
  void GrantWorkers(const std::string& job_id);
  // Call it periodically. `reason` is empty unless the running job waits for absent workers and
  // would lose nothing by stopping. `is_training` means that any such wait is over.
  void RecordOutage(const std::string& reason, bool is_training);
  // Whether the running job should stop, for a job of higher priority or because of its outage.
  bool ShouldSuspendJob();
  // The running job has stopped. Returns whether it has yielded because of its outage.
  bool RevokeWorkers();
  // Returns the start of the outage for which the job has yielded, unless a worker has joined
  // since.
  std::optional<TimePoint> GetOutageStart(const std::string& job_id) const;

  // Returns 0 for the running job, 1 for the one that would follow it now, and so on.
  uint32_t GetPosition(const std::string& job_id) const;
  // Returns why the job's position is not that of its priority, or an empty string.
  std::string DescribeDelay(const std::string& job_id) const;

  // Memory. Each side's callbacks are used until the returned handle is released.

  // `on_transfer_end` runs just before worker_bytes becomes 0, so that a waiting job precedes the
  // next transfer.
  [[nodiscard]] ReleaseHandle RegisterRun(std::function<JobMemoryUse()> get_memory_use,
                                          std::function<void()> on_transfer_end);
  [[nodiscard]] ReleaseHandle RegisterTransfers(std::function<TransferMemoryUse()> get_memory_use);
  // A job that has the workers but no run yet counts as allocating.
  JobMemoryUse GetJobMemoryUse() const;
  TransferMemoryUse GetTransferMemoryUse() const;
  void NotifyTransferEnd() const;

 private:
  struct Outage {
    TimePoint start_time;
    std::string reason;
    std::optional<TimePoint> yield_time;
    std::set<uint64_t> worker_incarnations;  // Those in service at `yield_time`.
  };
  struct Entry {
    ScheduledJob job;
    std::optional<Outage> outage;
  };
  struct Run {
    std::function<JobMemoryUse()> get_memory_use;
    std::function<void()> on_transfer_end;
  };

  Entry& GetRunningEntry();
  const Entry& GetEntry(const std::string& job_id) const;
  std::set<uint64_t> ListWorkerIncarnations() const;
  bool IsYieldDue(const Entry& entry) const;
  std::vector<ScheduledJob> ComputeOrder(bool retries_yielded_jobs) const;
  void UpdateOrder();

  const EventLoop& loop_;
  const MembershipView& membership_;
  std::vector<Entry> entries_;       // In order of submission.
  std::string running_job_id_;       // Empty if the workers are free.
  std::vector<ScheduledJob> order_;  // Of the other jobs.
  std::weak_ptr<Run> run_;
  std::weak_ptr<std::function<TransferMemoryUse()>> get_transfer_memory_use_;
};

}  // namespace dsgd
