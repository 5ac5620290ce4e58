// Fetches and indexes a version's item chunks, a group at a time, for the users of one segment.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/executor.h"
#include "engine/known_item_blobs.h"
#include "io/factor_source.h"
#include "ranking/group_flags.h"
#include "ranking/item_chunks.pb.h"
#include "ranking/segment_blobs.h"
#include "scoring/item_index.h"

namespace dsgd {

class ItemStream {
 public:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // `route_rows` has, for each index in RouteItems::hashes, that item's row in `items` or kNoRow.
  using GroupVisitor = std::function<void(const ItemIndex& items, const GroupMasks& masks,
                                          std::span<const uint32_t> route_rows)>;

  // A group has one chunk, or as many as take `max_group_bytes` of memory. The references outlive
  // the stream.
  ItemStream(const SegmentBlobs& segment, const proto::ranking::ItemCatalog& catalog,
             uint64_t max_group_bytes, Executor& executor);

  uint64_t EstimateMemoryBytes() const;
  uint64_t GetItemCount() const { return item_count_; }  // Without the excluded ones.
  uint64_t GetFetchedItemCount() const { return fetched_item_count_; }
  std::span<const uint64_t> GetRouteOffsets() const {
    return route_items_.offsets.AsSpan<uint64_t>();
  }

  // Visits the groups, those with the largest norms first. It does not fetch a group whose bounds
  // `is_needed` rejects; a rejection must be final.
  void VisitGroups(const std::function<bool(ItemBounds)>& is_needed, const GroupVisitor& visit);

 private:
  struct Group {
    std::vector<const proto::ranking::ItemChunk*> chunks;  // Of one tier, so of distinct columns.
    ItemBounds bounds;
    uint64_t memory_bytes = 0;
  };

  std::vector<PendingBlob> StartFetches(const Group& group);
  void VisitGroup(const Group& group, std::vector<Buffer> blobs, const GroupVisitor& visit);
  // Returns the elements of route_rows_ for the columns of `chunk`.
  std::span<uint32_t> GetRouteRows(const proto::ranking::ItemChunk& chunk);
  void SetRouteRows(const proto::ranking::ItemChunk& chunk, const IdColumn& ids, size_t first_row);

  const SegmentBlobs& segment_;
  Executor& executor_;
  const ModelInfo model_;
  const RouteItems route_items_;
  std::vector<uint32_t> route_rows_;  // All are kNoRow between groups.
  std::vector<Group> groups_;
  uint64_t item_count_ = 0;
  uint64_t fetched_item_count_ = 0;
};

}  // namespace dsgd
