#include "model/kernel/solver.h"

#include "base/simd_targets.h"
#include "model/kernel/run_reader.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernel/solver.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/item_solver-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

BlockLoss SolveBlockOnTarget(const SolverParameters& parameters, std::span<const BlockEntry> block,
                             std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  return VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    const SolverBlock<kPaddedRank> constants(parameters, block, user_rows);
    constants.PrefetchFirstUsers(block);
    RunReader reader(block, RowLayout(parameters.rank).row_bytes, item_rows);
    return ItemSolver<kPaddedRank>(parameters, constants).SolveRuns(reader, executor);
  });
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(SolveBlockOnTarget);

BlockLoss SolveBlock(const SolverParameters& parameters, std::span<const BlockEntry> block,
                     std::byte* user_rows, std::byte* item_rows, Executor& executor) {
  if (block.empty()) return {};
  return HWY_DYNAMIC_DISPATCH(SolveBlockOnTarget)(parameters, block, user_rows, item_rows,
                                                  executor);
}

}  // namespace dsgd
#endif
