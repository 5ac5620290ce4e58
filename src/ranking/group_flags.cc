#include "ranking/group_flags.h"

#include <array>
#include <bit>

#include "scoring/tasks.h"

namespace dsgd {
namespace {

using TileBytes = std::array<uint8_t, kTileItemCount>;

// Returns the mask whose bit i is the bit with the index `bit` of bytes[i].
uint64_t GatherBits(const TileBytes& bytes, size_t bit) {
  uint64_t mask = 0;
  for (int shift = 0; const uint64_t word : std::bit_cast<std::array<uint64_t, 8>>(bytes)) {
    mask |= ((word >> bit & 0x0101010101010101) * 0x0102040810204080 >> 56) << shift;
    shift += 8;
  }
  return mask;
}

}  // namespace

GroupMasks::GroupMasks(const ItemIndex& items, const GroupFlags& flags, Executor& executor)
    : masks_(flags.row_bytes * 8) {
  if (masks_.empty()) return;
  for (std::vector<uint64_t>& masks : masks_) masks.resize(items.GetTileCount());
  RunInTasks(&executor, items.GetTileCount(), 256, [&](size_t tile) {
    for (size_t byte = 0; byte < flags.row_bytes; ++byte) {
      TileBytes bytes{};
      for (size_t index = 0; const uint32_t row : items.GetTileRows(tile))
        bytes[index++] = flags.GetRow(row)[byte];
      for (size_t bit = 0; bit < 8; ++bit) masks_[byte * 8 + bit][tile] = GatherBits(bytes, bit);
    }
  });
  for (std::vector<uint64_t>& masks : masks_) {
    while (!masks.empty() && masks.back() == 0) masks.pop_back();
  }
}

}  // namespace dsgd
