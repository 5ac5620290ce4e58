// The part of a bucket's replies from which each segment builds its ColumnItems. It has the number
// of the bucket's rows in each column, and then one bit for each of those rows, ordered by column.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/column_items.h"
#include "engine/grid.h"
#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

class BucketBitmapWriter {
 public:
  // `columns` has the column of each row of the bucket, in (hash, id) order.
  BucketBitmapWriter(std::span<const uint16_t> columns, const Grid& grid);

  void AddStop(size_t row, uint32_t segment) {
    bitmaps_[segment * word_count_ + bit_indices_[row] / 64] |= uint64_t{1}
                                                                << bit_indices_[row] % 64;
  }
  std::string Encode(uint32_t segment) const;

 private:
  const size_t word_count_;
  ByteWriter row_counts_;
  std::vector<uint32_t> bit_indices_;  // By row.
  std::vector<uint64_t> bitmaps_;      // By segment.
};

// `parts` are by bucket; one without rows may be empty. Throws kCorruption.
ColumnItems JoinBucketBitmaps(std::span<const std::string_view> parts, uint32_t grid_size);

}  // namespace dsgd::shuffle
