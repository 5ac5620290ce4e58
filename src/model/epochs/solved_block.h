// Runs the solver on one block of a stripe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/kernel/solver.h"
#include "model/refit.h"

namespace dsgd {

// Item i of the block has the row `row_indices[i]`, or i if that is empty.
inline BlockLoss SolveStripeBlock(const SolverParameters& parameters, bool is_refit,
                                  const StripeData& stripe, uint32_t column,
                                  std::span<const uint32_t> row_indices, std::byte* user_rows,
                                  std::byte* item_rows, Executor& executor) {
  const auto solve = [&](std::span<const BlockEntry> block) {
    if (row_indices.empty()) return SolveBlock(parameters, block, user_rows, item_rows, executor);
    std::vector<BlockEntry> entries(2 * block.size());
    BlockWriter writer(entries.data());
    VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
      writer.Append(row_indices[item], user, value);
    });
    return SolveBlock(parameters, {entries.data(), writer.GetEnd()}, user_rows, item_rows,
                      executor);
  };
  return is_refit ? solve(MergeRefitBlock(stripe, column))
                  : solve(stripe.training.DecodeBlock(column));
}

}  // namespace dsgd
