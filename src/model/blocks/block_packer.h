// Builds the packed form of a stripe's blocks.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "model/blocks/block_table.h"
#include "model/blocks/value_coder.h"

namespace dsgd {

// A rating as one integer that sorts in the order of a block: from the highest bits, its item, its
// user and its value's code. It has 64 bits if that suffices, and otherwise is a WideRecord.
using WideRecord = __uint128_t;

struct RecordLayout {
  bool IsWide() const { return item_bits + user_bits + code_bits >= 64; }

  template <typename Record>
  Record CreateRecord(uint32_t item, uint32_t user, uint32_t code) const {
    return Record{uint64_t{item} << user_bits | user} << code_bits | code;
  }

  uint32_t item_bits = 0;
  uint32_t user_bits = 0;
  uint32_t code_bits = 0;
};

// Packs consecutive blocks of one stripe, in the order of their columns.
class BlockTableWriter {
 public:
  // All blocks together have at most `rating_count` ratings.
  BlockTableWriter(RecordLayout layout, uint64_t rating_count, size_t column_count);

  // `records` ascend.
  void AppendBlock(std::span<const uint64_t> records);
  void AppendBlock(std::span<const WideRecord> records);
  // `writers` have all blocks of the stripe, in order.
  static BlockTable Join(std::span<const BlockTableWriter> writers, const ValueCoder& coder);

 private:
  const RecordLayout layout_;
  Buffer scratch_;
  std::vector<uint64_t> offsets_ = {0};
};

// The blocks of one stripe, by column. Both members may be empty if the stripe has no rating.
struct UnpackedBlockTable {
  std::vector<uint64_t> offsets;  // grid_size + 1 indices into `entries`.
  Buffer entries;                 // BlockEntry[], with finite values.
};

// Returns the spacing to which training values with this standard deviation may be rounded: a power
// of two of at most 2^-fraction_bits of it.
float GetValueSpacing(double value_stddev, int fraction_bits = 8);

// The result depends only on the arguments.
BlockTable PackBlocks(const UnpackedBlockTable& table, ValueRounding rounding = {});

}  // namespace dsgd
