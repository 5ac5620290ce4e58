#include "coordinator/records/stored_record.h"

#include <algorithm>
#include <span>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr int kFormatVersion = 1;

}  // namespace

std::string EncodeRecord(Json record) {
  record["format_version"] = kFormatVersion;
  // An error message may quote bytes of an input file.
  return record.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void LoadRecords(const KeyValueMap& values, const std::string& prefix,
                 const std::function<void(const Json&)>& load) {
  for (auto entry = values.lower_bound(prefix);
       entry != values.end() && entry->first.starts_with(prefix); ++entry) {
    try {
      Json record = ParseJsonText(entry->second);
      if (record.at("format_version") != kFormatVersion) {
        throw Error(ErrorCode::kCorruption, "its format version is {}, and this release reads {}",
                    record["format_version"].dump(), kFormatVersion);
      }
      record.erase("format_version");
      load(record);
    } catch (const std::exception& error) {
      throw Error(ErrorCode::kCorruption, "cannot read the record {}: {}", entry->first,
                  error.what());
    }
  }
}

void CommitInBatches(MetaStore& store, const std::vector<MetaWrite>& writes) {
  for (size_t first = 0; first < writes.size(); first += kMaxWritesPerTransaction) {
    const auto batch =
        std::span(writes).subspan(first, std::min(writes.size() - first, kMaxWritesPerTransaction));
    store.Commit({batch.begin(), batch.end()}, [] {});
  }
}

}  // namespace dsgd
