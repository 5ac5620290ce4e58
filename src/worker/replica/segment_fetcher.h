// Copies an encoded SegmentData in parts, from its owner and from another member at once. That
// member may itself be fetching it, from the other end. A slow owner then sends each part once.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "worker/replica/parted_buffers.h"

namespace dsgd {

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

  // `buffer` has the content of the owner's buffer `index`, which is then not fetched. It has no
  // effect after the first accepted part.
  void AddKnownBuffer(uint32_t index, Buffer buffer);
  // Returns the indices of the buffers that a request omits.
  const std::set<uint32_t>& GetKnownIndices() const { return known_indices_; }

  // Returns the requests to send now.
  std::vector<Request> TakeRequests();

  // Returns whether the part is new. The caller then decodes it into GetTarget(), and calls
  // FinishPart unless the target has changed meanwhile. The encoding changes when a replica
  // releases buffers. The fetcher then restarts with the owner's, and ignores the other member's.
  bool AcceptPart(uint32_t node, const RatingsPart& part);
  void FinishPart(uint32_t index) { decoding_parts_.erase(index); }

  bool HasPart(uint32_t index) const {
    return index < part_count_ && !missing_parts_.contains(index) &&
           !decoding_parts_.contains(index);
  }
  bool IsComplete() const {
    return part_count_ > 0 && missing_parts_.empty() && decoding_parts_.empty();
  }
  const std::shared_ptr<PartedBuffers>& GetTarget() const { return target_; }

 private:
  void Restart(const std::vector<uint64_t>& buffer_sizes);
  // Returns the first missing part, in ascending or descending order, that is in neither set.
  std::optional<uint32_t> FindPart(bool is_ascending, const std::set<uint32_t>& excluded,
                                   const std::set<uint32_t>& also_excluded = {}) const;

  uint32_t owner_;
  std::optional<uint32_t> other_member_;
  bool is_owner_order_ascending_;
  std::map<uint32_t, Buffer> known_buffers_;
  std::set<uint32_t> known_indices_;  // Of those that `target_` has.
  std::shared_ptr<PartedBuffers> target_;
  uint32_t part_count_ = 0;  // 0 until the first reply, which is for part 0.
  std::set<uint32_t> missing_parts_ = {0};
  std::set<uint32_t> decoding_parts_;
  std::set<uint32_t> owner_requests_;  // Unanswered ones.
  std::set<uint32_t> other_requests_;
};

}  // namespace dsgd
