#include "model/epochs/items/block_runs.h"

#include <algorithm>

#include "base/validation.h"

namespace dsgd {

void BlockRuns::ReadBlock(std::span<const BlockEntry> block, ItemInterval items,
                          std::span<const uint32_t> item_indices) {
  first_run_ = run_count_ = rating_count_ = 0;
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
  run_count_ = run - runs_.AsSpan<Run>().data();
  const std::span<const Run> runs = GetRuns(items.first, items.end);
  first_run_ = runs.data() - runs_.AsSpan<Run>().data();
  run_count_ = runs.size();
  if (runs.empty()) return;
  rating_count_ = runs.back().first + GetSize(runs.back()) - runs.front().first;
  RequireValid(item_indices.empty() || runs.back().item - items.first < item_indices.size(),
               "a block", "item index");
  for (Run& mapped : runs_.AsMutableSpan<Run>().subspan(first_run_, run_count_)) {
    const uint32_t index = mapped.item - items.first;
    mapped.item = item_indices.empty() ? index : item_indices[index];
  }
}

std::span<const BlockRuns::Run> BlockRuns::GetRuns(size_t first_item, size_t end_item) const {
  return {std::ranges::lower_bound(GetRuns(), first_item, {}, &Run::item),
          std::ranges::lower_bound(GetRuns(), end_item, {}, &Run::item)};
}

}  // namespace dsgd
