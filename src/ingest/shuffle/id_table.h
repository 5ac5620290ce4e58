// Dictionaries and the canonical order of ids.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/id.h"
#include "ingest/shuffle/array.h"

namespace dsgd::shuffle {

// Numbers distinct ids in order of insertion. Every `hash` is IdView::ComputeHash with one key.
class IdTable {
 public:
  explicit IdTable(size_t expected_count = 0);

  void Prefetch(uint64_t hash) const { __builtin_prefetch(&slots_[hash & mask_]); }
  // Reads the slot that Prefetch has loaded, and prefetches its text.
  void PrefetchText(uint64_t hash) const {
    const Slot& slot = slots_[hash & mask_];
    if (slot.kind == IdKind::kText) __builtin_prefetch(ids_[slot.index].text.data());
  }

  // Returns the index of `id`, which is size() before the call if it is new.
  [[gnu::always_inline]] uint32_t Insert(const IdView& id, uint64_t hash) {
    Slot& slot = slots_[FindSlot(id, hash)];
    if (slot.is_used) return slot.index;
    const auto index = static_cast<uint32_t>(ids_.size());
    slot = {.hash = hash, .index = index, .kind = id.kind, .is_used = true};
    ids_.Append(id);
    if (index >= mask_ / 4 * 3) [[unlikely]] {
      Grow();
    }
    return index;
  }

  std::optional<uint32_t> Find(const IdView& id, uint64_t hash) const {
    const Slot& slot = slots_[FindSlot(id, hash)];
    return slot.is_used ? std::optional(slot.index) : std::nullopt;
  }

  size_t size() const { return ids_.size(); }

  // Returns the ids by index and frees the table, which must not be used afterwards.
  IdColumn TakeIds();

 private:
  struct Slot {
    uint64_t hash;
    uint32_t index;
    IdKind kind;
    bool is_used;
  };

  // It probes from the low bits, because the ids of one table often share the high ones. Integers
  // of one kind have distinct hashes, so only text needs a comparison.
  [[gnu::always_inline]] size_t FindSlot(const IdView& id, uint64_t hash) const {
    for (size_t position = hash & mask_;; position = (position + 1) & mask_) {
      const Slot& slot = slots_[position];
      if (!slot.is_used || (slot.hash == hash && slot.kind == id.kind &&
                            (id.kind != IdKind::kText || ids_[slot.index].text == id.text))) {
        return position;
      }
    }
  }
  void Grow();

  Array<Slot> slots_;
  size_t mask_;
  IdColumn ids_;
};

// Returns a table in which each of the distinct `ids` has its index in the column.
IdTable IndexIds(const IdColumn& ids, uint64_t hash_key);

// Returns the indices of `ids` in ascending (hash, id) order.
std::vector<uint32_t> SortIds(const IdColumn& ids, uint64_t hash_key);

}  // namespace dsgd::shuffle
