// The blobs in which a version keeps its users' known items: the pairs of the job's segments.
//
// A segment has one blob of RouteItems and then one of StripePairs for each stripe. Blocks are
// stored as they are, so saving them costs only a copy. Without keeps_known_items it has none of
// those. Its last blob is SegmentData::trained_pairs, unless that is empty. With a sampled holdout,
// the saver makes that a ComparisonBlob.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/id.h"
#include "engine/segment_data.h"

namespace dsgd {

// Identifies an item in SegmentData::item_hashes. `seed` is the job's.
inline uint64_t ComputeItemHash(IdView id, uint64_t seed) {
  constexpr uint64_t kKeyIndex = 0x6b6e6f776e;
  return id.ComputeHash(HashCounter(seed, kKeyIndex));
}

// Item i of a block in column c has the hash hashes[offsets[c] + i].
struct RouteItems {
  static RouteItems Decode(const Buffer& blob, uint32_t grid_size);  // Throws kCorruption.

  Buffer offsets;  // uint64_t[grid_size + 1]
  Buffer hashes;   // uint64_t[]
};

struct StripePairs {
  static StripePairs Decode(const Buffer& blob, uint32_t grid_size);  // Throws kCorruption.

  BlockTable training;
  BlockTable validation;  // StripeData::untrained. From release 0.4.0 it may repeat training pairs.
  Buffer user_groups;     // As in StripeData. Empty before release 0.6.0.
};

uint32_t CountKnownItemBlobs(const SegmentData& data);

// Returns at most `max_count` of the segment's blobs, from `first_index`.
std::vector<Buffer> EncodeKnownItemBlobs(const SegmentData& data, size_t first_index,
                                         size_t max_count);

}  // namespace dsgd
