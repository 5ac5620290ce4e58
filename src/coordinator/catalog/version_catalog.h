// The committed versions of all models, their candidates, their readers' leases, and retention.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"
#include "base/json.h"
#include "base/release_handle.h"
#include "blob/blob_directory.h"
#include "coordinator/catalog/candidate_store.h"
#include "coordinator/catalog/model_version.h"
#include "coordinator/catalog/rollback_history.h"
#include "meta/meta_store.h"

namespace dsgd {

using VersionId = std::pair<std::string, uint64_t>;  // A model and a number.

// The versions of one model from `first_number` to `last_number`, both included.
struct VersionRange {
  bool Contains(const std::string& model_name, uint64_t number) const {
    return model_name == model && number >= first_number && number <= last_number;
  }

  std::string model;
  uint64_t first_number = 1;
  uint64_t last_number = 0;
};

// State changes in memory when its transaction is queued; see Coordinator. A version that retention
// or a request has deleted is retired: only existing leases can read it. A model's highest number
// outlives its versions, so numbers are never reused. Methods throw kNotFound for an unknown or
// retired version; an empty `number` means the newest.
//
// It reads the manifests that are empty in the snapshot one at a time, in the background. A method
// that needs one before that throws kUnavailable, and the manifest is then read next.
class VersionCatalog {
 public:
  // Returns the keys of `versions`, and of the manifests that the constructor needs.
  static std::vector<std::string> ListRequiredKeys(const KeyValueMap& snapshot,
                                                   std::set<VersionId> versions);

  VersionCatalog(EventLoop& loop, MetaStore& store, BlobDirectory& blobs,
                 const KeyValueMap& snapshot);

  // Returns null if the model has no version.
  const ModelVersion* FindNewest(const std::string& model) const;
  const ModelVersion& GetVersion(const std::string& model, std::optional<uint64_t> number) const;
  // Returns null where GetVersion throws kNotFound.
  const ModelVersion* FindVersion(const std::string& model, std::optional<uint64_t> number) const;
  // Unlike FindVersion, it needs no manifest.
  bool HasVersion(const std::string& model, uint64_t number) const;
  // Returns the highest number that the model has ever had, or 0.
  uint64_t GetLastNumber(const std::string& model) const;
  // Returns the number of the model's next version, which is also above any that the catalog lost.
  uint64_t GetNextNumber(const std::string& model) const;
  // Returns the digests of the model's newest `max_count` versions.
  std::vector<std::string> ListNewestDigests(const std::string& model, uint64_t max_count) const;
  // Returns a value that grows with each new version of any model.
  uint64_t SumLastNumbers() const;

  // Returns false if a later call may find the manifest read. The manifest is then read next.
  bool RequestManifest(const std::string& model, uint64_t number) const;
  bool AreManifestsRead() const { return unread_versions_.empty(); }
  size_t CountUnreadManifests() const { return unread_versions_.size(); }
  // Makes the nodes report the version's blobs ahead of their inventories.
  void LocateBlobs(const ModelVersion& version);

  // Keeps the version, if it exists, readable by FindPinnedVersion after it is retired. A pin is
  // not stored: a new leader takes it again before control returns to the loop.
  [[nodiscard]] ReleaseHandle PinVersion(const std::string& model, uint64_t number);
  const ModelVersion* FindPinnedVersion(const std::string& model, uint64_t number) const;

  // Gives `version` the next number, and appends its write to `writes`, which the caller commits
  // before it returns to the loop. The model's candidate expires in the same transaction.
  const ModelVersion& AddVersion(ModelVersion version, std::optional<uint64_t> keep_versions,
                                 std::vector<MetaWrite>& writes);

  CandidateStore& GetCandidates() { return candidates_; }
  // As AddVersion, which destroys `candidate`. Throws as RollBack does if its blobs lack copies.
  const ModelVersion& PromoteCandidate(const Candidate& candidate, bool has_heard_all_workers,
                                       std::vector<MetaWrite>& writes);
  // Unlike an expiry, it also frees retained copies. Returns false, and changes nothing, unless the
  // model's candidate is that of `job_id`.
  bool DeleteCandidate(const std::string& model, const std::string& job_id);
  // Returns the version that was the candidate of `job_id`, or null if it is deleted or never was.
  const ModelVersion* FindPromotedVersion(const std::string& model,
                                          const std::string& job_id) const;

  // Stores `shards`, which are durable and hold the same factors, in place of the version's.
  void ReplaceShards(const VersionId& id, std::vector<Digest> shards);

  // Returns the size of the writes of AddVersion, except for the digits of the numbers that it
  // sets.
  static size_t GetStoredBytes(const ModelVersion& version);

  // Returns the description of the new version. Throws kConflict if `request_id` was used to roll
  // back to another version or a shard has no copy, and kUnavailable while one is short of copies.
  // A shard without a copy counts as lost only if this term `has_heard_all_workers`.
  Json RollBack(const std::string& model, uint64_t number, const std::string& request_id,
                bool has_heard_all_workers = true);

  // Retires the versions in one transaction, and returns those that were not retired already. Only
  // a number that the model has never had is an error, so a repeated request changes nothing.
  std::vector<uint64_t> DeleteVersions(const VersionRange& range);

  // Deletes the versions that the next AddVersion with `keep_versions` would retire, except the
  // newest. Since the addition may never happen, it does nothing unless that one is readable and
  // they have at least `missing_bytes`.
  void ApplyRetentionEarly(const std::string& model, uint64_t keep_versions,
                           uint64_t missing_bytes);

  // Takes or renews a lease. Leases are stored, and a new leader gives each its full duration.
  const ModelVersion& LeaseVersion(const std::string& model, std::optional<uint64_t> number,
                                   const std::string& lease_id);

  // Returns the dataset_id of each candidate, and of each version that is not retired. It returns
  // nothing until AreManifestsRead.
  std::optional<std::set<std::string>> ListDatasetIds() const;

  // It includes the retired ones. A version whose manifest is unread has no shards.
  std::vector<const ModelVersion*> ListAllVersions() const;

  Json ListModels() const;
  Json ListVersions(const std::string& model) const;
  // As ListVersions, for the newest `max_count` versions. One without a summary
  // whose manifest is unread has only its number.
  Json ListKnownVersions(const std::string& model, size_t max_count) const;
  Json DescribeManifest(const ModelVersion& version) const;

 private:
  using LeaseId = std::pair<VersionId, std::string>;

  struct Entry {
    bool IsDescribed() const { return has_summary || reference; }

    ModelVersion version;
    bool has_summary = false;  // Releases before 0.4.0 stored none.
    ReleaseHandle reference;   // Null until the manifest is read.
    ReleaseHandle pair_reference;
    ReleaseHandle replaced_shard_reference;
    // It may have been retired before a loss of writes, which included a version with its blobs.
    bool is_release_outdated = false;
    ReleaseHandle deletion_suspension;  // Set if the stored shard list is damaged.
  };

  // Returns the numbers of the versions that are not retired, in ascending order.
  std::vector<uint64_t> ListNumbers(const std::string& model) const;
  void RequireManifest(const VersionId& version) const;
  void RequireDescriptions(const std::string& model) const;
  Json FindRollback(const std::string& model, const std::string& request_id) const;
  void RequireDurableBlobs(const std::vector<Digest>& digests, const std::string& action,
                           bool has_heard_all_workers) const;
  void ReadNextManifest();
  void LoadDeletions(const Json& record);
  void LoadVersion(const Json& record);
  const ModelVersion& InsertVersion(ModelVersion version);
  void DeleteExpiredRecords();

  EventLoop& loop_;
  MetaStore& store_;
  BlobDirectory& blobs_;
  const uint64_t version_floor_;  // As in CatalogIdentity.
  std::map<std::string, std::map<uint64_t, Entry>> models_;
  std::map<std::string, uint64_t> last_numbers_;  // By model: the highest number ever given.
  std::set<VersionId> retired_versions_;          // They are deleted without a lease or pin.
  RollbackHistory deleted_rollbacks_;
  CandidateStore candidates_;
  std::multiset<VersionId> pinned_versions_;
  std::map<LeaseId, TimePoint> lease_expiries_;
  std::set<VersionId> unread_versions_;
  mutable std::set<VersionId> requested_versions_;  // Those of them that are read first.
  std::map<VersionId, Error> manifest_errors_;
  std::vector<MetaWrite> missing_summaries_;
  ReleaseHandle settling_deferral_;
  std::map<VersionId, ReleaseHandle> location_queries_;  // Until the blob directory has settled.
  CallbackScope scope_;
};

}  // namespace dsgd
