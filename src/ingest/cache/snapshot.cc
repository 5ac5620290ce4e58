#include "ingest/cache/snapshot.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <string>
#include <utility>

#include "base/proto.h"
#include "ingest/cache/row_facts.h"

namespace dsgd::shuffle {
namespace {

constexpr size_t kBlockBytes = size_t{4} << 20;

uint32_t GetByteWidth(uint64_t max_value) { return (std::bit_width(max_value) + 7U) / 8; }

// A snapshot is optional, so it is dropped under memory pressure instead of failing the job.
Buffer CopyWithPadding(std::string_view bytes) {
  Buffer buffer = Buffer::Allocate(bytes.size() + kPaddingBytes);
  std::fill_n(std::ranges::copy(bytes, buffer.AsMutableSpan<char>().data()).out, kPaddingBytes, 0);
  return buffer;
}

std::string_view RemovePadding(const Buffer& buffer) {
  RequireValid(buffer.size() >= kPaddingBytes, kSnapshotSubject, "buffer size");
  return buffer.AsText().substr(0, buffer.size() - kPaddingBytes);
}

RowFormat::Partition GetPartitionFormat(const RowFacts& facts) {
  RowTime first_time = INT64_MAX;
  RowTime last_time = INT64_MIN;
  for (const auto& [key, cell] : facts.cells()) {
    first_time = std::min(first_time, cell.first_time());
    last_time = std::max(last_time, cell.last_time());
  }
  if (first_time > last_time) first_time = last_time = 0;
  const auto unit = static_cast<uint64_t>(GetMicroseconds(facts.time_unit()));
  RequireValid(facts.value_bytes() <= 1 || facts.value_bytes() == sizeof(float), kSnapshotSubject,
               "value size");
  return {
      first_time, unit,
      GetByteWidth((static_cast<uint64_t>(last_time) - static_cast<uint64_t>(first_time)) / unit),
      facts.value_bytes()};
}

}  // namespace

Snapshot Snapshot::Decode(std::vector<Buffer> buffers) {
  RequireValid(!buffers.empty(), kSnapshotSubject, "buffer count");
  Snapshot snapshot = {ParseProto<SnapshotHeader>(buffers[0].AsText())};
  RequireValid(snapshot.header.item_chunk_count() < buffers.size(), kSnapshotSubject,
               "chunk count");
  const auto first_block = buffers.begin() + 1 + snapshot.header.item_chunk_count();
  snapshot.item_chunks.assign(buffers.begin() + 1, first_block);
  snapshot.blocks.assign(first_block, buffers.end());
  return snapshot;
}

std::vector<Buffer> Snapshot::Encode() const {
  SnapshotHeader counted_header = header;
  counted_header.set_item_chunk_count(item_chunks.size());
  std::vector<Buffer> buffers = {Buffer::CopyFrom(counted_header.SerializeAsString())};
  buffers.insert(buffers.end(), item_chunks.begin(), item_chunks.end());
  buffers.insert(buffers.end(), blocks.begin(), blocks.end());
  return buffers;
}

uint64_t CountBytes(std::span<const Buffer> buffers) {
  uint64_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

RowFormat::RowFormat(const SnapshotHeader& header)
    : item_index_limit(header.item_index_limit()),
      item_bytes(GetByteWidth(uint64_t{2} * item_index_limit + 1)),
      tag_bytes(header.partitions_size() <= 128 ? 1 : 2) {
  RequireValid(item_index_limit <= 1U << 30, kSnapshotSubject, "item count");
  RequireValid(std::cmp_less_equal(header.partitions_size(), kMaxPartitionCount), kSnapshotSubject,
               "partition count");
  for (const SnapshotHeader::Partition& partition : header.partitions())
    partitions.push_back(GetPartitionFormat(partition.facts()));
}

void ItemChunkWriter::AddItem(uint32_t index, const IdView& id) {
  if (bytes_.size() == 0) bytes_.AppendUint32(next_index_ = index);
  bytes_.AppendCountedId(id, index - next_index_);
  next_index_ = index + 1;
}

std::optional<Buffer> ItemChunkWriter::Finish() {
  if (bytes_.size() == 0) return std::nullopt;
  return CopyWithPadding(bytes_.GetBytes());
}

std::vector<HashedId> DecodeItemChunk(const Buffer& chunk, uint32_t index_limit) {
  ByteReader reader(RemovePadding(chunk));
  std::vector<HashedId> items;
  for (uint64_t index = reader.ReadUint32(); !reader.IsAtEnd(); ++index) {
    const auto [id, gap] = reader.ReadCountedId();
    index += std::min<uint64_t>(gap, index_limit);
    RequireValid(index < index_limit && id.text.size() <= kMaxIdBytes, kSnapshotSubject, "item");
    items.push_back(HashedId::Create(id, 0, index));
  }
  return items;
}

void BlockWriter::GroupRows(std::span<const RecordedRow> rows) {
  offsets_.assign(rows.size(), 0);
  if (row_pairs_.size() < rows.size()) {
    row_pairs_.resize(rows.size());
    sorted_rows_.resize(rows.size() + 1);
  }
  uint32_t* const offsets = offsets_.data();
  uint32_t* row_pair = row_pairs_.data();
  const uint32_t pair_count = index_.IndexRows(rows, [&](const RecordedRow& row, uint32_t pair) {
    items_.PrefetchWord(row.item / 2);
    *row_pair++ = pair;
    ++offsets[pair];
  });
  std::exclusive_scan(offsets, offsets + pair_count, offsets, 0U);
  RecordedRow* const sorted_rows = sorted_rows_.data();
  row_pair = row_pairs_.data();
  for (const RecordedRow& row : rows) sorted_rows[offsets[*row_pair++]++] = row;
  sorted_rows[rows.size()].item = UINT32_MAX;
}

void BlockWriter::AddUser(const IdView& user, uint64_t hash, std::span<const RecordedRow> rows) {
  constexpr size_t kMaxRowBytes = 4 + 2 + sizeof(RowTime) + sizeof(float);
  GroupRows(rows);
  pair_bytes_.Clear();
  char* output = pair_bytes_.Reserve(rows.size() * kMaxRowBytes);
  const uint32_t item_bytes = format_.item_bytes;
  const uint32_t tag_bytes = format_.tag_bytes;
  const RowFormat::Partition* const partitions = format_.partitions.data();
  const RecordedRow* const sorted_rows = sorted_rows_.data();
  uint32_t is_first = 1;
  for (size_t index = 0; index < rows.size(); ++index) {
    const RecordedRow row = sorted_rows[index];
    const uint32_t is_last = sorted_rows[index + 1].item != row.item ? 1 : 0;
    items_.Insert(row.item / 2);
    WriteInteger(output, row.item, item_bytes & (0 - std::exchange(is_first, is_last)));
    WriteInteger(output, row.partition * 2 + is_last, tag_bytes);
    const RowFormat::Partition& partition = partitions[row.partition];
    if (partition.time_bytes > 0) {
      const uint64_t distance =
          static_cast<uint64_t>(row.time) - static_cast<uint64_t>(partition.first_time);
      WriteInteger(output, distance / partition.time_unit, partition.time_bytes);
    }
    if (partition.value_bytes > 0) {
      WriteInteger(output,
                   partition.value_bytes == 1
                       ? static_cast<uint32_t>(std::clamp(row.value, 0.F, 255.F))
                       : std::bit_cast<uint32_t>(row.value),
                   partition.value_bytes);
    }
  }
  pair_bytes_.Commit(output);
  if (bytes_.size() == 0) {
    users_.first = hash;
    bytes_.AppendBytes(std::string(sizeof(users_), 0));
  }
  users_.last = hash;
  bytes_.AppendCountedId(user, pair_bytes_.size());
  bytes_.AppendBytes(pair_bytes_.GetBytes());
  if (bytes_.size() >= kBlockBytes) EndBlock();
}

void BlockWriter::EndBlock() {
  if (bytes_.size() == 0) return;
  std::memcpy(blocks_.emplace_back(CopyWithPadding(bytes_.GetBytes())).mutable_data(), &users_,
              sizeof(users_));
  bytes_.Clear();
}

std::vector<Buffer> BlockWriter::Finish() {
  EndBlock();
  return std::move(blocks_);
}

HashRange GetBlockUsers(const Buffer& block) {
  ByteReader reader(ByteReader(RemovePadding(block)).ReadBytes(sizeof(HashRange)));
  const uint64_t first = reader.ReadInteger(sizeof(uint64_t));
  return {first, reader.ReadInteger(sizeof(uint64_t))};
}

BlockReader::BlockReader(const Buffer& block) : reader_(RemovePadding(block)) {
  reader_.ReadBytes(sizeof(HashRange));
}

bool BlockReader::ReadUser() {
  if (reader_.IsAtEnd()) return false;
  const auto [user, byte_count] = reader_.ReadCountedId();
  RequireValid(byte_count <= INT64_MAX && user.text.size() <= kMaxIdBytes, kSnapshotSubject,
               "user");
  user_ = user;
  pairs_ = reader_.ReadBytes(byte_count);
  return true;
}

void BlockReader::AppendUserRows(const RowFormat& format, RecordedRows& rows) const {
  RecordedRow* output = rows.Reserve(pairs_.size());
  const char* input = pairs_.data();
  const char* const end = input + pairs_.size();
  const uint32_t item_bytes = format.item_bytes;
  const uint32_t tag_bytes = format.tag_bytes;
  const std::span<const RowFormat::Partition> partitions = format.partitions;
  uint32_t item = 0;
  uint32_t max_item = 0;
  uint32_t first_mask = UINT32_MAX;  // It selects without a branch.
  while (input < end) {
    item =
        (static_cast<uint32_t>(LoadInteger(input, item_bytes)) & first_mask) | (item & ~first_mask);
    input += item_bytes & first_mask;
    max_item = std::max(max_item, item);
    const auto tag = static_cast<uint32_t>(LoadInteger(input, tag_bytes));
    input += tag_bytes;
    first_mask = 0 - (tag & 1);
    RequireValid(tag / 2 < partitions.size(), kSnapshotSubject, "partition");
    const RowFormat::Partition& partition = partitions[tag / 2];
    RecordedRow row = {item, 1, partition.first_time, tag / 2};
    if (partition.time_bytes > 0) {
      row.time =
          static_cast<RowTime>(static_cast<uint64_t>(row.time) +
                               LoadInteger(input, partition.time_bytes) * partition.time_unit);
      input += partition.time_bytes;
    }
    if (partition.value_bytes > 0) {
      const auto bits = static_cast<uint32_t>(LoadInteger(input, partition.value_bytes));
      input += partition.value_bytes;
      row.value =
          partition.value_bytes == 1 ? static_cast<float>(bits) : std::bit_cast<float>(bits);
      RequireValid(std::isfinite(row.value), kSnapshotSubject, "value");
    }
    *output++ = row;
  }
  RequireValid(input == end && first_mask != 0 && max_item / 2 < format.item_index_limit,
               kSnapshotSubject, "pair");
  rows.Commit(output);
}

}  // namespace dsgd::shuffle
