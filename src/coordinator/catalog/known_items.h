// The blobs with the items that a version's users had in its job (engine/known_item_blobs.h).
#pragma once

#include <utility>
#include <vector>

#include "base/hash.h"

namespace dsgd {

struct KnownItems {
  // `blobs` are those that each segment has saved.
  static KnownItems FromSavedBlobs(std::vector<std::vector<Digest>> blobs) {
    KnownItems result{.includes_validation_pairs = true};
    for (std::vector<Digest>& segment : blobs) {
      result.trained_pair_blobs.push_back(segment.back());
      segment.pop_back();
      if (!segment.empty()) result.segment_blobs.push_back(std::move(segment));
    }
    return result;
  }

  // Returns `trained_pair_blobs`, and then `segment_blobs`.
  std::vector<Digest> ListBlobs() const {
    std::vector<Digest> blobs = trained_pair_blobs;
    for (const std::vector<Digest>& segment : segment_blobs)
      blobs.insert(blobs.end(), segment.begin(), segment.end());
    return blobs;
  }

  std::vector<std::vector<Digest>> segment_blobs;  // Empty unless the job had publish_top_k.
  // Whether StripePairs::validation holds known pairs. Only release 0.4.0 stored others there.
  bool includes_validation_pairs = false;
  std::vector<Digest> trained_pair_blobs;  // For the gate. Empty before release 0.6.0.
};

}  // namespace dsgd
