// A tile of items that are copied from several tiles of an index, so that a search among a part of
// the items scans no others (journal/design/group-items.md).
#pragma once

#include <array>
#include <bit>
#include <cstring>

#include "base/buffer.h"
#include "scoring/tile_kernel.h"

namespace dsgd {

class PackedTile {
 public:
  explicit PackedTile(size_t quad_count)
      : quad_count_(quad_count), values_(Buffer::Allocate(quad_count * kQuadBytes)) {
    std::memset(values_.mutable_data(), 0, values_.size());
  }

  size_t size() const { return size_; }
  void Clear() { size_ = 0; }

  // Appends the first items of `mask` that fit, and returns the others. `first_position` is that of
  // item 0 of `source`.
  uint64_t AppendItems(const ItemTile& source, size_t first_position, uint64_t mask) {
    for (; mask != 0 && size_ < kTileItemCount; mask &= mask - 1, ++size_) {
      const size_t item = std::countr_zero(mask);
      const uint8_t* const input = source.values + item * kQuadSize;
      std::byte* const output = values_.mutable_data() + size_ * kQuadSize;
      const size_t end = quad_count_ * kQuadBytes;
#pragma GCC unroll 8
      for (size_t offset = 0; offset < end; offset += kQuadBytes)
        std::memcpy(output + offset, input + offset, kQuadSize);
      scales_[size_] = source.scales[item];
      biases_[size_] = source.biases[item];
      positions_[size_] = static_cast<uint32_t>(first_position + item);
    }
    return mask;
  }

  // The items from size() on are arbitrary.
  ItemTile GetTile() const {
    return {quad_count_, values_.AsSpan<uint8_t>().data(), scales_.data(), biases_.data()};
  }
  uint32_t GetPosition(size_t item) const { return positions_[item]; }

 private:
  static constexpr size_t kQuadBytes = kTileItemCount * kQuadSize;

  const size_t quad_count_;
  size_t size_ = 0;
  Buffer values_;
  std::array<float, kTileItemCount> scales_{};
  std::array<float, kTileItemCount> biases_{};
  std::array<uint32_t, kTileItemCount> positions_{};
};

}  // namespace dsgd
