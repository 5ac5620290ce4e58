#include "ingest/shuffle/sorted_id_table.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

namespace dsgd::shuffle {
namespace {

constexpr int kRefinementCount = 3;
constexpr std::string_view kChunkSubject = "a chunk of ids";

struct ChunkReader {
  explicit ChunkReader(const Buffer& chunk) {
    if (chunk.empty()) return;
    RequireValid(chunk.size() >= kPaddingBytes, kChunkSubject, "size");
    records = ByteReader(chunk.AsText().substr(0, chunk.size() - kPaddingBytes));
    number = records.ReadUint32();
    id_count = records.ReadUint32();
    RequireValid(number < kIdChunkCount && id_count < chunk.size(), kChunkSubject, "header");
  }

  [[gnu::always_inline]] HashedId ReadId(uint32_t index_limit, uint64_t hash_key) {
    const auto [id, index] = records.ReadCountedId();
    records.Prefetch();
    if (index >= index_limit || id.text.size() > kMaxIdBytes) [[unlikely]] {
      RequireValid(false, kChunkSubject, "index or id");
    }
    return HashedId::Create(id, id.ComputeHash(hash_key), index);
  }

  ByteReader records{{}};
  uint32_t number = 0;
  uint32_t id_count = 0;
};

}  // namespace

Buffer EncodeIdChunk(uint32_t number, std::span<const HashedId> ids) {
  constexpr size_t kPrefetchDistance = 16;
  if (ids.empty()) return {};
  size_t size = 2 * sizeof(uint32_t) + kPaddingBytes;
  for (const HashedId& id : ids) size += GetCountedIdBytes(id.GetId(), id.payload);
  Array<char> chunk(size);
  char* output = chunk.data();
  WriteInteger(output, number, sizeof(uint32_t));
  WriteInteger(output, ids.size(), sizeof(uint32_t));
  for (size_t position = 0; position < ids.size(); ++position) {
    if (const HashedId& later = ids[std::min(position + kPrefetchDistance, ids.size() - 1)];
        later.kind == IdKind::kText) {
      __builtin_prefetch(later.GetId().text.data());
      __builtin_prefetch(later.GetId().text.data() + later.text_size);
    }
    WriteCountedId(output, ids[position].GetId(), ids[position].payload);
  }
  std::fill_n(output, kPaddingBytes, 0);
  return chunk.GetBuffer();
}

uint32_t GetIdChunkNumber(const Buffer& chunk) { return ChunkReader(chunk).number; }

std::vector<HashedId> DecodeIdChunk(const Buffer& chunk, uint32_t index_limit, uint64_t hash_key) {
  ChunkReader reader(chunk);
  std::vector<HashedId> ids(reader.id_count);
  for (HashedId& id : ids) id = reader.ReadId(index_limit, hash_key);
  return ids;
}

SortedIdTable::SortedIdTable(std::vector<Buffer> chunks, uint32_t index_limit, uint64_t hash_key,
                             Executor& executor)
    : index_limit_(index_limit),
      hash_key_(hash_key),
      chunks_(std::move(chunks)),
      records_(Array<const char*>::CreateFilled(index_limit, nullptr, executor)) {
  std::vector<size_t> offsets = {0};
  for (const Buffer& chunk : chunks_)
    offsets.push_back(offsets.back() + ChunkReader(chunk).id_count);
  order_ = Array<uint32_t>::CreateFilled(offsets.back(), 0, executor);
  hash_prefixes_ = Array<uint32_t>::CreateFilled(offsets.back(), 0, executor);
  std::atomic<bool> has_text = false;
  RunParallelFor(executor, chunks_.size(), [&](size_t number) {
    // Each store to records_ waits until its cache line has been prefetched.
    constexpr size_t kDelay = 32;
    std::array<const char*, kDelay> records;
    ChunkReader reader(chunks_[number]);
    uint32_t* const order = order_.data() + offsets[number];
    size_t text_bytes = 0;
    for (size_t position = 0; position < reader.id_count + kDelay; ++position) {
      if (position >= kDelay) records_[order[position - kDelay]] = records[position % kDelay];
      if (position >= reader.id_count) continue;
      records[position % kDelay] = reader.records.GetRemainingBytes().data();
      const HashedId id = reader.ReadId(index_limit, hash_key);
      __builtin_prefetch(static_cast<const void*>(&records_[id.payload]), 1);
      order[position] = id.payload;
      hash_prefixes_[offsets[number] + position] = id.hash >> 32;
      text_bytes += id.text_size;
    }
    if (text_bytes > 0) has_text = true;
  });
  has_text_ = has_text;
  RunParallelFor(executor, chunks_.size(), [&](size_t number) {
    const uint32_t* const prefixes = hash_prefixes_.data();
    RequireValid(std::is_sorted(prefixes + (std::max<size_t>(offsets[number], 1) - 1),
                                prefixes + offsets[number + 1]),
                 kChunkSubject, "order");
  });
}

Array<uint32_t> SortedIdTable::ListHashPrefixes(Executor& executor) const {
  constexpr size_t kPrefetchDistance = 48;
  auto prefixes = Array<uint32_t>::CreateFilled(index_limit_, 0, executor);
  RunParallelFor(executor, kIdChunkCount, [&](size_t part) {
    const size_t end = order_.size() * (part + 1) / kIdChunkCount;
    for (size_t position = order_.size() * part / kIdChunkCount; position < end; ++position) {
      __builtin_prefetch(&prefixes[order_[std::min(position + kPrefetchDistance, end - 1)]], 1);
      prefixes[order_[position]] = hash_prefixes_[position] & ~1U;
    }
  });
  return prefixes;
}

// Hashes are uniform, so each interpolation reduces the error to about its square root.
size_t SortedIdTable::RefinePosition(uint64_t hash, size_t position) const {
  const auto count = static_cast<int64_t>(order_.size());
  const int64_t error = static_cast<int64_t>(hash >> 32) - hash_prefixes_[position];
  return std::clamp<int64_t>(static_cast<int64_t>(position) + (error * count >> 32), 0, count - 1);
}

void SortedIdTable::PrefetchIds(std::span<const uint64_t> hashes) const {
  if (order_.size() == 0) return;
  std::vector<size_t> positions(hashes.size());
  for (int step = 0; step <= kRefinementCount; ++step) {
    for (size_t index = 0; index < hashes.size(); ++index) {
      size_t& position = positions[index];
      position =
          step == 0 ? EstimatePosition(hashes[index]) : RefinePosition(hashes[index], position);
      __builtin_prefetch(&hash_prefixes_[position]);
    }
  }
  for (size_t index = 0; index < hashes.size(); ++index) {
    positions[index] = std::min(FindPosition(hashes[index]), order_.size() - 1);
    __builtin_prefetch(&order_[positions[index]]);
  }
  for (const size_t position : positions) PrefetchEntry(order_[position]);
  for (const size_t position : positions) PrefetchRecord(order_[position]);
}

size_t SortedIdTable::FindPosition(uint64_t hash) const {
  const size_t count = order_.size();
  if (count == 0) return 0;
  const uint64_t prefix = hash >> 32;
  size_t position = EstimatePosition(hash);
  for (int step = 0; step < kRefinementCount; ++step) position = RefinePosition(hash, position);
  while (position > 0 && hash_prefixes_[position - 1] >= prefix) --position;
  while (position < count && hash_prefixes_[position] < prefix) ++position;
  return position;
}

std::optional<uint32_t> SortedIdTable::Find(const HashedId& id) const {
  for (size_t position = FindPosition(id.hash);
       position < order_.size() && hash_prefixes_[position] == id.hash >> 32; ++position) {
    if (GetId(order_[position]) == id.GetId()) return order_[position];
  }
  return std::nullopt;
}

const uint32_t* SortedIdTable::FindLowerBound(const HashedId& id) const {
  size_t position = FindPosition(id.hash);
  for (; position < order_.size() && hash_prefixes_[position] == id.hash >> 32; ++position) {
    const IdView other = GetId(order_[position]);
    if (std::pair(other.ComputeHash(hash_key_), other) >= std::pair(id.hash, id.GetId())) break;
  }
  return order_.data() + position;
}

std::span<const uint32_t> SortedIdTable::GetBucket(uint32_t bucket, uint32_t bucket_count) const {
  const auto find_start = [&](uint32_t later_bucket) {
    if (later_bucket == bucket_count) return order_.end();
    const uint32_t* item = order_.begin() + FindPosition(UINT64_MAX / bucket_count * later_bucket);
    while (item != order_.end() &&
           ReduceToRange(GetId(*item).ComputeHash(hash_key_), bucket_count) < later_bucket)
      ++item;
    return item;
  };
  const uint32_t* const start = find_start(bucket);
  return {start, std::max(start, find_start(bucket + 1))};
}

}  // namespace dsgd::shuffle
