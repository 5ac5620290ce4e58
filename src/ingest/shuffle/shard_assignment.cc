#include "ingest/shuffle/shard_assignment.h"

namespace dsgd::shuffle {

std::vector<uint32_t> ListOwnShards(const IngestSpec& spec, const Grid& grid) {
  const uint32_t count = spec.GetFetchedShardCount();
  const uint32_t first_alignment_index = count - spec.alignment_shard_count;
  const auto get_owner = [&](uint64_t shard, uint64_t shard_count) {
    return grid.GetSegment(static_cast<uint32_t>((2 * shard + 1) * grid.size / (2 * shard_count)));
  };
  const auto get_worker = [&](uint32_t index) {
    if (index < spec.initial_shard_count) return get_owner(index, spec.initial_shard_count);
    if (index >= first_alignment_index)
      return get_owner(index - first_alignment_index, spec.alignment_shard_count);
    return (index - spec.initial_shard_count) % grid.segment_count;
  };
  std::vector<uint32_t> shards;
  for (uint32_t index = 0; index < count; ++index) {
    if (get_worker(index) == spec.worker_index) shards.push_back(index);
  }
  return shards;
}

}  // namespace dsgd::shuffle
