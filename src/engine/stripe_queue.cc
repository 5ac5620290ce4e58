#include "engine/stripe_queue.h"

#include <algorithm>
#include <ranges>

#include "model/options.h"

namespace dsgd {
namespace {

constexpr uint32_t kNotReady = UINT32_MAX;
static_assert(kMaxGridSize <= UINT16_MAX / 2, "step counts and ranks must fit in 16 bits");

// A segment holds about one column per stripe, and each thread needs a tile.
uint32_t ChooseTileColumnCount(const Grid& grid, uint32_t segment, size_t thread_count) {
  constexpr size_t kMaxTileColumnCount = 8;
  if (grid.segment_count == 1) return 1;
  return std::clamp<size_t>(grid.GetStripeCount(segment) / thread_count, 1, kMaxTileColumnCount);
}

}  // namespace

StripeQueue::StripeQueue(const Grid& grid, uint32_t segment, size_t thread_count)
    : grid_(grid),
      return_sub_epoch_gap_(grid.GetSubEpochGap(segment, segment)),
      tile_column_count_(ChooseTileColumnCount(grid, segment, thread_count)),
      slots_(grid.GetStripeCount(segment)),
      keys_(slots_.size(), kNotReady) {}

void StripeQueue::StartPass(PassSchedule schedule) {
  schedule_ = schedule;
  std::ranges::fill(slots_, Slot());
}

bool StripeQueue::SetSubEpochLimit(uint32_t index, uint32_t limit) {
  limit = std::min(limit, grid_.size);
  const uint32_t previous_limit = slots_[index].sub_epoch_limit;
  if (limit == previous_limit) return false;
  slots_[index].sub_epoch_limit = limit;
  UpdateKey(index);
  return limit < previous_limit;
}

void StripeQueue::SetCompleteSubEpochCount(uint32_t sub_epoch_count) {
  complete_sub_epoch_count_ = sub_epoch_count;
  UpdateKey(0);
}

bool StripeQueue::SetSuppliedSubEpochCount(uint32_t index, uint32_t sub_epoch_count) {
  if (sub_epoch_count <= slots_[index].supplied_sub_epochs) return false;
  slots_[index].supplied_sub_epochs = sub_epoch_count;
  UpdateKey(index);
  return true;
}

bool StripeQueue::HaveAllBegun() const {
  return !std::ranges::any_of(slots_ | std::views::reverse, [](const Slot& slot) {
    return slot.phase == StripePhase::kNotBegun;
  });
}

uint32_t StripeQueue::GetSubEpochBound(uint32_t index) const {
  return std::min<uint32_t>(slots_[index].sub_epoch_limit, GetInputSubEpochCount(index));
}

bool StripeQueue::CanContinueTile(uint32_t index) const {
  return !LendsSegment(schedule_) && IsReady(index) &&
         GetColumnPosition(index) % tile_column_count_ != 0;
}

uint32_t StripeQueue::GetPreferredSuccessor(uint32_t index) const {
  if (LendsSegment(schedule_)) return kNoStripe;
  if (grid_.segment_count == 1 || CanContinueTile(index)) return index;
  return index + 1 < slots_.size() ? index + 1 : kNoStripe;
}

uint32_t StripeQueue::Claim(uint32_t preferred) {
  if (ready_count_ == 0) return kNoStripe;
  const bool is_preferred_ready = preferred != kNoStripe && keys_[preferred] != kNotReady;
  const uint32_t index = is_preferred_ready ? preferred : std::ranges::min(keys_) & UINT16_MAX;
  slots_[index].is_claimed = true;
  UpdateKey(index);
  return index;
}

void StripeQueue::Release(uint32_t index, StripePhase phase, uint32_t finished_sub_epochs) {
  Slot& slot = slots_[index];
  slot.phase = phase;
  slot.finished_sub_epochs = finished_sub_epochs;
  slot.is_claimed = false;
  UpdateKey(index);
  UpdateKey((index + 1) % slots_.size());
}

// The stripe has the item rows of the sub-epochs below the result.
uint32_t StripeQueue::GetInputSubEpochCount(uint32_t index) const {
  if (LendsSegment(schedule_)) return slots_[index].supplied_sub_epochs;
  if (index > 0) return slots_[index - 1].finished_sub_epochs + 1;
  // The parcels of a home column can arrive before the column has left this replica, because they
  // may derive from the output of a faster replica.
  return std::min(complete_sub_epoch_count_,
                  slots_.back().finished_sub_epochs + return_sub_epoch_gap_);
}

bool StripeQueue::IsReady(uint32_t index) const {
  const Slot& slot = slots_[index];
  if (slot.is_claimed || slot.phase == StripePhase::kFinished) return false;
  if (slot.phase == StripePhase::kNotBegun || schedule_ == PassSchedule::kNone) return true;
  if (schedule_ == PassSchedule::kVisits) return slot.supplied_sub_epochs == grid_.size;
  if (schedule_ == PassSchedule::kWaves && slot.finished_sub_epochs == grid_.size) return true;
  // After its last block, a stripe waits for its home column as the input of sub-epoch grid.size.
  const uint32_t sub_epoch = slot.finished_sub_epochs;
  return sub_epoch <
         (sub_epoch < grid_.size ? GetSubEpochBound(index) : GetInputSubEpochCount(index));
}

// Returns the number of columns that leave the segment before the stripe's next column.
uint32_t StripeQueue::GetColumnPosition(uint32_t index) const {
  return slots_[index].finished_sub_epochs + slots_.size() - 1 - index;
}

uint32_t StripeQueue::ComputeRank(uint32_t index) const {
  // The oldest wave holds memory that the next one needs.
  if (LendsSegment(schedule_)) return GetColumnPosition(index);
  // A single segment runs the lower triangle of the grid stripe by stripe and then the upper one,
  // so user rows are loaded into a cache twice per pass.
  if (grid_.segment_count == 1) return slots_[index].finished_sub_epochs > index ? 1 : 0;
  // The next segment waits for the tile that entered this one first.
  return GetColumnPosition(index) / tile_column_count_;
}

void StripeQueue::UpdateKey(uint32_t index) {
  const uint32_t key = IsReady(index) ? ComputeRank(index) << 16 | index : kNotReady;
  if (key == keys_[index]) return;
  ready_count_ += (key != kNotReady ? 1 : 0) - (keys_[index] != kNotReady ? 1 : 0);
  keys_[index] = key;
}

}  // namespace dsgd
