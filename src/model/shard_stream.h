// Reads and builds encoded shards without a second copy of their rows. shard.cc has the format.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "model/shard.h"

namespace dsgd {

// Returns the next `size` bytes, or fewer at the end.
using ByteSource = std::function<Buffer(uint64_t size)>;
using ByteSink = std::function<void(const Buffer&)>;

// Writes the encoded shard of `read` with only the rows of `side`, and of those only `ids` unless
// it is empty. Throws as Shard::Decode.
void SelectRows(const ByteSource& read, Side side, const IdColumn& ids, const ByteSink& write);

// Gives the result of Shard::Encode for rows that arrive in batches.
class ShardBuilder {
 public:
  ShardBuilder(const ShardHeader& header, bool has_half_precision_rows)
      : header_(header), has_half_precision_rows_(has_half_precision_rows) {}

  void AppendId(Side side, const IdView& id) { ids_[static_cast<size_t>(side)].Append(id); }
  void AppendRows(Side side, const Buffer& rows);

  // It frees each block of rows once it has copied it.
  Buffer Encode() &&;

 private:
  const ShardHeader header_;
  const bool has_half_precision_rows_;
  // By Side.
  std::array<IdColumn, 2> ids_;
  std::array<std::vector<Buffer>, 2> row_blocks_;
  std::array<size_t, 2> unused_block_bytes_{};  // Of the last block.
};

}  // namespace dsgd
