// Prepares the rows of a stripe for an epoch that solves the users.
#pragma once

#include <span>

#include "model/kernel/solver.h"
#include "model/pass.h"

namespace dsgd {

// Multiplies the rows by `rotation`, which is padded_rank x padded_rank, and scales them
// as `parameters` say. With `has_zeroed_users`, the users are the zeros that they would become.
void PrepareSolverRows(const SolverParameters& parameters, std::span<const float> rotation,
                       StripeRows& rows, bool has_zeroed_users = false);

}  // namespace dsgd
