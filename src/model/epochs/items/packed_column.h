// The form in which a column travels during an item epoch. It is never stored.
//
// It is ConcatenateBuffers of parts, which travel separately (engine/column_part.h). Each has a
// header, the end offset of each chunk of kColumnChunkRows rows, and the chunks
// (model/epochs/items/item_codec.h), which threads encode and decode independently.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "model/blocks/block_entry.h"
#include "model/rows/row.h"

namespace dsgd {

inline constexpr size_t kColumnChunkRows = 256;

// Returns the items of part `index`, in a column of `item_count` items and `part_count` parts.
ItemInterval GetPartItems(uint64_t item_count, uint32_t index, uint32_t part_count);

// Returns the parts. Throws kCorruption.
std::vector<Buffer> SplitPackedColumn(const Buffer& packed);

// Encodes and decodes one part. It keeps its memory between calls, because new pages cost more than
// the codec.
class ColumnCodec {
 public:
  struct Column {
    Buffer rows;        // As in model/epochs/items/whitened_items.h.
    int64_t error = 0;  // The fixed-point sum of the squared errors so far.
  };

  explicit ColumnCodec(const RowLayout& layout) : layout_(layout) {}

  // The bytes do not depend on the threads or the instruction set.
  Buffer Encode(const Column& column, Executor& executor);

  // The next call overwrites the rows. Throws kCorruption.
  Column Decode(const Buffer& packed, Executor& executor);

 private:
  const RowLayout layout_;
  Buffer rows_;
  Buffer chunks_;
};

}  // namespace dsgd
