#include "ingest/cache/cell_pools.h"

#include <algorithm>
#include <utility>

#include "ingest/shuffle/totals.h"

namespace dsgd::shuffle {
namespace {

// Of all partitions. A cell takes about 120 bytes in each copy of the totals.
constexpr uint32_t kMaxCellCount = 1 << 15;

void PoolExcessCells(RowFacts& facts, Totals& totals) {
  if (!IsPooled(facts) && facts.cells().size() <= totals.max_partition_cell_count()) return;
  for (const auto& [key, cell] : std::exchange(*facts.mutable_cells(), {})) {
    MergeCell(cell, (*facts.mutable_cells())[cell.has_times() ? kPooledCell : key]);
    if (!cell.has_times() || key == kPooledCell) continue;
    MergeCell(cell, (*(*totals.mutable_cell_pools())[facts.cell_pool()].mutable_cells())[key]);
  }
  (*facts.mutable_cells())[kPooledCell].clear_is_validation();
}

}  // namespace

Totals WrapPartitionFacts(RowFacts facts, RowOrigin origin, uint32_t index,
                          uint32_t partition_count) {
  Totals totals;
  totals.set_max_partition_cell_count(kMaxCellCount / partition_count);
  facts.set_cell_pool((origin.is_validation ? 1 : 0) + (origin.is_rating ? 2 : 0));
  PoolExcessCells(facts, totals);
  (*totals.mutable_partitions())[index] = std::move(facts);
  return totals;
}

void MergePartitionFacts(const Totals& totals, Totals& sum) {
  sum.set_max_partition_cell_count(
      std::max(sum.max_partition_cell_count(), totals.max_partition_cell_count()));
  for (const auto& [pool, facts] : totals.cell_pools())
    MergeRowFacts(facts, (*sum.mutable_cell_pools())[pool]);
  for (const auto& [index, facts] : totals.partitions()) {
    RowFacts& merged = (*sum.mutable_partitions())[index];
    MergeRowFacts(facts, merged);
    PoolExcessCells(merged, sum);
  }
}

Totals ComputePoolTotals(const proto::ingest::SnapshotHeader& header, const PairRules& rules,
                         bool is_refit) {
  Totals sum;
  for (const auto& [pool, cached] : header.cell_pools()) {
    RowFacts facts = AdaptRowFacts(cached, rules, /*layout_location=*/"");
    MergeTotals(ComputeReadTotals(facts, {pool % 2 != 0, pool >= 2}, rules, is_refit), sum);
    (*sum.mutable_cell_pools())[pool] = std::move(facts);
  }
  return sum;
}

}  // namespace dsgd::shuffle
