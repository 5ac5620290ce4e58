// Moves the rows of a stored model to the stripes and columns that now have their ids.
#pragma once

#include <cstdint>
#include <functional>

#include "engine/grid.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/partitioner.h"
#include "model/dataset.h"
#include "model/shard.h"

namespace dsgd::shuffle {

// The field of StripeData that the rows are for: initial_shard, the previous shards,
// alignment_shard or previous_pairs. kValidated is for previous_user_shard, from a ComparisonBlob.
enum class ShardRole : uint8_t { kInitial, kPrevious, kAlignment, kPreviousPair, kValidated };

struct RowDestinations {
  Grid grid;
  const Partition& stripes;
  const Partition& columns;
  uint64_t seed = 0;
  std::function<bool(const IdView&)> is_user_needed;  // Empty if all are.
  bool needs_items = true;
};

// Sends each row of `shard` to the stripe that has its id if the id is in the input.
void SendShardRows(const Shard& shard, ShardRole role, const RowDestinations& destinations,
                   const Outbox& outbox);

// Returns the rows of `role` among the pieces sent to `stripe`. Throws kCorruption if they come
// from shards whose rows do not match `header`.
Shard CollectShardRows(const Pieces& pieces, ShardRole role, ShardHeader header,
                       const StripeData& stripe, uint64_t seed);

// Sends the pairs of the sampled users in `blob` (trained_pairs.h) to their items' home columns,
// and returns its bound on the users' hashes. `sampled_hashes` are by slot, and so ascending.
uint64_t SendPreviousPairs(const Buffer& blob, std::span<const uint64_t> sampled_hashes,
                           const RowDestinations& destinations, const Outbox& outbox);

// Returns StripeData::previous_pairs, without the items that the job lacks.
Buffer CollectPreviousPairs(const Pieces& pieces, const StripeData& stripe, uint64_t seed);

// Removes the users whose pairs the previous model's version has not kept.
void KeepComparedUsers(uint64_t max_user_hash, Shard& previous_shard);

}  // namespace dsgd::shuffle
