#include "ingest/shuffle/block_sorter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "base/thread_pool.h"

namespace dsgd::shuffle {
namespace {

// The values need 32 bits, so 20 index bits exceed a 64-bit record and 8 do not. The last
// input takes several tasks, and its blocks are too large for the radix sort.
TEST(BlockSorterTest, SortsNarrowAndWideRecordsAndDropsItemsWithoutARow) {
  constexpr uint32_t kItemCount = 90;
  constexpr uint32_t kColumnCount = 2;
  ThreadPool pool(3);
  for (const auto& [index_bits, user_count] : {std::pair(8U, 5000U), {20, 5000}, {20, 200'000}}) {
    ItemPositions items = {Array<uint32_t>(kItemCount), kColumnCount, index_bits};
    const auto get_index = [&](uint32_t item) { return (1U << index_bits) - 1 - 2 * item; };
    for (uint32_t item = 0; item < kItemCount; ++item)
      items.positions[item] = item % 3 << index_bits | get_index(item);
    std::vector<std::vector<ItemValue>> ratings(user_count);
    std::vector<std::tuple<uint32_t, uint32_t, uint32_t, float>> expected;
    for (uint32_t user = 0; user < user_count; ++user) {
      for (uint32_t item = user % 31; item < kItemCount; item += 31) {
        const float value = static_cast<float>(user * kItemCount + item) / 7;
        ratings[user].push_back({item, -value});
        if (item % 3 < kColumnCount) expected.emplace_back(item % 3, get_index(item), user, value);
      }
    }
    std::ranges::sort(expected);
    const auto negate_values = [](std::span<float> values) {
      for (float& value : values) value = -value;
    };
    const SortedBlocks blocks =
        SortBlocks(std::vector<std::span<ItemValue>>(ratings.begin(), ratings.end()), items,
                   negate_values, /*rounding=*/{}, pool);
    decltype(expected) actual;
    for (uint32_t column = 0; column < kColumnCount; ++column) {
      VisitRatings(blocks.table.DecodeBlock(column),
                   [&](auto... fields) { actual.emplace_back(column, fields...); });
    }
    EXPECT_EQ(blocks.rating_count, expected.size());
    EXPECT_TRUE(actual == expected);
  }
}

}  // namespace
}  // namespace dsgd::shuffle
