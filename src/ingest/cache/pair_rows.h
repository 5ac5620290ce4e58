// Recorded rows of one user, grouped by item.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "ingest/cache/recorded_log.h"
#include "ingest/shuffle/pair_index.h"

namespace dsgd::shuffle {

// A user with more rows is divided into several records, which may repeat items.
inline constexpr size_t kRowsPerRecord = 1 << 14;

// The arrays are longer than their counts by at least kRowsPerVector.
struct PairRows {
  static constexpr size_t kRowsPerVector = 16;

  // Makes room for `count` rows, and as many pairs.
  void Reserve(size_t count) {
    if (count + kRowsPerVector <= partitions.size()) return;
    const size_t size = count + count / 2 + kRowsPerVector;
    items.resize(size);
    offsets.resize(size + 1);
    partitions.resize(size);
    times.resize(size);
    values.resize(size);
  }
  size_t GetRowCount() const { return offsets[pair_count]; }

  // Without details, all values are 1 and each partition has at most one time, so `times` and
  // `values` are not set.
  bool has_details = false;
  size_t pair_count = 0;
  GuardedVector<uint32_t> items;          // As in a RatingLog.
  GuardedVector<uint32_t> offsets = {0};  // The first row of each pair, and the end.
  GuardedVector<uint16_t> partitions;
  GuardedVector<RowTime> times;
  GuardedVector<float> values;
};

class RowInserter {
 public:
  // Adds each of `rows` to the pair of its item, which it appends if necessary.
  void InsertRows(std::span<const RecordedRow> rows, PairRows& pairs);

 private:
  static constexpr int kFilterBits = 12;

  struct Key {
    uint32_t item;
  };

  static size_t GetFilterIndex(uint32_t item) { return item * 0x9e3779b1U >> (32 - kFilterBits); }
  // Sets candidates_ to a superset of the pairs that have an item of `rows`, and returns its size.
  size_t FindCandidates(std::span<const RecordedRow> rows, const PairRows& pairs);

  std::array<uint8_t, 1 << kFilterBits> filter_ = {};  // All 0 between calls.
  PairIndex index_;
  GuardedVector<uint32_t> candidates_;
  GuardedVector<Key> keys_;          // Of the candidates, and then of the rows.
  GuardedVector<uint32_t> groups_;   // Like keys_. A candidate's group is its position.
  GuardedVector<uint32_t> cursors_;  // By group: its number of new rows, and later their position.
};

}  // namespace dsgd::shuffle
