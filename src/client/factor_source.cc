#include "client/factor_source.h"

namespace dsgd {
namespace {

ShardTable RebuildTable(const FactorSource& source, const ShardHeader& header, Side side) {
  IdColumn ids;
  std::vector<std::byte> rows;
  source.ScanPart(side, header.stripe, nullptr, [&](const FactorBatch& batch) {
    for (size_t row = 0; row < batch.size(); ++row) ids.Append(batch.GetId(row));
    const Buffer encoded = EncodeFactors(header, batch.features, batch.biases);
    rows.insert(rows.end(), encoded.data(), encoded.data() + encoded.size());
  });
  return {std::move(ids), Buffer::FromVector(std::move(rows))};
}

}  // namespace

std::vector<Buffer> RebuildShards(const FactorSource& source, Executor& executor) {
  std::vector<Buffer> shards(source.GetPartCount());
  RunParallelFor(executor, shards.size(), [&](size_t stripe) {
    ShardHeader header = CreateShardHeader(source.GetMetadata());
    header.stripe = stripe;
    shards[stripe] = Shard{header, RebuildTable(source, header, Side::kUsers),
                           RebuildTable(source, header, Side::kItems)}
                         .Encode();
  });
  return shards;
}

}  // namespace dsgd
