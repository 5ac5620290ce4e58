#include "io/model_verification.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/model_layout.h"

namespace dsgd {
namespace {

constexpr const char* kChecksumKey = "checksum";

std::string ComputeMetadataChecksum(Json metadata) {
  metadata.erase(kChecksumKey);
  metadata.erase("shard");
  return Digest::Compute(metadata.dump()).ToHex();
}

}  // namespace

Json AddChecksum(Json metadata) {
  const std::string checksum = ComputeMetadataChecksum(metadata);
  metadata[kChecksumKey] = checksum;
  return metadata;
}

Json RemoveChecksum(Json metadata) {
  if (HasChecksum(metadata)) metadata.erase(kChecksumKey);
  return metadata;
}

bool HasChecksum(const Json& metadata) { return metadata.contains(kChecksumKey); }

bool HasHalfPrecisionRows(const Json& metadata) {
  return !metadata.at("options").contains("item_precision");
}

std::string FindPartPath(const Json& metadata, Side side, uint32_t stripe) {
  return GetPartPath(side, stripe,
                     HasChecksum(metadata) ? metadata.at("digest").get<std::string>() : "");
}

std::string FormatPartChecksum(const PartSummary& summary, Side side, uint32_t stripe) {
  return fmt::format("{:016x}",
                     HashCounter(summary.hash, uint64_t{2} * stripe + static_cast<uint64_t>(side)));
}

bool HasWrongChecksum(const Json& metadata) {
  return HasChecksum(metadata) && metadata[kChecksumKey] != ComputeMetadataChecksum(metadata);
}

Error MakeUnverifiedError(const std::string& location) {
  return {ErrorCode::kInvalidInput,
          "{} has no checksums, as before release 0.4.0, so damage can go undetected; export "
          "the version again, or pass --allow-unverified",
          location};
}

void VerifyMetadataChecksum(const Json& metadata) {
  if (HasWrongChecksum(metadata)) {
    throw Error(ErrorCode::kCorruption, "model.json does not match its checksum");
  }
}

void VerifyMetadata(const Json& metadata) {
  VerifyMetadataChecksum(metadata);
  const Json& grid_size = metadata.at("dataset").at("grid_size");
  if (const Json& option = metadata.at("options").at("grid_size"); option != grid_size) {
    throw Error(ErrorCode::kCorruption,
                "model.json has dataset.grid_size {} but options.grid_size {}", grid_size.dump(),
                option.dump());
  }
}

void VerifyStripes(const Json& metadata, std::span<const PartSummaries> stripes) {
  const auto dataset = metadata.at("dataset").get<DatasetSummary>();
  std::map<uint64_t, std::pair<Side, uint32_t>> parts_by_hash;
  for (const Side side : {Side::kUsers, Side::kItems}) {
    uint64_t row_count = 0;
    for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
      const PartSummary& part = stripes[stripe][static_cast<size_t>(side)];
      row_count += part.row_count;
      const auto [first, is_new] = parts_by_hash.try_emplace(part.hash, side, stripe);
      if (is_new || part.row_count == 0) continue;
      throw Error(ErrorCode::kCorruption, "{} and {} hold the same rows",
                  FindPartPath(metadata, first->second.first, first->second.second),
                  FindPartPath(metadata, side, stripe));
    }
    const uint64_t expected_count = side == Side::kUsers ? dataset.user_count : dataset.item_count;
    if (row_count != expected_count) {
      throw Error(ErrorCode::kCorruption,
                  "the {} parts of {} have {} rows, but model.json declares {}", stripes.size(),
                  GetTableName(side), row_count, expected_count);
    }
  }
}

// A row's factors are 16-bit multiples of a power of two, so a change of a float's lower bits or
// of its exponent is usually evident. RebuildShard checks half-precision rows.
void VerifyQuantization(const Json& metadata, const FactorBatch& batch) {
  if (HasHalfPrecisionRows(metadata)) return;
  const float model_scale = std::sqrt(metadata.at("value_scale").get<float>());
  for (size_t row = 0; row < batch.size(); ++row) {
    const float factor_scale = model_scale * batch.GetTrendScale(row);
    const auto [min_value, max_value] = std::ranges::minmax(batch.GetFeatures(row));
    const float magnitude = std::max(-min_value, max_value) / factor_scale;
    if (magnitude == 0) continue;
    const float quantum = RoundDownToPowerOfTwo(magnitude) / kFixedPointOne * factor_scale;
    for (const float value : batch.GetFeatures(row)) {
      if (std::nearbyint(value / quantum) * quantum == value) continue;
      throw Error(ErrorCode::kCorruption, "the row of id {:?} has the factor {}, which is damaged",
                  batch.GetId(row).ToText(), value);
    }
  }
}

}  // namespace dsgd
