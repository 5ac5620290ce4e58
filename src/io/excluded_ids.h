// Matches a list of exclusions against the ids of a column. An entry excludes one id. If the column
// has an unlisted id that the entry could also mean, that is an error (journal/design/id-lists.md).
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/id.h"

namespace dsgd {

struct IdList;

// Immutable and thread-safe. It takes 20 bytes per reading, whatever the length of the id.
class ExcludedIds {
 public:
  // Two independent hashes of an id. The first is that of `hash_key`.
  using Key = std::pair<uint64_t, uint64_t>;
  using ListLoader = std::function<std::shared_ptr<const IdList>()>;
  using IdFilter = std::function<bool(IdView)>;
  // Calls `allocate`, which returns `byte_count` bytes, or throws if they are not available.
  using AllocationGuard =
      std::function<void(size_t byte_count, const std::function<void*()>& allocate)>;

  // It calls `load_list` now, and again for the message of an error. A null list is empty.
  ExcludedIds(ListLoader load_list, uint64_t hash_key, const AllocationGuard& guard,
              const IdFilter& filter = nullptr);
  // `list` must outlive this object. With `filter`, it stores only the readings that pass it, so
  // Contains and CheckId apply only to ids whose spellings (see VisitSpellings) all pass it.
  explicit ExcludedIds(const IdList& list, const IdFilter& filter = nullptr);

  // Calls `visit` for each reading that Contains may look up for `id`.
  static void VisitSpellings(IdView id, const std::function<void(IdView)>& visit);
  // Returns the memory of an object without a filter.
  static uint64_t ComputeByteCount(const IdList& list) {
    return GetSlotCount(CountReadings(list, nullptr)) * sizeof(Key);
  }

  bool empty() const { return slots_.empty(); }
  bool HasOnlyHeader() const { return has_only_header_; }  // Also if it is empty.
  uint64_t GetDigest() const { return digest_; }  // As IdList::ComputeDigest, or 0 without a list.
  Key ComputeKey(IdView id) const {
    return {id.ComputeHash(hash_key_), id.ComputeHash(MixBits(hash_key_))};
  }
  bool Contains(Key key) const { return HasKey(key, kListedTag); }
  bool Contains(IdView id) const;  // It throws as CheckId.

  // Throws kInvalidInput if `id`, an id of the column, is not listed but an entry may mean it.
  void CheckId(IdView id) const { Contains(id); }
  // Returns whether that can happen.
  bool HasOtherReadings() const { return has_other_key_ || has_hexadecimal_id_; }

  // For a column of integers. Throws kInvalidInput if an entry other than a header is text.
  void RequireIntegers() const;

 private:
  // They replace the two low bits of a key's second hash, so no key equals an empty slot.
  static constexpr uint64_t kListedTag = 1;
  static constexpr uint64_t kOtherReadingTag = 2;

  static size_t CountReadings(const IdList& list, const IdFilter& filter);
  static size_t GetSlotCount(size_t reading_count) {
    return reading_count + (reading_count + 3) / 4;
  }
  static Key TagKey(Key key, uint64_t tag) {
    return {key.first, (key.second & ~uint64_t{3}) | tag};
  }
  // Returns the index of the slot with `tagged_key`, or of the empty slot where it belongs.
  size_t FindSlot(Key tagged_key) const;
  bool HasKey(Key key, uint64_t tag) const {
    return !empty() && slots_[FindSlot(TagKey(key, tag))] != Key();
  }

  ListLoader load_list_;
  uint64_t hash_key_;
  uint64_t digest_ = 0;
  std::vector<Key> slots_;  // A hash table with linear probing.
  bool has_other_key_ = false;
  bool has_hexadecimal_id_ = false;
  bool has_text_id_ = false;
  bool has_only_header_ = true;
};

}  // namespace dsgd
