#include "model/epochs/items/packed_column.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/buffer_concatenation.h"
#include "base/validation.h"
#include "model/epochs/items/item_codec.h"

namespace dsgd {
namespace {

constexpr std::string_view kSubject = "a packed column";

struct PackedColumnHeader {
  int64_t error;
  uint64_t row_count;
};

size_t CountColumnChunks(size_t row_count) {
  return (row_count + kColumnChunkRows - 1) / kColumnChunkRows;
}

Buffer SliceColumnChunk(const RowLayout& layout, const Buffer& rows, size_t chunk) {
  const size_t chunk_bytes = kColumnChunkRows * layout.row_bytes;
  return rows.Slice(chunk * chunk_bytes, std::min(chunk_bytes, rows.size() - chunk * chunk_bytes));
}

Buffer ReuseColumnStorage(size_t size, Buffer& storage) {
  // The columns differ a little in size.
  if (storage.size() < size) storage = Buffer::Allocate(size + size / 16);
  return storage.Slice(0, size);
}

struct PartLayout {
  PackedColumnHeader header{};
  std::vector<uint64_t> offsets;  // Of each chunk, and of the part's end.
};

// Reads the part at the start of `packed`.
PartLayout ReadPartLayout(const Buffer& packed) {
  PackedColumnHeader header{};
  std::memcpy(&header, packed.Slice(0, sizeof(header)).data(), sizeof(header));
  // Each row has at least two bytes.
  RequireValid(header.error >= 0 && header.row_count <= packed.size() / 2, kSubject, "header");
  const size_t chunk_count = CountColumnChunks(header.row_count);
  const Buffer ends = packed.Slice(sizeof(header), chunk_count * sizeof(uint64_t));
  std::vector<uint64_t> offsets(chunk_count + 1, sizeof(header) + ends.size());
  std::ranges::copy(ends.AsSpan<std::byte>(),
                    std::as_writable_bytes(std::span(offsets).subspan(1)).begin());
  RequireValid(std::ranges::is_sorted(offsets) && offsets.back() <= packed.size(), kSubject,
               "offset table");
  return {header, std::move(offsets)};
}

}  // namespace

ItemInterval GetPartItems(uint64_t item_count, uint32_t index, uint32_t part_count) {
  return {static_cast<uint32_t>(item_count * index / part_count),
          static_cast<uint32_t>(item_count * (index + 1) / part_count)};
}

std::vector<Buffer> SplitPackedColumn(const Buffer& packed) {
  std::vector<Buffer> parts;
  for (size_t offset = 0; offset < packed.size();
       offset += GetPaddedBufferSize(parts.back().size())) {
    const Buffer rest = packed.Slice(offset, packed.size() - offset);
    parts.push_back(rest.Slice(0, ReadPartLayout(rest).offsets.back()));
  }
  return parts;
}

Buffer ColumnCodec::Encode(const Column& column, Executor& executor) {
  const PackedColumnHeader header{column.error, column.rows.size() / layout_.row_bytes};
  std::vector<Buffer> chunks(CountColumnChunks(header.row_count));
  const size_t max_bytes =
      GetMaxItemChunkBytes(layout_, std::min(header.row_count, kColumnChunkRows));
  const Buffer storage = ReuseColumnStorage(chunks.size() * max_bytes, chunks_);
  RunParallelFor(executor, chunks.size(), [&](size_t chunk) {
    Buffer output = storage.Slice(chunk * max_bytes, max_bytes);
    const Buffer rows = SliceColumnChunk(layout_, column.rows, chunk);
    chunks[chunk] =
        output.Slice(0, EncodeItemChunk(layout_, rows.AsSpan<std::byte>(), output.mutable_data()));
  });
  std::vector<uint64_t> ends;
  ends.reserve(chunks.size());
  size_t size = sizeof(header) + chunks.size() * sizeof(uint64_t);
  for (const Buffer& chunk : chunks) ends.push_back(size += chunk.size());
  Buffer packed = Buffer::Allocate(size);
  std::byte* output = packed.mutable_data();
  output = std::ranges::copy(std::as_bytes(std::span(&header, 1)), output).out;
  std::ranges::copy(std::as_bytes(std::span(ends)), output);
  RunParallelFor(executor, chunks.size(), [&](size_t chunk) {
    std::ranges::copy_backward(chunks[chunk].AsSpan<std::byte>(),
                               packed.mutable_data() + ends[chunk]);
  });
  return packed;
}

ColumnCodec::Column ColumnCodec::Decode(const Buffer& packed, Executor& executor) {
  const PartLayout part = ReadPartLayout(packed);
  const PackedColumnHeader& header = part.header;
  const std::vector<uint64_t>& offsets = part.offsets;
  RequireValid(packed.size() <= GetPaddedBufferSize(offsets.back()), kSubject, "size");
  Column column{ReuseColumnStorage(header.row_count * layout_.row_bytes, rows_), header.error};
  RunParallelFor(executor, offsets.size() - 1, [&](size_t chunk) {
    DecodeItemChunk(
        layout_,
        packed.AsSpan<std::byte>().subspan(offsets[chunk], offsets[chunk + 1] - offsets[chunk]),
        SliceColumnChunk(layout_, column.rows, chunk).AsMutableSpan<std::byte>());
  });
  return column;
}

}  // namespace dsgd
