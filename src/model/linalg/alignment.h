// Rotates a model so that its items are as close as possible to those of its warm start. No score
// changes. Both models are reduced to a count sketch of their items, whose product estimates that
// of the item matrices, so the initial rows need not be kept (journal/warm-start.md).
#pragma once

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Sets statistics.item_sketch() to the part of the stripe's home column, which is `item_rows`.
void SketchItems(const RowLayout& layout, const StripeData& stripe, const Buffer& item_rows,
                 proto::model::Statistics& statistics);

// Sets both transforms of `schedule` to the rotation that best maps the merged sketch in
// `statistics` to that of schedule.warm_start().
void PlanAlignment(const RowLayout& layout, const proto::model::Statistics& statistics,
                   proto::model::Schedule& schedule);

}  // namespace dsgd
