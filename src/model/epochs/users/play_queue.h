// Collects the plays of a stripe's blocks, groups them stably by user, and steps the users. No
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
#include "model/epochs/users/queued_play.h"
#include "model/epochs/users/user_batches.h"
#include "model/kernel/solver.h"

namespace dsgd {

// A queue flushes itself at this size.
inline constexpr size_t kMaxQueuedPlayCount = size_t{6} << 20;

// Returns the memory of a queue for `play_count` plays of `user_count` users, with one thread.
size_t EstimatePlayQueueBytes(size_t play_count, size_t user_count);

class PlayQueue {
 public:
  // `user_rows` have the form of model/epochs/users/user_rows.h, and `table` that of
  // model/epochs/users/item_table.h. `max_play_count` only sizes the queue. All arguments must
  // outlive it.
  PlayQueue(const SolverParameters& parameters, const std::byte* table,
            std::span<std::byte> user_rows, size_t max_play_count, Executor& executor);

  // Item i of `block` has the row or sketch `item_references[i]`.
  void AddBlock(std::span<const BlockEntry> block, std::span<const uint32_t> item_references);

  // Steps the users with all queued plays.
  void Flush() { VisitBuckets(/*finishes_users=*/false); }
  // Also turns the users into ordinary rows, while they are in the cache. It ends their epoch.
  void FinishUsers() { VisitBuckets(/*finishes_users=*/true); }

  // Returns the number of plays that have been flushed.
  uint64_t GetSolvedCount() const { return solved_count_; }
  // Returns the weighted squared error of the plays that it is known for: of sketches after Flush,
  // and otherwise of the whole epoch after FinishUsers.
  double GetSquaredError() const;

 private:
  QueuedPlay* AddPage(size_t bucket);
  std::span<std::byte> GetBucketRows(size_t bucket) const;
  void VisitBuckets(bool finishes_users);
  void SolveBucket(size_t bucket, UserBatches& batches);
  void FinishBucket(size_t bucket);

  const SolverParameters& parameters_;
  const RowLayout layout_;
  const std::byte* const table_;
  const std::span<std::byte> user_rows_;
  Executor& executor_;
  // By bucket: where its next play goes. It is aligned to a page if the bucket needs a new one.
  std::vector<QueuedPlay*> cursors_;
  std::vector<std::vector<std::span<QueuedPlay>>> pages_;  // By bucket.
  std::vector<double> squared_errors_;                     // By bucket.
  Buffer storage_;
  std::span<QueuedPlay> plays_;  // The whole pages in `storage_`.
  size_t page_count_ = 0;
  std::atomic<uint64_t> solved_count_ = 0;
};

}  // namespace dsgd
