#include "engine/local_epochs.h"

#include <utility>
#include <vector>

#include "model/epochs/item_epoch.h"

namespace dsgd {

std::shared_ptr<const Wave> BuildWholeWave(const LentSegment& lent, Executor& executor) {
  const Grid& grid = lent.data->grid;
  const UserEpoch& epoch = *lent.pass->GetUserEpoch();
  const auto tables = std::make_shared<std::vector<Buffer>>(grid.size);
  RunParallelFor(executor, grid.size, [&](size_t column) {
    const size_t row_count = lent.data->GetColumnSize(column);
    Buffer& table = (*tables)[column] = Buffer::Allocate(row_count * epoch.GetTableRowBytes());
    epoch.UnpackRows(lent.stripes[column].packed_column, row_count, table.mutable_data());
  });
  Wave wave{.end_sub_epochs = std::vector(grid.size, grid.size), .storage = tables};
  for (uint32_t index = 0; index + 1 < 2 * grid.size; ++index) {
    const uint32_t column = grid.GetColumn(grid.size - 1, index);
    wave.columns.push_back({column, (*tables)[column].data()});
  }
  return std::make_shared<Wave>(std::move(wave));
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
