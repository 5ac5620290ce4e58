#include "coordinator/catalog/catalog_identity.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/number_parser.h"
#include "coordinator/records/stored_record.h"
#include "net/credentials.h"
#include "protocol/catalog_binding.h"

namespace dsgd {
namespace {

// More than etcd can commit, so a later rollback starts above all terms of an earlier one. Terms
// stay below 2^53, and within the 16 digits of a transfer's attempt id.
constexpr uint64_t kTermsPerMillisecond = 1000;

bool IsCatalogRecord(const std::string& key) {
  return key.starts_with("catalog/") && key != kRollbackPendingKey;
}

// Earlier releases wrote node records to any catalog, also to one that they had created by mistake.
// Every blob has been written for a job or a transfer.
bool HasJobOrTransferRecords(const KeyValueMap& snapshot) {
  return std::ranges::any_of(snapshot | std::views::keys, [](const std::string& key) {
    return IsCatalogRecord(key) && !key.starts_with("catalog/nodes/");
  });
}

std::string CreateCatalogId(const KeyValueMap& snapshot, const CatalogStart& start) {
  if (HasJobOrTransferRecords(snapshot)) return GetLegacyCatalogId(start.cluster_id);
  if (start.node_catalog_id.empty()) return GenerateToken().substr(0, 16);
  throw Error(ErrorCode::kConflict, "{}",
              DescribeCatalogMismatch("the data directory of this meta node", start.node_catalog_id,
                                      "no catalog under cluster_id " + start.cluster_id));
}

}  // namespace

CatalogIdentity CatalogIdentity::Read(const KeyValueMap& snapshot) {
  CatalogIdentity identity;
  LoadRecords(snapshot, kCatalogIdentityKey, [&](const Json& record) {
    identity = {record.at("catalog_id"), record.at("rollback_time_ms"), record.at("term_offset")};
    identity.version_floor =
        std::max(identity.rollback_time_ms, record.value("version_floor", uint64_t{0}));
  });
  return identity;
}

MetaWrite CatalogIdentity::Encode() const {
  return {kCatalogIdentityKey, EncodeRecord({{"catalog_id", id},
                                             {"rollback_time_ms", rollback_time_ms},
                                             {"term_offset", term_offset},
                                             {"version_floor", version_floor}})};
}

bool HasCatalog(const KeyValueMap& snapshot) {
  return std::ranges::any_of(snapshot | std::views::keys, IsCatalogRecord);
}

std::string GetLegacyCatalogId(const std::string& cluster_id) { return "legacy-" + cluster_id; }

MetaWrite EncodePendingRollback(uint64_t rollback_time_ms, uint64_t term) {
  return {kRollbackPendingKey,
          std::to_string(std::max(rollback_time_ms, term / kTermsPerMillisecond) + 1)};
}

std::vector<MetaWrite> UpdateCatalogIdentity(KeyValueMap& snapshot, const CatalogStart& start) {
  CatalogIdentity identity = CatalogIdentity::Read(snapshot);
  const auto pending_rollback = snapshot.find(kRollbackPendingKey);
  if (!identity.id.empty() && pending_rollback == snapshot.end() &&
      snapshot.at(kCatalogIdentityKey) == identity.Encode().value) {
    return {};
  }
  if (identity.id.empty()) identity.id = CreateCatalogId(snapshot, start);
  if (pending_rollback != snapshot.end() && pending_rollback->second == kUnprovenRecoveryValue) {
    identity.version_floor = std::max(identity.version_floor, start.time_ms);
    spdlog::warn("after the forced recovery, version numbers continue at {}",
                 identity.version_floor + 1);
  } else if (pending_rollback != snapshot.end()) {
    uint64_t min_time_ms = 0;
    if (!ParseWholeText(pending_rollback->second, min_time_ms)) min_time_ms = 0;
    identity.rollback_time_ms =
        std::max({start.time_ms, min_time_ms, identity.version_floor,
                  (identity.term_offset + start.store_term) / kTermsPerMillisecond + 1});
    identity.term_offset = identity.rollback_time_ms * kTermsPerMillisecond - start.store_term;
    spdlog::warn("the catalog may have lost writes, so version numbers and job ids continue at {}",
                 identity.rollback_time_ms + 1);
  }
  const MetaWrite write = identity.Encode();
  snapshot[write.key] = write.value.value();
  return {write, {kRollbackPendingKey}};
}

}  // namespace dsgd
