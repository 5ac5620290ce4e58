// Dictionaries and the canonical order of ids.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <vector>

#include "base/id.h"
#include "base/short_text.h"
#include "ingest/shuffle/array.h"

namespace dsgd::shuffle {

// An IdView with its hash, in 24 bytes. The text is borrowed.
struct HashedId {
  static HashedId Create(const IdView& id, uint64_t hash, uint32_t payload = 0) {
    return {hash, id.kind == IdKind::kText ? std::bit_cast<uint64_t>(id.text.data()) : id.bits,
            payload, static_cast<uint16_t>(id.text.size()), id.kind};
  }

  IdView GetId() const {
    if (kind != IdKind::kText) return {kind, word, {}};
    return {kind, 0, {std::bit_cast<const char*>(word), text_size}};
  }

  uint64_t hash;
  uint64_t word;     // The integer, or the address of the text.
  uint32_t payload;  // For the owner's use.
  uint16_t text_size;
  IdKind kind;
};

// Numbers distinct ids in order of insertion. Every `hash` is IdView::ComputeHash with one key.
class IdTable {
 public:
  explicit IdTable(size_t expected_count = 0);

  // Returns the index of `id`, which is size() before the call if it is new.
  [[gnu::always_inline]] uint32_t Insert(const IdView& id, uint64_t hash) {
    Slot& slot = slots_[FindSlot(id, hash)];
    return slot.tag != 0 ? slot.tag >> kKindBits : InsertNew(HashedId::Create(id, hash), slot);
  }

  std::optional<uint32_t> Find(const IdView& id, uint64_t hash) const {
    const Slot& slot = slots_[FindSlot(id, hash)];
    return slot.tag != 0 ? std::optional(slot.tag >> kKindBits) : std::nullopt;
  }

  size_t size() const { return ids_.size(); }
  const IdColumn& GetIds() const { return ids_; }

  // Returns the ids by index and frees the table, which must not be used afterwards.
  IdColumn TakeIds();

 private:
  static constexpr int kKindBits = 2;
  static constexpr uint32_t kKindMask = 3;

  struct Slot {
    uint64_t word;  // IdColumn::GetWord.
    uint32_t hash;  // The low half.
    uint32_t tag;   // 0 if the slot is free; otherwise index << kKindBits | GetKindTag(kind).
  };

  static uint32_t GetKindTag(IdKind kind) { return static_cast<uint32_t>(kind) + 1; }

  // It probes from the low bits, because the ids of one table often share the high ones.
  [[gnu::always_inline]] size_t FindSlot(const IdView& id, uint64_t hash) const {
    for (size_t position = hash & mask_;; position = (position + 1) & mask_) {
      const Slot& slot = slots_[position];
      if (slot.hash == static_cast<uint32_t>(hash) &&
          (slot.tag & kKindMask) == GetKindTag(id.kind) &&
          (id.kind == IdKind::kText ? AreEqualTexts(ids_.GetText(slot.word), id.text)
                                    : slot.word == id.bits)) {
        return position;
      }
      if (slot.tag == 0) return position;
    }
  }
  uint32_t InsertNew(const HashedId& id, Slot& slot);
  void Grow();

  Array<Slot> slots_;
  size_t mask_;
  IdColumn ids_;
};

// Returns a table in which each of the distinct `ids` has its index in the column.
IdTable IndexIds(const IdColumn& ids, uint64_t hash_key);

// Returns the indices of `ids` in ascending (hash, id) order.
std::vector<uint32_t> SortIds(const IdColumn& ids, uint64_t hash_key);
// The same, with each index as the payload of its id.
std::vector<HashedId> SortHashedIds(const IdColumn& ids, uint64_t hash_key);

}  // namespace dsgd::shuffle
