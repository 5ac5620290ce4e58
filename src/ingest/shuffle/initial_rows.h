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

// The field of StripeData that the rows are for: initial_shard, previous_shard or alignment_shard.
enum class ShardRole : uint8_t { kInitial, kPrevious, kAlignment };

struct RowDestinations {
  Grid grid;
  const Partition& stripes;
  const Partition& columns;
  uint64_t seed = 0;
  std::function<bool(const IdView&)> is_user_needed;  // Empty if all are.
};

// Sends each row of `shard` to the stripe that has its id if the id is in the input.
void SendShardRows(const Shard& shard, ShardRole role, const RowDestinations& destinations,
                   const Outbox& outbox);

// Returns the rows of `role` among the pieces sent to `stripe`. Throws kCorruption if they come
// from shards whose rows do not match `header`.
Shard CollectShardRows(const Pieces& pieces, ShardRole role, ShardHeader header,
                       const StripeData& stripe, uint64_t seed);

}  // namespace dsgd::shuffle
