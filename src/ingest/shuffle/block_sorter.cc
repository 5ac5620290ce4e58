#include "ingest/shuffle/block_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>
#include <vector>

namespace dsgd::shuffle {
namespace {

constexpr size_t kUserPrefetchDistance = 3;
constexpr size_t kRatingsPerCacheLine = 8;

// Users are in hash order, so each one's ratings start with a cache miss.
void PrefetchRatings(std::span<const std::span<ItemValue>> ratings, size_t user) {
  if (user >= ratings.size()) return;
  const size_t count = std::min(ratings[user].size(), 16 * kRatingsPerCacheLine);
  for (size_t index = 0; index < count; index += kRatingsPerCacheLine) {
    __builtin_prefetch(&ratings[user][index]);
  }
}

// Replaces each item by its position. Returns the rating count of column c at index c + 2.
std::vector<uint32_t> CountColumns(std::span<const std::span<ItemValue>> ratings,
                                   const ItemPositions& items) {
  std::vector<uint32_t> counts(items.column_count + 3);
  const uint32_t* const positions = items.positions.data();
  const uint32_t index_bits = items.index_bits;
  for (size_t user = 0; user < ratings.size(); ++user) {
    PrefetchRatings(ratings, user + kUserPrefetchDistance);
    // Two loops, since a counter whose address waits for memory would delay the later loads.
    for (ItemValue& rating : ratings[user]) rating.item = positions[rating.item];
    for (const ItemValue rating : ratings[user]) ++counts[(rating.item >> index_bits) + 2];
  }
  return counts;
}

// A stable radix sort by item. A block fits in the cache and usually takes one pass.
class ItemSorter {
 public:
  explicit ItemSorter(uint32_t index_bits) : index_bits_(index_bits) {}

  // The result is in `block` or valid until the next call.
  std::span<const BlockRating> SortBlock(std::span<BlockRating> block) {
    if (block.size() < 2 || index_bits_ == 0) return block;
    if (spare_.size() < block.size()) {
      spare_ = {};
      spare_ = Array<BlockRating>(block.size() + block.size() / 8, block.size());
    }
    std::span<BlockRating> output(spare_.data(), block.size());
    const uint32_t max_digit_bits = static_cast<uint32_t>(std::bit_width(block.size())) + 2;
    const uint32_t pass_count = (index_bits_ + max_digit_bits - 1) / max_digit_bits;
    const uint32_t digit_bits = (index_bits_ + pass_count - 1) / pass_count;
    const uint32_t mask = (1U << digit_bits) - 1;
    for (uint32_t shift = 0; shift < index_bits_; shift += digit_bits) {
      offsets_.assign(size_t{mask} + 1, 0);
      uint32_t* const offsets = offsets_.data();
      for (const BlockRating& rating : block) ++offsets[rating.item >> shift & mask];
      std::exclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin(), 0U);
      for (const BlockRating& rating : block) {
        output[offsets[rating.item >> shift & mask]++] = rating;
      }
      std::swap(block, output);
    }
    return block;
  }

 private:
  const uint32_t index_bits_;
  std::vector<uint32_t> offsets_;
  Array<BlockRating> spare_;
};

}  // namespace

ItemPositions LocateItems(const SegmentItems& items, const SegmentRoutes& routes,
                          Executor& executor) {
  const auto offsets = routes.routes.offsets.AsSpan<uint64_t>();
  ItemPositions result = {Array<uint32_t>(items.GetIndexLimit()),
                          static_cast<uint32_t>(offsets.size() - 1)};
  uint64_t max_stop_count = 1;
  for (size_t column = 0; column < result.column_count; ++column) {
    max_stop_count = std::max(max_stop_count, offsets[column + 1] - offsets[column]);
  }
  result.index_bits = static_cast<uint32_t>(std::bit_width(max_stop_count - 1));
  const uint64_t no_position = uint64_t{result.column_count} << result.index_bits;
  if (no_position > UINT32_MAX) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} items stop at one segment, which is too many; add workers", offsets.back());
  }
  RunParallelFor(executor, routes.stops.size(), [&](size_t bucket) {
    const std::span<const uint32_t> indices = items.GetBucket(bucket);
    RequireValid(routes.stops[bucket].size() == indices.size(), kIngestSubject, "stop count");
    size_t column = 0;  // Neighbors in hash order mostly share it.
    for (size_t index = 0; index < indices.size(); ++index) {
      const uint32_t stop = routes.stops[bucket][index];
      uint64_t position = no_position;
      if (stop != kNoStop) {
        if (stop < offsets[column] || stop >= offsets[column + 1]) {
          column =
              static_cast<size_t>(std::ranges::upper_bound(offsets, stop) - offsets.begin()) - 1;
        }
        position = column << result.index_bits | (stop - offsets[column]);
      }
      result.positions[indices[index]] = static_cast<uint32_t>(position);
    }
  });
  return result;
}

void SortBlocks(std::span<const std::span<ItemValue>> ratings, const ItemPositions& items,
                BlockRating* scratch,
                const std::function<void(std::span<const BlockRating>)>& consume) {
  // While the ratings are distributed, offsets[column + 1] is the column's write position.
  std::vector<uint32_t> offsets = CountColumns(ratings, items);
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  uint32_t* const cursors = offsets.data() + 1;
  const uint32_t index_bits = items.index_bits;
  const uint32_t index_mask = (1U << index_bits) - 1;
  for (uint32_t user = 0; user < ratings.size(); ++user) {
    PrefetchRatings(ratings, user + kUserPrefetchDistance);
    for (const ItemValue rating : ratings[user]) {
      BlockRating* const output = scratch + cursors[rating.item >> index_bits]++;
      // The hardware does not prefetch this many streams.
      __builtin_prefetch(output + kRatingsPerCacheLine, 1);
      *output = {rating.item & index_mask, user, rating.value};
    }
  }
  ItemSorter sorter(index_bits);
  for (uint32_t column = 0; column < items.column_count; ++column) {
    consume(sorter.SortBlock({scratch + offsets[column], scratch + offsets[column + 1]}));
  }
}

}  // namespace dsgd::shuffle
