#include "node/catalog_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "blob/blob_names.h"
#include "coordinator/catalog/catalog_identity.h"
#include "net/credentials.h"

namespace dsgd {
namespace {

using proto::link::CatalogState;

constexpr const char* kCatalogFileName = "catalog";
constexpr const char* kDirectoryIdKey = "directory_id";
constexpr const char* kRetainedBlobsFileName = "retained_blobs";
constexpr const char* kAdoptedBlobsFileName = "adopted_blobs";
// A volume may be mounted or replaced while the node runs.
constexpr Duration kCatalogFileCheckInterval = std::chrono::seconds(1);

std::string AppendChecksumLine(const std::string& line) {
  return fmt::format("{}\n{}\n", line, Digest::Compute(line).ToHex());
}

void OverwriteFile(Disk& disk, const std::string& name, const std::string& text) {
  disk.WriteFile(name, Buffer::CopyFrom(text));
  disk.SyncFile(name);
}

void WriteChecksummedFile(Disk& disk, const std::string& name, const Json& value) {
  const std::string temporary_name = name + ".new";
  OverwriteFile(disk, temporary_name, AppendChecksumLine(value.dump()));
  disk.RenameFile(temporary_name, name);
  disk.SyncDirectory();
}

// Returns nothing for a missing file, and null for a damaged one.
std::optional<Json> ReadChecksummedFile(Disk& disk, const std::string& name) {
  try {
    const std::string text(disk.ReadFile(name).AsText());
    const std::string line = text.substr(0, text.find('\n'));
    return std::make_optional(text == AppendChecksumLine(line) ? ParseJsonText(line) : Json());
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kNotFound) throw;
    return std::nullopt;
  }
}

Json EncodeCatalogState(const CatalogState& state) {
  return {{"catalog_id", state.id()},
          {"rollback_time_ms", state.rollback_time_ms()},
          {"counters", std::vector(state.counters().begin(), state.counters().end())}};
}

CatalogState DecodeCatalogState(const Json& record) {
  CatalogState state;
  state.set_id(record.at("catalog_id").get<std::string>());
  state.set_rollback_time_ms(record.at("rollback_time_ms"));
  for (const uint64_t counter : record.at("counters")) state.add_counters(counter);
  return state;
}

// Replies may arrive out of order, also from a deposed leader.
void AdvanceCatalogState(CatalogState& state, const CatalogState& other) {
  if (other.rollback_time_ms() > state.rollback_time_ms()) state = other;
  if (other.rollback_time_ms() < state.rollback_time_ms()) return;
  for (int index = 0; index < other.counters_size(); ++index) {
    if (index == state.counters_size()) state.add_counters(0);
    state.set_counters(index, std::max(state.counters(index), other.counters(index)));
  }
}

bool IsAheadOf(const CatalogState& state, const CatalogState& other) {
  CatalogState advanced = other;
  AdvanceCatalogState(advanced, state);
  return EncodeCatalogState(advanced) != EncodeCatalogState(other);
}

bool IsUnused(const CatalogState& state) {
  return state.rollback_time_ms() == 0 && std::ranges::all_of(state.counters(), std::logical_not());
}

std::string GenerateDirectoryId() { return GenerateToken().substr(0, 16); }

std::string FormatBlobOwner(const std::string& directory_id, const CatalogState& state) {
  return fmt::format("{}-{}", directory_id, state.rollback_time_ms());
}

std::set<std::string> ListBlobDigests(Disk& blob_disk) {
  std::set<std::string> digests;
  for (const auto& [digest, size] : GetBlobSizes(blob_disk.ListFiles()))
    digests.insert(digest.ToHex());
  return digests;
}

bool HasOwnerMarkers(Disk& blob_disk) {
  return std::ranges::any_of(blob_disk.ListFiles(), [](const FileEntry& file) {
    return ParseOwnerMarkerName(file.name).has_value();
  });
}

// Returns those of `digests` and of the disk's blobs that lack the marker of `owner`.
std::set<Digest> ListUnmarkedBlobs(Disk& blob_disk, const std::string& owner,
                                   std::set<Digest> digests) {
  const std::vector<FileEntry> files = blob_disk.ListFiles();
  for (const auto& [digest, size] : GetBlobSizes(files)) digests.insert(digest);
  std::erase_if(digests, [&](const Digest& digest) {
    return std::ranges::binary_search(files, GetOwnerMarkerName(digest, owner), {},
                                      &FileEntry::name);
  });
  return digests;
}

void WriteOwnerMarkers(Disk& blob_disk, const std::string& owner, const std::set<Digest>& digests) {
  for (const Digest& digest : digests) blob_disk.WriteFile(GetOwnerMarkerName(digest, owner), {});
  if (!digests.empty()) blob_disk.SyncDirectory();
}

// A damaged list includes every blob.
std::set<std::string> ReadDigestList(Disk& disk, const std::string& name, Disk& blob_disk) {
  const Json digests = ReadChecksummedFile(disk, name).value_or(Json::array());
  return digests.is_null() ? ListBlobDigests(blob_disk) : digests.get<std::set<std::string>>();
}

}  // namespace

// Makes the files hold `state`, on a thread of the executor.
struct CatalogFile::Update {
  void Run(Disk& disk, Disk& blob_disk) {
    const Json record = ReadChecksummedFile(disk, kCatalogFileName).value_or(Json());
    const CatalogState found = record.is_null() ? stored_state : DecodeCatalogState(record);
    needs_reload =
        found.id() == state.id() ? IsAheadOf(found, state) : found.id() != stored_state.id();
    const std::string found_directory_id =
        record.is_null() ? "" : record.value(kDirectoryIdKey, "");
    needs_reload |=
        record.is_null()
            ? !has_file && found.id().empty() && !ListBlobDigests(blob_disk).empty()
            : found_directory_id != directory_id && found_directory_id != stored_directory_id;
    if (needs_reload) return;
    const std::string owner = FormatBlobOwner(directory_id, state);
    std::set<Digest> unmarked_digests;
    if (!found_digests.empty() || FormatBlobOwner(found_directory_id, found) != owner) {
      unmarked_digests = ListUnmarkedBlobs(blob_disk, owner, found_digests);
    }
    // The first file adopts the blobs of an earlier release, which have no markers.
    const bool is_adoption = !has_file && state.rollback_time_ms() == 0 && found_digests.empty();
    if (!unmarked_digests.empty() && !is_adoption) {
      retained_digests = ReadDigestList(disk, kRetainedBlobsFileName, blob_disk);
      for (const Digest& digest : unmarked_digests) retained_digests.insert(digest.ToHex());
    }
    if (!unstored_digests.empty()) {
      retained_digests.merge(ReadDigestList(disk, kRetainedBlobsFileName, blob_disk));
      retained_digests.insert(unstored_digests.begin(), unstored_digests.end());
    }
    checked_digests = found_digests;
    Json new_record = EncodeCatalogState(state);
    const bool has_state_changed = EncodeCatalogState(stored_state) != new_record;
    new_record[kDirectoryIdKey] = directory_id;
    try {
      // The list is written first: a blob that is marked and not listed may be deleted.
      if (is_adoption && !unmarked_digests.empty()) {
        WriteChecksummedFile(disk, kAdoptedBlobsFileName, ListBlobDigests(blob_disk));
      }
      if (!retained_digests.empty()) {
        WriteChecksummedFile(disk, kRetainedBlobsFileName, retained_digests);
      }
      WriteOwnerMarkers(blob_disk, owner, unmarked_digests);
      // After a failed update, the file may have the new content without being durable.
      if (record != new_record || has_state_changed) {
        WriteChecksummedFile(disk, kCatalogFileName, new_record);
      }
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kResourceExhausted || retained_digests.empty()) throw;
      // These writes need no free space. An empty list or a torn state retains every blob.
      OverwriteFile(disk, kRetainedBlobsFileName, "");
      disk.SyncDirectory();
      WriteOwnerMarkers(blob_disk, owner, unmarked_digests);
      OverwriteFile(disk, kCatalogFileName, AppendChecksumLine(new_record.dump()));
    }
  }

  CatalogState state;
  CatalogState stored_state;
  bool has_file = false;
  std::set<Digest> found_digests;
  std::string directory_id;
  std::string stored_directory_id;
  std::set<std::string> unstored_digests;
  bool needs_reload = false;  // The directory has been replaced.
  std::set<std::string> retained_digests;
  std::set<Digest> checked_digests;
};

CatalogFile::CatalogFile(EventLoop& loop, Executor& executor, Disk& disk, Disk& blob_disk,
                         std::string directory, std::string cluster_id)
    : loop_(loop),
      executor_(executor),
      disk_(disk),
      blob_disk_(blob_disk),
      directory_(std::move(directory)),
      cluster_id_(std::move(cluster_id)) {
  LoadFiles();
  RunTick();
}

bool CatalogFile::AcceptLeader(const CatalogState& leader_state, std::function<void()> on_stored) {
  if (leader_state.id() != state_.id()) {
    if (!accepts_any_catalog_) {
      LogErrorOnce(
          DescribeCatalogMismatch(directory_, state_.id(), "catalog " + leader_state.id()));
      return false;
    }
    state_ = leader_state;
    directory_id_ = GenerateDirectoryId();
  }
  // The node's next hello tells this leader that its catalog has lost writes.
  if (!has_accepted_leader_ && IsAheadOf(state_, leader_state)) return false;
  // No blob has been written for an unused catalog, which a restore may replace with another.
  accepts_any_catalog_ &= IsUnused(leader_state) && IsUnused(state_);
  has_accepted_leader_ = true;
  const bool is_id_stored = stored_state_.id() == state_.id();
  if (!is_id_stored) on_stored_ = std::move(on_stored);
  const std::string previous_state = state_.SerializeAsString();
  AdvanceCatalogState(state_, leader_state);
  if (!is_id_stored || state_.SerializeAsString() != previous_state) StartUpdate();
  return is_id_stored;
}

bool CatalogFile::MayDeleteBlob(const Digest& digest, bool is_released) const {
  return has_accepted_leader_ && stored_state_.id() == state_.id() &&
         stored_state_.rollback_time_ms() == state_.rollback_time_ms() &&
         (is_released || !retained_digests_.contains(digest.ToHex()));
}

void CatalogFile::RetainBlob(const Digest& digest) {
  if (!retained_digests_.insert(digest.ToHex()).second) return;
  unstored_digests_.insert(digest.ToHex());
  StartUpdate();
}

bool CatalogFile::IsAdoptedBlob(const Digest& digest) const {
  return adopted_digests_.contains(digest.ToHex());
}

bool CatalogFile::AcceptFoundBlobs(const std::set<Digest>& digests) {
  const bool are_checked = std::ranges::includes(std::exchange(checked_digests_, {}), digests);
  found_digests_ = are_checked ? std::set<Digest>() : digests;
  return are_checked;
}

std::string CatalogFile::GetBlobOwner() const { return FormatBlobOwner(directory_id_, state_); }

// Blobs without a file or markers are of a release before 0.5.0; beside markers, a missing file is
// a damaged one. A directory without blobs has nothing to lose, and one with a damaged file retains
// all of its blobs, so both accept any catalog.
void CatalogFile::LoadFiles() {
  const std::set<std::string> digests = ListBlobDigests(blob_disk_);
  std::optional<Json> record = ReadChecksummedFile(disk_, kCatalogFileName);
  if (!record && HasOwnerMarkers(blob_disk_)) record.emplace();
  state_ = record && !record->is_null() ? DecodeCatalogState(*record) : CatalogState();
  if (!record && !digests.empty()) state_.set_id(GetLegacyCatalogId(cluster_id_));
  stored_state_ = state_;
  retained_digests_ = ReadDigestList(disk_, kRetainedBlobsFileName, blob_disk_);
  adopted_digests_ = record ? ReadDigestList(disk_, kAdoptedBlobsFileName, blob_disk_) : digests;
  directory_id_ =
      record && !record->is_null() ? record->value(kDirectoryIdKey, "") : GenerateDirectoryId();
  stored_directory_id_ = directory_id_;
  has_file_ = record.has_value();
  found_digests_ = has_file_
                       ? ListUnmarkedBlobs(blob_disk_, FormatBlobOwner(directory_id_, state_), {})
                       : std::set<Digest>();
  for (const Digest& digest : found_digests_) retained_digests_.insert(digest.ToHex());
  checked_digests_.clear();
  // Without a rollback, blobs are retained only because their origin is unknown.
  const bool is_origin_unknown =
      state_.rollback_time_ms() == 0 && std::ranges::includes(retained_digests_, digests);
  accepts_any_catalog_ = digests.empty() || is_origin_unknown || state_.id().empty();
  has_accepted_leader_ = false;
}

void CatalogFile::RunTick() {
  StartUpdate();
  loop_.PostAfter(kCatalogFileCheckInterval, scope_.Bind([this] { RunTick(); }));
}

void CatalogFile::StartUpdate() {
  if (!has_accepted_leader_ || std::exchange(is_updating_, true)) return;
  const auto update = std::make_shared<Update>(
      Update{state_, stored_state_, has_file_, std::exchange(found_digests_, {}), directory_id_,
             stored_directory_id_, std::exchange(unstored_digests_, {})});
  RunInBackground(
      executor_, loop_,
      [update, &disk = disk_, &blob_disk = blob_disk_] { update->Run(disk, blob_disk); },
      scope_.Bind([this, update](const std::optional<Error>& error) {
        is_updating_ = false;
        retained_digests_.insert(update->retained_digests.begin(), update->retained_digests.end());
        if (!update->checked_digests.empty()) checked_digests_ = update->checked_digests;
        if (!error) return FinishUpdate(*update);
        unstored_digests_.merge(update->unstored_digests);
        LogErrorOnce(fmt::format("cannot store the state of the catalog: {}", error->what()));
      }));
}

void CatalogFile::FinishUpdate(Update& update) {
  if (update.needs_reload) return LoadFiles();
  if (!update.retained_digests.empty() && update.unstored_digests.empty()) {
    spdlog::warn(
        "{} blobs may belong to versions that the catalog has lost, and are kept unless it "
        "deletes them. To free their space, stop all nodes and delete {}/{} on each",
        update.retained_digests.size(), directory_, kRetainedBlobsFileName);
  }
  has_file_ = true;
  stored_state_ = std::move(update.state);
  stored_directory_id_ = update.directory_id;
  if (on_stored_) std::exchange(on_stored_, {})();
  if (stored_state_.SerializeAsString() != state_.SerializeAsString() || !unstored_digests_.empty())
    StartUpdate();
}

void CatalogFile::LogErrorOnce(const std::string& message) {
  if (std::exchange(last_error_, message) != message) spdlog::error("{}", message);
}

}  // namespace dsgd
