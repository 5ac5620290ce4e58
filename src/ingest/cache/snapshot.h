// A snapshot holds the rows that a range of users has in the recorded partitions of one job. Its
// buffers are a SnapshotHeader, the ItemSet of the rows, the chunks of a SortedIdTable with at
// least those items, and blocks of users.
//
// A block is a BlockHeader, records in ascending (hash, id) order of their users, and at least
// kPaddingBytes. A record is a user's id, counted with the bytes of a PairRows that follow: 16-bit
// counts of the pairs and rows, the items, a tag for each row, and the time and the value of each.
// A tag is the partition, and a flag for a pair's last row. RowFormat has the widths. Decoders
// throw kCorruption.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "ingest/cache/cache_plan.h"
#include "ingest/cache/pair_rows.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/item_set.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

using proto::ingest::SnapshotHeader;

inline constexpr uint32_t kSnapshotFormatVersion = 4;
inline constexpr std::string_view kSnapshotSubject = "a snapshot of partitions";

struct Snapshot {
  static Snapshot Decode(std::vector<Buffer> buffers);
  std::vector<Buffer> Encode() &&;
  ItemSet DecodeUsedItems() const;

  SnapshotHeader header;
  Buffer used_items;
  // A uint32_t for each user and partition of header.dropped_partition_runs: the term of that
  // user's rows in the partition's row_checksum.
  Buffer dropped_checksums;
  std::vector<Buffer> item_chunks;
  std::vector<Buffer> blocks;  // In any order.
};

uint64_t CountBytes(std::span<const Buffer> buffers);

// The widths of the fields of pairs, which follow from the header.
struct RowFormat {
  struct Partition {
    RowTime first_time = 0;
    uint64_t time_unit = 1;
    uint32_t time_bytes = 0;  // Of the number of units since first_time.
    uint32_t value_bytes = 0;
  };

  explicit RowFormat(const SnapshotHeader& header);

  uint32_t item_index_limit;
  uint32_t item_bytes;
  uint32_t tag_bytes;
  bool has_details = false;  // As in PairRows.
  std::vector<Partition> partitions;
};

Buffer EncodeItemSet(const ItemSet& items);

class BlockWriter {
 public:
  // `format` must outlive it.
  explicit BlockWriter(const RowFormat& format) : format_(format) {}

  // The users ascend, and one may be added repeatedly. `pairs` has the details of the format, and
  // from 1 to 2 * kRowsPerRecord rows.
  void AddRecord(const IdView& user, uint64_t hash, const PairRows& pairs);
  std::vector<Buffer> Finish();

 private:
  size_t CountDetailBytes(const PairRows& pairs) const;
  char* WriteDetails(const PairRows& pairs, char* output) const;
  void EndBlock(size_t block_bytes);

  const RowFormat& format_;
  ByteWriter bytes_;
  HashRange users_;
  std::vector<Buffer> blocks_;
};

HashRange GetBlockUsers(const Buffer& block);

class BlockReader {
 public:
  // `block` must outlive it.
  explicit BlockReader(const Buffer& block);

  // Moves to the next record. Returns false at the end of the block.
  bool ReadRecord();
  const IdView& GetUser() const { return user_; }
  // Sets `pairs`, but not its has_details, to the record. `partitions` is like format.partitions,
  // and has the new index of each, or kDroppedPartition. The items remain those of the snapshot.
  static constexpr uint16_t kDroppedPartition = UINT16_MAX;
  void DecodePairs(const RowFormat& format, std::span<const uint16_t> partitions,
                   PairRows& pairs) const;

 private:
  ByteReader reader_;
  IdView user_;
  std::string_view pairs_;
};

// Returns `block` without the rows of dropped partitions, or an empty buffer if it has no others.
// `partitions` is as in BlockReader::DecodePairs, and changes no other index.
Buffer FilterBlock(const Buffer& block, const RowFormat& format,
                   std::span<const uint16_t> partitions);

}  // namespace dsgd::shuffle
