// Moves the rows of a warm start or checkpoint to the stripes and columns that now have their ids.
#pragma once

#include <cstdint>

#include "engine/grid.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/partitioner.h"
#include "model/dataset.h"
#include "model/shard.h"

namespace dsgd::shuffle {

// Sends each row of `shard` to the stripe that has its id if the id is in the input.
void SendInitialRows(const Shard& shard, Grid grid, const Partition& stripes,
                     const Partition& columns, uint64_t seed, const Outbox& outbox);

// Returns StripeData::initial_shard from the pieces sent to `stripe`. Throws kCorruption if they
// come from shards whose rows do not match `header`.
Buffer CollectInitialRows(Pieces pieces, ShardHeader header, const StripeData& stripe,
                          uint64_t seed);

}  // namespace dsgd::shuffle
