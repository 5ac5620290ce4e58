// The immutable data of one segment: what ingest produces and every replica holds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "engine/column_items.h"
#include "engine/grid.h"
#include "model/dataset.h"

namespace dsgd {

// The item rows that stop at a segment, for each column in ascending item index. BlockEntry's item
// index is a position in this list.
//
// A row stops at its home segment, at each segment with a training or validation rating for it,
// and at relays that keep every hop within kMaxHopCount segments. The hop of a row that stops only
// at its home segment is segment_count: it returns to the same segment. Because both ends list rows
// in the same order, rows travel without ids.
struct Routes {
  uint64_t GetRowCount(uint32_t column) const {
    const auto bounds = offsets.AsSpan<uint64_t>();
    return bounds[column + 1] - bounds[column];
  }
  std::span<const uint8_t> GetPreviousHops(uint32_t column) const {
    return previous_hops.AsSpan<uint8_t>().subspan(offsets.AsSpan<uint64_t>()[column],
                                                   GetRowCount(column));
  }
  std::span<const uint8_t> GetNextHops(uint32_t column) const {
    return next_hops.AsSpan<uint8_t>().subspan(offsets.AsSpan<uint64_t>()[column],
                                               GetRowCount(column));
  }

  Buffer offsets;        // uint64_t[grid.size + 1]: each column's range in the two arrays below.
  Buffer previous_hops;  // uint8_t[]: the row comes from segment - hop (mod segment_count).
  Buffer next_hops;      // uint8_t[]: the row goes to segment + hop (mod segment_count).
  // uint32_t[grid.size][GetRemoteHopBound(grid)]: the rows of each column by their previous hop.
  Buffer arrival_counts;
};

// Hops from 1 to below the result leave the segment.
inline uint32_t GetRemoteHopBound(const Grid& grid) {
  return std::min(grid.segment_count, kMaxHopCount + 1);
}

// The items of an interval of a whole column that a segment has rows for.
struct BlockItems {
  ItemInterval interval;  // Their indices in the segment's blocks.
  // For each of them, its distance from the start of the column's interval. Empty if it has all.
  std::vector<uint32_t> offsets;
};

struct SegmentData {
  // The first buffer describes the others, which are shared and not copied. Decode throws
  // kCorruption; it validates the layout and does not read the ratings.
  std::vector<Buffer> Encode() const;
  static SegmentData Decode(std::vector<Buffer> buffers);

  // Sets the hop masks and the arrival counts, so that no event loop has to read the routes.
  void SummarizeRoutes();

  const Routes& GetRoutes(bool is_training) const {
    return is_training || evaluation_routes.offsets.empty() ? routes : evaluation_routes;
  }

  // Returns the number of items of the whole column.
  uint32_t GetColumnSize(uint32_t column) const;
  // `items` is within GetColumnSize(column). Throws kCorruption.
  BlockItems FindBlockItems(uint32_t column, ItemInterval items) const;

  Grid grid;
  uint32_t segment = 0;
  DatasetSummary summary;
  Routes routes;
  // The shorter routes of a pass that only reads the validation ratings; empty if the job has none.
  // They list the same rows, but a row goes only to the segments that validate it and to relays,
  // and does not return. Hop 0 means that it does not arrive, or does not leave.
  Routes evaluation_routes;
  std::vector<StripeData> stripes;  // From grid.GetFirstStripe(segment).
  // Whether the version keeps the segment's pairs (engine/known_item_blobs.h). `item_hashes` is
  // then uint64_t[]: for each row of `routes` that the segment has rated, its ComputeItemHash.
  bool keeps_known_items = false;
  Buffer item_hashes;
  // On a cluster: a blob that the version keeps (ingest/shuffle/trained_pairs.h).
  Buffer trained_pairs;
  // Bit h is set if a row of either set of routes has that hop.
  uint64_t previous_hop_mask = 0;
  uint64_t next_hop_mask = 0;
  ColumnItems column_items;  // The rows of `routes`. Unused if the grid has one segment.
};

}  // namespace dsgd
