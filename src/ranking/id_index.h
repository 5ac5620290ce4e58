// Finds ids in a column of distinct ids.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/id.h"

namespace dsgd {

// Frees each of `columns` once it is copied.
IdColumn ConcatenateIds(std::vector<IdColumn> columns);

class IdIndex {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // Borrows `ids`, and adds 16 bytes for each. Throws kResourceExhausted if it has kNoRow ids or
  // more. Without `executor`, it uses the calling thread.
  explicit IdIndex(const IdColumn& ids, Executor* executor = nullptr);

  // Returns the row of each id, or kNoRow.
  std::vector<uint32_t> FindRows(const IdColumn& ids) const { return FindRows(ids, 0, ids.size()); }
  // The same for `count` ids from the index `first` on.
  std::vector<uint32_t> FindRows(const IdColumn& ids, size_t first, size_t count) const;

 private:
  // A slot has the low half of an id's hash above the id's row. It is probed linearly, from the
  // position that the high half gives.
  static constexpr uint64_t kFreeSlot = kNoRow;

  // Returns the first row from `position` on whose slot matches `hash`, or kNoRow. It leaves
  // `position` after that slot.
  uint32_t FindCandidate(uint64_t hash, size_t& position) const;
  // Sets `hashes` for the ids from `first` on, and prefetches their first slots.
  void HashIds(const IdColumn& ids, size_t first, std::span<uint64_t> hashes) const;
  size_t GetFirstPosition(uint64_t hash) const { return ReduceToRange(hash, slots_.size()); }
  size_t GetNextPosition(size_t position) const {
    return position + 1 < slots_.size() ? position + 1 : 0;
  }

  const IdColumn& ids_;
  Buffer storage_;
  std::span<uint64_t> slots_;
};

}  // namespace dsgd
