// Measures how well item rows fit the training pairs, without user rows and without a rotation.
//
// The affinity is the mean cosine of two items of one user, minus that of items of two users. It is
// near 0 for rows of other ids, and falls with the share of the pairs whose item has a row of
// zeros. The sample comes from the blocks on the diagonal, where each stripe has its home column.
#pragma once

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Sets statistics.affinity_sums() from `item_rows`, the stripe's home column.
void SumItemAffinity(const RowLayout& layout, uint32_t grid_size, const StripeData& stripe,
                     const Buffer& item_rows, proto::model::Statistics& statistics);

struct ItemAffinity {
  double mean = 0;
  double standard_error = 1;
};

// Returns the affinity in the merged `statistics`.
ItemAffinity ComputeItemAffinity(const proto::model::Statistics& statistics);

}  // namespace dsgd
