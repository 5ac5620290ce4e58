#include "ingest/shuffle/shard_assignment.h"

#include <set>

namespace dsgd::shuffle {

std::vector<uint32_t> ListOwnShards(const IngestSpec& spec, const Grid& grid) {
  const uint32_t count = spec.GetFetchedShardCount();
  std::vector<uint32_t> shards;
  uint32_t first = 0;
  for (const uint32_t end :
       std::set{spec.initial_shard_count, count - spec.alignment_shard_count, count}) {
    for (uint32_t index = first; index < end; ++index) {
      const uint64_t stripe =
          (2 * uint64_t{index - first} + 1) * grid.size / (2 * uint64_t{end - first});
      if (grid.GetSegment(static_cast<uint32_t>(stripe)) == spec.worker_index)
        shards.push_back(index);
    }
    first = end;
  }
  return shards;
}

}  // namespace dsgd::shuffle
