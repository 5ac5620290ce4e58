// The blobs with the items that a version's users had in its job (engine/known_item_blobs.h).
#pragma once

#include <vector>

#include "base/hash.h"

namespace dsgd {

struct KnownItems {
  std::vector<std::vector<Digest>> segment_blobs;  // Empty unless the job had publish_top_k.
  // Whether the validation pairs were held out of the training input or refitted, and so are known
  // too.
  bool includes_validation_pairs = false;
};

}  // namespace dsgd
