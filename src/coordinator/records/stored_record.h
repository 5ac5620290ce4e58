// The form in which jobs, versions, leases and nodes are kept in the meta store: a JSON object with
// a format version.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "meta/meta_store.h"

namespace dsgd {

std::string EncodeRecord(Json record);

// Returns a digest in hexadecimal that does not change with the format version, so it can be
// stored.
std::string ComputeRecordDigest(Json record);

// Calls `load` for each record whose key starts with `prefix`. Throws kCorruption, naming the key,
// if a record has an unknown format version or `load` throws.
void LoadRecords(const KeyValueMap& values, const std::string& prefix,
                 const std::function<void(const Json&)>& load);

// Returns nothing if the field is null or missing.
template <typename Value>
std::optional<Value> ReadNullable(const Json& record, const char* key) {
  if (!record.contains(key) || record[key].is_null()) return std::nullopt;
  return record[key].get<Value>();
}

// The share of a transaction for the records whose size depends on a user's data. The rest is for
// those of bounded size.
inline constexpr size_t kMaxVariableRecordBytes = kMaxCommitBytes - (1 << 20);

// Throws kInvalidInput, naming `subject`, if its records exceed that share. Call it before the
// state in memory changes.
void CheckRecordBytes(std::string_view subject, size_t byte_count);

// Commits independent writes in as many transactions as the store's limits require.
void CommitInBatches(MetaStore& store, const std::vector<MetaWrite>& writes);

}  // namespace dsgd
