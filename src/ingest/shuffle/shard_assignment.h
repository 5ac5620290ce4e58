// Decides which worker reads each stored shard that an ingest fetches.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/grid.h"
#include "ingest/ingest.h"

namespace dsgd::shuffle {

// Returns the ascending indices that the worker of `spec` fetches. Of a warm start or checkpoint,
// those are the shards at its own part of the grid. If the workers have kept their order, those are
// on its disk and hold mostly its own rows. The other blobs of a comparison are dealt out in turn,
// since only their content tells its large shards from its small blobs of pairs.
std::vector<uint32_t> ListOwnShards(const IngestSpec& spec, const Grid& grid);

}  // namespace dsgd::shuffle
