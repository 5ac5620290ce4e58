// Finds ids in a column of distinct ids.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "base/id.h"

namespace dsgd {

// Frees each of `columns` once it is copied.
IdColumn ConcatenateIds(std::vector<IdColumn> columns);

class IdIndex {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // Borrows `ids`. Throws kResourceExhausted if it has kNoRow ids or more.
  explicit IdIndex(const IdColumn& ids);

  // Returns the row of each id, or kNoRow.
  std::vector<uint32_t> FindRows(const IdColumn& ids) const { return FindRows(ids, 0, ids.size()); }
  // The same for `count` ids from the index `first` on.
  std::vector<uint32_t> FindRows(const IdColumn& ids, size_t first, size_t count) const;

 private:
  struct IdHash {
    size_t operator()(IdView id) const { return id.ComputeHash(MixBits(1)); }
  };

  absl::flat_hash_map<uint64_t, uint32_t> unsigned_rows_;
  absl::flat_hash_map<IdView, uint32_t, IdHash> other_rows_;
};

}  // namespace dsgd
