// Matches a list of exclusions against the ids of a column. An entry excludes one id. If the column
// has an unlisted id that the entry could also mean, that is an error (journal/design/id-lists.md).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "base/id.h"

namespace dsgd {

struct IdList;

// Immutable and thread-safe. It takes about 30 bytes per reading, whatever the length of the id.
class ExcludedIds {
 public:
  // Two independent hashes of an id. The first is that of `hash_key`.
  using Key = std::pair<uint64_t, uint64_t>;
  using ListLoader = std::function<std::shared_ptr<const IdList>()>;

  // It calls `load_list` now, and again for the message of an error. A null list is empty.
  ExcludedIds(ListLoader load_list, uint64_t hash_key);
  explicit ExcludedIds(const IdList& list);  // `list` must outlive this object.

  bool empty() const { return keys_.empty(); }
  bool HasOnlyHeader() const { return has_only_header_; }  // Also if it is empty.
  uint64_t GetDigest() const { return digest_; }  // As IdList::ComputeDigest, or 0 without a list.
  Key ComputeKey(IdView id) const {
    return {id.ComputeHash(hash_key_), id.ComputeHash(MixBits(hash_key_))};
  }
  bool Contains(Key key) const { return keys_.contains(key); }
  bool Contains(IdView id) const;  // It throws as CheckId.

  // Throws kInvalidInput if `id`, an id of the column, is not listed but an entry may mean it.
  void CheckId(IdView id) const { Contains(id); }
  // Returns whether that can happen.
  bool HasOtherReadings() const { return !other_keys_.empty() || has_hexadecimal_id_; }

  // For a column of integers. Throws kInvalidInput if an entry other than a header is text.
  void RequireIntegers() const;

 private:
  ListLoader load_list_;
  uint64_t hash_key_;
  uint64_t digest_ = 0;
  absl::flat_hash_set<Key> keys_;
  absl::flat_hash_set<Key> other_keys_;
  bool has_hexadecimal_id_ = false;
  bool has_text_id_ = false;
  bool has_only_header_ = true;
};

}  // namespace dsgd
