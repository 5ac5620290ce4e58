// Finds the versions that have a shard or a blob of KnownItems without a copy on a running node,
// and reads those from a publication with the version's digest
// (journal/design/version-restoration.md).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "coordinator/catalog/version_catalog.h"
#include "coordinator/membership/membership.h"
#include "coordinator/transfer/copy_locations.h"
#include "coordinator/transfer/transfer_attempt.h"

namespace dsgd {

struct Availability {
  enum State : uint8_t {
    kReadable,    // No shard is known to be missing.
    kRestoring,   // A reader should wait. It becomes one of the others in bounded time.
    kUnreadable,  // Until a holder returns, or a later attempt to restore it succeeds.
    kUnknown,     // It would be kUnreadable, but a worker that has not reported may be running.
  };

  // Sets `availability` and `availability_reason` of a version's description or manifest.
  void AddToJson(Json& version) const;

  State state = kReadable;
  std::string reason;  // Empty if it is readable.
};

// It restores one version at a time, and stores only the resulting manifest and the CopyLocations,
// so a new leader starts again. A worker runs one attempt at a time, so the owner runs none of its
// own while GetAttempt is not null.
class VersionRestorer {
 public:
  // `on_attempt_end` runs before GetAttempt becomes null.
  VersionRestorer(EventLoop& loop, MetaStore& store, Membership& membership, BlobDirectory& blobs,
                  VersionCatalog& versions, const KeyValueMap& snapshot,
                  std::function<void()> on_attempt_end);

  void AddCopy(const std::string& digest, const std::string& location);

  // Call it periodically. Each call examines a bounded number of shards.
  void DetectLosses();
  // Starts an attempt if one is due. A version that no reader has requested yields to those that
  // one has, and to the owner if it `has_waiting_transfer`.
  void ScheduleAttempt(bool has_waiting_transfer);
  // As TransferAttempt::Advance.
  void AdvanceAttempt(const JobMemoryUse& job);
  TransferAttempt* GetAttempt() const { return attempt_.get(); }

  // For a reader: examines the version now, and gives its restoration priority.
  Availability RequestVersion(const ModelVersion& version);
  // The same, for a reader of its KnownItems. Returns whether those are being restored.
  bool RequestKnownItems(const ModelVersion& version);
  // Throws kConflict if neither a publication nor an absent worker can supply a blob for a top-k.
  void RequireKnownItems(const ModelVersion& version);
  Availability GetAvailability(const VersionId& id) const;
  // Counts the versions that are not deleted, and that no running worker can complete.
  size_t CountLostVersions() const;
  // Returns one line for each model and Availability::State but kReadable, and one for the readable
  // versions that lack a blob of their KnownItems.
  std::vector<std::string> ListWarnings() const;

 private:
  // A round tries each location of the version in turn.
  struct Loss {
    std::string digest;
    TimePoint due_time;         // Of the next attempt.
    bool lacks_shard = false;   // Otherwise it lacks only a blob of its KnownItems.
    bool is_confirmed = false;  // Since the loss, all running workers have reported their copies.
    bool is_requested = false;
    size_t location_index = 0;
    uint32_t attempt_count = 0;  // At that location, in this round.
    uint32_t failed_round_count = 0;
    std::string error;  // Of the first location, in its last attempt.
    std::set<std::string> excluded_workers;
  };

  // Returns null if the version lacks no blob.
  Loss* UpdateLoss(const ModelVersion& version);
  void RequestAttempt(Loss& loss) const;
  bool HasAllInventories() const;
  bool HaveRunningWorkersReported() const;
  void StartAttempt(const VersionId& id, Loss& loss);
  void RecordFailure(const TransferOutcome& outcome);
  void EndAttempt();

  EventLoop& loop_;
  MetaStore& store_;
  Membership& membership_;
  BlobDirectory& blobs_;
  VersionCatalog& versions_;
  const std::function<void()> on_attempt_end_;
  CopyLocations copies_;
  std::map<VersionId, Loss> losses_;
  size_t next_examined_index_ = 0;  // In VersionCatalog::ListAllVersions.
  bool has_workers_ = true;
  std::unique_ptr<TransferAttempt> attempt_;
  VersionId restored_version_;  // That of the attempt.
  ReleaseHandle version_pin_;
  uint64_t started_attempt_count_ = 0;
};

}  // namespace dsgd
