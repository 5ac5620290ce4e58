// One attempt to publish a version, to import a model directory or to restore a version from one.
// It gives the tasks of transfer.proto to workers, and gives those of a failed worker to another.
// It stores nothing.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/release_handle.h"
#include "blob/blob_directory.h"
#include "coordinator/records/transfer_request.h"
#include "coordinator/scheduler/scheduler.h"
#include "coordinator/transfer/ranking_plan.h"
#include "io/factor_source.h"
#include "model/stored_size.h"
#include "protocol/membership_view.h"
#include "protocol/transfer.pb.h"

namespace dsgd {

inline constexpr Duration kTransferProgressTimeout = std::chrono::minutes(10);
inline constexpr uint32_t kMaxTransferAttempts = 5;

// Returns the stall_timeout of a transfer's attempt with `number`, which starts at 1.
Duration GetTransferStallTimeout(uint32_t number);

struct TransferModel {
  proto::transfer::Task CreateTask(proto::transfer::Task::Kind kind, const std::string& attempt_id,
                                   const std::string& location) const;

  std::string name;  // These six are as in Publication.
  uint64_t version = 0;
  uint64_t last_version = 0;
  uint64_t keep_versions = 0;
  bool overwrites = false;
  std::vector<std::string> kept_digests;
  std::string metadata_text;
  std::vector<Digest> shards;
  uint32_t top_k = 0;
  ItemRestrictions restrictions;
  std::string eligibility_id;  // As in Publication, once READ_ELIGIBILITY has ended.
  KnownItems known_items;      // For top_k, a versioned location and a restoration.
  bool is_exact = true;        // Whether imported shards hold the directory's factors bit for bit.
};

// What an attempt has read of a publication's restrictions.
struct StoredEligibility {
  proto::transfer::Result result;  // Of READ_ELIGIBILITY.
  ReleaseHandle reference;         // To its blobs.
  std::string reader_name;
};

struct TransferOutcome {
  std::string error;  // Empty on success.
  bool is_retryable = false;
  std::set<std::string> faulty_workers;  // The next attempt should omit them.
  bool has_directory_error = false;      // All later attempts need RequireMajority.
};

std::vector<const NodeRecord*> ListEligibleWorkers(const MembershipView& membership);

// Returns the error of `result` as valid UTF-8 of a bounded length.
std::string GetTaskError(const proto::transfer::Result& result);

class TransferAttempt {
 public:
  // Publishes `model` to `location`, or imports `location` if `model` is empty. It looks for
  // stalled workers after `stall_timeout` without progress.
  TransferAttempt(EventLoop& loop, MembershipView& membership, BlobDirectory& blobs, std::string id,
                  std::string location, std::optional<TransferModel> model,
                  std::set<std::string> excluded_workers, Duration stall_timeout);

  // Makes an import read only those of `shards` and `known_items` that have no copy, and fail
  // unless the directory has `digest`. Call it before Advance.
  void RestoreVersion(std::string digest, std::vector<Digest> shards, KnownItems known_items);
  // Returns why a restoration could not read the known items, which does not fail it.
  const std::string& GetPairError() const { return pair_error_; }

  // Empty until the restrictions have been read.
  const std::optional<StoredEligibility>& GetEligibility() const { return eligibility_; }
  // Takes that of an earlier attempt, unless its blobs are lost. The files may have changed since,
  // and an S3 prefix accepts only one content. Call it before Advance.
  void ReuseEligibility(const StoredEligibility& eligibility);

  // Makes a publication probe its directory on every worker after PREPARE. It continues only if a
  // majority can write there, and without the others. Call it before Advance.
  void RequireMajority() { needs_majority_ = true; }

  // Lets an import read a directory without checksums.
  void AllowUnverified() { allows_unverified_ = true; }

  // Assigns tasks, and returns the outcome once there is one. Call it after each event, and
  // periodically. A successful import's shards are durable.
  std::optional<TransferOutcome> Advance(const JobMemoryUse& job);

  void HandleNodeChange(const NodeRecord& node);
  void HandleResult(const NodeRecord& node, const proto::transfer::Result& result,
                    const Packet& packet, const JobMemoryUse& job);

  // Tells a worker to remove the uncommitted files of a publication. It expects no result.
  void DiscardOutput();

  void SetError(std::string error) { outcome_ = {std::move(error)}; }

  // Whether its running tasks have made no progress for `timeout`.
  bool IsStalled(Duration timeout) const;
  bool LacksCopies() const;
  bool HandlesShards() const {
    return step_ == Task::READ_STRIPE || step_ == Task::WRITE_STRIPE || IsPairStep() ||
           IsRankingStep();
  }
  // Whether a worker has refused a task for its memory limit, and no larger one is in service.
  bool AwaitsLargerWorker() const {
    return !memory_refusal_.empty() && ListUsableWorkers().empty();
  }
  std::string GetMemoryRefusal() const { return memory_refusal_; }
  // Returns the most memory that its tasks take on one worker, or 0 if that is negligible. It is 0
  // for an import until its model.json has been read.
  uint64_t GetWorkerMemoryBytes() const { return worker_memory_bytes_; }
  const TransferModel& GetModel() const { return model_; }
  const std::vector<std::string>& GetWarnings() const { return warnings_; }
  // Empty until it has the result of PREPARE or INSPECT.
  const std::string& GetResolvedLocation() const { return resolved_location_; }
  // Returns the time without progress if it is long, and a blob that the publication needs has no
  // copy on a live node, or AwaitsLargerWorker. Otherwise it returns zero.
  Duration GetTimeWithoutNodes() const;

 private:
  using Task = proto::transfer::Task;

  bool IsRankingStep() const { return step_ == Task::SPLIT_ITEMS || step_ == Task::RANK_SEGMENT; }
  bool IsPairStep() const { return step_ == Task::WRITE_PAIRS || step_ == Task::READ_PAIRS; }
  void RecordInspection(const proto::transfer::Result& result, std::string metadata_text);
  void RecordWarnings(const proto::transfer::Result& result);
  void RecordEligibility(const proto::transfer::Result& result, const std::string& reader_name);
  void RecordShard(const proto::transfer::Result& result);
  uint64_t EstimateTaskMemory() const;
  void UpdateMemoryEstimate();
  std::vector<const NodeRecord*> ListUsableWorkers() const;
  std::set<std::string> SelectExclusions(std::set<std::string> workers,
                                         size_t tolerated_count = 0) const;
  bool IsMajority(const std::set<std::string>& workers) const;
  std::set<std::string> SelectHostExclusions(const NodeRecord& node) const;
  std::set<std::string> FindStalledWorkers();
  void StartStep(Task::Kind kind, size_t task_count);
  void StartNextStep();
  void StartProbe();
  void FinishProbe();
  // Returns false if the step has no task.
  bool StartPairStep(Task::Kind kind);
  void SkipLostPairBlobs();
  void StartRanking();
  // Unless `needs_holder`, a task may go to a worker that has to fetch its blobs.
  void AssignTasks(bool needs_holder);
  void SendTask(const std::string& worker, Task::Kind kind, uint32_t stripe);

  EventLoop& loop_;
  MembershipView& membership_;
  BlobDirectory& blobs_;
  const std::string id_;
  std::string location_;
  std::string resolved_location_;
  const bool is_import_;
  bool allows_unverified_ = false;
  std::optional<std::string> restored_digest_;
  TransferModel model_;
  std::set<std::string> excluded_workers_;
  bool needs_majority_ = false;
  std::string preparing_worker_;
  std::set<std::string> writing_workers_;  // These two have passed and failed PROBE.
  std::set<std::string> failing_workers_;
  std::string probe_error_;
  const Duration stall_timeout_;
  RankingPlan ranking_{model_.shards, model_.known_items};
  std::vector<Digest> pair_blobs_;  // Of the tasks of WRITE_PAIRS or READ_PAIRS, by their `stripe`.
  std::string pair_error_;
  Buffer item_catalog_;
  bool may_lack_chunks_ = false;  // A worker has failed since the last check of the item chunks.
  std::set<std::string> lost_workers_;  // They have failed during this attempt.
  Task::Kind step_ = Task::PREPARE;
  std::optional<uint64_t> task_memory_bytes_;  // Of this step, once it can assign tasks.
  uint64_t worker_memory_bytes_ = 0;
  std::string memory_refusal_;
  uint64_t max_stripe_row_count_ = 0;   // Of an import.
  std::set<uint32_t> pending_stripes_;  // A step with a single task uses stripe 0.
  std::map<uint32_t, std::string> workers_by_stripe_;
  std::vector<PartSummaries> imported_stripes_;
  ReleaseHandle deletion_suspension_;
  ReleaseHandle shard_reference_;
  std::optional<StoredEligibility> eligibility_;
  std::vector<std::string> warnings_;
  TimePoint progress_time_;
  TimePoint assignment_time_;  // Of the newest task.
  TimePoint stall_check_time_;
  size_t single_copy_count_ = 0;  // Of the blobs that the attempt has written, at that time.
  std::optional<TransferOutcome> outcome_;
};

}  // namespace dsgd
