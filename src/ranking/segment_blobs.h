// Blocking access to the blobs of one segment of a version, wherever they are stored.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/buffer.h"
#include "base/hash.h"
#include "base/json.h"

namespace dsgd {

// Waits for a blob's content. It may throw, and destroying it cancels the fetch.
using PendingBlob = std::function<Buffer()>;
using BlobFetcher = std::function<PendingBlob(const Digest&)>;  // Thread-safe.

struct SegmentBlobs {
  uint32_t GetStripeCount() const { return static_cast<uint32_t>(known_items.size()) - 1; }
  Buffer FetchBlob(const Digest& digest) const { return start_fetch(digest)(); }

  const Json& metadata;  // The content of model.json.
  uint32_t first_stripe = 0;
  std::vector<Digest> shards;       // From first_stripe on. The first segment has all the model's.
  std::vector<Digest> known_items;  // See engine/known_item_blobs.h.
  bool excludes_validation_pairs = false;
  std::vector<Digest> eligibility;    // From EligibilityTable::Encode; empty if all items are.
  std::vector<Digest> excluded_list;  // From IdList::Encode, to be checked against the items.
  BlobFetcher start_fetch;
};

}  // namespace dsgd
