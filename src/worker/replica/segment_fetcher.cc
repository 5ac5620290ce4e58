#include "worker/replica/segment_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/error.h"
#include "base/packed_words.h"

namespace dsgd {
namespace {

constexpr size_t kMaxRequestsPerSource = 3;
// The transport reassembles only the slices that span two of its chunks.
constexpr uint64_t kMaxSliceBytes = 32 << 10;

uint64_t GetPartBytes(const std::vector<uint64_t>& buffer_sizes) {
  return std::clamp<uint64_t>(std::reduce(buffer_sizes.begin(), buffer_sizes.end()) / 16, 256 << 10,
                              4 << 20);
}

RatingsPart SliceBuffers(const std::vector<Buffer>& buffers, uint32_t index) {
  RatingsPart part{index};
  for (const Buffer& buffer : buffers) part.buffer_sizes.push_back(buffer.size());
  uint64_t remaining_bytes = GetPartBytes(part.buffer_sizes);
  uint64_t skipped_bytes = index * remaining_bytes;
  for (const Buffer& buffer : buffers) {
    const uint64_t offset = std::min(skipped_bytes, buffer.size());
    const uint64_t size = std::min(remaining_bytes, buffer.size() - offset);
    for (uint64_t start = 0; start < size; start += kMaxSliceBytes)
      part.slices.push_back(buffer.Slice(offset + start, std::min(kMaxSliceBytes, size - start)));
    skipped_bytes -= offset;
    remaining_bytes -= size;
  }
  return part;
}

}  // namespace

RatingsPart RatingsPart::Slice(const std::vector<Buffer>& buffers, uint32_t index) {
  RatingsPart part = SliceBuffers(buffers, index);
  for (Buffer& slice : part.slices) slice = PackWords(slice);
  return part;
}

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

void SegmentFetcher::Restart(const std::vector<uint64_t>& buffer_sizes) {
  buffers_.clear();
  for (const uint64_t size : buffer_sizes) buffers_.push_back(Buffer::Allocate(size));
  part_count_ =
      std::reduce(buffer_sizes.begin(), buffer_sizes.end()) / GetPartBytes(buffer_sizes) + 1;
  const auto parts = std::views::iota(0U, part_count_);
  missing_parts_ = {parts.begin(), parts.end()};
}

void SegmentFetcher::AcceptPart(uint32_t node, const RatingsPart& part) {
  if (!std::ranges::equal(buffers_, part.buffer_sizes, {}, &Buffer::size)) {
    if (node != owner_) return;
    Restart(part.buffer_sizes);
  }
  (node == owner_ ? owner_requests_ : other_requests_).erase(part.index);
  if (missing_parts_.erase(part.index) == 0) return;
  std::vector<Buffer> targets = SliceBuffers(buffers_, part.index).slices;
  if (buffers_.empty() || targets.size() != part.slices.size()) {
    throw Error(ErrorCode::kCorruption, "part {} of a segment does not match its buffer sizes",
                part.index);
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    UnpackWords(part.slices[index], targets[index].AsMutableSpan<std::byte>());
  }
  if (missing_parts_.empty()) spdlog::debug("finished copying a segment");
}

}  // namespace dsgd
