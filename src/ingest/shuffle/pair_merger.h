// Adds up the rows that one user has for each item.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "ingest/memory_guard.h"
#include "ingest/shuffle/exact_sum.h"
#include "ingest/shuffle/rating_log.h"
#include "model/options.h"

namespace dsgd::shuffle {

// The rows of one pair in one series.
struct PairSum {
  uint32_t item;  // As in a log.
  ValueKind series;
  ExactSum value;
  ExactSum weight;           // 0 unless the objective averages.
  uint8_t age = kLatestRow;  // A Term. Only for plays.
};

class PairMerger {
 public:
  explicit PairMerger(Objective objective);

  // Returns whether `rows` are whole training rows of distinct items, which need no merging.
  bool AreDistinctTrainingRows(std::span<const LoggedRow> rows);

  // Returns a sum for each item and series. Those of one item are adjacent, in ascending order of
  // series. They are valid until the next call.
  std::span<PairSum> SumRows(std::span<const LoggedRow> rows);

  // The same for `rows` in which those of one item are adjacent.
  std::span<PairSum> SumGroupedRows(std::span<const LoggedRow> rows);

  // Passes on few rows that have the same exact sums as `rows`, usually one to three for each.
  using RunConsumer = std::function<void(ValueKind, std::span<const ItemValue>)>;
  void CompactRows(std::span<const LoggedRow> rows, const RunConsumer& consume);

 private:
  // Empties the hash table, sizes it for `row_count` keys, and returns its bit count.
  int ResetTable(size_t row_count);
  void AddRow(const LoggedRow& row, PairSum& sum) const;
  void AppendTerms(PairSum& sum);

  const bool needs_weights_;
  GuardedVector<uint32_t> slots_;  // A position plus base_. Smaller values mean a free slot.
  uint32_t base_ = 0;
  uint32_t next_base_ = 1;
  GuardedVector<PairSum> sums_;
  bool has_several_series_ = false;
  std::array<GuardedVector<ItemValue>, kTermMask + 1> terms_;  // By Term.
};

}  // namespace dsgd::shuffle
