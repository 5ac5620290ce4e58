// Lower bounds on the last score of each ranking, from the most rated items alone. They change no
// result, but most columns then score few items and report none for a user.
#pragma once

#include <cstdint>

#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Adds the most rated items of the stripe's home column, for a ranking of `user_count` users.
void AddPopularItems(const RowLayout& layout, uint32_t grid_size, uint32_t user_count,
                     const StripeData& stripe, const Buffer& item_rows,
                     proto::model::Statistics& statistics);

// Returns the users of the merged `statistics`, with the bounds from its popular items.
proto::model::SampledUsers PlanRanking(const RowLayout& layout, const DatasetSummary& summary,
                                       const proto::model::Statistics& statistics);

}  // namespace dsgd
