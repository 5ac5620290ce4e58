#include "ingest/cache/snapshot_trimmer.h"

#include <algorithm>
#include <functional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "ingest/cache/cell_pools.h"
#include "ingest/memory_guard.h"

namespace dsgd::shuffle {

std::optional<Snapshot> TrimSnapshot(Snapshot snapshot, const SnapshotHeader& later_header,
                                     Executor& executor) {
  if (snapshot.header.excluded_user_digest() != later_header.excluded_user_digest())
    return std::nullopt;
  // Another window may select other rows of a partition.
  std::set<std::pair<std::string_view, uint64_t>> later_partitions;
  for (const SnapshotHeader::Partition& partition : later_header.partitions())
    later_partitions.emplace(partition.key(), partition.facts().content_digest());
  const RowFormat format(snapshot.header);
  // A dropped partition keeps its index, to which the dropped users refer, but has no key.
  std::vector<uint16_t> indices;
  bool has_rows = false;
  for (SnapshotHeader::Partition& partition : *snapshot.header.mutable_partitions()) {
    const bool is_kept =
        !IsPooled(partition.facts()) &&
        later_partitions.contains({partition.key(), partition.facts().content_digest()});
    indices.push_back(is_kept ? indices.size() : BlockReader::kDroppedPartition);
    has_rows |= is_kept;
    if (!is_kept) partition.Clear();
  }
  if (!has_rows) return std::nullopt;
  snapshot.header.clear_cell_pools();
  RunParallelFor(executor, snapshot.blocks.size(), [&](size_t index) {
    CheckProcessMemory();
    snapshot.blocks[index] = FilterBlock(snapshot.blocks[index], format, indices);
  });
  std::erase_if(snapshot.blocks, std::mem_fn(&Buffer::empty));
  return snapshot;
}

}  // namespace dsgd::shuffle
