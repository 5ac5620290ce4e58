// A dictionary that all threads of a worker fill at once.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <functional>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <thread>
#include <vector>

#include "ingest/shuffle/id_table.h"
#include "ingest/shuffle/sorted_id_table.h"

namespace dsgd::shuffle {

// Open addressing. Threads look up and insert without waiting for each other, under a shared lock
// that only growth takes exclusively. Each id gets an index, roughly in order of insertion, so
// popular ids tend to have low ones. A few indices remain unused. The ids of a base have the
// lowest indices, which are also their labels' numbers.
class SharedIdTable {
 public:
  // What the caller attaches to a new id.
  struct Label {
    uint32_t number = 0;  // Below 2^30.
    uint16_t group = 0;
  };

  // The indices and the memory that one thread has reserved in one table.
  class Inserter {
    friend class SharedIdTable;

    uint32_t next_index_ = 0;
    uint32_t end_index_ = 0;
    std::span<char> free_text_;
    size_t text_chunk_bytes_ = 0;
  };

  // Sets numbers[i] to the Label::number of the HashedId that `projection` gives for elements[i].
  // It calls create_label(element, index) for each new id. Thread-safe.
  template <typename Element, typename Projection, typename CreateLabel>
  void InsertAll(std::span<const Element> elements, Projection projection, Inserter& inserter,
                 const CreateLabel& create_label, uint32_t* numbers) {
    const auto get_id = [&](size_t position) -> const HashedId& {
      return std::invoke(projection, elements[position]);
    };
    if (base_.GetIndexLimit() > 0) {
      std::vector<uint64_t> hashes(elements.size());
      for (size_t position = 0; position < elements.size(); ++position)
        hashes[position] = get_id(position).hash;
      base_.PrefetchIds(hashes);
    }
    for (size_t position = 0; position < elements.size();) {
      if (inserter.next_index_ == inserter.end_index_) ReserveIndices(inserter);
      const std::shared_lock lock = LockShared();
      const Slots slots = {slots_.data(), slots_.size() - 1};
      const size_t end = elements.size();
      for (size_t later = position; later < std::min(end, position + 2 * kPrefetchDistance);
           ++later) {
        slots.PrefetchSlot(get_id(later));
      }
      for (; position < end; ++position) {
        if (position + 2 * kPrefetchDistance < end) {
          slots.PrefetchSlot(get_id(position + 2 * kPrefetchDistance));
        }
        if (position + kPrefetchDistance < end) {
          slots.PrefetchText(get_id(position + kPrefetchDistance));
        }
        const HashedId& id = get_id(position);
        Slot* slot = nullptr;
        if (slots.Find(id, slot, numbers[position])) [[likely]] {
          continue;
        }
        if (inserter.next_index_ == inserter.end_index_ && !TryReserveIndices(inserter)) break;
        const uint64_t word = CreateWord(id, inserter);
        const uint32_t base_limit = base_.GetIndexLimit();
        const std::optional<uint32_t> base_index = base_limit > 0 ? base_.Find(id) : std::nullopt;
        bool is_found = false;
        while (!is_found && !TryClaim(*slot)) is_found = slots.Find(id, slot, numbers[position]);
        if (is_found) continue;
        const Label label =
            base_index ? Label{*base_index}
                       : create_label(elements[position], base_limit + inserter.next_index_);
        entries_[inserter.next_index_++] = {word, label.number, label.group, id.kind, !base_index};
        Publish(id, word, label.number, *slot);
        numbers[position] = label.number;
      }
    }
  }

  // Thread-safe.
  uint64_t GetByteCount() const { return uint64_t{index_limit_} * kBytesPerId + text_bytes_; }
  // Thread-safe. It omits the text in each Inserter's current chunk.
  uint64_t GetMinTextByteCount() const { return filled_text_bytes_; }

  // The following must not run concurrently with InsertAll.
  bool HasText() const { return text_bytes_ > 0 || base_.HasText(); }
  uint32_t GetIndexLimit() const { return base_.GetIndexLimit() + index_limit_; }
  bool IsUsed(uint32_t index) const {
    return IsInBase(index) ? base_.IsUsed(index) : GetEntry(index).is_used;
  }
  void PrefetchEntry(uint32_t index) const {
    IsInBase(index) ? base_.PrefetchEntry(index) : __builtin_prefetch(&GetEntry(index));
  }
  // It should follow PrefetchEntry.
  void PrefetchText(uint32_t index) const {
    if (IsInBase(index)) return base_.PrefetchRecord(index);
    const std::string_view text = GetId(index).text;
    __builtin_prefetch(text.data());
    __builtin_prefetch(text.data() + text.size());
  }
  IdView GetId(uint32_t index) const {
    if (IsInBase(index)) return base_.GetId(index);
    const Entry& entry = GetEntry(index);
    if (entry.kind != IdKind::kText) return {entry.kind, entry.word, {}};
    return {IdKind::kText, 0, GetText(entry.word)};
  }
  Label GetLabel(uint32_t index) const { return {GetEntry(index).number, GetEntry(index).group}; }
  double ComputeMeanTextBytes() const;
  // Calls visit(position, id) for the index that `get_index` gives for each of `elements`, in
  // order.
  template <typename Elements, typename GetIndex = std::identity>
  void VisitIds(const Elements& elements, const auto& visit, GetIndex get_index = {}) const {
    const size_t count = elements.size();
    for (size_t end = 0; end < count + 2 * kPrefetchDistance; ++end) {
      if (end < count) PrefetchEntry(std::invoke(get_index, elements[end]));
      if (const size_t position = end - kPrefetchDistance; position < count)
        PrefetchText(std::invoke(get_index, elements[position]));
      if (const size_t position = end - 2 * kPrefetchDistance; position < count)
        visit(position, GetId(std::invoke(get_index, elements[position])));
    }
  }
  IdColumn CopyIds(std::span<const uint32_t> indices) const;
  const SortedIdTable& GetBase() const { return base_; }
  // Discards all ids. No earlier Inserter may be used afterwards.
  void Reset(SortedIdTable base = {});
  // Frees what only InsertAll needs, which must not be called afterwards.
  void ReleaseSlots() { slots_ = {}; }

 private:
  static constexpr size_t kBytesPerId = 48;  // At a high load, without its text.
  static constexpr size_t kPrefetchDistance = 24;
  static constexpr size_t kPrefetchedSlotCount = 3;
  static constexpr int kKindBits = 2;
  static constexpr uint32_t kKindMask = 3;
  static constexpr uint32_t kClaimedTag = 1 << kKindBits;
  static constexpr int kTextSizeBits = 16;

  // The other members are constant once `tag` has a kind.
  struct Slot {
    uint32_t LoadTag() { return std::atomic_ref(tag).load(std::memory_order_acquire); }

    uint64_t word;  // The integer, or the text's address << kTextSizeBits | its size.
    uint32_t hash;  // The low half.
    uint32_t tag;   // 0 if free, kClaimedTag, or number << kKindBits | GetKindTag(kind).
  };

  struct Entry {
    uint64_t word;
    uint32_t number;
    uint16_t group;
    IdKind kind;
    bool is_used;
  };

  // It probes from the low bits, because the ids of one table often share the high ones.
  struct Slots {
    void PrefetchSlot(const HashedId& id) const {
      __builtin_prefetch(&data[id.hash & mask]);
      __builtin_prefetch(&data[(id.hash + kPrefetchedSlotCount - 1) & mask]);
    }

    // It searches without branches, which would be mispredicted for every displaced id.
    [[gnu::always_inline]] void PrefetchText(const HashedId& id) const {
      if (id.kind != IdKind::kText) return;
      static constexpr Slot kFreeSlot = {};
      uint64_t word = 0;
      for (size_t distance = 0; distance < kPrefetchedSlotCount; ++distance) {
        Slot& slot = data[(id.hash + distance) & mask];
        const std::array<const Slot*, 2> choices = {&kFreeSlot, &slot};
        const Slot& text_slot = *choices[(slot.LoadTag() & kKindMask) == GetKindTag(IdKind::kText)];
        word |= text_slot.word & -uint64_t{text_slot.hash == static_cast<uint32_t>(id.hash)};
      }
      // A prefetch of the address 0 would walk the page tables.
      const auto address = static_cast<uintptr_t>(word == 0 ? id.word : word >> kTextSizeBits);
      __builtin_prefetch(std::bit_cast<const char*>(address));
      __builtin_prefetch(std::bit_cast<const char*>(address + id.text_size - 1));
    }

    // Sets `number` if it finds `id`, and otherwise `free_slot`.
    [[gnu::always_inline]] bool Find(const HashedId& id, Slot*& free_slot, uint32_t& number) const {
      for (size_t position = id.hash;;) {
        Slot& slot = data[position & mask];
        const uint32_t tag = slot.LoadTag();
        if ((tag & kKindMask) == GetKindTag(id.kind) &&
            slot.hash == static_cast<uint32_t>(id.hash) &&
            (id.kind == IdKind::kText ? AreEqualTexts(GetText(slot.word), id.GetId().text)
                                      : slot.word == id.word)) {
          number = tag >> kKindBits;
          return true;
        }
        if (tag == 0) {
          free_slot = &slot;
          return false;
        }
        if (tag == kClaimedTag) [[unlikely]] {
          std::this_thread::yield();
        } else {
          ++position;
        }
      }
    }

    Slot* data;
    size_t mask;
  };

  bool IsInBase(uint32_t index) const { return index < base_.GetIndexLimit(); }
  const Entry& GetEntry(uint32_t index) const { return entries_[index - base_.GetIndexLimit()]; }
  static uint32_t GetKindTag(IdKind kind) { return static_cast<uint32_t>(kind) + 1; }
  static std::string_view GetText(uint64_t word) {
    return {std::bit_cast<const char*>(word >> kTextSizeBits), static_cast<uint16_t>(word)};
  }
  static bool TryClaim(Slot& slot) {
    uint32_t expected = 0;
    return std::atomic_ref(slot.tag).compare_exchange_strong(expected, kClaimedTag,
                                                             std::memory_order_relaxed);
  }

  std::shared_lock<std::shared_mutex> LockShared();
  // The first requires the shared lock and fails if the table is full. The second grows it.
  bool TryReserveIndices(Inserter& inserter);
  void ReserveIndices(Inserter& inserter);
  void ClearPendingPages();
  void Grow(size_t slot_count);
  uint64_t CreateWord(const HashedId& id, Inserter& inserter) {
    return id.kind == IdKind::kText ? CopyText(id.GetId().text, inserter) : id.word;
  }
  uint64_t CopyText(std::string_view text, Inserter& inserter);
  static void Publish(const HashedId& id, uint64_t word, uint32_t number, Slot& slot) {
    slot.word = word;
    slot.hash = static_cast<uint32_t>(id.hash);
    std::atomic_ref(slot.tag).store(number << kKindBits | GetKindTag(id.kind),
                                    std::memory_order_release);
  }

  SortedIdTable base_;
  Array<Slot> slots_;
  Array<Entry> entries_;  // By index beyond the base. Its size is the table's capacity.
  // A growing thread holds it, so that readers cannot starve that thread.
  std::mutex growth_mutex_;
  std::atomic<bool> is_growing_ = false;
  alignas(64) std::shared_mutex slots_mutex_;
  alignas(64) std::atomic<uint32_t> index_limit_ = 0;
  std::atomic<uint64_t> text_bytes_ = 0;
  std::atomic<uint64_t> filled_text_bytes_ = 0;
  std::mutex pages_mutex_;
  std::vector<Buffer> pending_pages_;  // Of the arrays that Grow has allocated.
  std::mutex text_mutex_;
  std::vector<Array<char>> text_chunks_;
};

}  // namespace dsgd::shuffle
