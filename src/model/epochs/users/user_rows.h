// The form that user rows have during a user epoch. Their factors are whitened
// (model/epochs/users/whitening.h), and their RowState holds a SolvedUserState.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/kernel/solver.h"

namespace dsgd {

// It takes the fields of a RowState that are 0 for the users of plays between epochs.
struct SolvedUserState {
  float excess_error;       // The sum of w (residual^2 - 1) over the steps so far.
  uint32_t packed_scalars;  // As in RowState. The bound only rises during the epoch.
  float value_sum;  // That of w / value_multiplier over the plays so far, with or without a step.
  float squared_norm;  // Follows from the steps, so it omits their rounding errors.
};
static_assert(sizeof(SolvedUserState) == sizeof(RowState) &&
              offsetof(SolvedUserState, packed_scalars) == offsetof(RowState, packed_scalars));

// Gives ordinary `rows` that form.
void StartUserRows(const SolverParameters& parameters, std::span<std::byte> rows);

// Converts `rows` back after their last play, and adds the prior. Returns the sum of their errors.
double FinishUserRows(const SolverParameters& parameters, std::span<std::byte> rows);

}  // namespace dsgd
