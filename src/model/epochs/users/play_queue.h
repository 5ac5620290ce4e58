// Collects the plays of a stripe's blocks, sorts them stably by user, and steps the users. No
// result depends on when it is flushed, or on the threads.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "model/blocks/block_entry.h"
#include "model/epochs/users/user_batches.h"
#include "model/kernel/solver.h"

namespace dsgd {

// A queue flushes itself at this size.
inline constexpr size_t kMaxQueuedPlayCount = size_t{4} << 20;

// Returns the memory of a queue for `play_count` plays of `user_count` users, with one thread.
size_t EstimatePlayQueueBytes(size_t play_count, size_t user_count);

class PlayQueue {
 public:
  // `user_rows` have the form of model/epochs/users/user_rows.h. `max_play_count` only sizes the
  // queue. All arguments must outlive it.
  PlayQueue(const SolverParameters& parameters, std::span<std::byte> user_rows,
            size_t max_play_count, Executor& executor);

  // Item i of `block` has the row `row_indices[i]` of `table` (model/epochs/users/item_table.h), or
  // row i if that is empty. The table must be valid until the next Flush.
  void AddBlock(std::span<const BlockEntry> block, const std::byte* table,
                std::span<const uint32_t> row_indices = {});

  // Steps the users with all queued plays.
  void Flush();

  // Returns the number of plays that have been flushed.
  uint64_t GetSolvedCount() const { return solved_count_; }

 private:
  friend size_t EstimatePlayQueueBytes(size_t play_count, size_t user_count);

  // The plays of this many consecutive users form a bucket, which is sorted in the L2 cache.
  static constexpr uint32_t kBucketUserCount = 1024;
  static constexpr size_t kPageSize = 256;

  struct [[gnu::packed]] Play {
    // The address of the item's row, which is a multiple of kGroupSize, in that unit and times
    // kBucketUserCount, plus the user's index in the bucket.
    uint64_t item_and_user;
    float value;
  };

  // The free part of a bucket's last page.
  struct PageCursor {
    Play* next = nullptr;
    Play* end = nullptr;
  };

  void AddPage(size_t bucket);
  void VisitPlays(size_t bucket, const auto& visit) const;
  void SortBucket(size_t bucket, UserBatches& batches) const;

  const SolverParameters& parameters_;
  const RowLayout layout_;
  const std::span<std::byte> user_rows_;
  Executor& executor_;
  std::vector<PageCursor> cursors_;        // By bucket.
  std::vector<std::vector<Play*>> pages_;  // By bucket.
  Buffer storage_;
  size_t page_count_ = 0;
  std::atomic<uint64_t> solved_count_ = 0;
};

}  // namespace dsgd
