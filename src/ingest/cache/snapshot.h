// A snapshot holds the rows that a range of users has in the recorded partitions of one job. Its
// buffers are a SnapshotHeader, the chunks of a dictionary of items, and blocks of users.
//
// A chunk is the index of its first item, and counted ids: each item, and the indices that are
// skipped before it. A block is the first and the last hash of its users, and the users in
// ascending (hash, id) order; one with many rows has several consecutive records. A user is an id,
// counted with the bytes of the pairs that follow. A pair is its item, as in a RatingLog, and an
// entry for each row: the partition with a flag for the pair's last entry, the time and the value.
// RowFormat has the widths. Chunks and blocks end with kPaddingBytes. Decoders throw kCorruption.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "ingest/cache/cache_plan.h"
#include "ingest/cache/recorded_log.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/pair_index.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

using proto::ingest::SnapshotHeader;

inline constexpr uint32_t kSnapshotFormatVersion = 1;
inline constexpr std::string_view kSnapshotSubject = "a snapshot of partitions";

struct Snapshot {
  static Snapshot Decode(std::vector<Buffer> buffers);
  std::vector<Buffer> Encode() const;

  SnapshotHeader header;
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
  std::vector<Partition> partitions;
};

// A set of indices of items. Thread-safe.
class ItemSet {
 public:
  explicit ItemSet(uint32_t index_limit) : words_(index_limit / 64 + 1) {}

  void Insert(uint32_t index) {
    if (!Contains(index))
      words_[index / 64].fetch_or(uint64_t{1} << index % 64, std::memory_order_relaxed);
  }
  void PrefetchWord(uint32_t index) const { __builtin_prefetch(&words_[index / 64]); }
  bool Contains(uint32_t index) const {
    return (words_[index / 64].load(std::memory_order_relaxed) >> index % 64 & 1) != 0;
  }

 private:
  std::vector<std::atomic<uint64_t>> words_;
};

class ItemChunkWriter {
 public:
  // The indices ascend.
  void AddItem(uint32_t index, const IdView& id);
  // Returns nothing if there is no item.
  std::optional<Buffer> Finish();

 private:
  ByteWriter bytes_;
  uint32_t next_index_ = 0;
};

// Returns the items of `chunk` without hashes. The payload of each is its index.
std::vector<HashedId> DecodeItemChunk(const Buffer& chunk, uint32_t index_limit);

class BlockWriter {
 public:
  // Both must outlive it. It adds the items of the rows to `items`.
  BlockWriter(const RowFormat& format, ItemSet& items) : format_(format), items_(items) {}

  // The users ascend, and one may be added repeatedly. `rows` are in any order, and not empty.
  void AddUser(const IdView& user, uint64_t hash, std::span<const RecordedRow> rows);
  std::vector<Buffer> Finish();

 private:
  // Sets sorted_rows_ to `rows`, with those of one item adjacent, and a row of no item.
  void GroupRows(std::span<const RecordedRow> rows);
  void EndBlock();

  const RowFormat& format_;
  ItemSet& items_;
  ByteWriter bytes_;
  HashRange users_;
  std::vector<Buffer> blocks_;
  ByteWriter pair_bytes_;
  PairIndex index_;
  GuardedVector<uint32_t> row_pairs_;
  GuardedVector<uint32_t> offsets_;  // In sorted_rows_, by pair.
  GuardedVector<RecordedRow> sorted_rows_;
};

HashRange GetBlockUsers(const Buffer& block);

class BlockReader {
 public:
  // `block` must outlive it.
  explicit BlockReader(const Buffer& block);

  // Moves to the next user. Returns false at the end of the block.
  bool ReadUser();
  const IdView& GetUser() const { return user_; }
  // The items and the partitions of the rows are those of the block's snapshot.
  void AppendUserRows(const RowFormat& format, RecordedRows& rows) const;

 private:
  ByteReader reader_;
  IdView user_;
  std::string_view pairs_;
};

}  // namespace dsgd::shuffle
