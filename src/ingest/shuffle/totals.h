// The reduction of Totals, and the parts of DatasetSummary that follow from them.
#pragma once

#include <cstdint>

#include "ingest/shuffle/shuffle.pb.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

using proto::ingest::Totals;

// Adds `totals` to `sum`. The order of calls affects only the order within lists.
void MergeTotals(const Totals& totals, Totals& sum);

IdType ChooseIdType(const proto::ingest::RowWeights& weights, bool is_declared_as_string);

// Sets the fields of `summary` that come from totals.stripes(), combining them in stripe order.
// Requires its grid size, training count and user count.
void SummarizeStripes(const Totals& totals, DatasetSummary& summary);

}  // namespace dsgd::shuffle
