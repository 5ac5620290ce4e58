// The geometry of the d x d grid and of its division into segments.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <vector>

namespace dsgd {

// A row skips at most this many segments minus one, which bounds the connections of a node.
inline constexpr uint32_t kMaxHopCount = 32;

struct Grid {
  uint32_t size = 0;  // d: the number of stripes, of columns and of sub-epochs in an epoch.
  uint32_t segment_count = 0;  // In [1, size].
  // segment_count + 1 increasing values from 0 to size. If null, the segments are equal.
  std::shared_ptr<const std::vector<uint32_t>> first_stripes;

  // Returns the column that `stripe` trains in sub-epoch `sub_epoch`.
  uint32_t GetColumn(uint32_t stripe, uint32_t sub_epoch) const {
    return (stripe + size - sub_epoch % size) % size;
  }

  // `segment` may be segment_count, which gives `size`.
  uint32_t GetFirstStripe(uint32_t segment) const {
    return first_stripes ? (*first_stripes)[segment] : segment * size / segment_count;
  }
  uint32_t GetStripeCount(uint32_t segment) const {
    return GetFirstStripe(segment + 1) - GetFirstStripe(segment);
  }
  uint32_t GetSegment(uint32_t stripe) const {
    if (!first_stripes) return ((stripe + 1) * segment_count - 1) / size;
    return static_cast<uint32_t>(std::ranges::upper_bound(*first_stripes, stripe) -
                                 first_stripes->begin() - 1);
  }
  uint32_t GetMaxStripeCount() const {
    uint32_t count = 0;
    for (uint32_t segment = 0; segment < segment_count; ++segment) {
      count = std::max(count, GetStripeCount(segment));
    }
    return count;
  }

  // Returns the sub-epoch at which `column` leaves the segment that it visits in `sub_epoch`, or
  // `size` if the epoch ends first.
  uint32_t GetSegmentEnd(uint32_t column, uint32_t sub_epoch) const {
    const uint32_t stripe = (column + sub_epoch) % size;
    return std::min(size, sub_epoch + GetFirstStripe(GetSegment(stripe) + 1) - stripe);
  }

  // Returns the sub-epochs from the last stripe of `source` to the first stripe of `destination`.
  uint32_t GetSubEpochGap(uint32_t source, uint32_t destination) const {
    return (GetFirstStripe(destination) + size - GetFirstStripe(source + 1)) % size + 1;
  }
};

}  // namespace dsgd
