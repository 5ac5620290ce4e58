// The blocks of one stripe in the packed form that replicas hold, fetch and store
// (model/blocks/block_format.h).
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/buffer.h"
#include "model/blocks/block_entry.h"

namespace dsgd {

// The entries of one block. It reuses the memory of the thread's previous DecodedBlock.
class DecodedBlock {
 public:
  DecodedBlock() = default;
  DecodedBlock(Buffer storage, size_t size) : storage_(std::move(storage)), size_(size) {}
  DecodedBlock(const DecodedBlock&) = delete;
  DecodedBlock& operator=(const DecodedBlock&) = delete;
  ~DecodedBlock();

  const BlockEntry* begin() const { return storage_.AsSpan<BlockEntry>().data(); }
  const BlockEntry* end() const { return begin() + size_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  Buffer storage_;
  size_t size_ = 0;
};

// All buffers are empty if the stripe has no rating.
struct BlockTable {
  // Throws kCorruption unless the table has `column_count` blocks within `entries`. The other
  // methods require that it has. It does not read the blocks.
  void ValidateLayout(uint32_t column_count) const;

  uint32_t GetRatingCount(uint32_t column) const;

  // Returns the ratings of `items`, and possibly some before and after them. Throws kCorruption if
  // the block is malformed. It does not check the range of the indices.
  DecodedBlock DecodeBlock(uint32_t column, ItemInterval items = {}) const;

  // Calls visit(item, user, value) for each rating, by column.
  template <typename Visitor>
  void VisitAllRatings(const Visitor& visit) const {
    for (uint32_t column = 0; column + 1 < offsets.AsSpan<uint64_t>().size(); ++column) {
      VisitRatings(DecodeBlock(column), visit);
    }
  }

  Buffer offsets;       // uint64_t[grid_size + 1]: each block's byte range in `entries`.
  Buffer entries;       // The packed blocks.
  Buffer value_coding;  // What the value codes of the blocks mean.
};

}  // namespace dsgd
