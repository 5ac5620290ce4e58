// The parts of a published ranking table for one segment's users
// (journal/design/published-top-k.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/executor.h"
#include "io/model_output.h"
#include "ranking/item_chunks.pb.h"
#include "ranking/segment_blobs.h"

namespace dsgd {

// The callbacks are called from several threads, and may throw.
struct SegmentRankingOptions {
  size_t top_k = 10;
  // It holds at least one stripe's shard and known items, one row group and one item chunk.
  uint64_t memory_budget_bytes = UINT64_MAX;
  std::function<void(uint32_t stripe, const RankingTableSchema&, const RankingProducer&)>
      write_part;
  std::function<void()> report_progress;
  bool uses_groups =
      false;  // Whether the chunks' flags are by group. If not, all users have group 0.
};

struct SegmentRankingSummary {
  uint64_t pass_count = 0;  // Over the items.
  uint64_t fetched_item_count = 0;
  bool has_empty_ranking = false;
};

// Writes the parts that WriteRankingTable gives without the users' known items. The items are
// streamed once for as many users as fit into the budget, which does not affect the result.
SegmentRankingSummary RankSegment(const SegmentBlobs& segment,
                                  const proto::ranking::ItemCatalog& catalog,
                                  const SegmentRankingOptions& options, Executor& executor);

}  // namespace dsgd
