#include "model/epochs/items/block_runs.h"

#include <algorithm>

#include "base/validation.h"

namespace dsgd {

void BlockRuns::ReadBlock(std::span<const BlockEntry> block,
                          std::span<const uint32_t> item_indices) {
  run_count_ = rating_count_ = 0;
  if (block.empty()) return;
  if (ratings_.size() < block.size_bytes() + kPaddingRatings * sizeof(BlockEntry)) {
    const size_t capacity = block.size() + block.size() / 8 + kPaddingRatings;
    ratings_ = Buffer::Allocate(capacity * sizeof(BlockEntry));
    runs_ = Buffer::Allocate((capacity + 1) * sizeof(Run));
  }
  Run* run = runs_.AsMutableSpan<Run>().data();
  BlockEntry* const ratings = ratings_.AsMutableSpan<BlockEntry>().data();
  uint32_t count = 0;
  uint32_t item = 0;
  uint32_t previous_item = UINT32_MAX;
  // The ends of runs are unpredictable, so no branch depends on them.
  for (const BlockEntry entry : block) {
    if (entry.GetUser() == BlockEntry::kJumpUser) [[unlikely]] {
      item = entry.item;
      continue;
    }
    item += entry.GetItemDelta();
    *run = {item, count};
    run += static_cast<size_t>(item != previous_item);
    previous_item = item;
    ratings[count++] = entry;
  }
  *run = {UINT32_MAX, count};
  rating_count_ = count;
  run_count_ = run - runs_.AsSpan<Run>().data();
  if (item_indices.empty()) return;
  RequireValid(item < item_indices.size(), "a block", "item index");
  for (Run& mapped : runs_.AsMutableSpan<Run>().first(run_count_))
    mapped.item = item_indices[mapped.item];
}

std::span<const BlockRuns::Run> BlockRuns::GetRuns(size_t first_item, size_t end_item) const {
  return {std::ranges::lower_bound(GetRuns(), first_item, {}, &Run::item),
          std::ranges::lower_bound(GetRuns(), end_item, {}, &Run::item)};
}

}  // namespace dsgd
