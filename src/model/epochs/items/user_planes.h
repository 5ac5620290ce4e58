// The form in which an item epoch reads the users. It takes the place of their rows, and has the
// same size. The kernel fetches only a user's high parts: one or two aligned cache lines at rank
// 128.
//
// The users form tiles of kPlaneTileUsers, of which the last may have fewer. A tile has three
// arrays: the high parts of all its users, their low bytes, and their RowStates. A whitened factor
// is (high + low / 128) times the user's scale. A high part is a byte or a nibble. In a cache line
// of nibbles, the 16-bit word k has factor k of four groups, from its highest bits on, and the
// second half of the array is 0. The lowest bits of a user's first kUserHeaderBits bytes are a
// header: the scale, and the discount of the user's squared weights.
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

inline constexpr size_t kNibblesPerLine = size_t{4} * kGroupSize;

constexpr size_t GetHighBytesOffset(const RowLayout& layout, uint32_t user_bits, size_t user) {
  const size_t user_bytes = layout.padded_rank * user_bits / 8;
  return user * user_bytes + (user & ~(kPlaneTileUsers - 1)) * (layout.row_bytes - user_bytes);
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
// rows.user_whitening to the plan's whitening and then its user_bits.
void SplitUserRows(const ItemPlan& plan, std::span<const float> rotation, StripeRows& rows);

// Turns planes back into rows, and clears rows.user_whitening. Does nothing if that is empty.
// Without `keeps_factors`, the rows are zeros.
void JoinUserRows(const RowLayout& layout, StripeRows& rows, bool keeps_factors = true);

// Returns the row that `user` has after JoinUserRows.
Buffer ReadUserRow(const RowLayout& layout, const StripeRows& rows, size_t user);

}  // namespace dsgd
