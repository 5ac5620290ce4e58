// Splits a segment's items into the chunks that RankSegment fetches. A shard is mostly users, and
// most items have too small a norm for any ranking, so chunks avoid most of the traffic.
#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "ranking/item_chunks.pb.h"
#include "ranking/segment_blobs.h"

namespace dsgd {

struct ItemChunks {
  proto::ranking::ItemCatalog catalog;
  std::vector<Buffer> blobs;  // In the order of catalog.chunks.
};

// The result is a function of the segment's shards. Throws kInvalidInput if two of its items have
// one ComputeItemHash, since its known items would then be ambiguous.
ItemChunks SplitItems(const SegmentBlobs& segment, Executor& executor);

}  // namespace dsgd
