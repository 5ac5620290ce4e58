#include "worker/replica/segment_fetcher.h"

#include <algorithm>
#include <ranges>

namespace dsgd {
namespace {

constexpr size_t kMaxRequestsPerSource = 3;
constexpr size_t kMaxDecodingPartCount = 6;  // With more, no further part is requested.

}  // namespace

std::optional<uint32_t> SegmentFetcher::FindPart(bool is_ascending,
                                                 const std::set<uint32_t>& excluded,
                                                 const std::set<uint32_t>& also_excluded) const {
  const auto find = [&](auto parts) -> std::optional<uint32_t> {
    for (const uint32_t part : parts) {
      if (!excluded.contains(part) && !also_excluded.contains(part)) return part;
    }
    return std::nullopt;
  };
  return is_ascending ? find(std::views::all(missing_parts_))
                      : find(std::views::reverse(missing_parts_));
}

std::vector<SegmentFetcher::Request> SegmentFetcher::TakeRequests() {
  std::vector<Request> requests;
  if (decoding_parts_.size() > kMaxDecodingPartCount) return requests;
  while (owner_requests_.size() < kMaxRequestsPerSource) {
    std::optional<uint32_t> part =
        FindPart(is_owner_order_ascending_, owner_requests_, other_requests_);
    // The last parts may be slow to come from the other member, or may be missing there too.
    if (!part && owner_requests_.empty()) part = FindPart(is_owner_order_ascending_, {});
    if (!part) break;
    owner_requests_.insert(*part);
    requests.push_back({owner_, *part});
  }
  while (other_member_ && other_requests_.size() < kMaxRequestsPerSource) {
    const std::optional<uint32_t> part =
        FindPart(!is_owner_order_ascending_, owner_requests_, other_requests_);
    if (!part) break;
    other_requests_.insert(*part);
    requests.push_back({*other_member_, *part});
  }
  return requests;
}

void SegmentFetcher::AddKnownBuffer(uint32_t index, Buffer buffer) {
  if (!target_ && !buffer.empty()) known_buffers_[index] = std::move(buffer);
}

void SegmentFetcher::Restart(const std::vector<uint64_t>& buffer_sizes) {
  std::vector<Buffer> buffers(buffer_sizes.size());
  known_indices_.clear();
  for (const auto& [index, buffer] : known_buffers_) {
    if (index >= buffers.size() || buffer.size() != buffer_sizes[index]) continue;
    buffers[index] = buffer;
    known_indices_.insert(index);
  }
  target_ = std::make_shared<PartedBuffers>(buffer_sizes, std::move(buffers));
  part_count_ = target_->GetPartCount();
  missing_parts_ = {0};
  for (uint32_t part = 1; part < part_count_; ++part) {
    if (!target_->IsPartWithin(part, known_indices_)) missing_parts_.insert(part);
  }
  decoding_parts_.clear();
}

bool SegmentFetcher::AcceptPart(uint32_t node, const RatingsPart& part) {
  if (!target_ || target_->GetSizes() != part.buffer_sizes) {
    if (node != owner_) return false;
    Restart(part.buffer_sizes);
  }
  (node == owner_ ? owner_requests_ : other_requests_).erase(part.index);
  // A reply to an earlier fetcher's request may omit other buffers.
  if (!std::ranges::includes(known_indices_, part.omitted_buffers)) return false;
  if (missing_parts_.erase(part.index) == 0) return false;
  decoding_parts_.insert(part.index);
  return true;
}

}  // namespace dsgd
