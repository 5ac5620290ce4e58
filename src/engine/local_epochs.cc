#include "engine/local_epochs.h"

#include <utility>
#include <vector>

#include "engine/wave_planner.h"
#include "model/epochs/item_epoch.h"

namespace dsgd {

std::shared_ptr<const Wave> BuildWholeWave(const std::shared_ptr<const LentSegment>& lent,
                                           Executor& executor) {
  WavePlanner planner;
  planner.SetSegments({lent});
  const WavePlan plan = *planner.PlanWave(UINT64_MAX);
  Buffer storage = Buffer::Allocate(plan.byte_count);
  RunParallelFor(executor, plan.columns.size(), [&](size_t index) {
    plan.FillColumn(index, lent->stripes[plan.columns[index].column].packed_column,
                    storage.mutable_data());
  });
  return plan.CreateWave(0, storage);
}

std::vector<SolvedColumn> RunWholeVisits(const LentSegment& lent, Executor& executor) {
  const uint32_t grid_size = lent.data->grid.size;
  std::vector<VisitedStripe> stripes;
  for (uint32_t index = 0; index < 2 * grid_size; ++index) {
    stripes.push_back(
        {&lent.data->stripes[index % grid_size], lent.stripes[index % grid_size].user_rows.data()});
  }
  std::vector<SolvedColumn> columns(grid_size);
  RunParallelFor(executor, grid_size, [&](size_t column) {
    VisitResult result = lent.pass->GetItemEpoch()->RunVisit(
        column, lent.stripes[column].packed_column, std::span(stripes).subspan(column, grid_size),
        executor);
    columns[column] = {std::move(result.packed), grid_size, grid_size, result.rating_count};
  });
  return columns;
}

}  // namespace dsgd
