#include "ranking/id_index.h"

#include <algorithm>

#include "base/error.h"

namespace dsgd {

IdColumn ConcatenateIds(std::vector<IdColumn> columns) {
  IdColumn result;
  for (IdColumn& column : columns) {
    const IdColumn ids = std::move(column);
    for (size_t row = 0; row < ids.size(); ++row) result.Append(ids[row]);
  }
  return result;
}

IdIndex::IdIndex(const IdColumn& ids) {
  if (ids.size() >= kNoRow) {
    throw Error(ErrorCode::kResourceExhausted, "cannot index {} ids; the limit is {}", ids.size(),
                kNoRow - 1);
  }
  if (ids.HasOnlyUnsignedIds()) unsigned_rows_.reserve(ids.size());
  for (uint32_t row = 0; row < ids.size(); ++row) {
    const IdView id = ids[row];
    (id.kind == IdKind::kUnsigned ? unsigned_rows_[id.bits] : other_rows_[id]) = row;
  }
}

std::vector<uint32_t> IdIndex::FindRows(const IdColumn& ids, size_t first, size_t count) const {
  constexpr size_t kPrefetchDistance = 16;
  const auto find_row = [](const auto& rows, const auto& key) {
    const auto entry = rows.find(key);
    return entry != rows.end() ? entry->second : kNoRow;
  };
  std::vector<uint32_t> rows(count);
  for (size_t index = 0; index < count; ++index) {
    const IdView id = ids[first + index];
    if (index > 0 && id == ids[first + index - 1]) {  // Input is often sorted by user.
      rows[index] = rows[index - 1];
      continue;
    }
    unsigned_rows_.prefetch(ids[std::min(first + index + kPrefetchDistance, ids.size() - 1)].bits);
    rows[index] = id.kind == IdKind::kUnsigned ? find_row(unsigned_rows_, id.bits)
                                               : find_row(other_rows_, id);
  }
  return rows;
}

}  // namespace dsgd
