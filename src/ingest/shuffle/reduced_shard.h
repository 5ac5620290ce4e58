// Reduces the shards of an earlier version while ingest runs, so that the round that sends their
// rows does not wait for the disk (journal/design/ingest-rounds.md).
#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "ingest/ingest.h"

namespace dsgd::shuffle {

struct ReducedShard {
  Buffer encoded;
  // It has all items, and the users whose ComputeSampleHash is at most this.
  uint64_t max_user_hash = UINT64_MAX;
};

// Whether the job needs only the items and the sampled users, and has the memory for one more
// shard.
bool ShouldReduceShard(const IngestSpec& spec, uint64_t reduced_bytes);

// Keeps the users that a sample is likely to have. `encoded` is any fetched blob of `spec`. Throws
// kCorruption.
ReducedShard ReduceShard(const Buffer& encoded, const IngestSpec& spec);

}  // namespace dsgd::shuffle
