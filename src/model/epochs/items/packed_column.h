// The form in which a column travels during an item epoch. It is never stored.
//
// It has a header, the end offset of each chunk of kColumnChunkRows rows, and the chunks
// (model/epochs/items/item_codec.h), which threads encode and decode independently.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/buffer.h"
#include "base/executor.h"
#include "model/rows/row.h"

namespace dsgd {

inline constexpr size_t kColumnChunkRows = 256;

// It keeps its memory between calls, because new pages cost more than the codec.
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
