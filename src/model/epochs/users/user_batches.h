// Steps batches of users, whose plays are interleaved. One user's steps depend on each other, but
// those of a batch fill the vector lanes and hide each other's latencies.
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

// A batch is kUserBatchSize consecutive `users`; the last one may be smaller. Step t of a batch has
// play t of each of its users that has one. Those are its first users.
struct UserBatches {
  std::vector<uint32_t> users;        // In descending order of their number of plays.
  std::vector<uint32_t> first_steps;  // By batch, and then the number of steps.
  std::vector<uint32_t> first_plays;  // By step, and then the number of plays.
  std::vector<QueuedPlay> plays;
  std::vector<QueuedPlay> unsorted_plays;  // Only storage for SortBucket.
};

// `user_rows` have the form of model/epochs/users/user_rows.h, and `table` that of
// model/epochs/users/item_table.h.
void SolveUserBatches(const SolverParameters& parameters, const UserBatches& batches,
                      const std::byte* table, std::byte* user_rows);

}  // namespace dsgd
