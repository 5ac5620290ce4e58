// Steps items on their ratings in one block (journal/design/item-kernel.md).
//
// A step takes several ratings of one item, with the users z, the weights w and the residuals r
// before it. With S = sum w r z, E = sum w r^2 and the item's penalties M, it adds t M^-1 S to the
// item, where t = E / (E + S.M^-1 S). That is the exact line search on the dual of the item's
// problem, so no step overshoots. A run is one step, or several of ItemClass::max_step_ratings.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/epochs/items/block_runs.h"
#include "model/epochs/items/item_plan.h"

namespace dsgd {

// The ratings of a step are summed in 16 bits, in windows of this size. A run of one window also
// updates its item in 16 bits, and any other in single precision.
inline constexpr size_t kStepWindowSize = 16;
// The sum of the magnitudes of a window's coefficients.
inline constexpr float kCoefficientSum = 32767;
// A run of one window sums S.M^-1 S in 32 bits, without this many low bits of each two terms.
inline constexpr int kCurvatureShift = 9;
// A step adds at most this error, so that the sum of a window of steps cannot overflow.
inline constexpr float kMaxStepError = 0x1p32F;
// Keeps divisors positive.
inline constexpr float kMinDivisor = 0x1p-100F;

// Steps the `item_rows` (whitened_items.h) of `runs`, which are consecutive ones of `block`.
// Returns the fixed-point sum of w r^2. No result depends on how the runs are divided among calls.
int64_t SolveItemRuns(const ItemPlan& plan, const BlockRuns& block,
                      std::span<const BlockRuns::Run> runs, const std::byte* user_planes,
                      std::byte* item_rows);

}  // namespace dsgd
