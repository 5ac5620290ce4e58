#include "engine/column_items.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/validation.h"

namespace dsgd {
namespace {

std::vector<uint64_t> ComputeWordOffsets(std::span<const uint32_t> column_sizes) {
  std::vector<uint64_t> offsets = {0};
  for (const uint32_t size : column_sizes)
    offsets.push_back(offsets.back() + CountBitmapWords(size));
  return offsets;
}

}  // namespace

uint64_t CountBitmapItems(ItemBitmap bitmap) {
  uint64_t count = 0;
  for (const uint64_t word : bitmap) count += std::popcount(word);
  return count;
}

uint64_t CountBitmapItems(ItemBitmap bitmap, uint32_t end_item) {
  if (end_item / 64 >= bitmap.size()) return CountBitmapItems(bitmap);
  return CountBitmapItems(bitmap.first(end_item / 64)) +
         std::popcount(bitmap[end_item / 64] & ((uint64_t{1} << end_item % 64) - 1));
}

std::vector<uint32_t> ListBitmapItems(ItemBitmap bitmap, ItemInterval items) {
  std::vector<uint32_t> offsets(CountBitmapItems(bitmap, items.end) -
                                CountBitmapItems(bitmap, items.first));
  auto output = offsets.begin();
  uint64_t mask = UINT64_MAX << items.first % 64;
  for (uint32_t index = items.first / 64; output != offsets.end(); ++index, mask = UINT64_MAX) {
    for (uint64_t word = bitmap[index] & mask; word != 0 && output != offsets.end();
         word &= word - 1) {
      *output++ = index * 64 + std::countr_zero(word) - items.first;
    }
  }
  return offsets;
}

ColumnItems ColumnItems::Allocate(std::vector<uint32_t> column_sizes) {
  std::vector<uint64_t> offsets = ComputeWordOffsets(column_sizes);
  std::vector<uint64_t> zeros(offsets.back());
  return {Buffer::FromVector(std::move(column_sizes)), Buffer::FromVector(std::move(offsets)),
          Buffer::FromVector(std::move(zeros))};
}

void ColumnItems::ValidateLayout(uint32_t grid_size) const {
  const std::vector<uint64_t> offsets = ComputeWordOffsets(sizes.AsSpan<uint32_t>());
  RequireValid(sizes.size() == grid_size * sizeof(uint32_t) &&
                   std::ranges::equal(offsets, word_offsets.AsSpan<uint64_t>()) &&
                   words.size() == offsets.back() * sizeof(uint64_t),
               "segment data", "item bitmap");
}

}  // namespace dsgd
