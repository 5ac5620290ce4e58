#include "engine/known_item_blobs.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/buffer_concatenation.h"
#include "base/error.h"

namespace dsgd {
namespace {

// It also covers model/blocks/block_format.h and ComputeItemHash.
constexpr uint64_t kKnownItemFormatVersion = 2;

// Followed by the output of ConcatenateBuffers.
struct KnownItemPreamble {
  uint64_t format_version = kKnownItemFormatVersion;
  std::array<uint64_t, 7> section_sizes{};
};
static_assert(sizeof(KnownItemPreamble) == GetPaddedBufferSize(1));

Buffer EncodeSections(std::vector<Buffer> sections) {
  KnownItemPreamble preamble;
  std::ranges::transform(sections, preamble.section_sizes.begin(), &Buffer::size);
  sections.insert(sections.begin(), Buffer::CopyFrom(&preamble, sizeof(preamble)));
  return ConcatenateBuffers(sections);
}

std::vector<Buffer> DecodeSections(const Buffer& blob) {
  KnownItemPreamble preamble;
  std::memcpy(&preamble, blob.Slice(0, sizeof(preamble)).data(), sizeof(preamble));
  if (preamble.format_version != kKnownItemFormatVersion) {
    throw Error(ErrorCode::kCorruption, "known items have format version {}, expected {}",
                preamble.format_version, kKnownItemFormatVersion);
  }
  return SplitBuffers(blob.Slice(sizeof(preamble), blob.size() - sizeof(preamble)),
                      preamble.section_sizes);
}

Buffer EncodeStripePairs(const StripeData& stripe) {
  return EncodeSections({stripe.training.offsets, stripe.training.entries,
                         stripe.training.value_coding, stripe.untrained.offsets,
                         stripe.untrained.entries, stripe.untrained.value_coding,
                         stripe.user_groups});
}

}  // namespace

RouteItems RouteItems::Decode(const Buffer& blob, uint32_t grid_size) {
  const std::vector<Buffer> sections = DecodeSections(blob);
  const auto bounds = sections[0].AsSpan<uint64_t>();
  if (bounds.size() != grid_size + 1 || !std::ranges::is_sorted(bounds) ||
      bounds.back() != sections[1].AsSpan<uint64_t>().size()) {
    throw Error(ErrorCode::kCorruption, "known items have invalid offsets for grid_size {}",
                grid_size);
  }
  return {sections[0], sections[1]};
}

StripePairs StripePairs::Decode(const Buffer& blob, uint32_t grid_size) {
  const std::vector<Buffer> sections = DecodeSections(blob);
  StripePairs pairs{{sections[0], sections[1], sections[2]},
                    {sections[3], sections[4], sections[5]},
                    sections[6]};
  pairs.training.ValidateLayout(grid_size);
  pairs.validation.ValidateLayout(grid_size);
  return pairs;
}

uint32_t CountKnownItemBlobs(const SegmentData& data) {
  return (data.keeps_known_items ? static_cast<uint32_t>(data.stripes.size()) + 1 : 0) +
         (data.trained_pairs.empty() ? 0 : 1);
}

std::vector<Buffer> EncodeKnownItemBlobs(const SegmentData& data, size_t first_index,
                                         size_t max_count) {
  std::vector<Buffer> blobs(std::min(max_count, CountKnownItemBlobs(data) - first_index));
  for (size_t index = first_index; Buffer& blob : blobs) {
    if (!data.keeps_known_items || index > data.stripes.size()) {
      blob = data.trained_pairs;
    } else if (index == 0) {
      blob = EncodeSections({data.routes.offsets, data.item_hashes});
    } else {
      blob = EncodeStripePairs(data.stripes[index - 1]);
    }
    ++index;
  }
  return blobs;
}

}  // namespace dsgd
