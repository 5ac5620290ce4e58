// Copies an encoded SegmentData in parts, from its owner and from another member at once. That
// member may itself be fetching it, from the other end. A slow owner then sends each part once.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/buffer.h"

namespace dsgd {

// A byte range of the concatenated buffers.
struct RatingsPart {
  // The part is empty if `index` is beyond the last one.
  static RatingsPart Slice(const std::vector<Buffer>& buffers, uint32_t index);

  uint32_t index = 0;
  std::vector<uint64_t> buffer_sizes;  // Of the whole encoding.
  std::vector<Buffer> slices;          // Results of PackWords.
};

// The owner alone suffices, so the other member's replies may be late or never come.
class SegmentFetcher {
 public:
  struct Request {
    uint32_t node;
    uint32_t part;
  };

  SegmentFetcher(uint32_t local_node, uint32_t owner, std::optional<uint32_t> other_member)
      : owner_(owner),
        other_member_(other_member),
        is_owner_order_ascending_(local_node < other_member) {}

  // Returns the requests to send now.
  std::vector<Request> TakeRequests();

  // The encoding changes when a replica releases buffers. The fetcher then restarts with the
  // owner's, and ignores the other member's. Throws kCorruption.
  void AcceptPart(uint32_t node, const RatingsPart& part);

  bool HasPart(uint32_t index) const {
    return index < part_count_ && !missing_parts_.contains(index);
  }
  bool IsComplete() const { return part_count_ > 0 && missing_parts_.empty(); }
  const std::vector<Buffer>& GetBuffers() const { return buffers_; }

 private:
  void Restart(const std::vector<uint64_t>& buffer_sizes);
  // Returns the first missing part, in ascending or descending order, that is in neither set.
  std::optional<uint32_t> FindPart(bool is_ascending, const std::set<uint32_t>& excluded,
                                   const std::set<uint32_t>& also_excluded = {}) const;

  uint32_t owner_;
  std::optional<uint32_t> other_member_;
  bool is_owner_order_ascending_;
  std::vector<Buffer> buffers_;
  uint32_t part_count_ = 0;  // 0 until the first reply, which is for part 0.
  std::set<uint32_t> missing_parts_ = {0};
  std::set<uint32_t> owner_requests_;  // Unanswered ones.
  std::set<uint32_t> other_requests_;
};

}  // namespace dsgd
