// Jobs from submission to their final state. One runs at a time, as the Scheduler decides.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "coordinator/catalog/job_history.h"
#include "coordinator/catalog/segment_repair.h"
#include "coordinator/catalog/version_catalog.h"
#include "coordinator/jobs/job_run.h"
#include "coordinator/jobs/job_sources.h"
#include "coordinator/records/job_request.h"
#include "coordinator/transfer/transfer_queue.h"

namespace dsgd {

// It counts the jobs with at least a request's priority. In all, the queue holds twice as many.
inline constexpr size_t kMaxUnfinishedJobs = 256;

// State changes in memory when its transaction is queued; see Coordinator. Methods that take a
// job id throw kNotFound for an unknown one.
class JobQueue {
 public:
  // Resumes the job that was running. It and the suspended ones reference their checkpoints before
  // this call returns. `on_job_stopped` runs from the loop after a job's end or suspension.
  JobQueue(const CoordinatorContext& context, Scheduler& scheduler, VersionCatalog& versions,
           TransferQueue& transfers, const KeyValueMap& snapshot,
           std::function<void()> on_job_stopped);

  // Returns the job's id. A repeated request returns that of the earlier job, and retries its
  // failed publication; any other throws `refusal`. Throws kConflict if its request_id was used for
  // a different request.
  std::string Submit(const JobRequest& request, const std::optional<Error>& refusal);

  // Throws kConflict if the job has committed. Cancelling a failed job does nothing.
  void Cancel(const std::string& job_id);

  // If `model` has no version or candidate, its failed jobs so far raise no alarm any longer. Call
  // it after an operator has deleted or cancelled something of that model.
  void DismissFailures(const std::string& model);

  // Commits the job's candidate as the job would have, and returns the reply in docs/http-api.md. A
  // repeated call returns the same version, and retries its failed publication. Throws kConflict if
  // the job has no candidate of `model`, and as VersionCatalog::PromoteCandidate does.
  Json PromoteCandidate(const std::string& model, const std::string& job_id,
                        bool has_heard_all_workers);

  // Throws kConflict if an unfinished job reads one of the versions.
  void CheckVersionsUnused(const VersionRange& range) const;

  // Returns the job's status; for a finished job, its summary.
  Json DescribeJob(const std::string& job_id) const;
  // Returns the `revision` of that status, or nothing for an unknown job.
  std::optional<uint64_t> FindRevision(const std::string& job_id) const;
  // Returns the summaries of all jobs, oldest first.
  Json ListJobs() const;

  uint64_t GetLastSequence() const { return last_sequence_; }
  uint64_t CountFinishedSequences() const { return last_sequence_ - queue_.size(); }
  const JobHistory& GetHistory() const { return history_; }
  // Returns null if no job is running.
  const JobRun* GetRun() const { return run_.get(); }
  // Returns the stored segments from which suspended jobs resume, until those jobs train again.
  DatasetCopyCounts ListSuspendedDatasets() const;

 private:
  struct ShardWait {
    std::set<VersionId> versions;
    TimePoint start_time;
  };

  struct Job : QueuedJob {
    std::string options_digest;
    std::vector<ReleaseHandle> version_pins;
    // Both are set from a suspension until the next run exists.
    std::optional<RunState> suspended_state;
    ReleaseHandle checkpoint_reference;
    std::string suspended_dataset_id;  // From a suspension until the job trains again.
  };

  Job& AddJob(QueuedJob record);
  void ReserveWarmStarts(const Job& writer);
  void KeepSuspendedState(Job& job, RunState state) const;
  const Job* FindUnfinished(const std::string& job_id) const;
  std::optional<std::string> FindRepeatedRequest(const QueuedJob& job) const;
  JobStatus GetStatus(const Job& job) const;
  Json DescribeCandidate(const FinishedJob& job) const;
  Json FindPromotion(const std::string& model, const std::string& job_id) const;
  Error DescribeMissingCandidate(const std::string& model, const std::string& job_id) const;

  void ScheduleJobs();
  void StartNextJob();
  void SkipLostTrainedPairs();
  void CreateRun(const std::string& stored_state);
  void HandleRunResult(const JobRunResult& result);
  // Both throw as CheckRecordBytes does, before they change anything.
  void SuspendJob(const RunState& state);
  void StoreModel(const JobRunResult& result, JobStatus status);
  void CommitStop(std::vector<MetaWrite> writes, const std::string& message, bool has_workers);
  void FailJob(const Job& job, const std::string& error);
  void FinishJob(const Job& job, const JobStatus& status, std::vector<MetaWrite> writes,
                 const Json& candidate = {});
  void EnforceDeadlines();
  void RunTick();

  CoordinatorContext context_;
  Scheduler& scheduler_;
  VersionCatalog& versions_;
  TransferQueue& transfers_;
  JobHistory history_;
  GateHistoryStore gate_histories_;
  JobSources sources_{versions_, transfers_.GetRestorer(), context_.blobs, gate_histories_};
  std::function<void()> on_job_stopped_;
  std::map<uint64_t, Job> queue_;  // By sequence.
  uint64_t last_sequence_ = 0;
  Job* running_job_ = nullptr;   // It has the workers.
  std::unique_ptr<JobRun> run_;  // That job's, once its start has committed.
  // Set while the run waits for its baseline's trained pairs, and for none of that version's
  // shards.
  std::optional<TimePoint> trained_pairs_missing_since_;
  TimePoint worker_absent_at_;  // The last time during that wait at which a worker was dead.
  // A run that has reported its result. It cannot be destroyed inside that callback.
  std::unique_ptr<JobRun> finished_run_;
  std::optional<ShardWait>
      failed_wait_;          // Of the previous job, for JobRunSpec::shard_missing_since.
  CallbackScope run_scope_;  // Cancelled when the running job stops.
  CallbackScope scope_;
};

}  // namespace dsgd
