#include "ingest/shuffle/item_counts.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "base/thread_pool.h"
#include "ingest/shuffle/rated_items.h"

namespace dsgd::shuffle {
namespace {

// The pairs fill several batches of ItemCounts, and the items have from 0 to over 255 pairs.
class ItemCountsTest : public testing::Test {
 protected:
  static constexpr uint32_t kItemCount = 600'001;

  ItemCountsTest() {
    std::iota(all_items_.begin(), all_items_.end(), 0);
    for (RatingGroup& group : std::span(groups_).first(2)) {
      for (uint32_t user = 0; user < 12'000; ++user) AddUser(user, group);
    }
  }

  void AddUser(uint32_t user, RatingGroup& group) {
    const bool is_active = user % 7 != 0;
    if (is_active) group.active_users.push_back(user);
    const uint32_t training_count = user % 160;
    group.traits.push_back(
        {.recent_count = training_count / 2, .latest_count = training_count / 5});
    const auto draw_pairs = [&](UserRatings& ratings, uint32_t count) {
      const std::span<ItemValue> pairs = ratings.AddUser(user, count);
      for (ItemValue& pair : pairs) {
        const uint64_t bits = MixBits(++draw_count_);
        pair = {static_cast<uint32_t>(ReduceToRange(bits, kItemCount) >> bits % 16),
                bits % 5 == 0 ? -1.F : 1.F};
      }
      return is_active ? pairs : std::span<ItemValue>();
    };
    for (uint32_t index = 0; const ItemValue pair : draw_pairs(group.training, training_count)) {
      ListedCounts& counts = expected_[pair.item];
      counts.training_code += ListedCounts::kTrainingUnit;
      if (index >= training_count / 2) {
        counts.training_code |= ListedCounts::kOldFlag;
      } else if (pair.value > 0) {
        counts.recency += index < training_count / 5 ? kLatestPairWeight : kRecentPairWeight;
      }
      ++index;
    }
    for (const ItemValue pair : draw_pairs(group.validation, user % 5))
      expected_[pair.item].training_code |= ListedCounts::kValidationFlag;
    for (const ItemValue pair : draw_pairs(group.added, user % 3)) {
      ++expected_[pair.item].added_count;
      if (pair.value < 0) ++expected_dislike_counts_[pair.item];
    }
  }

  bool IsRated(uint32_t item) const {
    return expected_[item].training_code + expected_[item].added_count > 0;
  }

  ThreadPool pool_{2};
  std::vector<RatingGroup> groups_{3};
  std::vector<uint32_t> all_items_ = std::vector<uint32_t>(kItemCount);
  std::vector<ListedCounts> expected_{kItemCount};
  absl::flat_hash_map<uint32_t, uint32_t> expected_dislike_counts_;
  uint64_t draw_count_ = 0;
};

TEST_F(ItemCountsTest, CountsEachKindOfPair) {
  const ItemCounts item_counts(kItemCount, {{groups_.data(), &groups_[1], &groups_[2]}}, pool_);
  const ItemSet rated_items = item_counts.FindRatedItems(pool_);
  for (uint32_t item = 0; const ListedCounts& counts : item_counts.GatherCounts(all_items_)) {
    ASSERT_EQ(counts.training_code, expected_[item].training_code) << item;
    ASSERT_EQ(counts.added_count, expected_[item].added_count) << item;
    ASSERT_EQ(counts.recency, expected_[item].recency) << item;
    ASSERT_EQ(rated_items.Contains(item), IsRated(item)) << item;
    ++item;
  }
  EXPECT_EQ(item_counts.GetAddedDislikeCounts(), expected_dislike_counts_);
}

TEST_F(ItemCountsTest, RatedItemsCountsUpToItsLimit) {
  for (const uint64_t max_pair_count : {uint64_t{2}, uint64_t{254}, uint64_t{255}, UINT64_MAX}) {
    const RatedItems rated(kItemCount, groups_, max_pair_count, pool_);
    for (uint32_t item = 0; const ListedCounts& counts : rated.GatherCounts(all_items_)) {
      const uint64_t pair_count =
          expected_[item].training_code / ListedCounts::kTrainingUnit + expected_[item].added_count;
      ASSERT_EQ(counts.training_code / ListedCounts::kTrainingUnit,
                std::min(pair_count, max_pair_count))
          << item;
      ASSERT_EQ(counts.training_code != 0, IsRated(item)) << item;
      ASSERT_EQ(rated.GetItems().Contains(item), IsRated(item)) << item;
      ++item;
    }
  }
}

}  // namespace
}  // namespace dsgd::shuffle
