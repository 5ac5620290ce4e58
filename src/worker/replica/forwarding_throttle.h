// Decides when a worker may forward a part of another owner's segment. The requester could also get
// that part from its owner, but the parts of this worker's own segment have no other source. So a
// slow link mostly sends those first (journal/design/segment-copies.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace dsgd {

class ForwardingThrottle {
 public:
  // For each request of a part of the worker's own segment, while two members are copying it. As in
  // SegmentFetcher, the lower node ascends and the other descends.
  void RecordOwnRequest(uint32_t node, uint32_t part) {
    credit_ = std::min(credit_ + 1, 2 * kOwnPartsPerForwardedPart);
    if (part > 0) last_parts_[node] = part;
    has_sent_all_parts_ |=
        last_parts_.size() > 1 && last_parts_.begin()->second >= last_parts_.rbegin()->second;
  }

  // Returns whether a part may be forwarded now, and then counts it.
  bool TryForwardPart() {
    if (has_sent_all_parts_) return true;
    if (credit_ < kOwnPartsPerForwardedPart) return false;
    credit_ -= kOwnPartsPerForwardedPart;
    return true;
  }

 private:
  // A fast host sends about a quarter more to three peers than to its two standbys.
  static constexpr uint32_t kOwnPartsPerForwardedPart = 4;

  std::map<uint32_t, uint32_t> last_parts_;  // By node.
  uint32_t credit_ = 0;
  bool has_sent_all_parts_ = false;
};

}  // namespace dsgd
