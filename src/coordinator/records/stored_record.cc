#include "coordinator/records/stored_record.h"

#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace dsgd {
namespace {

// Raise it when an earlier release would misread a record, or would overlook one that references
// blobs. Each version only adds to the last. Releases up to 0.5.0 wrote 1, and 0.6.0 wrote 2.
constexpr int kFormatVersion = 3;

std::string EncodeWithFormat(Json record, int format_version) {
  record["format_version"] = format_version;
  // An error message may quote bytes of an input file.
  return record.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

std::string EncodeRecord(Json record) {
  return EncodeWithFormat(std::move(record), kFormatVersion);
}

std::string ComputeRecordDigest(Json record) {
  return Digest::Compute(EncodeWithFormat(std::move(record), 1)).ToHex();
}

void LoadRecords(const KeyValueMap& values, const std::string& prefix,
                 const std::function<void(const Json&)>& load) {
  for (auto entry = values.lower_bound(prefix);
       entry != values.end() && entry->first.starts_with(prefix); ++entry) {
    try {
      Json record = ParseJsonText(entry->second);
      if (const Json& version = record.at("format_version");
          !version.is_number_unsigned() || version < 1 || version > kFormatVersion) {
        throw Error(ErrorCode::kCorruption,
                    "its format version is {}, and this release reads up to {}", version.dump(),
                    kFormatVersion);
      }
      record.erase("format_version");
      load(record);
    } catch (const std::exception& error) {
      throw Error(ErrorCode::kCorruption, "cannot read the record {}: {}", entry->first,
                  error.what());
    }
  }
}

void CheckRecordBytes(std::string_view subject, size_t byte_count) {
  if (byte_count <= kMaxVariableRecordBytes) return;
  throw Error(ErrorCode::kInvalidInput,
              "{} is too large: it takes {} bytes in the catalog, and the limit is {}", subject,
              byte_count, kMaxVariableRecordBytes);
}

void CommitInBatches(MetaStore& store, const std::vector<MetaWrite>& writes) {
  std::vector<MetaWrite> batch;
  size_t byte_count = 0;
  for (const MetaWrite& write : writes) {
    if (batch.size() == kMaxWritesPerTransaction ||
        byte_count + write.GetByteCount() > kMaxCommitBytes) {
      store.Commit(std::exchange(batch, {}), [] {});
      byte_count = 0;
    }
    batch.push_back(write);
    byte_count += write.GetByteCount();
  }
  if (!batch.empty()) store.Commit(std::move(batch), [] {});
}

}  // namespace dsgd
