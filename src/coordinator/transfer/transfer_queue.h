// Transfers, from their request to their final state. A transfer publishes a version to a model
// directory, or imports one as a version. They run one at a time, in order, beside the jobs. A
// publication that waits for a missing shard lets the others pass. The VersionRestorer runs between
// their attempts.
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
#include "coordinator/catalog/version_catalog.h"
#include "coordinator/membership/membership.h"
#include "coordinator/records/transfer_request.h"
#include "coordinator/transfer/location_checker.h"
#include "coordinator/transfer/transfer_attempt.h"
#include "coordinator/transfer/version_restorer.h"

namespace dsgd {

// State changes in memory when its transaction is queued; see Coordinator. Only requests and
// outcomes are stored, so a new leader starts the first unfinished transfer again.
class TransferQueue {
 public:
  TransferQueue(EventLoop& loop, MetaStore& store, Membership& membership, BlobDirectory& blobs,
                VersionCatalog& versions, Scheduler& scheduler, const KeyValueMap& snapshot);
  ~TransferQueue();

  // See LocationChecker. If `is_for_job`, the request is for the model's next version.
  void CheckLocation(const TransferRequest& request, bool is_for_job, RefusalCallback on_checked);

  // Returns the transfer's id. A repeated request returns that of the earlier transfer, to which it
  // applies RetryTransfer, and any other throws `refusal`. Throws kConflict if its request_id was
  // used for a different request.
  std::string Submit(const TransferRequest& request, const std::optional<Error>& refusal);

  // Queues the transfer again if it has failed, unless its version is deleted. It fails again if
  // it would replace a publication that was requested later. An unknown `id` is no error.
  // `overwrites` adds that permission to its request.
  void RetryTransfer(const std::string& id, bool overwrites = false);

  // Queues the publication of a job's version, with the job's id. It appends its write to `writes`,
  // which the caller commits before it returns to the loop.
  void AddJobPublication(const ModelVersion& version, TransferRequest request,
                         std::vector<MetaWrite>& writes);
  // The publication of a job is remembered while `is_job_known` returns true for its id.
  void SetJobFilter(std::function<bool(const std::string&)> is_job_known) {
    is_job_known_ = std::move(is_job_known);
  }

  VersionRestorer& GetRestorer() { return restorer_; }

  // Returns the status in docs/http-api.md. Throws kNotFound for an unknown id.
  Json DescribeTransfer(const std::string& id) const;
  // Returns a number that grows with each change of that status, or nothing for an unknown id.
  std::optional<uint64_t> FindRevision(const std::string& id) const;
  // Adds `publications` to each model, newest first: for each location the one that it serves, the
  // last failure that is not repaired, and the last unfinished one.
  void AddToModels(Json& models) const;
  // Returns a number that grows with each new or retried transfer.
  uint64_t GetLastSequence() const { return last_sequence_; }
  uint64_t CountFinishedSequences() const { return last_sequence_ - queue_.size(); }

 private:
  struct Transfer {
    // Whether a retry of `other` must not replace this publication at a fixed location.
    bool Supersedes(const Transfer& other) const {
      return request_sequence > other.request_sequence &&
             (!is_repair || request.model != other.request.model || version >= other.version);
    }

    std::string id;
    uint64_t sequence = 0;          // Its position in the queue, which is new for each retry.
    uint64_t request_sequence = 0;  // The first one.
    TransferRequest request;
    std::optional<uint64_t> version;  // For an import, it is set on success.
    std::optional<std::string> digest;
    std::optional<std::string> error;
    bool is_finished = false;
    std::vector<std::string> warnings;
    uint64_t retry_count = 0;
    std::string resolved_location;  // As a worker has resolved it.
    bool is_repair = false;         // It has done the work of a job's failed publication.
    bool is_superseded = false;     // It has failed, and repeating it could replace a later one.
    Duration stalled_time{};        // For which its attempts in this term have waited for a shard.
    ReleaseHandle version_pin;      // Held by an unfinished publication.
  };

  struct LocationSummary;

  static std::string NormalizeLocation(const std::string& location);
  static Json DescribeTransfer(const Transfer& transfer);
  static MetaWrite EncodeTransfer(const Transfer& transfer);
  static bool HaveSameLocation(const Transfer& first, const Transfer& second);
  void AddTransfer(Transfer transfer, std::vector<MetaWrite>& writes);
  void ForgetOldestTransfer(std::vector<MetaWrite>& writes);
  void EnqueueTransfer(Transfer& transfer);
  void MoveToEndOfQueue(Transfer& transfer);
  std::string DescribeLaterPublication(const Transfer& publication) const;
  TransferModel CreateModel(const TransferRequest& request, const ModelVersion* version) const;
  bool IsPublishingTopK() const;
  uint64_t GetWorkerMemoryBytes() const;
  void RecordCopy(const Transfer& transfer);
  void RunRestorerTick();
  void RunTick();
  void StartAttempt();
  void CheckResolvedLocation();
  void ConfirmAttempt();
  void AdvanceAttempt();
  void PostponeStalledAttempt();
  void CancelWorkerTasks();
  void ReleaseWorkerMemory();
  void CommitImport(Transfer& transfer, std::vector<MetaWrite>& writes);
  void ResolveJobPublication(Transfer& publication, std::vector<MetaWrite>& writes);
  void MarkSupersededFailures(const Transfer& publication);
  void FinishTransfer(Transfer& transfer, const std::string& error);

  EventLoop& loop_;
  MetaStore& store_;
  Membership& membership_;
  BlobDirectory& blobs_;
  VersionCatalog& versions_;
  Scheduler& scheduler_;
  const ReleaseHandle scheduler_registration_ = scheduler_.RegisterTransfers(
      [this] { return TransferMemoryUse{IsPublishingTopK(), GetWorkerMemoryBytes()}; });
  LocationChecker checker_{loop_, membership_};
  VersionRestorer restorer_;
  std::function<bool(const std::string&)> is_job_known_;
  uint64_t worker_memory_bytes_ = 0;           // Of the first transfer, also between its attempts.
  std::map<std::string, Transfer> transfers_;  // By id.
  uint64_t rollback_time_ms_ = 0;              // As in CatalogIdentity.
  uint64_t last_sequence_ = 0;
  // The highest request_sequence of a forgotten publication that has replaced a directory.
  uint64_t forgotten_request_sequence_ = 0;
  std::map<uint64_t, std::string> ids_by_sequence_;
  std::map<uint64_t, Transfer*> queue_;           // The unfinished transfers, by sequence.
  std::unique_ptr<TransferAttempt> attempt_;      // That of the first transfer of the queue.
  uint32_t attempt_count_ = 0;                    // Of that transfer, in this term.
  std::set<std::string> excluded_workers_;        // They have stalled or failed in those attempts.
  bool has_directory_error_ = false;              // In one of those attempts.
  std::optional<StoredEligibility> eligibility_;  // Of the last of those attempts that has one.
  uint64_t started_attempt_count_ = 0;            // Of all transfers, in this term.
  uint32_t pending_confirmation_count_ = 0;
  CallbackScope queue_scope_;  // Cancelled when a transfer finishes.
  CallbackScope scope_;
};

}  // namespace dsgd
