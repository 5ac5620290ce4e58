// Decides which stripe of a segment runs next. journal/design/block-scheduling.md has the
// measurements.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/grid.h"
#include "engine/lent_segment.h"

namespace dsgd {

enum class StripePhase : uint8_t { kNotBegun, kRunning, kFinished };

inline constexpr uint32_t kNoStripe = UINT32_MAX;

// Stripes are named by their index in the segment. A stripe is ready if no task has claimed it and
// its next operation (its beginning, a block or its end) may start. The queue needs a lock, under
// which a cache miss delays all threads; so it keeps its own compact copy of the stripes' progress.
//
// In a ring, a thread carries a tile of consecutive columns from stripe to stripe. It never waits
// for the rest of a tile.
class StripeQueue {
 public:
  StripeQueue(const Grid& grid, uint32_t segment, size_t thread_count);

  // Sets every sub-epoch limit to 0. Each stripe counts as claimed until its first Release.
  void StartPass(PassSchedule schedule);

  // Returns whether the limit has decreased.
  bool SetSubEpochLimit(uint32_t index, uint32_t limit);
  // The first stripe has the parcels of its sub-epochs below `sub_epoch_count`.
  void SetCompleteSubEpochCount(uint32_t sub_epoch_count);

  // Outside the ring, the stripe has the input of its sub-epochs below `sub_epoch_count`. Returns
  // whether that is more than before.
  bool SetSuppliedSubEpochCount(uint32_t index, uint32_t sub_epoch_count);

  bool HaveAllBegun() const;
  uint32_t GetReadyCount() const { return ready_count_; }
  uint32_t GetFinishedSubEpochs(uint32_t index) const { return slots_[index].finished_sub_epochs; }

  // The stripe may run the blocks of the sub-epochs below the result.
  uint32_t GetSubEpochBound(uint32_t index) const;

  // Returns whether the stripe is ready to run a further block of its tile.
  bool CanContinueTile(uint32_t index) const;

  // Returns the stripe whose next block reuses the most rows of a block of `index`, or kNoStripe.
  uint32_t GetPreferredSuccessor(uint32_t index) const;

  // Returns `preferred` if it is ready, or else the most urgent ready stripe, or else kNoStripe.
  uint32_t Claim(uint32_t preferred);
  void Release(uint32_t index, StripePhase phase, uint32_t finished_sub_epochs);

 private:
  struct Slot {
    uint16_t finished_sub_epochs = 0;
    uint16_t sub_epoch_limit = 0;
    uint16_t supplied_sub_epochs = 0;
    StripePhase phase = StripePhase::kNotBegun;
    bool is_claimed = true;
  };

  uint32_t GetInputSubEpochCount(uint32_t index) const;
  bool IsReady(uint32_t index) const;
  uint32_t GetColumnPosition(uint32_t index) const;
  uint32_t ComputeRank(uint32_t index) const;
  void UpdateKey(uint32_t index);

  const Grid grid_;
  const uint32_t return_sub_epoch_gap_;
  const uint32_t tile_column_count_;
  PassSchedule schedule_ = PassSchedule::kNone;
  uint32_t complete_sub_epoch_count_ = 0;
  uint32_t ready_count_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> keys_;  // (rank, index) for a ready stripe; the lowest runs first.
};

}  // namespace dsgd
