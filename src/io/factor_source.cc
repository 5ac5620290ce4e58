#include "io/factor_source.h"

#include <cstring>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/model_verification.h"
#include "model/shard_stream.h"

namespace dsgd {
namespace {

bool HasSameFactors(const ShardHeader& header, const Buffer& rows, bool is_half_precision,
                    const FactorBatch& batch) {
  std::vector<float> features(batch.features.size());
  std::vector<float> biases(batch.size());
  Shard{.header = header, .items = {.rows = rows}, .has_half_precision_rows = is_half_precision}
      .ReadFactors(Side::kItems, 0, features, biases);
  return std::memcmp(features.data(), batch.features.data(), batch.features.size_bytes()) == 0 &&
         std::memcmp(biases.data(), batch.biases.data(), batch.biases.size_bytes()) == 0;
}

// Updates the summary and is_exact of `shard`.
void RebuildTable(const FactorSource& source, const ShardHeader& header, Side side,
                  bool is_half_precision, ShardBuilder& builder, RebuiltShard& shard,
                  const std::function<void()>& check_cancellation) {
  source.ScanPart(side, header.stripe, {}, [&](const FactorBatch& batch) {
    if (check_cancellation) check_cancellation();
    for (size_t row = 0; row < batch.size(); ++row) builder.AppendId(side, batch.GetId(row));
    const Buffer encoded =
        is_half_precision ? EncodeHalfPrecisionFactors(header, batch.features, batch.biases)
                          : EncodeFactors(header, batch.features, batch.biases, batch.trend_scales);
    if (!HasChecksum(source.GetMetadata())) VerifyQuantization(source.GetMetadata(), batch);
    shard.summary[static_cast<size_t>(side)].AddRows(batch);
    shard.is_exact = shard.is_exact && HasSameFactors(header, encoded, is_half_precision, batch);
    builder.AppendRows(side, encoded);
  });
}

RebuiltShard RebuildShardInFormat(const FactorSource& source, uint32_t stripe,
                                  bool is_half_precision,
                                  const std::function<void()>& check_cancellation) {
  ShardHeader header = CreateShardHeader(source.GetMetadata());
  header.stripe = stripe;
  if (is_half_precision) header.row_bytes = GetHalfPrecisionRowBytes(header.rank);
  RebuiltShard rebuilt;
  ShardBuilder builder(header, is_half_precision);
  for (const Side side : {Side::kUsers, Side::kItems}) {
    RebuildTable(source, header, side, is_half_precision, builder, rebuilt, check_cancellation);
  }
  rebuilt.encoded = std::move(builder).Encode();
  return rebuilt;
}

}  // namespace

float* FactorBatch::CopyTrainedFactors(size_t row, float* output) const {
  const float inverse_scale = 1 / GetTrendScale(row);
  for (const float feature : GetFeatures(row)) *output++ = feature * inverse_scale;
  return output;
}

void PartSummary::AddRows(const FactorBatch& batch) {
  row_count += batch.size();
  for (size_t row = 0; row < batch.size(); ++row) {
    const auto features = batch.GetFeatures(row);
    hash = batch.GetId(row).ComputeHash(
        HashCounter(hash ^ HashBytes(features.data(), features.size_bytes()),
                    std::bit_cast<uint32_t>(batch.biases[row])));
  }
}

void PartSummary::AddIds(const IdColumn& ids) {
  row_count += ids.size();
  for (size_t row = 0; row < ids.size(); ++row) hash = ids[row].ComputeHash(HashCounter(hash, 0));
}

void PartSummary::AddTrendScales(std::span<const float> scales) {
  for (const float scale : scales) hash = HashCounter(hash, std::bit_cast<uint32_t>(scale));
}

ModelInfo ModelInfo::Parse(const Json& metadata) {
  const auto options = metadata.at("options").get<TrainingOptions>();
  return {metadata.at("digest"),
          options.seed,
          options.objective,
          options.rank,
          metadata.at("global_bias"),
          metadata.at("dataset"),
          metadata.value("trend_exponent", 0.0)};
}

void FactorSource::SetMetadata(const Json& metadata) {
  metadata_ = std::make_shared<Json>(metadata);
  info_ = ModelInfo::Parse(metadata);
}

std::unique_ptr<FactorSource> OpenVerifiedModelDirectory(const std::string& location,
                                                         bool allows_unverified) {
  std::unique_ptr<FactorSource> source = OpenModelDirectory(location);
  if (!allows_unverified && !HasChecksum(source->GetMetadata()))
    throw MakeUnverifiedError(location);
  return source;
}

std::map<IdView, FactorRow> FindRows(const FactorSource& source, Side side,
                                     const std::set<IdView>& ids, Executor& executor) {
  std::mutex mutex;
  std::map<IdView, FactorRow> rows;
  const auto collect_rows = [&](const FactorBatch& batch) {
    for (size_t row = 0; row < batch.size(); ++row) {
      if (const auto id = ids.find(batch.GetId(row)); id != ids.end()) {
        const auto features = batch.GetFeatures(row);
        const std::lock_guard lock(mutex);
        rows[*id] = {
            {features.begin(), features.end()}, batch.biases[row], batch.GetTrendScale(row)};
      }
    }
  };
  RunParallelFor(executor, source.GetPartCount(), [&](size_t part) {
    if (const std::lock_guard lock(mutex); rows.size() == ids.size()) return;
    source.ScanPart(side, part, ids, collect_rows);
  });
  return rows;
}

RebuiltShard RebuildShard(const FactorSource& source, uint32_t stripe,
                          const std::function<void()>& check_cancellation) {
  RebuiltShard shard =
      RebuildShardInFormat(source, stripe, /*is_half_precision=*/false, check_cancellation);
  if (shard.is_exact || !HasHalfPrecisionRows(source.GetMetadata())) return shard;
  shard.encoded = {};
  shard = RebuildShardInFormat(source, stripe, /*is_half_precision=*/true, check_cancellation);
  if (shard.is_exact) return shard;
  throw Error(ErrorCode::kCorruption,
              "stripe {} has a factor that is not a half-precision value, so it is damaged",
              stripe);
}

std::vector<Buffer> RebuildShards(const FactorSource& source, Executor& executor) {
  std::vector<Buffer> shards(source.GetPartCount());
  std::vector<PartSummaries> summaries(shards.size());
  RunParallelFor(executor, shards.size(), [&](size_t stripe) {
    RebuiltShard shard = RebuildShard(source, static_cast<uint32_t>(stripe));
    shards[stripe] = HasHalfPrecisionRows(source.GetMetadata())
                         ? Shard::Decode(shard.encoded).ConvertToFixedPoint().Encode()
                         : std::move(shard.encoded);
    summaries[stripe] = shard.summary;
  });
  VerifyStripes(source.GetMetadata(), summaries);
  return shards;
}

}  // namespace dsgd
