#include "model/shard.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "model/options.h"
#include "model/rows/row.h"
#include "model/rows/row_math.h"

namespace dsgd {
namespace {

constexpr uint64_t kMagic = 0x4452485344475344;  // "DSGDSHRD"
constexpr uint32_t kFormatVersion = 2;
// Its rows have half-precision factors, padded to a multiple of kLaneCount, and then the bias.
constexpr uint32_t kHalfPrecisionFormatVersion = 1;
constexpr size_t kSectionAlignment = 64;

// The start of an encoded shard. Each section follows at the next multiple of kSectionAlignment.
struct Preamble {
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

}  // namespace

Shard Shard::Decode(const Buffer& encoded) {
  Preamble preamble;
  std::memcpy(&preamble, encoded.Slice(0, sizeof(preamble)).data(), sizeof(preamble));
  if (preamble.magic != kMagic) throw Error(ErrorCode::kCorruption, "shard has no magic number");
  const bool has_half_precision_rows = preamble.format_version == kHalfPrecisionFormatVersion;
  if (preamble.format_version != kFormatVersion && !has_half_precision_rows) {
    throw Error(ErrorCode::kCorruption, "shard has format version {}, expected {}",
                preamble.format_version, kFormatVersion);
  }
  const ShardHeader& header = preamble.header;
  if (!IsValid(header, has_half_precision_rows)) {
    throw Error(ErrorCode::kCorruption, "invalid shard header: rank {}, row_bytes {}, scale {}",
                header.rank, header.row_bytes, header.value_scale);
  }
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
          DecodeTable(sections[2], sections[3], header.row_bytes), has_half_precision_rows};
}

Buffer Shard::Encode() const {
  const std::array sections = {users.ids.Encode(), users.rows, items.ids.Encode(), items.rows};
  Preamble preamble{
      .format_version = has_half_precision_rows ? kHalfPrecisionFormatVersion : kFormatVersion,
      .header = header};
  size_t size = sizeof(preamble);
  for (size_t index = 0; index < sections.size(); ++index) {
    preamble.section_sizes[index] = sections[index].size();
    size += AlignSize(sections[index].size());
  }
  Buffer encoded = Buffer::Allocate(size);
  std::memcpy(encoded.mutable_data(), &preamble, sizeof(preamble));
  std::byte* output = encoded.mutable_data() + sizeof(preamble);
  for (const Buffer& section : sections) {
    output = std::copy_n(section.data(), section.size(), output);
    output = std::fill_n(output, AlignSize(section.size()) - section.size(), std::byte{0});
  }
  return encoded;
}

void Shard::ReadFactors(Side side, size_t first, std::span<float> features,
                        std::span<float> biases) const {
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
      UnpackFactors(layout, row, factors.data(), factor_scale);
    }
    std::copy_n(factors.begin(), header.rank, &features[index * header.rank]);
    biases[index] *= header.value_scale;
  }
}

Shard Shard::ConvertToFixedPoint() const {
  if (!has_half_precision_rows) return *this;
  Shard converted{header, users, items};
  converted.header.row_bytes = RowLayout(header.rank).row_bytes;
  for (const Side side : {Side::kUsers, Side::kItems}) {
    std::vector<float> biases(GetTable(side).ids.size());
    std::vector<float> features(biases.size() * header.rank);
    ReadFactors(side, 0, features, biases);
    (side == Side::kUsers ? converted.users : converted.items).rows =
        EncodeFactors(converted.header, features, biases);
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
                     std::span<const float> biases) {
  DSGD_CHECK(features.size() == biases.size() * header.rank);
  const RowLayout layout(header.rank);
  Buffer rows = Buffer::Allocate(biases.size() * layout.row_bytes);
  const float factor_scale = 1 / std::sqrt(header.value_scale);
  std::vector<float> factors(layout.padded_rank);
  for (size_t index = 0; index < biases.size(); ++index) {
    std::byte* row = rows.mutable_data() + index * layout.row_bytes;
    for (size_t k = 0; k < layout.rank; ++k) {
      factors[k] = features[index * layout.rank + k] * factor_scale;
    }
    layout.GetState(row) = {.bias = biases[index] / header.value_scale};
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
