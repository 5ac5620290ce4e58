// The buffers of an encoded segment, divided into parts that travel compressed
// (journal/design/segment-copies.md).
#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <vector>

#include "base/buffer.h"
#include "worker/replica/peer_batch.h"

namespace dsgd {

// A byte range of the concatenated buffers.
struct RatingsPart {
  uint32_t index = 0;
  std::vector<uint64_t> buffer_sizes;  // Of the whole encoding.
  std::vector<Buffer> slices;          // A slice that is shorter than its range is a zstd frame.
  std::set<uint32_t> omitted_buffers;  // Their indices. They have no slices.
};

void WriteRatingsPart(RatingsPart part, PeerBatch& batch);
RatingsPart ReadRatingsPart(const PeerBatch& batch);

// The methods that are not const take milliseconds or more, so they belong in tasks. They may run
// concurrently, unless one decodes a part that another uses.
class PartedBuffers {
 public:
  // Each of `sizes` that has no buffer of its size in `buffers` is allocated at its first use.
  explicit PartedBuffers(std::vector<uint64_t> sizes, std::vector<Buffer> buffers = {});
  explicit PartedBuffers(const std::vector<Buffer>& buffers);

  const std::vector<uint64_t>& GetSizes() const { return sizes_; }
  uint32_t GetPartCount() const;
  // Call it after every part has been decoded.
  const std::vector<Buffer>& GetBuffers() const { return buffers_; }

  // Whether the part has no bytes outside `buffer_indices`.
  bool IsPartWithin(uint32_t index, const std::set<uint32_t>& buffer_indices) const;

  // The part is empty if `index` is beyond the last one.
  RatingsPart EncodePart(uint32_t index, const std::set<uint32_t>& omitted_buffers = {});
  void DecodePart(const RatingsPart& part);  // Throws kCorruption.

 private:
  struct Range {
    size_t buffer;
    uint64_t offset;
    uint64_t size;
  };

  std::vector<Range> ListSlices(uint32_t part_index,
                                const std::set<uint32_t>& omitted_buffers) const;
  Buffer GetSlice(const Range& range);

  const std::vector<uint64_t> sizes_;
  std::vector<Buffer> buffers_;
  std::vector<std::once_flag> allocations_;
};

}  // namespace dsgd
