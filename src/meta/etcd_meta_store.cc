#include "meta/etcd_meta_store.h"

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <set>
#include <utility>

#include "meta/chunk_checksum.h"

namespace dsgd {
namespace {

constexpr size_t kMaxBatchWriteCount = 256;  // Of chunks, so a batch stays below kMaxCommitBytes.
constexpr std::string_view kZeroByte("\0", 1);
constexpr std::string_view kChunkSeparator("\0\0", 2);
constexpr std::string_view kEscapedZeroByte("\0\1", 2);

// Escapes zero bytes, so that the chunks of a key directly follow it and no other key is between.
std::string EscapeKey(const std::string& data_prefix, std::string_view key) {
  return data_prefix + absl::StrReplaceAll(key, {{kZeroByte, kEscapedZeroByte}});
}

// Chunk 0 has the key itself.
std::string GetChunkKey(const std::string& key, size_t chunk_index) {
  return chunk_index == 0 ? key : fmt::format("{}{}{:03}", key, kChunkSeparator, chunk_index);
}

void AppendWrite(const std::string& data_prefix, const MetaWrite& write,
                 std::vector<Json>& operations) {
  const std::string key = EscapeKey(data_prefix, write.key);
  if (write.is_prefix) return operations.push_back(MakeDelete(GetPrefixRange(key)));
  size_t chunk_count = 0;
  if (write.value) {
    const std::string_view value = *write.value;
    for (; chunk_count == 0 || chunk_count * kEtcdChunkBytes < value.size(); ++chunk_count) {
      const std::string chunk_key = GetChunkKey(key, chunk_count);
      const std::string_view payload = value.substr(chunk_count * kEtcdChunkBytes, kEtcdChunkBytes);
      operations.push_back(MakePut(chunk_key, EncodeChunk(chunk_key, payload)));
    }
  }
  operations.push_back(
      MakeDelete(KeyRange{GetChunkKey(key, chunk_count), key + std::string(kEscapedZeroByte)}));
}

// A record that is damaged on every member gets a value that no decoder accepts.
void AppendChunk(const std::string& data_prefix, const EtcdEntry& chunk, KeyValueMap& entries) {
  const std::string_view key = std::string_view(chunk.key).substr(data_prefix.size());
  std::string& value = entries[absl::StrReplaceAll(key.substr(0, key.find(kChunkSeparator)),
                                                   {{kEscapedZeroByte, kZeroByte}})];
  if (IsChunkDamaged(chunk)) {
    value = kChunkMagic;
  } else {
    value += GetChunkPayload(chunk);
  }
}

// Returns the puts that add a checksum to the chunks of `page` that an earlier release wrote.
std::vector<Json> MakeChecksumUpgrades(const std::vector<EtcdEntry>& page) {
  std::vector<Json> puts;
  for (const EtcdEntry& chunk : page) {
    // A page that was read without its values has empty ones.
    if (chunk.value.empty() || HasChunkHeader(chunk) || IsChunkDamaged(chunk)) continue;
    puts.push_back(MakePut(chunk.key, EncodeChunk(chunk.key, chunk.value)));
  }
  return puts;
}

bool HasKeyOverlap(const KeyRange& left, const KeyRange& right) {
  return left.begin < right.end && right.begin < left.end;
}

}  // namespace

std::vector<Json> TermFence::CreateComparisons(const ClusterKeys& keys) const {
  std::vector<Json> comparisons = {MakeRevisionComparison(keys.leader, revision)};
  if (value) comparisons.push_back(MakeValueComparison(keys.leader, *value));
  return comparisons;
}

EtcdMetaStore::EtcdMetaStore(TransactionClient& client, ClusterKeys keys, TermFence term,
                             std::function<void()> on_superseded, std::function<void()> on_resigned)
    : client_(client),
      keys_(std::move(keys)),
      term_(std::move(term)),
      on_superseded_(std::move(on_superseded)),
      on_resigned_(std::move(on_resigned)) {}

void EtcdMetaStore::Commit(std::vector<MetaWrite> writes, std::function<void()> on_committed) {
  CheckWrites(writes);
  Operation operation{.on_done = [on_committed = std::move(on_committed)](const KeyValueMap&) {
    if (on_committed) on_committed();
  }};
  for (const MetaWrite& write : writes) AppendWrite(keys_.data_prefix, write, operation.writes);
  Enqueue(std::move(operation));
}

void EtcdMetaStore::ReadPrefix(std::string prefix, std::function<void(KeyValueMap)> on_read) {
  const std::string read_prefix = EscapeKey(keys_.data_prefix, prefix);
  Enqueue({.unread_ranges = {GetPrefixRange(read_prefix)},
           .read_prefix = read_prefix,
           .on_done = std::move(on_read)});
}

void EtcdMetaStore::ReadSnapshot(std::function<void(KeyValueMap)> on_read) {
  const KeyRange data = GetPrefixRange(keys_.data_prefix);
  const KeyRange archive = GetPrefixRange(keys_.data_prefix + kArchivePrefix);
  const KeyRange manifests = GetPrefixRange(keys_.data_prefix + kManifestPrefix);
  auto check_digest = [this, on_read = std::move(on_read)](KeyValueMap snapshot) {
    if (key_digest_.HasMismatch()) {
      spdlog::error("etcd's database is damaged: a record of the catalog is missing or outdated");
      std::string& pending = snapshot[kRollbackPendingKey];
      if (pending.empty() || pending == kUnprovenRecoveryValue) pending = "0";
    }
    on_read(std::move(snapshot));
  };
  Enqueue({.unread_ranges = {data}, .is_key_scan = true, .on_done = [](const KeyValueMap&) {}});
  Enqueue({.unread_ranges = {{data.begin, archive.begin},
                             {archive.end, manifests.begin},
                             manifests,
                             {manifests.end, data.end}},
           .is_snapshot = true,
           .on_done = std::move(check_digest)});
}

void EtcdMetaStore::Enqueue(Operation operation) {
  operations_.push_back(std::move(operation));
  if (!request_) StartNextOperation();
}

void EtcdMetaStore::StartNextOperation() {
  if (operations_.empty()) return;
  if (operations_.front().unread_ranges.empty()) {
    SendCommit();
  } else {
    ReadNextPage();
  }
}

// Returns how many of the queued commits one transaction can hold. etcd refuses one that writes a
// key twice.
size_t EtcdMetaStore::CountBatchOperations() const {
  std::vector<KeyRange> batch_ranges;
  const auto overlaps_batch = [&](const KeyRange& range) {
    return std::ranges::any_of(batch_ranges,
                               [&](const KeyRange& other) { return HasKeyOverlap(range, other); });
  };
  size_t operation_count = 0;
  for (const Operation& operation : operations_) {
    std::vector<KeyRange> ranges(operation.writes.size());
    std::ranges::transform(operation.writes, ranges.begin(), GetWrittenRange);
    const bool is_too_large = operation_count > 0 && !ranges.empty() &&
                              batch_ranges.size() + ranges.size() > kMaxBatchWriteCount;
    if (!operation.unread_ranges.empty() || is_too_large ||
        std::ranges::any_of(ranges, overlaps_batch)) {
      break;
    }
    std::ranges::move(ranges, std::back_inserter(batch_ranges));
    ++operation_count;
  }
  return operation_count;
}

// Batching keeps the queue short if etcd is slow. The request is sent after the queued leadership
// checks were made, so it also answers them.
void EtcdMetaStore::SendCommit() {
  const size_t operation_count = CountBatchOperations();
  std::vector<Json> comparisons = term_.CreateComparisons(keys_);
  std::vector<Json> writes;
  for (size_t index = 0; index < operation_count; ++index) {
    std::ranges::move(operations_[index].writes, std::back_inserter(writes));
  }
  if (!writes.empty()) {
    comparisons.push_back(MakeValueComparison(keys_.sequence, std::to_string(sequence_number_)));
    page_planner_.ApplyWrites(writes);
    writes.push_back(key_digest_.ApplyWrites(writes));
    writes.push_back(MakePut(keys_.sequence, std::to_string(++sequence_number_)));
  }
  request_ =
      client_.Execute(MakeTransaction(std::move(comparisons), std::move(writes),
                                      {MakeGet(keys_.leader), MakeGet(keys_.sequence)}),
                      [this, operation_count](const Json& response) {
                        // Within the term, only another copy of this request can have advanced the
                        // sequence key. Any other value shows that etcd has gone back, and the next
                        // term finds what it has lost.
                        if (HasSucceeded(response) ||
                            (term_.Matches(GetEntry(response, 0)) &&
                             GetEntry(response, 1).value == std::to_string(sequence_number_))) {
                          FinishOperations(operation_count);
                        } else {
                          std::function{on_superseded_}();
                        }
                      });
}

// The pages form one snapshot without pinning a revision, which could be compacted: no other node
// writes while the term lasts, and this node's writes wait in the queue.
void EtcdMetaStore::ReadNextPage() {
  const std::vector<PageRequest> pages = PlanPages();
  std::vector<Json> gets(pages.size());
  std::ranges::transform(pages, gets.begin(), [](const PageRequest& page) {
    return MakeGet(page.range, page.limit, page.omits_values);
  });
  if (operations_.front().is_key_scan) gets.push_back(MakeGet(keys_.key_digest));
  request_ = client_.ExecuteVerifiedRead(
      MakeTransaction(term_.CreateComparisons(keys_), std::move(gets)),
      std::bind_front(&EtcdMetaStore::HandlePages, this, pages), on_resigned_);
}

// Returns the next page of the first operation, and then the prefixes of the queued reads that fit
// in the same response.
std::vector<EtcdMetaStore::PageRequest> EtcdMetaStore::PlanPages() {
  const Operation& first = operations_.front();
  std::vector<KeyRange> ranges = {first.unread_ranges.back()};
  if (!first.read_prefix) {
    const bool omits_values =
        first.is_key_scan || ranges[0].begin.starts_with(keys_.data_prefix + kManifestPrefix);
    return {{ranges[0], omits_values ? kPageKeyCount : kPageEntryCount, omits_values}};
  }
  std::set<std::string> prefixes = {*first.read_prefix};
  for (const Operation* read : ListUnblockedReads()) {
    if (prefixes.insert(*read->read_prefix).second) ranges.push_back(read->unread_ranges.back());
  }
  const std::vector<size_t> limits = page_planner_.PlanLimits(ranges);
  std::vector<PageRequest> pages;
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (limits[index] > 0) pages.push_back({ranges[index], limits[index]});
  }
  return pages;
}

void EtcdMetaStore::HandlePages(const std::vector<PageRequest>& pages, const Json& response) {
  if (!HasSucceeded(response)) return std::function{on_superseded_}();
  ReadResults results;
  for (size_t index = 1; index < pages.size(); ++index) {
    const std::vector<EtcdEntry> page = GetEntries(response, index);
    // Such a read is repeated as the first of a transaction, for which the client retries damage.
    if (page.size() == pages[index].limit || !std::ranges::all_of(page, HasChunkHeader) ||
        std::ranges::any_of(page, IsChunkDamaged)) {
      continue;
    }
    page_planner_.AddEntries(page);
    const auto entries = results[pages[index].range.begin] = std::make_shared<KeyValueMap>();
    for (const EtcdEntry& chunk : page) AppendChunk(keys_.data_prefix, chunk, *entries);
  }
  CoalesceQueuedReads(results);
  AppendFirstPage(response, pages[0].limit);
}

void EtcdMetaStore::AppendFirstPage(const Json& response, size_t limit) {
  Operation& operation = operations_.front();
  const std::vector<EtcdEntry> page = GetEntries(response, 0);
  page_planner_.AddEntries(page);
  if (operation.is_key_scan || operation.is_snapshot) key_digest_.AddEntries(page);
  if (operation.is_key_scan) {
    key_digest_.AddEntries(GetEntries(response, 1));
  } else {
    for (const EtcdEntry& chunk : page) AppendChunk(keys_.data_prefix, chunk, operation.entries);
  }
  if (page.size() == limit) {
    operation.unread_ranges.back().begin = page.back().key + '\0';
  } else {
    operation.unread_ranges.pop_back();
  }
  if (std::vector<Json> upgrades = MakeChecksumUpgrades(page); !upgrades.empty()) {
    // The read continues afterwards. Without unread ranges, it finishes as a leadership check.
    operations_.push_front({.writes = std::move(upgrades), .on_done = [](const KeyValueMap&) {}});
    return SendCommit();
  }
  if (!operation.unread_ranges.empty()) return ReadNextPage();
  if (operation.read_prefix) {
    CoalesceQueuedReads(
        {{*operation.read_prefix, std::make_shared<KeyValueMap>(operation.entries)}});
  }
  FinishOperations(1);
}

// Returns the unfinished reads of a prefix under which no earlier operation in the queue writes.
std::vector<EtcdMetaStore::Operation*> EtcdMetaStore::ListUnblockedReads() {
  std::vector<Operation*> reads;
  std::vector<KeyRange> written_ranges;
  for (Operation& operation : operations_) {
    std::ranges::transform(operation.writes, std::back_inserter(written_ranges), GetWrittenRange);
    if (!operation.read_prefix || operation.unread_ranges.empty()) continue;
    const auto overlaps_read = std::bind_front(HasKeyOverlap, operation.unread_ranges.back());
    if (std::ranges::none_of(written_ranges, overlaps_read)) reads.push_back(&operation);
  }
  return reads;
}

// The reads that get a result stay queued as leadership checks, which are batched. If such a check
// succeeds, no other node has written since the read, so the result is still current.
void EtcdMetaStore::CoalesceQueuedReads(const ReadResults& results) {
  for (Operation* read : ListUnblockedReads()) {
    const auto result = results.find(*read->read_prefix);
    if (result == results.end()) continue;
    *read = {.on_done = [entries = result->second, on_read = std::move(read->on_done)](
                            const KeyValueMap&) { on_read(*entries); }};
  }
}

void EtcdMetaStore::FinishOperations(size_t operation_count) {
  for (size_t index = 0; index < operation_count; ++index) {
    Operation operation = std::move(operations_.front());
    operations_.pop_front();
    operation.on_done(std::move(operation.entries));
  }
  request_.reset();
  StartNextOperation();
}

}  // namespace dsgd
