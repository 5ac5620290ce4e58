#include "ingest/cache/snapshot.h"

#include <algorithm>
#include <array>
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

struct BlockHeader {
  HashRange users;
  uint64_t end_offset = 0;  // Of the records.
};

BlockHeader ReadBlockHeader(const Buffer& block) {
  BlockHeader header;
  std::memcpy(&header, block.Slice(0, sizeof(header)).data(), sizeof(header));
  RequireValid(header.end_offset >= sizeof(header) && header.end_offset <= block.size() &&
                   block.size() - header.end_offset >= kPaddingBytes,
               kSnapshotSubject, "block size");
  return header;
}

// Writes the partitions of the kept rows, and the end of each pair among them. Returns the number
// of pairs.
template <typename Tag>
size_t DecodeTags(std::string_view tags, std::span<const uint16_t> partitions, PairRows& pairs) {
  uint16_t* const output = pairs.partitions.data();
  uint32_t* end = pairs.offsets.data() + 1;
  uint32_t row_count = 0;
  const auto load_tag = [&](size_t row) {
    Tag tag = 0;
    std::memcpy(&tag, &tags[row * sizeof(Tag)], sizeof(Tag));
    return tag;
  };
  const size_t tag_count = tags.size() / sizeof(Tag);
  Tag max_tag = 0;
  for (size_t row = 0; row < tag_count; ++row) max_tag = std::max(max_tag, load_tag(row));
  RequireValid(tag_count > 0 && max_tag / 2U < partitions.size(), kSnapshotSubject, "partition");
#pragma GCC unroll 4
  for (size_t row = 0; row < tag_count; ++row) {
    const size_t tag = load_tag(row);
    const uint32_t partition = partitions[tag / 2];
    output[row_count] = partition;
    row_count += partition < BlockReader::kDroppedPartition ? 1 : 0;
    *end = row_count;
    end += tag % 2;
  }
  RequireValid(load_tag(tag_count - 1) % 2 != 0, kSnapshotSubject, "last tag");
  return end - (pairs.offsets.data() + 1);
}

void DecodeDetails(std::string_view tags, std::string_view details, const RowFormat& format,
                   std::span<const uint16_t> partitions, PairRows& pairs) {
  const char* input = details.data();
  const char* const end = input + details.size();
  size_t row = 0;
  for (size_t offset = 0; offset < tags.size(); offset += format.tag_bytes) {
    const size_t index = LoadInteger(&tags[offset], format.tag_bytes) / 2;
    const RowFormat::Partition& partition = format.partitions[index];
    if (input + partition.time_bytes + partition.value_bytes > end) [[unlikely]] {
      RequireValid(false, kSnapshotSubject, "record size");
    }
    pairs.times[row] =
        static_cast<RowTime>(static_cast<uint64_t>(partition.first_time) +
                             LoadInteger(input, partition.time_bytes) * partition.time_unit);
    input += partition.time_bytes;
    float value = 1;
    if (partition.value_bytes > 0) {
      const auto bits = static_cast<uint32_t>(LoadInteger(input, partition.value_bytes));
      input += partition.value_bytes;
      value = partition.value_bytes == 1 ? static_cast<float>(bits) : std::bit_cast<float>(bits);
      RequireValid(std::isfinite(value), kSnapshotSubject, "value");
    }
    pairs.values[row] = value;
    row += partitions[index] != BlockReader::kDroppedPartition ? 1 : 0;
  }
}

template <typename Tag>
char* WriteTags(const PairRows& pairs, char* output) {
  const uint16_t* const partitions = pairs.partitions.data();
  const size_t row_count = pairs.GetRowCount();
  static_assert(PairRows::kRowsPerVector * sizeof(Tag) <= kPaddingBytes);
  for (size_t row = 0; row < row_count; row += PairRows::kRowsPerVector) {
    std::array<Tag, PairRows::kRowsPerVector> tags;
    for (size_t index = 0; index < tags.size(); ++index) tags[index] = partitions[row + index] * 2;
    std::memcpy(output + row * sizeof(Tag), tags.data(), sizeof(tags));
  }
#pragma GCC unroll 2
  for (const uint32_t end : std::span(pairs.offsets).subspan(1, pairs.pair_count))
    output[(end - 1) * sizeof(Tag)] |= 1;
  return output + row_count * sizeof(Tag);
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
  constexpr ptrdiff_t kFirstChunkIndex = 3;
  RequireValid(std::ssize(buffers) >= kFirstChunkIndex, kSnapshotSubject, "buffer count");
  Snapshot snapshot = {ParseProto<SnapshotHeader>(buffers[0].AsText()), buffers[1], buffers[2]};
  RequireValid(snapshot.header.item_chunk_count() <= buffers.size() - kFirstChunkIndex,
               kSnapshotSubject, "chunk count");
  const auto first_block = buffers.begin() + kFirstChunkIndex + snapshot.header.item_chunk_count();
  snapshot.item_chunks.assign(buffers.begin() + kFirstChunkIndex, first_block);
  snapshot.blocks.assign(first_block, buffers.end());
  return snapshot;
}

std::vector<Buffer> Snapshot::Encode() && {
  header.set_item_chunk_count(item_chunks.size());
  std::vector<Buffer> buffers = {Buffer::CopyFrom(header.SerializeAsString()), used_items,
                                 dropped_checksums};
  buffers.insert(buffers.end(), item_chunks.begin(), item_chunks.end());
  buffers.insert(buffers.end(), blocks.begin(), blocks.end());
  return buffers;
}

ItemSet Snapshot::DecodeUsedItems() const {
  RequireValid(used_items.size() == (header.item_index_limit() / 64 + 1) * sizeof(uint64_t),
               kSnapshotSubject, "size of the set of items");
  ItemSet items(header.item_index_limit());
  std::memcpy(items.GetWords().data(), used_items.data(), used_items.size());
  return items;
}

Buffer EncodeItemSet(const ItemSet& items) {
  return Buffer::CopyFrom(items.GetWords().data(), items.GetWords().size_bytes());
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
  for (const SnapshotHeader::Partition& partition : header.partitions()) {
    const Partition& added = partitions.emplace_back(GetPartitionFormat(partition.facts()));
    has_details |= added.time_bytes + added.value_bytes > 0;
  }
}

size_t BlockWriter::CountDetailBytes(const PairRows& pairs) const {
  size_t byte_count = 0;
  for (const uint16_t index : std::span(pairs.partitions).first(pairs.GetRowCount()))
    byte_count += format_.partitions[index].time_bytes + format_.partitions[index].value_bytes;
  return byte_count;
}

char* BlockWriter::WriteDetails(const PairRows& pairs, char* output) const {
  for (size_t row = 0, row_count = pairs.GetRowCount(); row < row_count; ++row) {
    const RowFormat::Partition& partition = format_.partitions[pairs.partitions[row]];
    if (partition.time_bytes > 0) {
      const uint64_t distance =
          static_cast<uint64_t>(pairs.times[row]) - static_cast<uint64_t>(partition.first_time);
      WriteInteger(output, distance / partition.time_unit, partition.time_bytes);
    }
    const float value = pairs.values[row];
    WriteInteger(output,
                 partition.value_bytes == 1 ? static_cast<uint32_t>(std::clamp(value, 0.F, 255.F))
                                            : std::bit_cast<uint32_t>(value),
                 partition.value_bytes);
  }
  return output;
}

void BlockWriter::AddRecord(const IdView& user, uint64_t hash, const PairRows& pairs) {
  const uint32_t item_bytes = format_.item_bytes;
  const size_t pair_bytes = sizeof(uint32_t) + pairs.pair_count * item_bytes +
                            pairs.GetRowCount() * format_.tag_bytes +
                            (format_.has_details ? CountDetailBytes(pairs) : 0);
  const size_t record_bytes = GetCountedIdBytes(user, pair_bytes) + pair_bytes;
  if (bytes_.size() + record_bytes + kPaddingBytes > kBlockBytes) EndBlock(kBlockBytes);
  if (bytes_.size() == 0) {
    users_.first = hash;
    bytes_.AppendBytes(std::string(sizeof(BlockHeader), 0));
  }
  users_.last = hash;
  char* output = bytes_.Reserve(record_bytes);
  WriteCountedId(output, user, pair_bytes);
  WriteInteger(output, pairs.GetRowCount() << 16 | pairs.pair_count, sizeof(uint32_t));
  const std::span items = std::span(pairs.items).first(pairs.pair_count);
  if (item_bytes == sizeof(uint32_t)) {
    std::memcpy(output, items.data(), items.size_bytes());
    output += items.size_bytes();
  } else {
    for (const uint32_t item : items) WriteInteger(output, item, item_bytes);
  }
  output = format_.tag_bytes == 1 ? WriteTags<uint8_t>(pairs, output)
                                  : WriteTags<uint16_t>(pairs, output);
  bytes_.Commit(format_.has_details ? WriteDetails(pairs, output) : output);
}

// A full block has whole huge pages, which it can take from the blocks that have been read. A
// snapshot is optional, so it is dropped under memory pressure instead of failing the job.
void BlockWriter::EndBlock(size_t block_bytes) {
  const std::span<char> block =
      blocks_.emplace_back(Buffer::Allocate(block_bytes)).AsMutableSpan<char>();
  std::fill(std::ranges::copy(bytes_.GetBytes(), block.begin()).out, block.end(), 0);
  const BlockHeader header = {users_, bytes_.size()};
  std::memcpy(block.data(), &header, sizeof(header));
  bytes_.Clear();
}

std::vector<Buffer> BlockWriter::Finish() {
  if (bytes_.size() > 0) EndBlock(bytes_.size() + kPaddingBytes);
  return std::move(blocks_);
}

HashRange GetBlockUsers(const Buffer& block) { return ReadBlockHeader(block).users; }

BlockReader::BlockReader(const Buffer& block)
    : reader_(block.AsText().substr(0, ReadBlockHeader(block).end_offset)) {
  reader_.ReadBytes(sizeof(BlockHeader));
}

bool BlockReader::ReadRecord() {
  if (reader_.IsAtEnd()) return false;
  const auto [user, byte_count] = reader_.ReadCountedId();
  RequireValid(byte_count <= INT64_MAX && user.text.size() <= kMaxIdBytes, kSnapshotSubject,
               "user");
  user_ = user;
  pairs_ = reader_.ReadBytes(byte_count);
  // The hardware prefetches too little while the thread works on each record in between.
  constexpr size_t kPrefetchDistance = 1024;
  const std::string_view later = reader_.GetRemainingBytes();
  const size_t end = std::min(later.size(), kPrefetchDistance + 64);
  for (size_t offset = kPrefetchDistance - std::min(kPrefetchDistance, pairs_.size() + 64);
       offset < end; offset += 64)
    __builtin_prefetch(&later[offset]);
  return true;
}

void BlockReader::DecodePairs(const RowFormat& format, std::span<const uint16_t> partitions,
                              PairRows& pairs) const {
  ByteReader reader(pairs_);
  const uint32_t counts = reader.ReadUint32();
  const size_t pair_count = counts % (1 << 16);
  const size_t row_count = counts >> 16;
  const size_t item_bytes = format.item_bytes;
  const char* const input = reader.ReadBytes(pair_count * item_bytes).data();
  const std::string_view tags = reader.ReadBytes(row_count * format.tag_bytes);
  pairs.Reserve(row_count);
  RequireValid(
      row_count <= 2 * kRowsPerRecord &&
          pair_count == (format.tag_bytes == 1 ? DecodeTags<uint8_t>(tags, partitions, pairs)
                                               : DecodeTags<uint16_t>(tags, partitions, pairs)),
      kSnapshotSubject, "pair count");
  if (pairs.has_details) DecodeDetails(tags, reader.GetRemainingBytes(), format, partitions, pairs);
  // This drops the pairs without rows.
  uint32_t* const items = pairs.items.data();
  uint32_t* const ends = pairs.offsets.data() + 1;
  const uint64_t item_mask = (uint64_t{1} << 8 * item_bytes) - 1;
  uint32_t max_item = 0;
  size_t kept_count = 0;
  for (uint32_t pair = 0, previous_end = 0; pair < pair_count; ++pair) {
    const auto item = static_cast<uint32_t>(LoadInteger(input + pair * item_bytes, 8) & item_mask);
    const uint32_t end = ends[pair];
    max_item = std::max(max_item, item);
    items[kept_count] = item;
    ends[kept_count] = end;
    kept_count += std::exchange(previous_end, end) != end ? 1 : 0;
  }
  RequireValid(max_item / 2 < format.item_index_limit, kSnapshotSubject, "item");
  pairs.pair_count = kept_count;
}

Buffer FilterBlock(const Buffer& block, const RowFormat& format,
                   std::span<const uint16_t> partitions) {
  BlockWriter writer(format);
  PairRows pairs{.has_details = format.has_details};
  for (BlockReader reader(block); reader.ReadRecord();) {
    reader.DecodePairs(format, partitions, pairs);
    if (pairs.pair_count > 0) writer.AddRecord(reader.GetUser(), /*hash=*/0, pairs);
  }
  std::vector<Buffer> blocks = writer.Finish();
  RequireValid(blocks.size() <= 1, kSnapshotSubject, "block size");
  if (blocks.empty()) return {};
  const BlockHeader header = {GetBlockUsers(block), ReadBlockHeader(blocks[0]).end_offset};
  std::memcpy(blocks[0].mutable_data(), &header, sizeof(header));
  return std::move(blocks[0]);
}

}  // namespace dsgd::shuffle
