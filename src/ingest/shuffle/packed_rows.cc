#include "ingest/shuffle/packed_rows.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "ingest/shuffle/bit_stream.h"

namespace dsgd::shuffle {
namespace {

constexpr size_t kMinPackedRowCount = 4;
// The code of a value is its product with the first scale that makes all of the run's values small
// integers, or else its bits.
constexpr std::array<float, 3> kValueScales = {1, 2, 100};
constexpr uint32_t kScaleIndexBits = 2;
constexpr uint32_t kCodeWidthOrder = 3;
constexpr uint32_t kMinCodeOrder = 2;
constexpr int kRowIndexBits = 8;
static_assert(kMaxRunLength < 1 << kRowIndexBits);

bool TryScaleValues(std::span<const HashedId> rows, float scale, uint32_t* codes) {
  for (const HashedId& row : rows) {
    // The sum has the nearest integer in its mantissa.
    const uint32_t code = std::bit_cast<uint32_t>(GetRowValue(row) * scale + 0x1p23F) & 0x7fffff;
    if (std::bit_cast<uint32_t>(static_cast<float>(code) / scale) != row.payload) return false;
    *codes++ = code;
  }
  return true;
}

}  // namespace

bool ShouldPackRows(std::span<const HashedId> rows) {
  return rows.size() >= kMinPackedRowCount && std::ranges::all_of(rows, [](const HashedId& row) {
           return row.kind == IdKind::kUnsigned && row.word < kPackedIdLimit;
         });
}

char* WritePackedRows(std::span<const HashedId> rows, char* output) {
  std::array<uint32_t, kMaxRunLength> codes;
  size_t scale_index = 0;
  while (scale_index < kValueScales.size() &&
         !TryScaleValues(rows, kValueScales[scale_index], codes.data())) {
    ++scale_index;
  }
  if (scale_index == kValueScales.size()) {
    std::ranges::transform(rows, codes.begin(), &HashedId::payload);
  }
  std::array<uint64_t, kMaxRunLength> keys;
  uint32_t min_code = UINT32_MAX;
  uint32_t max_code = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    keys[index] = rows[index].word << kRowIndexBits | index;
    min_code = std::min(min_code, codes[index]);
    max_code = std::max(max_code, codes[index]);
  }
  hwy::VQSort(keys.data(), rows.size(), hwy::SortAscending());
  const uint32_t code_width = std::bit_width(max_code - min_code);
  BitWriter writer(output);
  writer.WriteBits(scale_index, kScaleIndexBits);
  writer.WriteNumber(code_width, kCodeWidthOrder);
  writer.WriteNumber(min_code, kMinCodeOrder);
  GapCoder items;
  for (const uint64_t key : std::span(keys).first(rows.size())) {
    items.WriteNext(key >> kRowIndexBits, writer);
    writer.WriteBits(codes[key % (1 << kRowIndexBits)] - min_code, code_width);
  }
  return writer.GetEnd();
}

void ReadPackedRows(ByteReader& reader, uint64_t item_hash_key, std::span<HashedId> rows) {
  BitReader bits(reader.GetRemainingBytes());
  const size_t scale_index = bits.ReadBits(kScaleIndexBits);
  const uint64_t code_width = bits.ReadNumber(kCodeWidthOrder);
  const uint64_t min_code = bits.ReadNumber(kMinCodeOrder);
  RequireValid(code_width <= 32, kIngestSubject, "value width");
  GapCoder items;
  bool are_finite = true;
  for (HashedId& row : rows) {
    const IdView item = IdView::FromUnsigned(items.ReadNext(bits));
    const auto code = static_cast<uint32_t>(min_code + bits.ReadBits(code_width));
    const float value = scale_index < kValueScales.size()
                            ? static_cast<float>(code) / kValueScales[scale_index]
                            : std::bit_cast<float>(code);
    are_finite &= std::isfinite(value);
    row = HashedId::Create(item, item.ComputeHash(item_hash_key), std::bit_cast<uint32_t>(value));
  }
  RequireValid(are_finite, kIngestSubject, "value");
  reader.ReadBytes(bits.GetReadByteCount());
}

}  // namespace dsgd::shuffle
