// Measures the ItemTurnover of each group on the users of its chart, whatever the objective and the
// holdout are. Only users with training pairs count.
#pragma once

#include <cstdint>

#include "ingest/shuffle/charts.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// Adds one item of the chart's group to Chart::item_counts.
void CountItem(uint64_t training_count, uint64_t held_out_count, proto::ingest::Chart& chart);

// Sets each HeldOutCounts::items. That of all users is the sum over the groups, and the users
// without a group. The pair counts of `summary` must be set.
void SummarizeItemTurnover(const Charts& charts, DatasetSummary& summary);

}  // namespace dsgd::shuffle
