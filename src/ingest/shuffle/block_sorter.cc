#include "ingest/shuffle/block_sorter.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <bit>
#include <mutex>
#include <numeric>
#include <utility>
#include <vector>

#include "model/blocks/block_packer.h"

namespace dsgd::shuffle {
namespace {

constexpr size_t kUserPrefetchDistance = 4;
constexpr size_t kRatingsPerCacheLine = 8;
constexpr size_t kRatingsPerTask = 1 << 18;

// Consecutive ratings, in arrays that stay in the L1 cache.
struct RatingChunk {
  static constexpr size_t kCapacity = 1024;

  std::span<float> GetValues() { return {values.data(), size}; }

  size_t size = 0;
  std::array<ItemValue*, kCapacity> ratings;
  std::array<uint32_t, kCapacity> users;
  std::array<uint32_t, kCapacity> items;
  std::array<float, kCapacity> values;
};

// Consecutive users, whose ratings one task distributes to the columns.
struct UserRange {
  uint32_t first_user = 0;
  uint32_t end_user = 0;
  // By column, and last for the items without a row: the range's count, and later its position.
  std::vector<uint32_t> cursors;
};

std::vector<UserRange> DivideUsers(std::span<const std::span<ItemValue>> ratings) {
  std::vector<UserRange> ranges;
  for (uint32_t user = 0; user < ratings.size();) {
    UserRange& range = ranges.emplace_back(UserRange{user});
    for (size_t count = 0; user < ratings.size() && count < kRatingsPerTask; ++user)
      count += ratings[user].size();
    range.end_user = user;
  }
  return ranges;
}

// Calls visit(chunk) for the ratings of `range` in order, and before that prefetch_item(item) for
// each.
void VisitChunks(std::span<const std::span<ItemValue>> ratings, const UserRange& range,
                 const auto& prefetch_item, const auto& visit) {
  RatingChunk chunk;
  size_t size = 0;
  for (uint32_t user = range.first_user, end_user = range.end_user; user < end_user; ++user) {
    // Users are in hash order, so each one's ratings start with a cache miss.
    const std::span<ItemValue> later =
        ratings[std::min(user + kUserPrefetchDistance, ratings.size() - 1)];
    for (size_t index = 0; index < std::min(later.size(), 16 * kRatingsPerCacheLine);
         index += kRatingsPerCacheLine) {
      __builtin_prefetch(&later[index]);
    }
    for (ItemValue& rating : ratings[user]) {
      prefetch_item(rating.item);
      chunk.ratings[size] = &rating;
      chunk.users[size] = user;
      chunk.items[size] = rating.item;
      chunk.values[size] = rating.value;
      if (++size < RatingChunk::kCapacity) continue;
      chunk.size = std::exchange(size, 0);
      visit(chunk);
    }
  }
  chunk.size = size;
  visit(chunk);
}

void SortRecords(std::span<uint64_t> records) {
  hwy::VQSort(records.data(), records.size(), hwy::SortAscending());
}

void SortRecords(std::span<WideRecord> records) {
  hwy::VQSort(reinterpret_cast<hwy::uint128_t*>(records.data()), records.size(),
              hwy::SortAscending());
}

// Sorts records that arrive in order of their users, so only their items need a stable sort.
template <typename Record>
class RecordSorter {
 public:
  explicit RecordSorter(RecordLayout layout)
      : first_bit_(layout.user_bits + layout.code_bits),
        pass_count_((layout.item_bits + kMaxDigitBits - 1) / kMaxDigitBits),
        digit_bits_(pass_count_ == 0 ? 0 : (layout.item_bits + pass_count_ - 1) / pass_count_) {}

  // The result is in `records` or in this object.
  std::span<const Record> Sort(std::span<Record> records) {
    const size_t digit_count = size_t{1} << digit_bits_;
    // The second array of a larger block would not stay in the cache.
    constexpr size_t kMaxRadixSortSize = 1 << 16;
    if (records.size() < digit_count || records.size() > kMaxRadixSortSize) {
      SortRecords(records);
      return records;
    }
    if (scratch_.size() < records.size()) scratch_.resize(records.size());
    std::span other(scratch_.data(), records.size());
    for (uint32_t pass = 0; pass < pass_count_; ++pass) {
      const auto get_digit = [shift = first_bit_ + pass * digit_bits_, digit_count](Record record) {
        return static_cast<size_t>(record >> shift) & (digit_count - 1);
      };
      std::array<uint32_t, 1 << kMaxDigitBits> cursors;
      std::fill_n(cursors.begin(), digit_count, 0);
#pragma GCC unroll 4
      for (const Record record : records) ++cursors[get_digit(record)];
      std::exclusive_scan(cursors.begin(), cursors.begin() + digit_count, cursors.begin(), 0U);
#pragma GCC unroll 4
      for (const Record record : records) other[cursors[get_digit(record)]++] = record;
      std::swap(records, other);
    }
    return records;
  }

 private:
  static constexpr uint32_t kMaxDigitBits = 9;

  const uint32_t first_bit_;
  const uint32_t pass_count_;
  const uint32_t digit_bits_;
  std::vector<Record> scratch_;
};

// `ratings` have positions and final values.
template <typename Record>
void DistributeRecords(std::span<const std::span<ItemValue>> ratings, const RecordLayout layout,
                       const ValueCoder& coder, UserRange& range, Record* records) {
  uint32_t* const cursors = range.cursors.data();
  const auto index_mask = static_cast<uint32_t>((uint64_t{1} << layout.item_bits) - 1);
  VisitChunks(
      ratings, range, [](uint32_t /*position*/) {},
      [=, &coder](RatingChunk& chunk) {
        std::array<uint32_t, RatingChunk::kCapacity> codes;
        coder.ComputeCodes(chunk.GetValues(), codes.data());
        for (size_t index = 0, size = chunk.size; index < size; ++index) {
          const uint32_t position = chunk.items[index];
          Record* const output = records + cursors[position >> layout.item_bits]++;
          // The hardware does not prefetch this many streams.
          __builtin_prefetch(output + kRatingsPerCacheLine, 1);
          *output =
              layout.CreateRecord<Record>(position & index_mask, chunk.users[index], codes[index]);
        }
      });
}

// `ratings` have positions and final values, and `ranges` have their counts.
template <typename Record>
SortedBlocks PackRatings(std::span<const std::span<ItemValue>> ratings, uint32_t column_count,
                         std::span<UserRange> ranges, const RecordLayout layout,
                         const ValueCoder& coder, Executor& executor) {
  std::vector<uint32_t> offsets = {0};
  for (uint32_t column = 0, position = 0; column <= column_count; ++column) {
    for (UserRange& range : ranges) position += std::exchange(range.cursors[column], position);
    offsets.push_back(position);
  }
  Array<Record> records(offsets.back() + kRatingsPerCacheLine);
  RunParallelFor(executor, ranges.size(), [&](size_t index) {
    DistributeRecords(ratings, layout, coder, ranges[index], records.data());
  });
  SortedBlocks result = {.rating_count = offsets[column_count]};
  std::vector<BlockTableWriter> writers;
  std::vector<size_t> first_columns = {0};
  for (size_t column = 0; column < column_count; first_columns.push_back(column)) {
    const size_t first = column;
    for (; column < column_count && offsets[column] - offsets[first] < kRatingsPerTask; ++column) {
      result.largest_block_ratings =
          std::max<uint64_t>(result.largest_block_ratings, offsets[column + 1] - offsets[column]);
    }
    writers.emplace_back(layout, offsets[column] - offsets[first], column - first);
  }
  RunParallelFor(executor, writers.size(), [&](size_t index) {
    RecordSorter<Record> sorter(layout);
    for (size_t column = first_columns[index]; column < first_columns[index + 1]; ++column) {
      writers[index].AppendBlock(
          sorter.Sort({records.data() + offsets[column], records.data() + offsets[column + 1]}));
    }
  });
  records = {};
  result.table = BlockTableWriter::Join(writers, coder);
  return result;
}

}  // namespace

ItemPositions LocateItems(const SegmentItems& items, const SegmentRoutes& routes,
                          Executor& executor) {
  const auto offsets = routes.routes.offsets.AsSpan<uint64_t>();
  ItemPositions result = {.column_count = static_cast<uint32_t>(offsets.size() - 1)};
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
  // A malformed snapshot may have pairs of an index that no bucket lists.
  result.positions = Array<uint32_t>::CreateFilled(items.GetIndexLimit(), no_position, executor);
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

SortedBlocks SortBlocks(std::span<const std::span<ItemValue>> ratings, const ItemPositions& items,
                        const std::function<void(std::span<float>)>& convert_values,
                        ValueRounding rounding, Executor& executor) {
  const uint32_t* const positions = items.positions.data();
  const uint32_t index_bits = items.index_bits;
  std::vector<UserRange> ranges = DivideUsers(ratings);
  ValueCoder coder;
  std::mutex coder_mutex;
  RunParallelFor(executor, ranges.size(), [&](size_t range) {
    ranges[range].cursors.resize(items.column_count + 1);
    VisitChunks(
        ratings, ranges[range], [=](uint32_t item) { __builtin_prefetch(positions + item, 0, 2); },
        [&, counts = ranges[range].cursors.data()](RatingChunk& chunk) {
          convert_values(chunk.GetValues());
          std::unique_lock lock(coder_mutex);
          coder.CountValues(chunk.GetValues());
          lock.unlock();
          const size_t size = chunk.size;
          // Two loops, since a counter whose address waits for memory would delay the later loads.
          for (size_t index = 0; index < size; ++index) {
            chunk.items[index] = positions[chunk.items[index]];
            *chunk.ratings[index] = {chunk.items[index], chunk.values[index]};
          }
          for (size_t index = 0; index < size; ++index) ++counts[chunk.items[index] >> index_bits];
        });
  });
  coder.ChooseCoding(rounding);
  const RecordLayout layout = {
      index_bits, static_cast<uint32_t>(std::bit_width(ratings.size() - 1)), coder.GetCodeBits()};
  return (layout.IsWide() ? PackRatings<WideRecord>
                          : PackRatings<uint64_t>)(ratings, items.column_count, ranges, layout,
                                                   coder, executor);
}

}  // namespace dsgd::shuffle
