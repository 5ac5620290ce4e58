// Numbers the distinct items of one user's rows.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "ingest/memory_guard.h"

namespace dsgd::shuffle {

// Repeats are frequent and irregular, so no branch depends on them.
class PairIndex {
 public:
  // Calls visit(row, pair) for each of `rows`, whose `item` is below 2^31. Pairs are numbered from
  // 0 in order of their first rows. Returns their count.
  template <typename Row, typename Visitor>
  uint32_t IndexRows(std::span<const Row> rows, const Visitor& visit) {
    // A low load avoids mispredicted probes, as long as the table fits in the cache.
    constexpr size_t kMaxSparseSlotCount = 1 << 12;
    const size_t slot_count = std::bit_ceil(
        std::max(2 * rows.size(), std::min(8 * rows.size(), kMaxSparseSlotCount)) + 2);
    const int shift = 64 - std::countr_zero(slot_count);
    if (slots_.size() < slot_count) slots_.resize(slot_count, kFreeSlot);
    if (positions_.size() <= rows.size()) positions_.resize(rows.size() + 1);
    uint64_t* const slots = slots_.data();
    uint32_t* const positions = positions_.data();
    uint32_t pair_count = 0;
    for (const Row& row : rows) {
      const uint32_t item = row.item;
      size_t position = item * 0x9e3779b97f4a7c15 >> shift;
      while (static_cast<int32_t>(static_cast<uint32_t>(slots[position]) ^ item) > 0) [[unlikely]] {
        position = (position + 1) & (slot_count - 1);
      }
      const uint32_t is_new = static_cast<uint32_t>(slots[position]) >> 31;
      const uint32_t pair = static_cast<uint32_t>(slots[position] >> 32) | (pair_count & -is_new);
      slots[position] = uint64_t{pair} << 32 | item;
      positions[pair_count] = static_cast<uint32_t>(position);
      pair_count += is_new;
      visit(row, pair);
    }
    for (uint32_t pair = 0; pair < pair_count; ++pair) slots[positions[pair]] = kFreeSlot;
    return pair_count;
  }

 private:
  static constexpr uint64_t kFreeSlot = uint64_t{1} << 31;

  GuardedVector<uint64_t> slots_;      // The pair above the item. All are free between calls.
  GuardedVector<uint32_t> positions_;  // In slots_, by pair.
};

}  // namespace dsgd::shuffle
