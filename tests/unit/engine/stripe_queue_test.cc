#include "engine/stripe_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace dsgd {
namespace {

// Returns the stripes of the blocks that one thread runs in a segment of 4 stripes, whose first 8
// columns have left it, when `column_count` further columns have arrived.
std::vector<uint32_t> ListClaimedStripes(size_t thread_count, uint32_t column_count) {
  const Grid grid{.size = 32, .segment_count = 8};
  constexpr uint32_t kFirstSubEpoch = 5;
  StripeQueue queue(grid, 0, thread_count);
  queue.StartPass(PassSchedule::kRing);
  for (uint32_t index = 0; index < 4; ++index) {
    queue.SetSubEpochLimit(index, grid.size);
    queue.Release(index, StripePhase::kRunning, kFirstSubEpoch + index);
  }
  queue.SetCompleteSubEpochCount(kFirstSubEpoch + column_count);
  std::vector<uint32_t> stripes;
  for (uint32_t index = queue.Claim(kNoStripe); index != kNoStripe;
       index = queue.Claim(queue.GetPreferredSuccessor(index))) {
    stripes.push_back(index);
    queue.Release(index, StripePhase::kRunning, queue.GetFinishedSubEpochs(index) + 1);
  }
  return stripes;
}

TEST(StripeQueueTest, DividesTheColumnsOfARingIntoOneTilePerThread) {
  using testing::ElementsAre;
  EXPECT_THAT(ListClaimedStripes(1, 4),
              ElementsAre(0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3));
  EXPECT_THAT(ListClaimedStripes(2, 4),
              ElementsAre(0, 0, 1, 1, 2, 2, 3, 3, 0, 0, 1, 1, 2, 2, 3, 3));
  EXPECT_THAT(ListClaimedStripes(8, 2), ElementsAre(0, 1, 2, 3, 0, 1, 2, 3));
}

TEST(StripeQueueTest, DoesNotWaitForTheRestOfATile) {
  EXPECT_THAT(ListClaimedStripes(1, 1), testing::ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace dsgd
