#include "coordinator/scheduler/scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace dsgd {

void Scheduler::AddJob(ScheduledJob job) {
  entries_.push_back({std::move(job)});
  UpdateOrder();
}

void Scheduler::RemoveJob(const std::string& job_id) {
  if (job_id == running_job_id_) running_job_id_.clear();
  std::erase_if(entries_, [&](const Entry& entry) { return entry.job.id == job_id; });
  UpdateOrder();
}

std::optional<std::string> Scheduler::SelectNextJob() {
  UpdateOrder();
  if (!running_job_id_.empty() || order_.empty() || GetTransferMemoryUse().is_publishing_top_k)
    return std::nullopt;
  return order_.front().id;
}

void Scheduler::GrantWorkers(const std::string& job_id) {
  running_job_id_ = job_id;
  UpdateOrder();
}

// A job that has yielded needs some time to find its outage again.
void Scheduler::RecordOutage(const std::string& reason, bool is_training) {
  std::optional<Outage>& outage = GetRunningEntry().outage;
  if (!reason.empty()) {
    if (!outage) outage = {.start_time = loop_.GetTime()};
    outage->reason = reason;
  } else if (outage && outage->yield_time && !is_training) {
    outage->reason.clear();
  } else {
    outage.reset();
  }
}

bool Scheduler::ShouldSuspendJob() {
  UpdateOrder();
  if (order_.empty()) return false;
  if (IsYieldDue(GetRunningEntry())) return !order_.front().is_blocked;
  const std::vector<ScheduledJob> order = ComputeOrder(/*retries_yielded_jobs=*/false);
  const auto running = std::ranges::find(order, running_job_id_, &ScheduledJob::id);
  return !order.front().is_blocked && order.front().priority > running->priority;
}

bool Scheduler::RevokeWorkers() {
  Entry& entry = GetRunningEntry();
  const bool has_yielded = IsYieldDue(entry);
  if (has_yielded) {
    entry.outage.value().yield_time = loop_.GetTime();
    entry.outage.value().worker_incarnations = ListWorkerIncarnations();
  } else {
    entry.outage.reset();
  }
  running_job_id_.clear();
  UpdateOrder();
  return has_yielded;
}

std::optional<TimePoint> Scheduler::GetOutageStart(const std::string& job_id) const {
  const std::optional<Outage>& outage = GetEntry(job_id).outage;
  return outage ? std::optional(outage->start_time) : std::nullopt;
}

uint32_t Scheduler::GetPosition(const std::string& job_id) const {
  if (job_id == running_job_id_) return 0;
  return std::ranges::find(order_, job_id, &ScheduledJob::id) - order_.begin() + 1;
}

std::string Scheduler::DescribeDelay(const std::string& job_id) const {
  if (job_id == running_job_id_) return "";
  const Entry& entry = GetEntry(job_id);
  if (entry.outage) return "it lets other jobs pass, since " + entry.outage->reason;
  for (const Entry& earlier : entries_) {
    if (&earlier == &entry) break;
    if (!entry.job.DependsOn(earlier.job) ||
        (earlier.job.priority >= entry.job.priority && !earlier.outage)) {
      continue;
    }
    return fmt::format("it follows {}, which was submitted earlier and commits model {}",
                       earlier.job.id, earlier.job.model);
  }
  return "";
}

ReleaseHandle Scheduler::RegisterRun(std::function<JobMemoryUse()> get_memory_use,
                                     std::function<void()> on_transfer_end) {
  auto run = std::make_shared<Run>(Run{std::move(get_memory_use), std::move(on_transfer_end)});
  run_ = run;
  return run;
}

ReleaseHandle Scheduler::RegisterTransfers(std::function<TransferMemoryUse()> get_memory_use) {
  auto callback = std::make_shared<std::function<TransferMemoryUse()>>(std::move(get_memory_use));
  get_transfer_memory_use_ = callback;
  return callback;
}

JobMemoryUse Scheduler::GetJobMemoryUse() const {
  if (const auto run = run_.lock()) return run->get_memory_use();
  return {.is_allocating = !running_job_id_.empty()};
}

TransferMemoryUse Scheduler::GetTransferMemoryUse() const {
  const auto callback = get_transfer_memory_use_.lock();
  return callback ? (*callback)() : TransferMemoryUse();
}

void Scheduler::NotifyTransferEnd() const {
  if (const auto run = run_.lock()) run->on_transfer_end();
}

Scheduler::Entry& Scheduler::GetRunningEntry() {
  return entries_.at(&GetEntry(running_job_id_) - entries_.data());
}

const Scheduler::Entry& Scheduler::GetEntry(const std::string& job_id) const {
  const auto has_id = [&](const Entry& entry) { return entry.job.id == job_id; };
  return entries_.at(std::ranges::find_if(entries_, has_id) - entries_.begin());
}

std::set<uint64_t> Scheduler::ListWorkerIncarnations() const {
  std::set<uint64_t> incarnations;
  for (const auto& [name, node] : membership_.GetNodes()) {
    if (node.identity.role == NodeRole::kWorker && node.IsEligible())
      incarnations.insert(node.identity.incarnation);
  }
  return incarnations;
}

bool Scheduler::IsYieldDue(const Entry& entry) const {
  return entry.outage && !entry.outage->reason.empty() &&
         loop_.GetTime() - entry.outage->start_time > kYieldDelay;
}

std::vector<ScheduledJob> Scheduler::ComputeOrder(bool retries_yielded_jobs) const {
  std::vector<ScheduledJob> jobs;
  for (const Entry& entry : entries_) {
    ScheduledJob& job = jobs.emplace_back(entry.job);
    if (job.id == running_job_id_) {
      job.is_blocked = IsYieldDue(entry);
    } else if (entry.outage) {
      job.is_blocked = !retries_yielded_jobs ||
                       loop_.GetTime() - entry.outage->yield_time.value() < kYieldRetryInterval;
    }
  }
  return OrderJobs(std::move(jobs));
}

void Scheduler::UpdateOrder() {
  for (Entry& entry : entries_) {
    if (entry.outage && entry.outage->yield_time &&
        !std::ranges::includes(entry.outage->worker_incarnations, ListWorkerIncarnations())) {
      entry.outage.reset();
    }
  }
  order_ = ComputeOrder(/*retries_yielded_jobs=*/true);
  std::erase_if(order_, [this](const ScheduledJob& job) { return job.id == running_job_id_; });
}

}  // namespace dsgd
