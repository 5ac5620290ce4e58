#include "ingest/cache/item_merge.h"

#include <gtest/gtest.h>

#include <array>
#include <set>

#include "base/thread_pool.h"

namespace dsgd::shuffle {
namespace {

class ItemMergeTest : public testing::Test {
 protected:
  static constexpr uint32_t kItemCount = 100'000;
  static constexpr uint32_t kExpiredCount = 20'000;

  // Returns the ids from `first_id` on, each with its distance from that one as the index.
  ItemInput CreateReceivedItems(uint32_t first_id, uint32_t count) {
    std::vector<HashedId> ids;
    for (uint32_t index = 0; index < count; ++index) {
      const IdView id = IdView::FromUnsigned(first_id + index);
      ids.push_back(HashedId::Create(id, id.ComputeHash(hash_key_)));
    }
    SharedIdTable table;
    SharedIdTable::Inserter inserter;
    std::vector<uint32_t> indices(count);
    table.InsertAll(
        std::span<const HashedId>(ids), std::identity(), inserter,
        [](const HashedId&, uint32_t index) { return SharedIdTable::Label{index}; },
        indices.data());
    return ItemInput::FromTable(table, context_);
  }

  static void ExpectMappedIds(const MergedDictionary& merged, uint32_t first_id, uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      std::array items = {2 * index};
      merged.maps.back().Translate(std::span<uint32_t>(items));
      ASSERT_EQ(merged.table.GetId(items[0] / 2), IdView::FromUnsigned(first_id + index));
    }
  }

  // Of the indices, in ranges of 16, that the items of one chunk have.
  static size_t CountCacheLines(const SortedIdTable& table) {
    std::set<uint32_t> lines;
    for (const uint32_t index : table.GetBucket(kIdChunkCount / 2, kIdChunkCount))
      lines.insert(index / 16);
    return lines.size();
  }

  ThreadPool pool_{1};
  RoundContext context_{{}, pool_};
  const uint64_t hash_key_ = context_.GetKey(Side::kItems);
};

TEST_F(ItemMergeTest, ReusesTheIndicesOfExpiredItemsAndKeepsNeighborsTogether) {
  MergedDictionary merged = MergeItems({CreateReceivedItems(0, kItemCount)}, context_);
  ExpectMappedIds(merged, 0, kItemCount);
  EXPECT_LT(CountCacheLines(merged.table), kItemCount / kIdChunkCount / 8);
  for (uint32_t first_id = kExpiredCount; first_id <= kItemCount; first_id += kExpiredCount) {
    const SortedIdTable& table = merged.table;
    ItemInput cached = {
        table.GetIndexLimit(),
        SelectItems(pool_, table.GetIndexLimit(),
                    [&](uint32_t index) { return table.GetId(index).bits >= first_id; }),
        table.GetChunks()};
    const uint32_t first_received_id = first_id + kItemCount - 2 * kExpiredCount;
    merged = MergeItems(
        {std::move(cached), CreateReceivedItems(first_received_id, 2 * kExpiredCount)}, context_);
    ExpectMappedIds(merged, first_received_id, 2 * kExpiredCount);
    EXPECT_EQ(merged.table.GetIndexLimit(), kItemCount);
  }
  // Random indices would have a line each.
  EXPECT_LT(CountCacheLines(merged.table), kItemCount / kIdChunkCount / 2);
}

}  // namespace
}  // namespace dsgd::shuffle
