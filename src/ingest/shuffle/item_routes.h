// Routes of item rows. The worker of an item bucket knows which segments have rated each item, and
// replies to every segment with its stops in (hash, id) order. That is also the index order within
// a column, so a segment builds its routes without the ids of the rows that it only relays.
#pragma once

#include <cstdint>
#include <vector>

#include "base/executor.h"
#include "engine/segment_data.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/head_selector.h"
#include "ingest/shuffle/item_lists.h"
#include "ingest/shuffle/partitioner.h"
#include "ingest/shuffle/segment_items.h"

namespace dsgd::shuffle {

void SendStops(const ItemBucket& items, uint32_t bucket, const Grid& grid, const Partition& columns,
               const HeadSelector& head, const TrainingOptions& options, bool has_evaluation_routes,
               const TotalRecencySums& all_items, const Outbox& outbox);

// The stop of an item that has no training or added rating, and so no row.
inline constexpr uint32_t kNoStop = UINT32_MAX;

struct HomeColumn {
  IdColumn ids;
  std::vector<uint64_t> rating_counts;
  std::vector<uint64_t> refit_rating_counts;
  std::vector<uint32_t> new_items;  // As in StripeData.
  std::vector<ItemTrend> trends;
};

struct SegmentRoutes {
  Routes routes;
  Routes evaluation_routes;
  ColumnItems column_items;
  std::vector<HomeColumn> home_columns;  // From the segment's first stripe.
  // For each bucket and each item of the segment's list, its index in the arrays of `routes`.
  std::vector<std::vector<uint32_t>> stops;
  // For each bucket, the indices in that list of the items that have a row but no training rating.
  std::vector<std::vector<uint32_t>> new_items;
  Buffer head_stops;  // As in StripeData.
  uint32_t head_item_count = 0;
};

// `replies` holds the pieces from SendStops, by bucket. Throws kCorruption.
SegmentRoutes BuildRoutes(const std::vector<Pieces>& replies, const Grid& grid, uint32_t segment,
                          bool has_evaluation_routes, Executor& executor);

}  // namespace dsgd::shuffle
