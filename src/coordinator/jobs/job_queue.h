// Jobs from submission to their final state. They run one at a time, in order of submission, except
// that a job whose version has no readable copy yields to those of other models.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "coordinator/catalog/job_history.h"
#include "coordinator/catalog/version_catalog.h"
#include "coordinator/jobs/job_run.h"
#include "coordinator/records/job_request.h"
#include "coordinator/transfer/transfer_queue.h"

namespace dsgd {

inline constexpr size_t kMaxUnfinishedJobs = 256;

// State changes in memory when its transaction is queued; see Coordinator. Methods that take a
// job id throw kNotFound for an unknown one.
class JobQueue {
 public:
  // Returns the versions that the running job of `snapshot` reads.
  static std::set<VersionId> ListVersionsInUse(const KeyValueMap& snapshot);

  // Resumes the job that was running, which references its checkpoint before this call returns.
  // `on_job_finished` runs from the loop.
  JobQueue(const CoordinatorContext& context, VersionCatalog& versions, TransferQueue& transfers,
           const KeyValueMap& snapshot, std::function<void()> on_job_finished);

  // Returns the job's id. A repeated request returns that of the earlier job, and retries its
  // failed publication; any other throws `refusal`. Throws kConflict if its request_id was used for
  // a different request.
  std::string Submit(const JobRequest& request, const std::optional<Error>& refusal);

  // Throws kConflict if the job has committed. Cancelling a failed job does nothing.
  void Cancel(const std::string& job_id);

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

 private:
  struct ShardWait {
    std::set<VersionId> versions;
    TimePoint start_time;
  };

  struct Job {
    std::string id;
    uint64_t sequence = 0;
    JobRequest request;
    std::string request_digest;
    int64_t submitted_at_ms = 0;
    // Once set, the warm start names a version, and only the first job of the queue has it set.
    bool is_started = false;
    // With max_regression: the newest version when the job started, whose shards it reads.
    std::optional<uint64_t> compared_version;
    // That version with any gate, as {"version", "metadata"}, since it may be deleted meanwhile. An
    // empty object if there was none, and null if the job has not started or did so before 0.5.0.
    Json baseline;
    // The request names no version for the warm start, and the start has selected the newest.
    bool has_selected_warm_start = false;
    std::string load_error;  // Why a stored job cannot continue.
  };

  static MetaWrite EncodeJob(const Job& job);
  static Job DecodeJob(const Json& record);
  const Job* FindUnfinished(const std::string& job_id) const;
  std::optional<std::string> FindRepeatedRequest(const Job& job) const;
  JobStatus GetStatus(const Job& job) const;
  Json DescribeCandidate(const FinishedJob& job) const;
  Json FindPromotion(const std::string& model, const std::string& job_id) const;
  Error DescribeMissingCandidate(const std::string& model, const std::string& job_id) const;

  Json DescribeBaseline(const Job& job) const;
  void StartNextJob();
  void SkipLostTrainedPairs();
  void YieldToIndependentJob();
  void PinVersions(const Job& job);
  const ModelVersion& GetPinnedVersion(const std::string& model,
                                       std::optional<uint64_t> number) const;
  std::vector<Digest> ListTrainedPairBlobs(const Job& job) const;
  // Returns the versions whose shards a started job reads.
  static std::set<VersionId> ListSourceVersions(const Job& job);
  void CreateRun(const std::string& stored_state);
  void UpdateVersionShards();
  void HandleRunResult(const JobRunResult& result);
  void StoreModel(const JobRunResult& result, JobStatus status);
  void FailJob(const Job& job, const std::string& error);
  void FinishJob(const Job& job, const JobStatus& status, std::vector<MetaWrite> writes,
                 const Json& candidate = {});
  void EnforceDeadlines();
  void RunTick();

  CoordinatorContext context_;
  VersionCatalog& versions_;
  TransferQueue& transfers_;
  JobHistory history_;
  std::function<void()> on_job_finished_;
  std::deque<Job> queue_;
  uint64_t last_sequence_ = 0;
  // Of the versions that the first job reads, since a promotion may apply retention while it runs.
  std::vector<ReleaseHandle> version_pins_;
  std::unique_ptr<JobRun> run_;  // That of the first job of the queue.
  // Set while the run waits for its baseline's trained pairs, and for none of that version's
  // shards.
  std::optional<TimePoint> trained_pairs_missing_since_;
  // A run that has reported its result. It cannot be destroyed inside that callback.
  std::unique_ptr<JobRun> finished_run_;
  std::optional<ShardWait>
      failed_wait_;          // Of the previous job, for JobRunSpec::shard_missing_since.
  CallbackScope run_scope_;  // Cancelled when the first job finishes.
  CallbackScope scope_;
};

}  // namespace dsgd
