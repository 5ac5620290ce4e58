// Decides which worker reads each stored shard that an ingest fetches.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/grid.h"
#include "ingest/ingest.h"

namespace dsgd::shuffle {

// Returns the ascending indices that the worker of `spec` fetches. Of each version, those are the
// shards at its own part of the grid. If the workers have kept their order, those shards are on its
// disk and hold mostly its own rows.
std::vector<uint32_t> ListOwnShards(const IngestSpec& spec, const Grid& grid);

}  // namespace dsgd::shuffle
