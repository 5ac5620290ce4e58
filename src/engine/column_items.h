// Says which items of each whole column a segment has rows for.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "model/blocks/block_entry.h"

namespace dsgd {

// Bit i % 64 of word i / 64 stands for item i of a column.
using ItemBitmap = std::span<const uint64_t>;

inline uint64_t CountBitmapWords(uint64_t item_count) { return (item_count + 63) / 64; }
uint64_t CountBitmapItems(ItemBitmap bitmap);
uint64_t CountBitmapItems(ItemBitmap bitmap, uint32_t end_item);
// Returns the items in `items`, ascending and counted from items.first.
std::vector<uint32_t> ListBitmapItems(ItemBitmap bitmap, ItemInterval items = {});

// One bitmap per column. The i-th set bit is item i of the segment's blocks and routes.
struct ColumnItems {
  // No bit is set.
  static ColumnItems Allocate(std::vector<uint32_t> column_sizes);

  // Throws kCorruption. It does not read the bitmaps.
  void ValidateLayout(uint32_t grid_size) const;

  ItemBitmap GetBitmap(uint32_t column) const {
    const auto bounds = word_offsets.AsSpan<uint64_t>();
    return words.AsSpan<uint64_t>().subspan(bounds[column], bounds[column + 1] - bounds[column]);
  }
  std::span<uint64_t> GetMutableBitmap(uint32_t column) {
    return words.AsMutableSpan<uint64_t>().subspan(word_offsets.AsSpan<uint64_t>()[column],
                                                   GetBitmap(column).size());
  }

  Buffer sizes;         // uint32_t[grid size]: the items of each whole column.
  Buffer word_offsets;  // uint64_t[grid size + 1]: each column's range in `words`.
  Buffer words;         // uint64_t[]
};

}  // namespace dsgd
