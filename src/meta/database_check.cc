#include "meta/database_check.h"

#include <algorithm>
#include <utility>

#include "meta/chunk_checksum.h"

namespace dsgd {

DatabaseCheck::DatabaseCheck(EtcdClient& client, std::string endpoint, ResultCallback on_result,
                             std::optional<KeyDigest> key_digest)
    : client_(client),
      endpoint_(std::move(endpoint)),
      on_result_(std::move(on_result)),
      key_digest_(std::move(key_digest)) {
  ReadPage("");
}

// It reads all keys, because damage can move a key out of the cluster's prefix.
void DatabaseCheck::ReadPage(const std::string& first_key) {
  constexpr Duration kPageTimeout = std::chrono::seconds(30);
  Json request = MakeScanRequest(first_key, kPageEntryCount, /*omits_values=*/false);
  request["revision"] = std::to_string(revision_);
  const auto check_page = [this, on_result = on_result_](const Json& response,
                                                         const std::string& error) {
    if (response.is_null()) {
      return on_result(Error(ErrorCode::kUnavailable, "cannot read etcd's database: {}", error));
    }
    const std::vector<EtcdEntry> page = GetRangeEntries(response);
    if (const auto chunk = std::ranges::find_if(page, IsChunkDamaged); chunk != page.end()) {
      return on_result(
          Error(ErrorCode::kCorruption, "the record {:?} has a wrong checksum", chunk->key));
    }
    if (key_digest_) {
      key_digest_->AddEntries(page);
      if (revision_ == 0) revision_ = GetInteger(response.at("header"), "revision");
    }
    if (page.size() == kPageEntryCount) return ReadPage(page.back().key + '\0');
    if (key_digest_ && key_digest_->HasMismatch()) {
      return on_result(Error(ErrorCode::kCorruption,
                             "the database is damaged: a record is missing or outdated"));
    }
    on_result(std::nullopt);
  };
  request_ = client_.CallOnce(endpoint_ + "/v3/kv/range", request, kPageTimeout, check_page);
}

}  // namespace dsgd
