#include "worker/replica/parted_buffers.h"

#include <zstd.h>

#include <algorithm>
#include <memory>
#include <numeric>
#include <optional>
#include <ranges>
#include <utility>

#include "base/validation.h"

namespace dsgd {
namespace {

// The transport reassembles only the slices that span two of its chunks.
constexpr uint64_t kMaxSliceBytes = 32 << 10;
constexpr int kCompressionLevel = 1;
// A slice must lose this part of its bytes. Ids and counts lose over half, and blocks a twentieth.
constexpr size_t kMinSavingDivisor = 8;

uint64_t GetPartBytes(const std::vector<uint64_t>& sizes) {
  return std::clamp<uint64_t>(std::reduce(sizes.begin(), sizes.end()) / 16, 256 << 10, 4 << 20);
}

std::vector<uint64_t> ListSizes(const std::vector<Buffer>& buffers) {
  const auto sizes = std::views::transform(buffers, &Buffer::size);
  return {sizes.begin(), sizes.end()};
}

}  // namespace

void WriteRatingsPart(RatingsPart part, PeerBatch& batch) {
  batch.message.set_ratings_part(part.index);
  batch.message.mutable_ratings_buffer_sizes()->Assign(part.buffer_sizes.begin(),
                                                       part.buffer_sizes.end());
  batch.message.mutable_omitted_buffers()->Assign(part.omitted_buffers.begin(),
                                                  part.omitted_buffers.end());
  batch.attachments = std::move(part.slices);
}

RatingsPart ReadRatingsPart(const PeerBatch& batch) {
  const auto& sizes = batch.message.ratings_buffer_sizes();
  const auto& omitted = batch.message.omitted_buffers();
  return {batch.message.ratings_part(),
          {sizes.begin(), sizes.end()},
          batch.attachments,
          {omitted.begin(), omitted.end()}};
}

PartedBuffers::PartedBuffers(std::vector<uint64_t> sizes, std::vector<Buffer> buffers)
    : sizes_(std::move(sizes)), buffers_(std::move(buffers)), allocations_(sizes_.size()) {
  buffers_.resize(sizes_.size());
}

PartedBuffers::PartedBuffers(const std::vector<Buffer>& buffers)
    : PartedBuffers(ListSizes(buffers), buffers) {}

uint32_t PartedBuffers::GetPartCount() const {
  return std::reduce(sizes_.begin(), sizes_.end()) / GetPartBytes(sizes_) + 1;
}

std::vector<PartedBuffers::Range> PartedBuffers::ListSlices(
    uint32_t part_index, const std::set<uint32_t>& omitted_buffers) const {
  std::vector<Range> ranges;
  uint64_t remaining_bytes = GetPartBytes(sizes_);
  uint64_t skipped_bytes = part_index * remaining_bytes;
  for (size_t buffer = 0; buffer < sizes_.size(); ++buffer) {
    const uint64_t offset = std::min(skipped_bytes, sizes_[buffer]);
    const uint64_t size = std::min(remaining_bytes, sizes_[buffer] - offset);
    for (uint64_t start = 0; start < size && !omitted_buffers.contains(buffer);
         start += kMaxSliceBytes)
      ranges.push_back({buffer, offset + start, std::min(kMaxSliceBytes, size - start)});
    skipped_bytes -= offset;
    remaining_bytes -= size;
  }
  return ranges;
}

bool PartedBuffers::IsPartWithin(uint32_t index, const std::set<uint32_t>& buffer_indices) const {
  return ListSlices(index, buffer_indices).empty();
}

Buffer PartedBuffers::GetSlice(const Range& range) {
  Buffer& buffer = buffers_[range.buffer];
  std::call_once(allocations_[range.buffer], [&buffer, size = sizes_[range.buffer]] {
    if (buffer.size() != size) buffer = Buffer::Allocate(size);
  });
  return buffer.Slice(range.offset, range.size);
}

RatingsPart PartedBuffers::EncodePart(uint32_t index, const std::set<uint32_t>& omitted_buffers) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  if (!context) throw std::bad_alloc();
  std::vector<std::byte> frame(ZSTD_compressBound(kMaxSliceBytes));
  RatingsPart part{index, sizes_, {}, omitted_buffers};
  std::optional<size_t> incompressible_buffer;
  for (const Range& range : ListSlices(index, omitted_buffers)) {
    Buffer& slice = part.slices.emplace_back(GetSlice(range));
    if (range.buffer == incompressible_buffer) continue;
    const size_t size = ZSTD_compressCCtx(context.get(), frame.data(), frame.size(), slice.data(),
                                          slice.size(), kCompressionLevel);
    if (!ZSTD_isError(size) && size < slice.size() - slice.size() / kMinSavingDivisor) {
      slice = Buffer::CopyFrom(frame.data(), size);
    } else {
      incompressible_buffer = range.buffer;
    }
  }
  return part;
}

void PartedBuffers::DecodePart(const RatingsPart& part) {
  constexpr std::string_view kSubject = "a part of a segment";
  const std::vector<Range> ranges = ListSlices(part.index, part.omitted_buffers);
  RequireValid(!sizes_.empty() && ranges.size() == part.slices.size(), kSubject, "slice count");
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Buffer& slice = part.slices[index];
    Buffer target = GetSlice(ranges[index]);
    if (slice.size() == target.size()) {
      std::ranges::copy(slice.AsSpan<std::byte>(), target.mutable_data());
      continue;
    }
    RequireValid(ZSTD_decompressDCtx(context.get(), target.mutable_data(), target.size(),
                                     slice.data(), slice.size()) == target.size(),
                 kSubject, "compressed slice");
  }
}

}  // namespace dsgd
