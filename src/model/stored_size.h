// The sizes of a stored model's shards, as its metadata gives them.
#pragma once

#include <cstdint>

#include "model/metadata.h"
#include "model/pass.h"

namespace dsgd {

struct StoredSize {
  explicit StoredSize(const ModelMetadata& metadata) {
    constexpr uint64_t kIdBytes = sizeof(uint64_t) + 1;
    const DatasetSummary& dataset = metadata.dataset;
    const uint64_t row_bytes = GetRowBytes(metadata.options) + kIdBytes;
    const uint64_t shard_count = std::max<uint64_t>(dataset.grid_size, 1);
    user_bytes = dataset.user_count * row_bytes + dataset.user_text_bytes;
    item_bytes = dataset.item_count * row_bytes + dataset.item_text_bytes;
    shard_bytes = (user_bytes + item_bytes) / shard_count;
    shard_id_bytes = ((dataset.user_count + dataset.item_count) * kIdBytes +
                      dataset.user_text_bytes + dataset.item_text_bytes) /
                     shard_count;
  }

  // Shard::Decode copies the ids.
  uint64_t GetDecodedShardBytes() const { return shard_bytes + shard_id_bytes; }

  // The ids and rows in all shards.
  uint64_t user_bytes = 0;
  uint64_t item_bytes = 0;
  // Means over the shards.
  uint64_t shard_bytes = 0;
  uint64_t shard_id_bytes = 0;
};

}  // namespace dsgd
