// Rotates a model so that its items are as close as possible to those of its warm start. No score
// changes. The rotation solves the orthogonal Procrustes problem of the items that both have.
#pragma once

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Sets statistics.item_product() to the transpose of `item_rows`, the stripe's home column, times
// the same items in stripe.alignment_shard. Items are sampled with GetSampleWeight and `stride`.
void MultiplyItemTables(const RowLayout& layout, const StripeData& stripe, const Buffer& item_rows,
                        size_t stride, proto::model::Statistics& statistics);

// Sets both transforms of `schedule` to the rotation that follows from the merged `statistics`.
void PlanAlignment(const RowLayout& layout, const proto::model::Statistics& statistics,
                   proto::model::Schedule& schedule);

}  // namespace dsgd
