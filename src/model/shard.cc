#include "model/shard.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/error.h"
#include "base/huge_pages.h"
#include "model/options.h"
#include "model/rows/row.h"
#include "model/rows/row_math.h"
#include "model/shard_stream.h"

namespace dsgd {
namespace {

constexpr uint64_t kMagic = 0x4452485344475344;  // "DSGDSHRD"
constexpr uint32_t kFormatVersion = 2;
// Its rows have half-precision factors, padded to a multiple of kLaneCount, and then the bias.
constexpr uint32_t kHalfPrecisionFormatVersion = 1;
constexpr size_t kSectionAlignment = 64;

// The start of an encoded shard. Each section follows at the next multiple of kSectionAlignment.
struct Preamble {
  bool HasHalfPrecisionRows() const { return format_version == kHalfPrecisionFormatVersion; }

  uint64_t magic = kMagic;
  uint32_t format_version = kFormatVersion;
  ShardHeader header;
  std::array<uint64_t, 4> section_sizes{};  // User ids, user rows, item ids, item rows.
};
static_assert(sizeof(Preamble) == kSectionAlignment);

size_t AlignSize(size_t size) {
  return (size + kSectionAlignment - 1) / kSectionAlignment * kSectionAlignment;
}

size_t GetHalfPrecisionBytes(uint32_t rank) { return PadToLanes(rank) * sizeof(hwy::float16_t); }

// Inverts the multiplication of ReadFactors. The quotient can miss a `bias` that is a power of two,
// since the floats below that are twice as dense as those above.
float NormalizeBias(float bias, float value_scale) {
  const float quotient = bias / value_scale;
  const float successor = std::nextafter(quotient, 2 * quotient);
  return quotient * value_scale != bias && successor * value_scale == bias ? successor : quotient;
}

bool IsValid(const ShardHeader& header, bool has_half_precision_rows = false) {
  const size_t row_bytes = has_half_precision_rows ? GetHalfPrecisionRowBytes(header.rank)
                                                   : RowLayout(header.rank).row_bytes;
  return header.rank >= 1 && header.rank <= kMaxRank && header.row_bytes == row_bytes &&
         header.value_scale > 0 && std::isfinite(header.value_scale);
}

ShardTable DecodeTable(const Buffer& ids, const Buffer& rows, size_t row_bytes) {
  ShardTable table{IdColumn::Decode(ids), rows};
  if (rows.size() != table.ids.size() * row_bytes) {
    throw Error(ErrorCode::kCorruption, "shard has {} ids but {} bytes of {}-byte rows",
                table.ids.size(), rows.size(), row_bytes);
  }
  return table;
}

// Returns the bias.
float ReadHalfPrecisionRow(const std::byte* row, uint32_t rank, float* factors) {
  const auto* halves = reinterpret_cast<const hwy::float16_t*>(row);
  for (uint32_t k = 0; k < rank; ++k) factors[k] = hwy::F32FromF16(halves[k]);
  return *reinterpret_cast<const float*>(row + GetHalfPrecisionBytes(rank));
}

Preamble DecodePreamble(const Buffer& encoded) {
  Preamble preamble;
  std::memcpy(&preamble, encoded.Slice(0, sizeof(preamble)).data(), sizeof(preamble));
  if (preamble.magic != kMagic) throw Error(ErrorCode::kCorruption, "shard has no magic number");
  const bool has_half_precision_rows = preamble.HasHalfPrecisionRows();
  if (preamble.format_version != kFormatVersion && !has_half_precision_rows) {
    throw Error(ErrorCode::kCorruption, "shard has format version {}, expected {}",
                preamble.format_version, kFormatVersion);
  }
  const ShardHeader& header = preamble.header;
  if (!IsValid(header, has_half_precision_rows)) {
    throw Error(ErrorCode::kCorruption, "invalid shard header: rank {}, row_bytes {}, scale {}",
                header.rank, header.row_bytes, header.value_scale);
  }
  return preamble;
}

// It releases each part of a section once it has copied it.
// If `releases_pages`, the memory of each copied part does not stay in the huge page cache.
Buffer EncodeSections(const ShardHeader& header, bool has_half_precision_rows,
                      std::array<std::vector<Buffer>, 4> sections, bool releases_pages = false) {
  Preamble preamble{
      .format_version = has_half_precision_rows ? kHalfPrecisionFormatVersion : kFormatVersion,
      .header = header};
  size_t size = sizeof(preamble);
  for (size_t index = 0; index < sections.size(); ++index) {
    for (const Buffer& part : sections[index]) preamble.section_sizes[index] += part.size();
    size += AlignSize(preamble.section_sizes[index]);
  }
  Buffer encoded = Buffer::Allocate(size);
  std::memcpy(encoded.mutable_data(), &preamble, sizeof(preamble));
  std::byte* output = encoded.mutable_data() + sizeof(preamble);
  for (size_t index = 0; index < sections.size(); ++index) {
    for (Buffer& part : sections[index]) {
      const size_t page_bytes = RoundDownToHugePages(part.size());
      output = std::ranges::copy(std::exchange(part, {}).AsSpan<std::byte>(), output).out;
      if (releases_pages && page_bytes > 0) ShrinkHugePageCache(page_bytes);
    }
    const size_t section_size = preamble.section_sizes[index];
    output = std::fill_n(output, AlignSize(section_size) - section_size, std::byte{0});
  }
  return encoded;
}

// Visits the next `size` bytes in parts that hold whole elements.
void VisitNextBytes(const ByteSource& read, uint64_t size, size_t element_bytes,
                    const ByteSink& visit) {
  const uint64_t max_part_size = (size_t{512} << 10) / element_bytes * element_bytes;
  while (size > 0) {
    const Buffer part = read(std::min(size, max_part_size)).Slice(0, std::min(size, max_part_size));
    size -= part.size();
    visit(part);
  }
}

}  // namespace

void SelectRows(const ByteSource& read, Side side, const IdColumn& ids, const ByteSink& write) {
  Preamble preamble = DecodePreamble(read(sizeof(Preamble)));
  const auto sizes = preamble.section_sizes;
  const size_t id_section = side == Side::kUsers ? 0 : 2;
  if (side == Side::kItems) {
    VisitNextBytes(read, AlignSize(sizes[0]) + AlignSize(sizes[1]), 1, [](const Buffer&) {});
  }
  if (ids.size() == 0) {
    std::string empty_table(ids.Encode().AsText());
    preamble.section_sizes[2 - id_section] = empty_table.size();
    preamble.section_sizes[3 - id_section] = 0;
    empty_table.resize(AlignSize(empty_table.size()));
    write(Buffer::CopyFrom(&preamble, sizeof(preamble)));
    if (side == Side::kItems) write(Buffer::CopyFrom(empty_table));
    VisitNextBytes(read, AlignSize(sizes[id_section]) + AlignSize(sizes[id_section + 1]), 1, write);
    if (side == Side::kUsers) write(Buffer::CopyFrom(empty_table));
    return;
  }
  std::set<IdView> selected_ids;
  for (size_t index = 0; index < ids.size(); ++index) selected_ids.insert(ids[index]);
  const IdColumn table_ids =
      IdColumn::Decode(read(AlignSize(sizes[id_section])).Slice(0, sizes[id_section]));
  const size_t row_bytes = preamble.header.row_bytes;
  ShardBuilder builder(preamble.header, preamble.HasHalfPrecisionRows());
  size_t row = 0;
  VisitNextBytes(read, table_ids.size() * row_bytes, row_bytes, [&](const Buffer& rows) {
    for (size_t offset = 0; offset < rows.size(); offset += row_bytes, ++row) {
      if (!selected_ids.contains(table_ids[row])) continue;
      builder.AppendId(side, table_ids[row]);
      builder.AppendRows(side, rows.Slice(offset, row_bytes));
    }
  });
  write(std::move(builder).Encode());
}

void ShardBuilder::AppendRows(Side side, const Buffer& rows) {
  std::vector<Buffer>& blocks = row_blocks_[static_cast<size_t>(side)];
  size_t& unused_bytes = unused_block_bytes_[static_cast<size_t>(side)];
  for (size_t offset = 0; offset < rows.size();) {
    if (unused_bytes == 0) {
      // Blocks grow from 64 KiB to 4 MiB, which return to the operating system when they are freed.
      unused_bytes = size_t{64} << (10 + std::min<size_t>(blocks.size(), 6));
      blocks.push_back(Buffer::Allocate(unused_bytes));
    }
    const size_t size = std::min(unused_bytes, rows.size() - offset);
    std::copy_n(rows.data() + offset, size,
                blocks.back().mutable_data() + blocks.back().size() - unused_bytes);
    offset += size;
    unused_bytes -= size;
  }
}

Buffer ShardBuilder::Encode() && {
  std::array<std::vector<Buffer>, 4> sections;
  for (size_t side = 0; side < ids_.size(); ++side) {
    sections[2 * side] = {std::exchange(ids_[side], {}).Encode()};
    std::vector<Buffer>& blocks = sections[2 * side + 1] = std::move(row_blocks_[side]);
    if (blocks.empty()) continue;
    blocks.back() = blocks.back().Slice(0, blocks.back().size() - unused_block_bytes_[side]);
  }
  return EncodeSections(header_, has_half_precision_rows_, std::move(sections),
                        /*releases_pages=*/true);
}

Shard Shard::Decode(const Buffer& encoded) {
  const Preamble preamble = DecodePreamble(encoded);
  const ShardHeader& header = preamble.header;
  std::array<Buffer, 4> sections;
  size_t offset = sizeof(preamble);
  for (size_t index = 0; index < sections.size(); ++index) {
    sections[index] = encoded.Slice(offset, preamble.section_sizes[index]);
    offset += AlignSize(sections[index].size());
  }
  if (offset != encoded.size()) {
    throw Error(ErrorCode::kCorruption, "shard has {} bytes, expected {}", encoded.size(), offset);
  }
  return {header, DecodeTable(sections[0], sections[1], header.row_bytes),
          DecodeTable(sections[2], sections[3], header.row_bytes), preamble.HasHalfPrecisionRows()};
}

Buffer Shard::Encode() const {
  return EncodeSections(header, has_half_precision_rows,
                        {{{users.ids.Encode()}, {users.rows}, {items.ids.Encode()}, {items.rows}}});
}

std::vector<float> Shard::ReadTrendScales(size_t first, size_t item_count) const {
  std::vector<float> scales(item_count, 1);
  const RowLayout layout(header.rank);
  const Buffer rows = items.rows.Slice(first * header.row_bytes, item_count * header.row_bytes);
  for (size_t index = 0; index < item_count && !has_half_precision_rows; ++index)
    scales[index] = layout.GetState(rows.data() + index * layout.row_bytes).GetTrendScale();
  return scales;
}

void Shard::ReadRows(Side side, size_t first, std::span<float> features, std::span<float> biases,
                     bool applies_trends) const {
  DSGD_CHECK(features.size() == biases.size() * header.rank);
  const RowLayout layout(header.rank);
  const size_t row_bytes = header.row_bytes;
  const Buffer rows = GetTable(side).rows.Slice(first * row_bytes, biases.size() * row_bytes);
  const float factor_scale = std::sqrt(header.value_scale);
  std::vector<float> factors(layout.padded_rank);
  for (size_t index = 0; index < biases.size(); ++index) {
    const std::byte* row = rows.data() + index * row_bytes;
    if (has_half_precision_rows) {
      biases[index] = ReadHalfPrecisionRow(row, header.rank, factors.data());
      for (float& factor : factors) factor *= factor_scale;
    } else {
      biases[index] = layout.GetState(row).bias;
      const float trend_scale = applies_trends ? layout.GetState(row).GetTrendScale() : 1;
      UnpackFactors(layout, row, factors.data(), factor_scale * trend_scale);
    }
    std::copy_n(factors.begin(), header.rank, &features[index * header.rank]);
    biases[index] *= header.value_scale;
  }
}

Buffer Shard::ReadFixedPointRows(Side side, size_t first, size_t row_count) const {
  if (!has_half_precision_rows)
    return GetTable(side).rows.Slice(first * header.row_bytes, row_count * header.row_bytes);
  std::vector<float> biases(row_count);
  std::vector<float> features(row_count * header.rank);
  ReadFactors(side, first, features, biases);
  return EncodeFactors(header, features, biases);
}

Shard Shard::ConvertToFixedPoint() const {
  if (!has_half_precision_rows) return *this;
  Shard converted{header, users, items};
  converted.header.row_bytes = RowLayout(header.rank).row_bytes;
  for (const Side side : {Side::kUsers, Side::kItems}) {
    (side == Side::kUsers ? converted.users : converted.items).rows =
        ReadFixedPointRows(side, 0, GetTable(side).ids.size());
  }
  return converted;
}

ShardHeader CreateShardHeader(const Json& model_metadata) {
  ShardHeader header;
  try {
    model_metadata.at("options").at("rank").get_to(header.rank);
    model_metadata.at("value_scale").get_to(header.value_scale);
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidInput, "invalid model.json: {}", error.what());
  }
  header.row_bytes = RowLayout(header.rank).row_bytes;
  if (!IsValid(header)) {
    throw Error(ErrorCode::kInvalidInput, "invalid model.json: rank {}, value_scale {}",
                header.rank, header.value_scale);
  }
  return header;
}

Buffer EncodeFactors(const ShardHeader& header, std::span<const float> features,
                     std::span<const float> biases, std::span<const float> trend_scales) {
  DSGD_CHECK(features.size() == biases.size() * header.rank);
  const RowLayout layout(header.rank);
  Buffer rows = Buffer::Allocate(biases.size() * layout.row_bytes);
  std::vector<float> factors(layout.padded_rank);
  for (size_t index = 0; index < biases.size(); ++index) {
    std::byte* row = rows.mutable_data() + index * layout.row_bytes;
    const float trend_scale = trend_scales.empty() ? 1 : trend_scales[index];
    const float factor_scale = 1 / (std::sqrt(header.value_scale) * trend_scale);
    for (size_t k = 0; k < layout.rank; ++k) {
      factors[k] = features[index * layout.rank + k] * factor_scale;
    }
    layout.GetState(row) = {.bias = NormalizeBias(biases[index], header.value_scale)};
    if (trend_scale != 1) layout.GetState(row).SetTrendScale(trend_scale);
    PackTightly(layout, factors.data(), row);
  }
  if (const uint64_t count = CountDivergedRows(layout, rows.data(), biases.size()); count > 0) {
    throw Error(ErrorCode::kInvalidInput, "{} rows of the model are too large or not finite",
                count);
  }
  return rows;
}

uint32_t GetHalfPrecisionRowBytes(uint32_t rank) {
  return GetHalfPrecisionBytes(rank) + sizeof(RowState);
}

Buffer EncodeHalfPrecisionFactors(const ShardHeader& header, std::span<const float> features,
                                  std::span<const float> biases) {
  std::vector<std::byte> rows(biases.size() * header.row_bytes);
  const float factor_scale = std::sqrt(header.value_scale);
  for (size_t index = 0; index < biases.size(); ++index) {
    std::byte* row = &rows[index * header.row_bytes];
    for (size_t k = 0; k < header.rank; ++k) {
      const auto factor = hwy::F16FromF32(features[index * header.rank + k] / factor_scale);
      std::memcpy(row + k * sizeof(factor), &factor, sizeof(factor));
    }
    const float bias = biases[index] / header.value_scale;
    std::memcpy(row + GetHalfPrecisionBytes(header.rank), &bias, sizeof(bias));
  }
  return Buffer::FromVector(std::move(rows));
}

Digest ComputeModelDigest(std::span<const Digest> shard_digests) {
  return Digest::Compute(
      {reinterpret_cast<const char*>(shard_digests.data()), shard_digests.size_bytes()});
}

}  // namespace dsgd
