// The rows of one stripe with indices for ids, in order of arrival.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "ingest/shuffle/array.h"
#include "ingest/shuffle/row_batch.h"

namespace dsgd::shuffle {

// Indices within a group or a stripe have 32 bits, of which IdTable uses two for flags.
inline constexpr uint64_t kMaxStripeRatings = (uint64_t{1} << 30) - 1;

// Throws kInvalidArgument if `rating_count` exceeds kMaxStripeRatings.
void CheckStripeRatingCount(uint64_t rating_count);

struct ItemValue {
  uint32_t item;  // Its index in SharedIdTable. In a log it is doubled, plus 1 for a held-out pair.
  float value;    // In the input's units.
};

// Storage that grows without moving its content.
class ChunkList {
 public:
  // Returns `count` consecutive uninitialized entries.
  std::span<ItemValue> Allocate(size_t count) {
    if (chunks_.empty() || chunks_.back().size + count > chunks_.back().entries.size()) {
      AddChunk(count);
    }
    Chunk& chunk = chunks_.back();
    size_ += count;
    chunk.size += count;
    return {chunk.entries.data() + chunk.size - count, count};
  }

  size_t size() const { return size_; }
  size_t GetChunkCount() const { return chunks_.size(); }
  std::span<const ItemValue> GetChunk(size_t index) const {
    return {chunks_[index].entries.data(), chunks_[index].size};
  }

  // Returns a list that keeps the same chunks alive, and allocates from new ones.
  ChunkList Share() const {
    ChunkList list = *this;
    list.chunks_.emplace_back();
    return list;
  }

  // Takes over the chunks of `other`, in no defined order.
  void Splice(ChunkList other);

 private:
  struct Chunk {
    Array<ItemValue> entries;
    size_t size = 0;
  };

  void AddChunk(size_t min_count);

  std::vector<Chunk> chunks_;
  size_t size_ = 0;
};

struct LoggedRow {
  uint32_t item;  // As in a log.
  float value;
  ValueKind value_kind;
};

struct SortedRows {
  size_t GetUserCount() const { return offsets.size() - 1; }
  std::span<const LoggedRow> GetRows(size_t user) const {
    return {rows.data() + offsets[user], rows.data() + offsets[user + 1]};
  }

  std::vector<uint32_t> offsets;
  Array<LoggedRow> rows;
};

// Collects runs without a lock. A run takes 8 bytes, and 8 for each row.
class RunBuffer {
 public:
  // An empty buffer has room for kMaxRunLength rows, but a new one only after RatingLog::TakeRuns.
  bool HasRoom(size_t row_count) const { return size_ + row_count < capacity_; }

  // Returns the rows to fill in.
  ItemValue* AppendRun(uint32_t user, ValueKind value_kind, size_t row_count) {
    ItemValue* const output = &entries_[size_];
    const Header header = {user, value_kind << kRowCountBits | static_cast<uint32_t>(row_count)};
    std::memcpy(output, &header, sizeof(header));
    size_ += static_cast<uint32_t>(row_count) + 1;
    // There are more buffers than the hardware prefetches.
    __builtin_prefetch(output + 16, 1);
    return output + 1;
  }

 private:
  friend class RatingLog;

  static constexpr uint32_t kCapacity = 512;
  static constexpr int kRowCountBits = 32 - kValueKindBits;
  static_assert(kMaxRunLength == (1 << kRowCountBits) - 1);

  struct Header {
    uint32_t user;
    uint32_t value_kind_and_row_count;
  };

  std::unique_ptr<ItemValue[]> entries_;
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

class RatingLog {
 public:
  // Moves the runs of `buffer` to the log. Returns whether they start a huge page.
  bool TakeRuns(RunBuffer& buffer);

  void Splice(RatingLog other) { entries_.Splice(std::move(other.entries_)); }
  uint64_t GetByteCount() const { return entries_.size() * sizeof(ItemValue); }

  // Empties the log. Throws kCorruption unless its users are below `user_count`.
  SortedRows TakeSortedRows(size_t user_count);

 private:
  template <typename Visitor>
  void VisitRuns(const Visitor& visit) const;

  ChunkList entries_;
};

}  // namespace dsgd::shuffle
