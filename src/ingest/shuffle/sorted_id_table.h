// An immutable dictionary whose ids are stored in (hash, id) order.
//
// A chunk has the ids whose hashes ReduceToRange maps to its number. It is that number and the
// count of its ids in 32 bits each, the ids counted with their indices, and kPaddingBytes.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/array.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/id_table.h"

namespace dsgd::shuffle {

inline constexpr uint32_t kIdChunkCount = 256;

// The payload of each of `ids` is its index. Without ids, the result is empty.
Buffer EncodeIdChunk(uint32_t number, std::span<const HashedId> ids);
// These throw kCorruption. The ids refer to `chunk`, which may be empty.
uint32_t GetIdChunkNumber(const Buffer& chunk);
std::vector<HashedId> DecodeIdChunk(const Buffer& chunk, uint32_t index_limit, uint64_t hash_key);

class SortedIdTable {
 public:
  SortedIdTable() = default;
  // `chunks` are by number, and may be empty. Their indices are distinct.
  SortedIdTable(std::vector<Buffer> chunks, uint32_t index_limit, uint64_t hash_key,
                Executor& executor);

  uint32_t GetIndexLimit() const { return index_limit_; }
  bool HasText() const { return has_text_; }
  const std::vector<Buffer>& GetChunks() const { return chunks_; }

  bool IsUsed(uint32_t index) const { return records_[index] != nullptr; }
  // Returns the default id if `index` is unused.
  IdView GetId(uint32_t index) const {
    const char* const record = records_[index];
    if (record == nullptr) return {};
    const uint32_t code = static_cast<uint8_t>(*record) & kIdCodeMask;
    if (code == kTextIdCode) {
      constexpr size_t kSizeBytes = GetIdPayloadBytes(kTextIdCode);
      return {IdKind::kText, 0, {record + 1 + kSizeBytes, LoadInteger(record + 1, kSizeBytes)}};
    }
    return {code == kNegativeIdCode ? IdKind::kNegative : IdKind::kUnsigned,
            LoadInteger(record + 1, GetIdPayloadBytes(code)),
            {}};
  }
  // The two dependent loads of GetId.
  void PrefetchEntry(uint32_t index) const {
    __builtin_prefetch(static_cast<const void*>(&records_[index]));
  }
  void PrefetchRecord(uint32_t index) const {
    __builtin_prefetch(records_[index]);
    __builtin_prefetch(
        std::bit_cast<const char*>(std::bit_cast<uintptr_t>(records_[index]) + kPaddingBytes));
  }

  // Loads what Find reads for these hashes, one step at a time for all of them.
  void PrefetchIds(std::span<const uint64_t> hashes) const;
  std::optional<uint32_t> Find(const HashedId& id) const;
  // Returns the first index in the order of GetBucket whose id is not less than `id`, or the end.
  const uint32_t* FindLowerBound(const HashedId& id) const;
  // Returns the indices of the ids whose hashes ReduceToRange maps to `bucket`, in order.
  std::span<const uint32_t> GetBucket(uint32_t bucket, uint32_t bucket_count) const;
  // Returns the upper half of each id's hash, made even, by index, and 0 for an unused index.
  Array<uint32_t> ListHashPrefixes(Executor& executor) const;

 private:
  // These estimate the position of `hash` in order_, which is not empty.
  size_t EstimatePosition(uint64_t hash) const { return (hash >> 32) * order_.size() >> 32; }
  size_t RefinePosition(uint64_t hash, size_t position) const;
  // Returns the first position in order_ whose hash has at least the upper 32 bits of `hash`.
  size_t FindPosition(uint64_t hash) const;

  uint32_t index_limit_ = 0;
  uint64_t hash_key_ = 0;
  bool has_text_ = false;
  std::vector<Buffer> chunks_;
  Array<const char*> records_;  // By index.
  Array<uint32_t> order_;
  Array<uint32_t> hash_prefixes_;  // Like order_.
};

}  // namespace dsgd::shuffle
