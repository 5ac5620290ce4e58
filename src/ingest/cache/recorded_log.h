// The rows of recorded partitions that one stripe has received, as they were read: with their own
// values and times, and with indices for ids.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "ingest/shuffle/array.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/rating_log.h"
#include "io/input_partitions.h"
#include "io/row_time.h"

namespace dsgd::shuffle {

struct RecordedRow {
  uint32_t item;  // As in a RatingLog.
  float value;    // In a partition of ratings, 0 marks a neutral one.
  RowTime time;   // Undefined if the row has none.
  uint32_t partition;
};

// A reusable array that a loop fills through a pointer.
template <typename T>
class RowScratch {
 public:
  // Returns the end, with room for `count` rows.
  T* Reserve(size_t count) {
    if (size_ + count > rows_.size()) rows_.resize(size_ + count + size_ / 2);
    return rows_.data() + size_;
  }
  void Commit(const T* end) { size_ = end - rows_.data(); }
  void Clear() { size_ = 0; }
  std::span<T> GetRows() { return {rows_.data(), size_}; }

 private:
  GuardedVector<T> rows_;
  size_t size_ = 0;
};

using RecordedRows = RowScratch<RecordedRow>;

// The first time that a worker has seen in each partition.
class TimeOrigins {
 public:
  TimeOrigins() {
    for (std::atomic<RowTime>& time : times_) time = kUnset;
  }

  // Sets the origin to `time` if there is none. Thread-safe.
  RowTime GetOrSetOrigin(uint32_t partition, RowTime time) {
    RowTime origin = times_[partition];
    return origin == kUnset && times_[partition].compare_exchange_strong(origin, time) ? time
                                                                                       : origin;
  }
  RowTime GetOrigin(uint32_t partition) const { return times_[partition]; }

 private:
  static constexpr RowTime kUnset = INT64_MIN;

  std::array<std::atomic<RowTime>, kMaxPartitionCount> times_;
};

// Collects runs without a lock. A run takes 7 bytes, and 4 for each row. Values other than 1 add 4
// per row, and times the bytes of their distance from the origin.
class RecordedRunBuffer {
 public:
  // `times` is empty or like `rows`.
  void AppendRun(uint32_t user, uint32_t partition, std::span<const ItemValue> rows,
                 std::span<const RowTime> times, TimeOrigins& origins);
  size_t GetByteCount() const { return bytes_.size(); }
  bool IsFull() const { return bytes_.size() >= kCapacityBytes; }

 private:
  friend class RecordedLog;

  static constexpr size_t kCapacityBytes = 4096;

  ByteWriter bytes_;
};

class RecordedLog {
 public:
  // Moves the runs of `buffer` to the log. Returns whether they start a huge page.
  bool TakeRuns(RecordedRunBuffer& buffer);

  // It follows the last TakeRuns. Throws kCorruption unless the users are below `user_count`.
  void IndexRuns(size_t user_count);
  // Returns the indices of the user's runs.
  auto GetUserRuns(uint32_t user) const {
    return std::views::iota(offsets_[user], offsets_[user + 1]);
  }
  void AppendRunRows(uint32_t run, const TimeOrigins& origins, RecordedRows& rows) const;
  // The three dependent loads of a user's rows.
  void PrefetchUserOffset(uint32_t user) const { __builtin_prefetch(&offsets_[user]); }
  void PrefetchUserRuns(uint32_t user) const {
    __builtin_prefetch(static_cast<const void*>(runs_.data() + offsets_[user]));
  }
  void PrefetchUserRows(uint32_t user) const;

 private:
  struct Chunk {
    Array<char> bytes;
    size_t size = 0;
  };

  template <typename Visitor>
  void VisitRuns(const Visitor& visit) const;

  std::vector<Chunk> chunks_;
  size_t byte_count_ = 0;
  std::vector<uint32_t> offsets_;  // In runs_, by user.
  Array<const char*> runs_;
};

}  // namespace dsgd::shuffle
