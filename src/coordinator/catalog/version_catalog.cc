#include "coordinator/catalog/version_catalog.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/digest_list.h"
#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/records/request_fields.h"
#include "coordinator/records/stored_record.h"
#include "io/model_verification.h"
#include "model/shard.h"

namespace dsgd {

namespace {

constexpr Duration kLeaseDuration = std::chrono::seconds(60);
constexpr Duration kExpiryInterval = std::chrono::seconds(1);
constexpr size_t kMaxDeletedBlobsPerTurn = 4096;
constexpr size_t kMaxLeaseCount = 100'000;
constexpr const char* kVersionSummaryPrefix = "catalog/version_summaries/";
constexpr const char* kDeletionPrefix = "catalog/deletions/";
// The blobs of deleted versions that precede a loss of writes. A node that is down may retain them.
constexpr const char* kReleasedBlobPrefix = "catalog/released_blobs/";
constexpr const char* kLeasePrefix = "catalog/leases/";

std::string GetVersionKey(const std::string& model, uint64_t number) {
  return fmt::format("{}{}/{:020}", kManifestPrefix, model, number);
}

std::string GetVersionSummaryKey(const std::string& model, uint64_t number) {
  return fmt::format("{}{}/{:020}", kVersionSummaryPrefix, model, number);
}

// Returns the versions in ascending order of each model's numbers.
// A summary is written with or after its manifest and deleted before it, so one without a manifest
// shows that the manifest was lost.
std::set<VersionId> ListStoredVersions(const KeyValueMap& snapshot) {
  std::set<VersionId> versions;
  for (const char* prefix : {kManifestPrefix, kVersionSummaryPrefix}) {
    for (auto entry = snapshot.lower_bound(prefix);
         entry != snapshot.end() && entry->first.starts_with(prefix); ++entry) {
      const std::string name = entry->first.substr(std::strlen(prefix));
      const size_t slash_index = name.find('/');
      versions.emplace(name.substr(0, slash_index),
                       ParseInteger(entry->first, name.substr(slash_index + 1)));
    }
  }
  return versions;
}

Error MakeMissingRecordError(const std::string& key) {
  return {ErrorCode::kCorruption, "cannot read the record {}: it is listed but missing", key};
}

std::string GetLeaseKey(const std::string& model, uint64_t number, const std::string& lease_id) {
  return fmt::format("{}{}/{}/{}", kLeasePrefix, model, number, lease_id);
}

MetaWrite EncodeSummary(const ModelVersion& version) {
  return {GetVersionSummaryKey(version.model, version.number), EncodeRecord(version.ToSummary())};
}

// `owner` has the `model` and the `version`, and the `job_id` of a candidate.
std::string GetReleasedBlobKey(const Json& owner) {
  return fmt::format("{}{}/{:020}{}", kReleasedBlobPrefix, owner.at("model").get<std::string>(),
                     owner.at("version").get<uint64_t>(), owner.value("job_id", ""));
}

MetaWrite EncodeReleasedBlobs(Json owner, const std::vector<Digest>& digests,
                              uint64_t version_floor) {
  const std::string key = GetReleasedBlobKey(owner);
  owner.update({{"version_floor", version_floor}, {"blobs", Json::array()}});
  for (const Digest& digest : digests) owner["blobs"].push_back(digest.ToHex());
  return {key, EncodeRecord(std::move(owner))};
}

MetaWrite EncodeManifest(const ModelVersion& version) {
  return {GetVersionKey(version.model, version.number), EncodeRecord(version.ToManifest())};
}

}  // namespace

// A model's highest manifest says which versions are retained, and FindNewest returns the highest
// one that is not deleted.
std::vector<std::string> VersionCatalog::ListRequiredKeys(const KeyValueMap& snapshot,
                                                          std::set<VersionId> versions) {
  std::set<VersionId> deleted_versions;
  LoadRecords(snapshot, kDeletionPrefix, [&](const Json& record) {
    for (const uint64_t number : record.at("retired_versions")) {
      deleted_versions.emplace(record.at("model").get<std::string>(), number);
    }
  });
  std::map<std::string, uint64_t> highest_numbers;
  std::map<std::string, uint64_t> newest_numbers;
  for (const auto& [model, number] : ListStoredVersions(snapshot)) {
    highest_numbers[model] = number;
    if (!deleted_versions.contains({model, number})) newest_numbers[model] = number;
  }
  versions.insert(highest_numbers.begin(), highest_numbers.end());
  versions.insert(newest_numbers.begin(), newest_numbers.end());
  std::vector<std::string> keys;
  keys.reserve(versions.size());
  for (const auto& [model, number] : versions) keys.push_back(GetVersionKey(model, number));
  return keys;
}

VersionCatalog::VersionCatalog(EventLoop& loop, MetaStore& store, BlobDirectory& blobs,
                               const KeyValueMap& snapshot)
    : loop_(loop),
      store_(store),
      blobs_(blobs),
      version_floor_(CatalogIdentity::Read(snapshot).version_floor),
      deleted_rollbacks_(snapshot),
      candidates_(blobs, snapshot) {
  for (const std::string& key : ListRequiredKeys(snapshot, {})) {
    if (!snapshot.contains(key)) throw MakeMissingRecordError(key);
  }
  for (const auto& [model, number] : ListStoredVersions(snapshot)) {
    last_numbers_[model] = number;
    models_[model][number].version = {.model = model, .number = number};
    LoadRecords(snapshot, GetVersionSummaryKey(model, number), [&](const Json& record) {
      models_[model][number] = {.version = ModelVersion::FromSummary(record), .has_summary = true};
    });
    if (const std::string key = GetVersionKey(model, number);
        !snapshot.contains(key) || snapshot.at(key).empty()) {
      unread_versions_.emplace(model, number);
    } else {
      LoadRecords(snapshot, key, [this](const Json& record) { LoadVersion(record); });
    }
  }
  LoadRecords(snapshot, kDeletionPrefix, [this](const Json& record) { LoadDeletions(record); });
  for (const auto& [model, number] : retired_versions_)
    models_.at(model).at(number).is_release_outdated = number <= version_floor_;
  std::vector<MetaWrite> outdated_releases;
  LoadRecords(snapshot, kReleasedBlobPrefix, [&](const Json& record) {
    // The writes that were lost since may include a version with the same blobs.
    if (record.at("version_floor") != version_floor_)
      return outdated_releases.push_back({GetReleasedBlobKey(record)});
    blobs_.ReleaseRetainedBlobs(ParseDigests(record.at("blobs").get<std::vector<std::string>>()));
  });
  CommitInBatches(store_, outdated_releases);
  LoadRecords(snapshot, kLeasePrefix, [this](const Json& record) {
    const VersionId version(record.at("model").get<std::string>(),
                            record.at("version").get<uint64_t>());
    lease_expiries_[{version, record.at("lease_id").get<std::string>()}] =
        loop_.GetTime() + kLeaseDuration;
  });
  loop_.PostAfter(kExpiryInterval, scope_.Bind([this] { DeleteExpiredRecords(); }));
  settling_deferral_ = blobs_.DeferSettling();
  ReadNextManifest();
}

const ModelVersion* VersionCatalog::FindNewest(const std::string& model) const {
  const auto versions = models_.find(model);
  if (versions == models_.end()) return nullptr;
  for (const auto& [number, entry] : versions->second | std::views::reverse) {
    if (!retired_versions_.contains({model, number})) return &entry.version;
  }
  return nullptr;
}

const ModelVersion& VersionCatalog::GetVersion(const std::string& model,
                                               std::optional<uint64_t> number) const {
  ValidateName("model", model);
  const ModelVersion* newest = FindNewest(model);
  if (newest == nullptr) {
    throw Error(ErrorCode::kNotFound, "model {} has no committed version", model);
  }
  if (const ModelVersion* version = FindVersion(model, number)) return *version;
  throw Error(ErrorCode::kNotFound,
              "model {} has no version {}; its oldest is {} and its newest {}", model, *number,
              ListNumbers(model).front(), newest->number);
}

const ModelVersion* VersionCatalog::FindVersion(const std::string& model,
                                                std::optional<uint64_t> number) const {
  if (!number) return FindNewest(model);
  return retired_versions_.contains({model, *number}) ? nullptr : FindPinnedVersion(model, *number);
}

bool VersionCatalog::HasVersion(const std::string& model, uint64_t number) const {
  return models_.contains(model) && models_.at(model).contains(number) &&
         !retired_versions_.contains({model, number});
}

uint64_t VersionCatalog::GetLastNumber(const std::string& model) const {
  const auto number = last_numbers_.find(model);
  return number == last_numbers_.end() ? 0 : number->second;
}

uint64_t VersionCatalog::GetNextNumber(const std::string& model) const {
  return std::max(GetLastNumber(model), version_floor_) + 1;
}

std::vector<std::string> VersionCatalog::ListNewestDigests(const std::string& model,
                                                           uint64_t max_count) const {
  std::vector<std::string> digests;
  for (const uint64_t number : ListNumbers(model) | std::views::reverse) {
    if (digests.size() == max_count) break;
    digests.push_back(models_.at(model).at(number).version.digest);
  }
  return digests;
}

uint64_t VersionCatalog::SumLastNumbers() const {
  uint64_t sum = 0;
  for (const auto& [model, number] : last_numbers_) sum += number;
  return sum;
}

ReleaseHandle VersionCatalog::PinVersion(const std::string& model, uint64_t number) {
  return MakeReleaseHandle(scope_.Bind(
      [this, pin = pinned_versions_.emplace(model, number)] { pinned_versions_.erase(pin); }));
}

const ModelVersion* VersionCatalog::FindPinnedVersion(const std::string& model,
                                                      uint64_t number) const {
  const auto versions = models_.find(model);
  if (versions == models_.end() || !versions->second.contains(number)) return nullptr;
  RequireManifest({model, number});
  return &versions->second.at(number).version;
}

bool VersionCatalog::RequestManifest(const std::string& model, uint64_t number) const {
  if (!unread_versions_.contains({model, number})) return true;
  requested_versions_.emplace(model, number);
  return false;
}

void VersionCatalog::LocateBlobs(const ModelVersion& version) {
  if (blobs_.IsSettled()) return;
  ReleaseHandle& query = location_queries_[{version.model, version.number}];
  if (!query) query = blobs_.AddReference(version.ListBlobs(), /*is_urgent=*/false);
}

const ModelVersion& VersionCatalog::AddVersion(ModelVersion version,
                                               std::optional<uint64_t> keep_versions,
                                               std::vector<MetaWrite>& writes) {
  const ModelVersion* newest = FindNewest(version.model);
  version.number = GetNextNumber(version.model);
  version.first_retained_number = newest != nullptr ? newest->first_retained_number : 1;
  std::vector<uint64_t> numbers = ListNumbers(version.model);
  numbers.push_back(version.number);
  if (keep_versions && numbers.size() > *keep_versions) {
    version.first_retained_number = numbers[numbers.size() - *keep_versions];
  }
  version.committed_at_ms = loop_.GetUnixMilliseconds();
  writes.push_back(EncodeManifest(version));
  writes.push_back(EncodeSummary(version));
  models_[version.model][version.number].has_summary = true;
  const ModelVersion& added = InsertVersion(std::move(version));
  candidates_.ExpireCandidate(added.model, writes);
  return added;
}

const ModelVersion& VersionCatalog::PromoteCandidate(const Candidate& candidate,
                                                     bool has_heard_all_workers,
                                                     std::vector<MetaWrite>& writes) {
  ModelVersion version = candidate.version;
  RequireDurableBlobs(version.ListBlobs(), "promote the candidate of " + version.job_id,
                      has_heard_all_workers);
  version.is_promoted = true;
  return AddVersion(std::move(version), candidate.keep_versions, writes);
}

bool VersionCatalog::DeleteCandidate(const std::string& model, const std::string& job_id) {
  const Candidate* candidate = candidates_.FindCandidate(model, job_id);
  if (candidate == nullptr) return false;
  std::vector<MetaWrite> writes;
  const std::vector<Digest> digests = candidate->version.ListBlobs();
  if (std::cmp_less_equal(candidate->version.committed_at_ms, version_floor_) ||
      blobs_.MayHaveRetainedCopies(digests)) {
    blobs_.ReleaseRetainedBlobs(digests);
    writes.push_back(EncodeReleasedBlobs({{"model", model}, {"version", 0}, {"job_id", job_id}},
                                         digests, version_floor_));
  }
  candidates_.ExpireCandidate(model, writes);
  store_.Commit(std::move(writes),
                [job_id] { spdlog::info("deleted the candidate of {}", job_id); });
  return true;
}

const ModelVersion* VersionCatalog::FindPromotedVersion(const std::string& model,
                                                        const std::string& job_id) const {
  for (const uint64_t number : ListNumbers(model)) {
    const ModelVersion& version = models_.at(model).at(number).version;
    if (version.is_promoted && version.job_id == job_id) return &version;
  }
  return nullptr;
}

void VersionCatalog::ReplaceShards(const VersionId& id, std::vector<Digest> shards) {
  ModelVersion version = *FindPinnedVersion(id.first, id.second);
  version.imported_shard_digest = ComputeModelDigest(shards).ToHex();
  std::set<Digest> replaced_shards(version.shards.begin(), version.shards.end());
  replaced_shards.insert(version.replaced_shards.begin(), version.replaced_shards.end());
  for (const Digest& shard : shards) replaced_shards.erase(shard);
  version.replaced_shards.assign(replaced_shards.begin(), replaced_shards.end());
  version.shards = std::move(shards);
  store_.Commit({EncodeManifest(version), EncodeSummary(version)},
                [id] { spdlog::info("restored model {} version {}", id.first, id.second); });
  InsertVersion(std::move(version));
}

size_t VersionCatalog::GetStoredBytes(const ModelVersion& version) {
  return EncodeManifest(version).value.value().size() + EncodeSummary(version).value.value().size();
}

Json VersionCatalog::RollBack(const std::string& model, uint64_t number,
                              const std::string& request_id, bool has_heard_all_workers) {
  ValidateRequestId(request_id);
  RequireDescriptions(model);
  if (Json reply = FindRollback(model, request_id); !reply.is_null()) {
    if (reply.at("rolled_back_to") == number) return reply;
    throw Error(ErrorCode::kConflict, "request_id {:?} was used to roll back to version {}",
                request_id, reply.at("rolled_back_to").dump());
  }
  ModelVersion copy = GetVersion(model, number);
  LocateBlobs(copy);
  RequireDurableBlobs(copy.shards, fmt::format("roll back to {}@{}", model, number),
                      has_heard_all_workers);
  copy.is_promoted = false;
  copy.replaced_shards.clear();
  copy.rolled_back_to = number;
  copy.request_id = request_id;
  std::vector<MetaWrite> writes;
  const ModelVersion& added = AddVersion(std::move(copy), std::nullopt, writes);
  store_.Commit(std::move(writes), [model, number, new_number = added.number] {
    spdlog::info("model {} version {} is a rollback to version {}", model, new_number, number);
  });
  return added.Describe();
}

// Returns null if the request is new.
Json VersionCatalog::FindRollback(const std::string& model, const std::string& request_id) const {
  if (request_id.empty()) return nullptr;
  if (const auto versions = models_.find(model); versions != models_.end()) {
    for (const auto& [number, entry] : versions->second) {
      if (entry.version.request_id == request_id) return entry.version.Describe();
    }
  }
  return deleted_rollbacks_.FindReply(model, request_id);
}

void VersionCatalog::RequireDurableBlobs(const std::vector<Digest>& digests,
                                         const std::string& action,
                                         bool has_heard_all_workers) const {
  if (blobs_.AreStored(digests)) return;
  if (blobs_.IsSettled() && !blobs_.AreReadable(digests)) {
    throw Error(has_heard_all_workers ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                "cannot {}: one of its shards has no copy on {}", action,
                has_heard_all_workers
                    ? "a running node"
                    : "the nodes that the leader has heard; start or remove the missing workers");
  }
  throw Error(ErrorCode::kUnavailable, "cannot {} while its shards are short of copies", action);
}

// The record lists the versions that retention has retired too, since the manifest that retired
// them may be deleted before theirs.
std::vector<uint64_t> VersionCatalog::DeleteVersions(const VersionRange& range) {
  const std::string& model = range.model;
  ValidateName("model", model);
  if (range.last_number > GetLastNumber(model)) {
    throw Error(ErrorCode::kNotFound, "model {} has no version {}", model, range.last_number);
  }
  std::vector<uint64_t> remaining_numbers = ListNumbers(model);
  std::erase_if(remaining_numbers, [&](uint64_t number) { return range.Contains(model, number); });
  if (!remaining_numbers.empty()) RequireManifest({model, remaining_numbers.back()});
  std::vector<uint64_t> deleted_numbers;
  std::vector<uint64_t> retired_numbers;
  for (const auto& [number, entry] : models_[model]) {
    if (range.Contains(model, number) && retired_versions_.emplace(model, number).second) {
      deleted_numbers.push_back(number);
    }
    if (retired_versions_.contains({model, number})) retired_numbers.push_back(number);
  }
  if (deleted_numbers.empty()) return {};
  const Json record = {{"model", model},
                       {"last_version", GetLastNumber(model)},
                       {"retired_versions", retired_numbers}};
  store_.Commit({{kDeletionPrefix + model, EncodeRecord(record)}}, [model, deleted_numbers] {
    spdlog::info("deleted model {} versions {}", model, fmt::join(deleted_numbers, ", "));
  });
  return deleted_numbers;
}

void VersionCatalog::ApplyRetentionEarly(const std::string& model, uint64_t keep_versions,
                                         uint64_t missing_bytes) {
  const std::vector<uint64_t> numbers = ListNumbers(model);
  const uint64_t kept_count = std::max<uint64_t>(keep_versions - 1, 1);
  if (numbers.size() <= kept_count || !blobs_.AreReadable(FindNewest(model)->shards)) return;
  uint64_t freed_bytes = 0;
  for (const uint64_t number : std::span(numbers).first(numbers.size() - kept_count)) {
    for (const Digest& blob : models_.at(model).at(number).version.ListBlobs())
      freed_bytes += blobs_.GetBlobSize(blob);
  }
  if (freed_bytes < missing_bytes) return;
  spdlog::warn("the next version of model {} lacks disk space, so keep_versions {} applies first",
               model, keep_versions);
  DeleteVersions({.model = model, .last_number = numbers[numbers.size() - kept_count - 1]});
}

const ModelVersion& VersionCatalog::LeaseVersion(const std::string& model,
                                                 std::optional<uint64_t> number,
                                                 const std::string& lease_id) {
  ValidateName("lease_id", lease_id);
  const bool is_renewal = number && lease_expiries_.contains({{model, *number}, lease_id});
  const ModelVersion& version =
      is_renewal ? *FindPinnedVersion(model, *number) : GetVersion(model, number);
  if (!is_renewal) {
    if (lease_expiries_.size() >= kMaxLeaseCount) {
      throw Error(ErrorCode::kUnavailable, "{} read leases are open", kMaxLeaseCount);
    }
    store_.Commit(
        {{GetLeaseKey(model, version.number, lease_id),
          EncodeRecord({{"model", model}, {"version", version.number}, {"lease_id", lease_id}})}},
        [] {});
  }
  lease_expiries_[{{model, version.number}, lease_id}] = loop_.GetTime() + kLeaseDuration;
  return version;
}

std::optional<std::set<std::string>> VersionCatalog::ListDatasetIds() const {
  if (!AreManifestsRead()) return std::nullopt;
  std::set<std::string> ids = candidates_.ListDatasetIds();
  for (const auto& [model, versions] : models_) {
    for (const uint64_t number : ListNumbers(model))
      ids.insert(versions.at(number).version.dataset_id);
  }
  return ids;
}

std::vector<const ModelVersion*> VersionCatalog::ListAllVersions() const {
  std::vector<const ModelVersion*> versions;
  for (const auto& [model, entries] : models_) {
    for (const auto& [number, entry] : entries) versions.push_back(&entry.version);
  }
  return versions;
}

Json VersionCatalog::ListModels() const {
  Json models = Json::array();
  for (const auto& [name, versions] : models_) {
    const ModelVersion* newest = FindNewest(name);
    if (newest == nullptr) continue;
    models.push_back(newest->Describe());
    models.back()["name"] = name;
  }
  return models;
}

Json VersionCatalog::ListVersions(const std::string& model) const {
  GetVersion(model, std::nullopt);  // Throws if the model has no version.
  RequireDescriptions(model);
  return ListKnownVersions(model, SIZE_MAX);
}

Json VersionCatalog::ListKnownVersions(const std::string& model, size_t max_count) const {
  Json::array_t versions;
  for (const auto& [number, entry] : models_.at(model) | std::views::reverse) {
    if (versions.size() == max_count) break;
    if (retired_versions_.contains({model, number})) continue;
    versions.push_back(entry.IsDescribed() ? entry.version.Describe() : Json{{"version", number}});
  }
  std::ranges::reverse(versions);
  return versions;
}

Json VersionCatalog::DescribeManifest(const ModelVersion& version) const {
  Json shards = Json::array();
  for (const Digest& shard : version.shards) {
    Json holders = Json::array();
    for (const NodeRecord* node : blobs_.ListHolders(shard)) {
      holders.push_back(node->identity.http_address);
    }
    shards.push_back({{"digest", shard.ToHex()}, {"holders", std::move(holders)}});
  }
  return {{"model", version.model},
          {"version", version.number},
          {"digest", version.digest},
          {"shard_list_digest", version.imported_shard_digest.value_or(version.digest)},
          {"metadata", AddChecksum(ParseJsonText(version.metadata_text))},
          {"shards", std::move(shards)}};
}

std::vector<uint64_t> VersionCatalog::ListNumbers(const std::string& model) const {
  std::vector<uint64_t> numbers;
  if (!models_.contains(model)) return numbers;
  for (const auto& [number, entry] : models_.at(model)) {
    if (!retired_versions_.contains({model, number})) numbers.push_back(number);
  }
  return numbers;
}

void VersionCatalog::RequireManifest(const VersionId& version) const {
  if (manifest_errors_.contains(version)) throw Error(manifest_errors_.at(version));
  if (RequestManifest(version.first, version.second)) return;
  throw Error(ErrorCode::kUnavailable, "the new leader is still reading the versions of model {}",
              version.first);
}

void VersionCatalog::RequireDescriptions(const std::string& model) const {
  if (!models_.contains(model)) return;
  for (const auto& [number, entry] : models_.at(model)) {
    if (!entry.IsDescribed()) RequireManifest({model, number});
  }
}

void VersionCatalog::ReadNextManifest() {
  if (unread_versions_.empty()) return settling_deferral_.reset();
  const VersionId version =
      *(requested_versions_.empty() ? unread_versions_ : requested_versions_).rbegin();
  const auto load_manifest = [this, version](const KeyValueMap& values) {
    unread_versions_.erase(version);
    requested_versions_.erase(version);
    try {
      if (values.empty())
        throw MakeMissingRecordError(GetVersionKey(version.first, version.second));
      LoadRecords(values, "", [this](const Json& record) { LoadVersion(record); });
    } catch (const Error& error) {
      spdlog::error("{}; no unreferenced blob is deleted while it exists", error.what());
      manifest_errors_.emplace(version, error);
      models_.at(version.first).at(version.second).deletion_suspension = blobs_.SuspendDeletion();
    }
    ReadNextManifest();
  };
  store_.ReadPrefix(GetVersionKey(version.first, version.second), scope_.Bind(load_manifest));
}

void VersionCatalog::LoadDeletions(const Json& record) {
  const std::string model = record.at("model");
  last_numbers_[model] = std::max(last_numbers_[model], record.at("last_version").get<uint64_t>());
  for (const uint64_t number : record.at("retired_versions")) {
    if (models_[model].contains(number)) retired_versions_.emplace(model, number);
  }
}

// A damaged shard list leaves intact shards unreferenced, and they cannot be told from garbage.
void VersionCatalog::LoadVersion(const Json& record) {
  ModelVersion loaded = ModelVersion::FromManifest(record);
  const bool has_current_summary =
      !models_[loaded.model][loaded.number].version.options_text.empty();
  const ModelVersion& version = InsertVersion(std::move(loaded));
  if (!has_current_summary) missing_summaries_.push_back(EncodeSummary(version));
  if (ComputeModelDigest(version.shards).ToHex() ==
      version.imported_shard_digest.value_or(version.digest)) {
    return;
  }
  spdlog::error(
      "the shard list of model {} version {} does not match its digest; no unreferenced blob is "
      "deleted while that version exists",
      version.model, version.number);
  models_.at(version.model).at(version.number).deletion_suspension = blobs_.SuspendDeletion();
}

const ModelVersion& VersionCatalog::InsertVersion(ModelVersion version) {
  auto& versions = models_[version.model];
  for (const auto& [number, entry] : versions) {
    if (number >= version.first_retained_number) break;
    retired_versions_.emplace(version.model, number);
  }
  last_numbers_[version.model] = std::max(last_numbers_[version.model], version.number);
  Entry& entry = versions[version.number];
  entry.reference = blobs_.AddVersionReference(version.shards, version.committed_at_ms);
  // The publication that has restored a version may lack its pairs. They count again if a disk
  // returns with them, and block no drain until then.
  entry.pair_reference =
      blobs_.AddVersionReference(version.known_items.ListBlobs(), version.committed_at_ms,
                                 /*is_optional=*/version.imported_shard_digest.has_value());
  entry.replaced_shard_reference = blobs_.AddVersionReference(
      version.replaced_shards, /*committed_at_ms=*/0, /*is_optional=*/true);
  version.options_text = version.ReadOptions().dump();
  entry.version = std::move(version);
  return entry.version;
}

// The directory deletes a released blob only after the transactions queued here have committed.
void VersionCatalog::DeleteExpiredRecords() {
  CommitInBatches(store_, std::exchange(missing_summaries_, {}));  // Before any is deleted.
  std::vector<MetaWrite> writes;
  std::erase_if(lease_expiries_, [&](const auto& lease) {
    const auto& [version, lease_id] = lease.first;
    if (lease.second > loop_.GetTime()) return false;
    writes.push_back({GetLeaseKey(version.first, version.second, lease_id)});
    return true;
  });
  if (blobs_.IsSettled()) location_queries_.clear();
  size_t deleted_blob_count = 0;
  std::erase_if(retired_versions_, [&](const VersionId& version) {
    if (pinned_versions_.contains(version) || unread_versions_.contains(version) ||
        deleted_blob_count >= kMaxDeletedBlobsPerTurn)
      return false;
    const auto lease = lease_expiries_.lower_bound({version, ""});
    if (lease != lease_expiries_.end() && lease->first.first == version) return false;
    const ModelVersion& deleted = models_.at(version.first).at(version.second).version;
    if (!deleted.request_id.empty()) {
      deleted_rollbacks_.AddRequest(deleted.model, deleted.request_id, deleted.Describe(), writes);
    }
    writes.push_back({GetVersionSummaryKey(version.first, version.second)});
    writes.push_back({GetVersionKey(version.first, version.second)});
    std::vector<Digest> digests = deleted.ListBlobs();
    std::ranges::copy(deleted.replaced_shards, std::back_inserter(digests));
    deleted_blob_count += digests.size();
    const bool is_release_outdated =
        models_.at(version.first).at(version.second).is_release_outdated;
    // Without a record, the next leader would take a retained copy for that of a lost version.
    if ((version.second <= version_floor_ || blobs_.MayHaveRetainedCopies(digests)) &&
        !is_release_outdated) {
      blobs_.ReleaseRetainedBlobs(digests);
      writes.push_back(EncodeReleasedBlobs({{"model", version.first}, {"version", version.second}},
                                           digests, version_floor_));
    }
    manifest_errors_.erase(version);
    models_.at(version.first).erase(version.second);
    if (is_release_outdated) blobs_.KeepRetainedBlobs(digests);
    return true;
  });
  CommitInBatches(store_, writes);
  const auto repeat_deletion = scope_.Bind([this] { DeleteExpiredRecords(); });
  if (deleted_blob_count >= kMaxDeletedBlobsPerTurn) return store_.Commit({}, repeat_deletion);
  loop_.PostAfter(kExpiryInterval, repeat_deletion);
}

}  // namespace dsgd
