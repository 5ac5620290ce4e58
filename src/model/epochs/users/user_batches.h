// Steps a batch of users at a time, whose plays are interleaved. One user's steps depend on each
// other, but those of a batch fill the vector lanes and hide each other's latencies.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/epochs/users/queued_play.h"
#include "model/kernel/solver.h"

namespace dsgd {

inline constexpr uint32_t kUserBatchSize = 32;
// The kernel reads this many elements past the last play.
inline constexpr size_t kPlayPaddingCount = 256;

// A batch has kUserBatchSize slots. A slot whose user has no play left takes the next of `users`.
// A step has one play for each slot up to the last occupied one; that of an empty slot is
// arbitrary.
struct UserBatches {
  std::vector<uint32_t> users;  // In descending order of their number of plays.
  // Both are by step, and have one more entry.
  std::vector<uint32_t> free_slots;  // Bit i is set if slot i has just become free.
  std::vector<uint32_t> first_plays;
  std::vector<QueuedPlay> plays;
  std::vector<QueuedPlay> unsorted_plays;  // Only storage for SortBucket.
};

// `user_rows` have the form of model/epochs/users/user_rows.h, and `table` that of
// model/epochs/users/item_table.h.
void SolveUserBatches(const SolverParameters& parameters, const UserBatches& batches,
                      const std::byte* table, std::byte* user_rows);

}  // namespace dsgd
