// Mutations of the packed columns of an item epoch.
#include <gtest/gtest.h>

#include <vector>

#include "base/thread_pool.h"
#include "fuzz/mutation.h"
#include "model/blocks/block_packer.h"
#include "model/epochs/item_epoch.h"
#include "model/kernel/random_block.h"

namespace dsgd {
namespace {

TEST(WireDecoderTest, PackedItemColumn) {
  const RowLayout layout(40);
  constexpr uint32_t kUserCount = 50;
  const RandomBlock block = CreateRandomBlock(60, kUserCount, 12);
  const StripeData data{
      .training = PackBlocks({{0, block.entries.size()}, Buffer::FromVector(block.entries)})};
  const ItemEpoch epoch({.side = Side::kItems,
                         .rank = layout.rank,
                         .penalties = std::vector<float>(layout.padded_rank, 1),
                         .squared_step_spacing_scale = 1e-4F,
                         .max_spacing_factor = 1,
                         .tail_rating_count = 1e9F,
                         .tail_error_share = 0.1F,
                         .slices_tail_items = true},
                        /*is_refit=*/false);
  StripeRows rows{CreateRandomRows(layout, kUserCount),
                  CreateRandomRows(layout, block.item_count + 2)};
  epoch.BeginStripe(std::vector<float>(size_t{layout.padded_rank} * layout.padded_rank, 0.1F),
                    rows);
  const VisitedStripe stripe{.data = &data, .user_rows = rows.users.data()};
  ThreadPool pool(1);
  const Buffer valid = epoch.RunVisit(0, epoch.PackColumn(rows.items), {&stripe, 1}, pool).packed;
  RunMutations(20000, [&](Mutator& mutator) {
    std::string statistics;
    epoch.UnpackColumn(epoch.RunVisit(0, mutator.Mutate(valid.AsText()), {&stripe, 1}, pool).packed,
                       rows.items, statistics);
  });
}

}  // namespace
}  // namespace dsgd
