// Builds and reads the messages of etcd's JSON gateway, where bytes are base64, 64-bit integers are
// strings and fields with default values are omitted.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"

namespace dsgd {

// The gateway cannot return more than 4 MiB, and etcd limits a page only by its number of entries.
// So values are stored in chunks.
inline constexpr size_t kEtcdChunkBytes = 16 << 10;
inline constexpr size_t kPageEntryCount = 200;
inline constexpr size_t kPageKeyCount = 4000;  // Of a page without values.

// The keys in [begin, end).
struct KeyRange {
  std::string begin;
  std::string end;
};

struct EtcdEntry {
  std::string key;
  std::string value;
  uint64_t revision = 0;  // Of the last modification; 0 for a missing key.
  uint64_t version = 0;   // The number of puts since the key was created.

  bool operator==(const EtcdEntry&) const = default;
};

// `prefix` must have a byte other than 0xff.
KeyRange GetPrefixRange(std::string_view prefix);

Json MakeRevisionComparison(std::string_view key, uint64_t revision);
// Holds if `range` has no key.
Json MakeEmptyRangeComparison(const KeyRange& range);
Json MakeValueComparison(std::string_view key, std::string_view value);

Json MakeGet(std::string_view key);
Json MakeGet(const KeyRange& range, size_t limit, bool omits_values = false);
Json MakePut(std::string_view key, std::string_view value);
Json MakeDelete(std::string_view key);
Json MakeDelete(const KeyRange& range);
// `write` is a result of MakePut or MakeDelete.
bool IsPut(const Json& write);
KeyRange GetWrittenRange(const Json& write);
std::string GetPutValue(const Json& put);

// Executes `on_success` if all `comparisons` hold, and `on_failure` otherwise. It goes through the
// raft log even if it only reads: etcd 3.4 drops a linearizable read that reaches a new raft leader
// too early, and the member then serves no such read for six seconds.
Json MakeTransaction(std::vector<Json> comparisons, std::vector<Json> on_success,
                     std::vector<Json> on_failure = {});
// Executes `gets` on one member's state, which may be stale.
Json MakeStaleRead(std::vector<Json> gets);
// Returns a request to /v3/kv/range for one member's keys from `first_key` on. A learner serves it,
// unlike a transaction.
Json MakeScanRequest(const std::string& first_key, size_t limit, bool omits_values);

uint64_t GetInteger(const Json& object, const char* field);
bool HasSucceeded(const Json& response);
// Return the result of the transaction's operation `operation_index`, which is a MakeGet.
std::vector<EtcdEntry> GetEntries(const Json& response, size_t operation_index);
EtcdEntry GetEntry(const Json& response, size_t operation_index);
// Returns the result of a range request outside a transaction.
std::vector<EtcdEntry> GetRangeEntries(const Json& range);

}  // namespace dsgd
