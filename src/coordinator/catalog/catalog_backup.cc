#include "coordinator/catalog/catalog_backup.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/hash.h"
#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/records/request_fields.h"

namespace dsgd {
namespace {

constexpr int kBackupFormatVersion = 1;

std::string ComputeChecksum(const CatalogBackup& backup) {
  std::string digests = std::to_string(backup.created_at_ms);
  for (const auto& [key, value] : backup.records) {
    digests += Digest::Compute(key).ToHex() + Digest::Compute(value).ToHex();
  }
  return Digest::Compute(digests).ToHex();
}

CatalogBackup DecodeFields(const Json& fields) {
  if (fields.at("format_version") != kBackupFormatVersion) {
    throw Error(ErrorCode::kCorruption, "its format_version is not {}", kBackupFormatVersion);
  }
  CatalogBackup backup{.created_at_ms = fields.at("created_at_ms")};
  for (const auto& [key, text] : fields.at("records").items()) {
    std::string& value = backup.records[key];
    if (!absl::Base64Unescape(text.get_ref<const std::string&>(), &value) ||
        key.size() > kMaxKeyBytes || key.size() + value.size() > kMaxCommitBytes) {
      throw Error(ErrorCode::kCorruption, "the record {:?} is invalid", key.substr(0, 128));
    }
  }
  if (fields.at("checksum") != ComputeChecksum(backup)) {
    throw Error(ErrorCode::kCorruption, "its checksum does not match its records");
  }
  if (CatalogIdentity::Read(backup.records).id.empty()) {
    throw Error(ErrorCode::kCorruption, "it lacks the record {}", kCatalogIdentityKey);
  }
  return backup;
}

}  // namespace

CatalogBackup CatalogBackup::Decode(std::string_view text) {
  try {
    return DecodeFields(ParseRequestBody(text));
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument,
                "this is not an intact file of `dsgd cluster backup`: {}", error.what());
  }
}

Json CatalogBackup::Encode() const {
  Json encoded_records = Json::object();
  for (const auto& [key, value] : records) encoded_records[key] = absl::Base64Escape(value);
  return {{"format_version", kBackupFormatVersion},
          {"catalog_id", CatalogIdentity::Read(records).id},
          {"created_at_ms", created_at_ms},
          {"checksum", ComputeChecksum(*this)},
          {"records", std::move(encoded_records)}};
}

}  // namespace dsgd
