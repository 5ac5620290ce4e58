#include "model/rows/row_array.h"

#include <cmath>
#include <numeric>
#include <vector>

#include "base/error.h"
#include "model/rows/row_codec.h"
#include "model/rows/row_rounding.h"

namespace dsgd {
namespace {

std::vector<uint32_t> ListIndices(size_t row_count) {
  std::vector<uint32_t> indices(row_count);
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

}  // namespace

void RoundRowArray(const RowLayout& layout, float relative_spacing, Buffer& rows) {
  for (size_t index = 0; index < rows.size() / layout.row_bytes; ++index) {
    std::byte* const row = rows.mutable_data() + index * layout.row_bytes;
    const float variance = layout.GetState(row).GetSquaredBound() / static_cast<float>(layout.rank);
    RoundRowToNearest(layout, relative_spacing * std::sqrt(variance), row);
  }
}

std::string EncodeRowArray(const RowLayout& layout, const Buffer& rows) {
  const size_t row_count = rows.size() / layout.row_bytes;
  std::string encoded(GetMaxEncodedBytes(layout, row_count), 0);
  encoded.resize(EncodeRows(layout, rows.data(), ListIndices(row_count),
                            reinterpret_cast<std::byte*>(encoded.data())));
  return encoded;
}

Buffer DecodeRowArray(const RowLayout& layout, std::string_view encoded, size_t row_count) {
  if (encoded.size() < GetMinEncodedBytes(row_count)) {
    throw Error(ErrorCode::kCorruption, "{} bytes cannot hold {} rows", encoded.size(), row_count);
  }
  Buffer rows = Buffer::Allocate(row_count * layout.row_bytes);
  DecodeRows(layout, std::as_bytes(std::span(encoded)), ListIndices(row_count),
             rows.mutable_data());
  return rows;
}

}  // namespace dsgd
