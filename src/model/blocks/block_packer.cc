#include "model/blocks/block_packer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/huge_pages.h"
#include "model/blocks/block_format.h"

namespace dsgd {
namespace {

// The numbers beyond a short group are 0.
using GroupNumbers = std::array<uint64_t, kRatingsPerGroup>;

// The fields of a group overwrite up to this many bytes past their end.
constexpr size_t kMaxOverrunBytes = kRatingsPerGroup * sizeof(uint32_t) + sizeof(uint64_t);

uint32_t CountBits(uint64_t value) { return static_cast<uint32_t>(std::bit_width(value)); }

// Joining several fields first shortens the chain of dependent steps.
template <uint32_t kJoinedCount>
[[gnu::always_inline]] inline void WriteJoinedFields(const GroupNumbers& numbers,
                                                     uint32_t field_bits, std::byte* output) {
  uint64_t pending = 0;
  uint32_t pending_bits = 0;
#pragma GCC unroll 16
  for (uint32_t first = 0; first < kRatingsPerGroup; first += kJoinedCount) {
    uint64_t joined = 0;
#pragma GCC unroll 4
    for (uint32_t index = 0; index < kJoinedCount; ++index)
      joined |= numbers[first + index] << index * field_bits;
    pending |= joined << pending_bits;
    pending_bits += kJoinedCount * field_bits;
    std::memcpy(output, &pending, sizeof(pending));
    output += pending_bits / 8;
    pending >>= pending_bits / 8 * 8;
    pending_bits %= 8;
  }
}

// Writes the first `count` of `numbers`, which are below 2^field_bits <= 2^32. Returns their end.
[[gnu::always_inline]] inline std::byte* WriteFields(const GroupNumbers& numbers, size_t count,
                                                     uint32_t field_bits, std::byte* output) {
  constexpr uint32_t kMaxJoinedBits = 56;
  if (4 * field_bits <= kMaxJoinedBits) {
    WriteJoinedFields<4>(numbers, field_bits, output);
  } else if (2 * field_bits <= kMaxJoinedBits) {
    WriteJoinedFields<2>(numbers, field_bits, output);
  } else {
    WriteJoinedFields<1>(numbers, field_bits, output);
  }
  return output + CountFieldBytes(count, field_bits);
}

std::byte* WriteLongGaps(const GroupNumbers& gaps, size_t count, uint32_t gap_bits,
                         std::byte* output) {
  GroupNumbers parts;
  std::ranges::transform(gaps, parts.begin(), [](uint64_t gap) { return gap & UINT32_MAX; });
  output = WriteFields(parts, count, 32, output);
  std::ranges::transform(gaps, parts.begin(), [](uint64_t gap) { return gap >> 32; });
  return WriteFields(parts, count, gap_bits - 32, output);
}

// Returns the end of the block.
template <typename Record>
std::byte* WriteBlock(std::span<const Record> records, RecordLayout layout, std::byte* output) {
  if (records.empty()) return output;
  const PackedBlockHeader header = {static_cast<uint32_t>(records.size()),
                                    static_cast<uint8_t>(layout.user_bits)};
  std::memcpy(output, &header, sizeof(header));
  auto* next_group = reinterpret_cast<PackedGroupHeader*>(output + sizeof(header));
  output = reinterpret_cast<std::byte*>(next_group + CountGroups(header.rating_count));
  const uint64_t code_mask = (uint64_t{1} << layout.code_bits) - 1;
  uint64_t last_key = 0;
  GroupNumbers gaps;
  GroupNumbers codes;
  for (size_t first = 0; first < records.size(); first += kRatingsPerGroup) {
    const size_t count = std::min<size_t>(kRatingsPerGroup, records.size() - first);
    if (count < kRatingsPerGroup) gaps = codes = {};
    uint64_t gap_union = 0;
    uint64_t code_union = 0;
#pragma GCC unroll 4
    for (size_t index = 0; index < count; ++index) {
      const Record record = records[first + index];
      const auto key = static_cast<uint64_t>(record >> layout.code_bits);
      gap_union |= gaps[index] = key - std::exchange(last_key, key);
      code_union |= codes[index] = static_cast<uint64_t>(record) & code_mask;
    }
    const PackedGroupHeader group{static_cast<uint8_t>(CountBits(gap_union)),
                                  static_cast<uint8_t>(CountBits(code_union))};
    *next_group++ = group;
    output = group.gap_bits <= 32 ? WriteFields(gaps, count, group.gap_bits, output)
                                  : WriteLongGaps(gaps, count, group.gap_bits, output);
    output = WriteFields(codes, count, group.code_bits, output);
  }
  return output;
}

}  // namespace

BlockTableWriter::BlockTableWriter(RecordLayout layout, uint64_t rating_count, size_t column_count)
    : layout_(layout) {
  const uint64_t group_bytes =
      sizeof(PackedGroupHeader) +
      CountFieldBytes(kRatingsPerGroup, layout.item_bits + layout.user_bits + layout.code_bits);
  scratch_ = AllocateScratchBuffer((CountGroups(rating_count) + column_count) * group_bytes +
                                   column_count * sizeof(PackedBlockHeader) + kMaxOverrunBytes);
}

void BlockTableWriter::AppendBlock(std::span<const uint64_t> records) {
  offsets_.push_back(WriteBlock(records, layout_, scratch_.mutable_data() + offsets_.back()) -
                     scratch_.data());
}

void BlockTableWriter::AppendBlock(std::span<const WideRecord> records) {
  offsets_.push_back(WriteBlock(records, layout_, scratch_.mutable_data() + offsets_.back()) -
                     scratch_.data());
}

BlockTable BlockTableWriter::Join(std::span<const BlockTableWriter> writers,
                                  const ValueCoder& coder) {
  std::vector<uint64_t> offsets = {0};
  for (const BlockTableWriter& writer : writers) {
    const uint64_t first_offset = offsets.back();
    for (const uint64_t offset : std::span(writer.offsets_).subspan(1))
      offsets.push_back(first_offset + offset);
  }
  if (offsets.back() == 0) return {};
  Buffer entries = Buffer::Allocate(offsets.back() + kBlockPaddingBytes);
  std::byte* output = entries.mutable_data();
  for (const BlockTableWriter& writer : writers)
    output = std::copy_n(writer.scratch_.data(), writer.offsets_.back(), output);
  std::memset(output, 0, kBlockPaddingBytes);
  return {Buffer::FromVector(std::move(offsets)), std::move(entries), coder.EncodeCoding()};
}

float GetValueSpacing(double value_stddev, int fraction_bits) {
  if (!(value_stddev > 0)) return 0;
  const auto spacing = static_cast<float>(std::ldexp(1, std::ilogb(value_stddev) - fraction_bits));
  return std::isnormal(spacing) ? spacing : 0;
}

BlockTable PackBlocks(const UnpackedBlockTable& table, ValueRounding rounding) {
  if (table.offsets.empty()) return {};
  const size_t column_count = table.offsets.size() - 1;
  const auto visit_block = [&](size_t column, const auto& visit) {
    VisitRatings(table.entries.AsSpan<BlockEntry>().subspan(
                     table.offsets[column], table.offsets[column + 1] - table.offsets[column]),
                 visit);
  };
  ValueCoder coder;
  uint32_t item_union = 0;
  uint32_t user_union = 0;
  for (size_t column = 0; column < column_count; ++column) {
    visit_block(column, [&](uint32_t item, uint32_t user, float value) {
      item_union |= item;
      user_union |= user;
      coder.CountValues({&value, 1});
    });
  }
  coder.ChooseCoding(rounding);
  const RecordLayout layout = {CountBits(item_union), CountBits(user_union), coder.GetCodeBits()};
  BlockTableWriter writer(layout, table.offsets.back(), column_count);
  std::vector<WideRecord> records;
  for (size_t column = 0; column < column_count; ++column) {
    records.clear();
    visit_block(column, [&](uint32_t item, uint32_t user, float value) {
      uint32_t code = 0;
      coder.ComputeCodes({&value, 1}, &code);
      records.push_back(layout.CreateRecord<WideRecord>(item, user, code));
    });
    writer.AppendBlock(records);
  }
  return BlockTableWriter::Join({&writer, 1}, coder);
}

}  // namespace dsgd
