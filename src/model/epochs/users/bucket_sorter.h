// Sorts the plays of a bucket stably by user, and interleaves those of the batch.
#pragma once

#include <cstddef>
#include <span>

#include "model/epochs/users/queued_play.h"
#include "model/epochs/users/user_batches.h"
#include "model/kernel/solver.h"

namespace dsgd {

// Sets `batches` to the plays that need a step, and adds the weights of all to the bucket's
// `user_rows` (model/epochs/users/user_rows.h).
void SortBucket(const SolverParameters& parameters, PlayPages plays, std::span<std::byte> user_rows,
                UserBatches& batches);

}  // namespace dsgd
