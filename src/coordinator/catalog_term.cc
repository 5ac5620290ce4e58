#include "coordinator/catalog_term.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/timestamp.h"
#include "coordinator/jobs/required_manifests.h"
#include "coordinator/records/stored_record.h"
#include "meta/chunk_checksum.h"

namespace dsgd {
namespace {

// Exists while the records are partly those of a backup.
constexpr const char* kUnfinishedRestoreKey = "restores/unfinished";
constexpr const char* kRestoreRequestPrefix = "restores/requests/";
constexpr const char* kNodePrefix = "catalog/nodes/";

// The others describe the store itself.
bool IsBackedUp(const std::string& key) {
  return !key.starts_with("membership/") && !key.starts_with("restores/") &&
         key != kRollbackPendingKey;
}

bool IsDamaged(const KeyValueMap::value_type& record) {
  return record.second.starts_with(kChunkMagic);
}

// Returns the highest number of a version, job or transfer in the readable records. After an
// earlier loss of writes, it may be ahead of the clock.
uint64_t FindHighestNumber(const KeyValueMap& records) {
  uint64_t highest_number = 0;
  for (const auto& [key, value] : records) {
    if (!key.starts_with("catalog/") || key.starts_with(kManifestPrefix)) continue;
    const Json record = Json::parse(value, nullptr, /*allow_exceptions=*/false);
    for (const char* field : {"version", "last_version", "sequence"}) {
      if (record.contains(field) && record[field].is_number_unsigned())
        highest_number = std::max(highest_number, record[field].get<uint64_t>());
    }
  }
  return highest_number;
}

bool HasJobsOrVersions(const KeyValueMap& records) {
  const auto manifest = records.lower_bound(kManifestPrefix);
  return records.contains("catalog/job_sequence") ||
         (manifest != records.end() && manifest->first.starts_with(kManifestPrefix));
}

// A restore also replaces a damaged record.
CatalogIdentity ReadIdentityIfIntact(const KeyValueMap& records) {
  try {
    return CatalogIdentity::Read(records);
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

CatalogTerm::CatalogTerm(EventLoop& loop, MetaStore& store, KeyValueMap snapshot,
                         CatalogStart start, CatalogTermCallbacks callbacks)
    : loop_(loop), store_(store), start_(std::move(start)), callbacks_(std::move(callbacks)) {
  try {
    if (snapshot.contains(kUnfinishedRestoreKey)) {
      throw Error(ErrorCode::kUnavailable,
                  "a restore of the catalog is unfinished; unless it still runs, repeat `dsgd "
                  "cluster restore`");
    }
    if (!HasCatalog(snapshot)) {
      empty_snapshot_ = std::move(snapshot);
      throw Error(
          ErrorCode::kConflict,
          "the meta nodes have no catalog. For a new cluster, run `dsgd cluster create`. "
          "Otherwise restart them with their data directories, or run `dsgd cluster restore FILE`");
    }
    Open(std::move(snapshot));
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    Close(error);
  }
}

void CatalogTerm::Create(const Coordinator::Reply& reply) {
  const bool is_new = empty_snapshot_.has_value();
  if (!is_new && closing_reason_) return ReplyWhenCommitted(reply, *closing_reason_);
  try {
    if (is_new) Open(*empty_snapshot_);
  } catch (const Error& error) {
    return ReplyWhenCommitted(reply, error);
  }
  if (is_new) spdlog::info("creating the catalog");
  ReplyWhenCommitted(reply, Json{{"created", is_new}});
}

void CatalogTerm::BackUp(const std::shared_ptr<CatalogBackup>& backup,
                         const Coordinator::Reply& reply) {
  if (closing_reason_) return ReplyWhenCommitted(reply, *closing_reason_);
  store_.ReadPrefix("", scope_.Bind([this, backup, reply](KeyValueMap records) {
    // The catalog works without a ledger or an archived status.
    std::erase_if(records, [](const auto& entry) {
      return !IsBackedUp(entry.first) ||
             (entry.first.starts_with(kArchivePrefix) && IsDamaged(entry));
    });
    if (const auto damaged = std::ranges::find_if(records, IsDamaged); damaged != records.end()) {
      return reply(Error(ErrorCode::kCorruption,
                         "the record {} is damaged, so no backup was made; restore an earlier one",
                         damaged->first));
    }
    *backup = {loop_.GetUnixMilliseconds(), std::move(records)};
    reply(Json());
  }));
}

void CatalogTerm::Restore(const std::shared_ptr<const CatalogBackup>& backup,
                          const std::string& request_id, const Coordinator::Reply& reply) {
  if (is_restoring_) return reply(*closing_reason_);
  const std::string catalog_id = CatalogIdentity::Read(backup->records).id;
  const std::string request_key = kRestoreRequestPrefix + request_id;
  const Json result = {{"catalog_id", catalog_id},
                       {"created_at", FormatTimestamp(backup->created_at_ms)}};
  const auto write_backup = [=, this](const KeyValueMap& stored_records) {
    ReplaceRecords(*backup, stored_records);
    store_.Commit({{kUnfinishedRestoreKey}, {request_key, EncodeRecord(result)}},
                  scope_.Bind([this, reply, result] {
                    spdlog::warn("restored the backup {}", result.dump());
                    reply(result);
                    store_.Resign();
                  }));
  };
  store_.ReadPrefix("", scope_.Bind([=, this](const KeyValueMap& stored_records) {
    if (!request_id.empty() && stored_records.contains(request_key)) return reply(result);
    const std::string stored_id = ReadIdentityIfIntact(stored_records).id;
    if (!stored_id.empty() && stored_id != catalog_id && HasJobsOrVersions(stored_records) &&
        !stored_records.contains(kUnfinishedRestoreKey)) {
      return reply(Error(
          ErrorCode::kConflict,
          "the backup is of catalog {}, but this cluster has jobs or models in catalog {}; nothing "
          "was changed. To discard them, restart the meta nodes, and any worker of that catalog, "
          "with "
          "empty data directories",
          catalog_id, stored_id));
    }
    scope_.CancelAll();  // Neither another restore nor the coordinator may start now.
    is_restoring_ = true;
    empty_snapshot_.reset();
    Close(Error(ErrorCode::kUnavailable, "the catalog is being restored"));
    store_.Commit({{kUnfinishedRestoreKey, EncodeRecord(result)}}, [] {});
    // This read includes the coordinator's last transactions.
    store_.ReadPrefix("", scope_.Bind(write_backup));
  }));
}

void CatalogTerm::Open(KeyValueMap snapshot) {
  start_.store_term = store_.GetTerm();
  start_.time_ms = loop_.GetUnixMilliseconds();
  std::vector<MetaWrite> writes = UpdateCatalogIdentity(snapshot, start_);
  empty_snapshot_.reset();
  closing_reason_.reset();
  callbacks_.close(Error(ErrorCode::kUnavailable, "the leader is opening the catalog"));
  auto read_manifests = [this, snapshot = std::move(snapshot)]() mutable {
    ReadRequiredManifests(
        store_, std::move(snapshot), scope_.Bind([this](const KeyValueMap& records) {
          callbacks_.open(
              coordinator_store_.emplace(store_, CatalogIdentity::Read(records).term_offset),
              records);
        }));
  };
  if (writes.empty()) return read_manifests();
  store_.Commit(std::move(writes), scope_.Bind(std::move(read_manifests)));
}

void CatalogTerm::Close(const Error& reason) {
  closing_reason_ = reason;
  callbacks_.close(reason);
  coordinator_store_.reset();
}

// Node records describe the present machines. Only a store without this catalog needs the backup's,
// to know which workers to wait for.
void CatalogTerm::ReplaceRecords(const CatalogBackup& backup, const KeyValueMap& stored_records) {
  const CatalogIdentity stored_identity = ReadIdentityIfIntact(stored_records);
  CatalogIdentity identity = CatalogIdentity::Read(backup.records);
  const auto is_replaced = [](const std::string& key) {
    return IsBackedUp(key) && key != kCatalogIdentityKey;
  };
  for (const auto& [key, value] : stored_records) {
    if (is_replaced(key) && !key.starts_with(kNodePrefix) && !backup.records.contains(key))
      store_.Commit({{key}}, [] {});
  }
  for (const auto& [key, value] : backup.records) {
    const auto stored = stored_records.find(key);
    const bool is_stored = stored != stored_records.end();
    const bool is_current = key.starts_with(kNodePrefix)
                                ? is_stored || stored_identity.id == identity.id
                                : is_stored && stored->second == value;
    if (is_replaced(key) && !is_current) store_.Commit({{key, value}}, [] {});
  }
  identity.term_offset = stored_identity.term_offset;
  const uint64_t min_time_ms = std::max(
      {identity.version_floor, stored_identity.version_floor, FindHighestNumber(backup.records),
       FindHighestNumber(stored_records), static_cast<uint64_t>(backup.created_at_ms)});
  identity.rollback_time_ms = min_time_ms;
  store_.Commit({identity.Encode(), EncodePendingRollback(min_time_ms, 0)}, [] {});
}

void CatalogTerm::ReplyWhenCommitted(const Coordinator::Reply& reply, CoordinatorResult result) {
  store_.Commit({}, scope_.Bind([reply, result = std::move(result)] { reply(result); }));
}

}  // namespace dsgd
