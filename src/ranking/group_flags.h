// For each of some items, the groups of users to whom it may be recommended.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/user_groups.h"
#include "scoring/item_index.h"

namespace dsgd {

// A row has one bit for each GroupIndex, that of the users without a group included.
struct GroupFlags {
  static bool IsSet(std::span<const uint8_t> flags, size_t group) {
    return (flags[group / 8] >> group % 8 & 1) != 0;
  }

  std::span<const uint8_t> GetRow(size_t row) const {
    return std::span(bytes).subspan(row * row_bytes, row_bytes);
  }
  std::span<uint8_t> GetRow(size_t row) {
    return std::span(bytes).subspan(row * row_bytes, row_bytes);
  }
  void AppendRows(std::span<const uint8_t> rows) {
    bytes.insert(bytes.end(), rows.begin(), rows.end());
  }

  size_t row_bytes = 0;  // With 0, every item is eligible for every group.
  std::vector<uint8_t> bytes;
};

// The flags of the items of an ItemIndex, in the order of its tiles.
class GroupMasks {
 public:
  // `flags` is by row of `items`.
  GroupMasks(const ItemIndex& items, const GroupFlags& flags, Executor& executor);

  // Returns ItemFilter::tile_masks for the users of `group`.
  TileMasks GetTileMasks(GroupIndex group) const {
    return masks_.empty() ? TileMasks() : TileMasks(masks_.at(group));
  }

 private:
  std::vector<std::vector<uint64_t>> masks_;  // By group.
};

}  // namespace dsgd
