#include "ingest/shuffle/bucket_bitmaps.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/validation.h"

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kEndOfColumns = UINT32_MAX;

// Calls visit(column, row_count) for each column of `part`, and returns its bitmap.
std::string_view VisitColumns(std::string_view part, uint32_t grid_size, const auto& visit) {
  if (part.empty()) return part;
  ByteReader reader(part);
  uint64_t bit_count = 0;
  for (uint32_t column = 0; (column = reader.ReadUint32()) != kEndOfColumns;) {
    RequireValid(column < grid_size, kIngestSubject, "column");
    const uint32_t row_count = reader.ReadUint32();
    visit(column, row_count);
    bit_count += row_count;
  }
  return reader.ReadBytes(CountBitmapWords(bit_count) * sizeof(uint64_t));
}

uint64_t ReadWord(std::string_view bitmap, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, bitmap.data() + index * sizeof(word), sizeof(word));
  return word;
}

}  // namespace

BucketBitmapWriter::BucketBitmapWriter(std::span<const uint16_t> columns, const Grid& grid)
    : word_count_(CountBitmapWords(columns.size())), bitmaps_(word_count_ * grid.segment_count) {
  std::vector<uint32_t> next_bits(grid.size);
  for (const uint16_t column : columns) ++next_bits[column];
  for (uint32_t column = 0, bit_count = 0; column < grid.size; ++column) {
    if (next_bits[column] == 0) continue;
    row_counts_.AppendUint32(column);
    row_counts_.AppendUint32(next_bits[column]);
    bit_count += std::exchange(next_bits[column], bit_count);
  }
  row_counts_.AppendUint32(kEndOfColumns);
  bit_indices_.reserve(columns.size());
  for (const uint16_t column : columns) bit_indices_.push_back(next_bits[column]++);
}

std::string BucketBitmapWriter::Encode(uint32_t segment) const {
  return std::string(row_counts_.GetBytes())
      .append(reinterpret_cast<const char*>(bitmaps_.data() + segment * word_count_),
              word_count_ * sizeof(uint64_t));
}

ColumnItems JoinBucketBitmaps(std::span<const std::string_view> parts, uint32_t grid_size) {
  std::vector<uint32_t> sizes(grid_size);
  std::vector<std::string_view> bitmaps;
  for (const std::string_view part : parts) {
    bitmaps.push_back(VisitColumns(part, grid_size, [&](uint32_t column, uint32_t row_count) {
      RequireValid(row_count <= UINT32_MAX - sizes[column], kIngestSubject, "column size");
      sizes[column] += row_count;
    }));
  }
  ColumnItems items = ColumnItems::Allocate(std::move(sizes));
  std::vector<uint64_t> next_items(grid_size);
  for (size_t bucket = 0; bucket < parts.size(); ++bucket) {
    uint64_t bit = 0;
    VisitColumns(parts[bucket], grid_size, [&](uint32_t column, uint32_t row_count) {
      const std::span<uint64_t> output = items.GetMutableBitmap(column);
      uint64_t& item = next_items[column];
      for (const uint64_t end = bit + row_count; bit < end;) {
        const uint64_t count = std::min({end - bit, 64 - bit % 64, 64 - item % 64});
        const uint64_t word = ReadWord(bitmaps[bucket], bit / 64) >> bit % 64;
        output[item / 64] |= (word & UINT64_MAX >> (64 - count)) << item % 64;
        bit += count;
        item += count;
      }
    });
  }
  return items;
}

}  // namespace dsgd::shuffle
