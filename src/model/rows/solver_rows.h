// Prepares the rows of a stripe for an epoch that solves the users.
#pragma once

#include <span>

#include "model/kernel/solver.h"
#include "model/pass.h"

namespace dsgd {

// Multiplies the rows by `rotation`, which is padded_rank x padded_rank, and scales them
// as `parameters` say.
void PrepareSolverRows(const SolverParameters& parameters, std::span<const float> rotation,
                       StripeRows& rows);

}  // namespace dsgd
