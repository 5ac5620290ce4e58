// A model with random rows, as shards and model.json.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "model/dataset.h"
#include "model/shard.h"

namespace dsgd {

struct TestModel {
  // Each stripe has `row_count` users and as many items, with distinct integer ids.
  TestModel(uint32_t rank, uint32_t stripe_count, size_t row_count) {
    const DatasetSummary summary{.grid_size = stripe_count,
                                 .user_count = row_count * stripe_count,
                                 .item_count = row_count * stripe_count};
    metadata = {{"global_bias", 3.5},
                {"value_scale", 1.0},
                {"options", TrainingOptions{.rank = rank, .grid_size = stripe_count}},
                {"dataset", summary}};
    ShardHeader header = CreateShardHeader(metadata);
    for (; header.stripe < stripe_count; ++header.stripe) {
      const int64_t first_id = header.stripe * static_cast<int64_t>(row_count);
      shards.push_back(Shard{header, CreateTable(header, first_id - 5, row_count),
                             CreateTable(header, first_id + 1000000, row_count)}
                           .Encode());
      digests.push_back(Digest::Compute(shards.back().AsText()));
    }
    metadata["digest"] = ComputeModelDigest(digests).ToHex();
  }

  static ShardTable CreateTable(const ShardHeader& header, int64_t first_id, size_t row_count) {
    IdColumn ids;
    for (size_t row = 0; row < row_count; ++row)
      ids.Append(IdView::FromSigned(first_id + static_cast<int64_t>(row)));
    std::vector<float> values(row_count * (header.rank + 1));
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = static_cast<float>(HashCounter(first_id, index) % 1000) / 500 - 1;
    }
    const std::span<const float> all(values);
    return {ids, EncodeFactors(header, all.subspan(row_count), all.first(row_count))};
  }

  Json metadata;
  std::vector<Buffer> shards;
  std::vector<Digest> digests;
};

}  // namespace dsgd
