// The blobs with the items that a version's users had in its job (engine/known_item_blobs.h).
#pragma once

#include <vector>

#include "base/hash.h"

namespace dsgd {

struct KnownItems {
  std::vector<std::vector<Digest>> segment_blobs;  // Empty unless the job had publish_top_k.
  // Whether StripePairs::validation holds known pairs. Only release 0.4.0 stored others there.
  bool includes_validation_pairs = false;
};

}  // namespace dsgd
