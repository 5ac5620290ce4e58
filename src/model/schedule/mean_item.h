// The mean over the training pairs of their item's row, which is the prior of a user of plays.
#pragma once

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Sets statistics.mean_item_sums() to the part of the stripe's home column, which is `item_rows`.
void SumMeanItem(const RowLayout& layout, const DatasetSummary& summary, const StripeData& stripe,
                 const Buffer& item_rows, proto::model::Statistics& statistics);

// Sets schedule.mean_item() from the merged `statistics` of all stripes.
void RecordMeanItem(const proto::model::Statistics& statistics, proto::model::Schedule& schedule);

}  // namespace dsgd
