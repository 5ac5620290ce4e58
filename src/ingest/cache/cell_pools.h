// Bounds the facts of partitions that each span many days. A partition with more than its share of
// cells keeps one for its whole span, and adds the others to a pool. There is a pool for each
// RowOrigin, so the facts grow with the partitions plus the days. A later job can reuse the pooled
// partitions only together.
#pragma once

#include <cstdint>

#include "ingest/cache/row_facts.h"

namespace dsgd::shuffle {

inline bool IsPooled(const RowFacts& facts) { return facts.cells().contains(kPooledCell); }

// Returns totals with only the facts of partition `index` of `partition_count`.
proto::ingest::Totals WrapPartitionFacts(RowFacts facts, RowOrigin origin, uint32_t index,
                                         uint32_t partition_count);

// Merges the facts of the partitions and the pools. The order of calls does not affect `sum`.
void MergePartitionFacts(const proto::ingest::Totals& totals, proto::ingest::Totals& sum);

// Returns the pools of `header`, with the totals that their rows have in a job with `rules`.
proto::ingest::Totals ComputePoolTotals(const proto::ingest::SnapshotHeader& header,
                                        const PairRules& rules, bool is_refit);

}  // namespace dsgd::shuffle
