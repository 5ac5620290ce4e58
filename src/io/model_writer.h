// Converts shards to a model directory (docs/formats.md).
#pragma once

#include <cstdint>
#include <functional>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/json.h"
#include "io/model_output.h"

namespace dsgd {

// Returns the encoded shard of `stripe`. It is called from several threads, once per stripe.
using ShardLoader = std::function<Buffer(uint32_t stripe)>;

// Returns the bytes of model.json, with its checksum.
std::string FormatMetadataFile(const Json& metadata);

// Writes and commits the model whose model.json is `metadata`. Each thread of `executor` holds one
// shard at a time.
void WriteModel(const Json& metadata, uint32_t stripe_count, const ShardLoader& load_shard,
                ExportShard selection, Executor& executor, ModelOutput& output);

}  // namespace dsgd
