#include "meta/database_check.h"

#include <algorithm>
#include <utility>

#include "meta/chunk_checksum.h"

namespace dsgd {

DatabaseCheck::DatabaseCheck(EtcdClient& client, std::string endpoint, ResultCallback on_result)
    : client_(client), endpoint_(std::move(endpoint)), on_result_(std::move(on_result)) {
  ReadPage("");
}

// It reads all keys, because damage can move a key out of the cluster's prefix.
void DatabaseCheck::ReadPage(const std::string& first_key) {
  constexpr Duration kPageTimeout = std::chrono::seconds(30);
  const Json request = MakeScanRequest(first_key, kPageEntryCount, /*omits_values=*/false);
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
    if (page.size() < kPageEntryCount) return on_result(std::nullopt);
    ReadPage(page.back().key + '\0');
  };
  request_ = client_.CallOnce(endpoint_ + "/v3/kv/range", request, kPageTimeout, check_page);
}

}  // namespace dsgd
