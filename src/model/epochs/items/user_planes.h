// The form in which an item epoch reads the users. It takes the place of their rows, and has the
// same size. The kernel fetches only a user's high bytes: two aligned cache lines at rank 128.
//
// The users form tiles of kPlaneTileUsers, of which the last may have fewer. A tile has the high
// bytes of all its users, then their low bytes, then their RowStates. A whitened factor is
// (high + low / 128) times the user's scale. The lowest bits of the first kUserHeaderBits high
// bytes are a header: the scale, and the discount of the user's squared weights.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "model/epochs/items/item_plan.h"
#include "model/pass.h"
#include "model/rows/row.h"

namespace dsgd {

inline constexpr size_t kPlaneTileUsers = 1024;
inline constexpr size_t kUserHeaderBits = 16;
// The header's upper 9 bits are a float's exponent and first fraction bit.
inline constexpr uint32_t kUserDiscountMask = 127;
inline constexpr int kUserScaleShift = 15;
inline constexpr int kUserDiscountShift = 20;

constexpr size_t GetHighBytesOffset(const RowLayout& layout, size_t user) {
  return user * layout.padded_rank +
         (user & ~(kPlaneTileUsers - 1)) * (layout.row_bytes - layout.padded_rank);
}

inline float GetUserScale(uint32_t header) {
  return std::bit_cast<float>((header & ~kUserDiscountMask) << kUserScaleShift);
}

// Returns about 1 / sqrt(n) with SolverParameters::discounts_active_users, and otherwise 1.
inline float GetUserDiscount(uint32_t header) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(1.0F) -
                              ((header & kUserDiscountMask) << kUserDiscountShift));
}

// Multiplies rows.users by `rotation` and the plan's fixed_scale, turns them into planes, and sets
// rows.user_whitening.
void SplitUserRows(const ItemPlan& plan, std::span<const float> rotation, StripeRows& rows);

// Turns planes back into rows, and clears rows.user_whitening. Does nothing if that is empty.
// Without `keeps_factors`, the rows are zeros.
void JoinUserRows(const RowLayout& layout, StripeRows& rows, bool keeps_factors = true);

// Returns the row that `user` has after JoinUserRows.
Buffer ReadUserRow(const RowLayout& layout, const StripeRows& rows, size_t user);

}  // namespace dsgd
