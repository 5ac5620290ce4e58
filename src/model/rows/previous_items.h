// The item rows of a warm night of plays, which solves the users, the items and the users.
//
// Solving epochs are a subspace iteration. Each turns the dimensions towards the strongest tastes,
// so a chain of nights would merge similar tastes and drop small markets. An item therefore takes
// only its norm from the night's solution, and keeps its previous direction unless the solution
// clearly differs from it. journal/design/warm-nights.md has the measurements.
#pragma once

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/options.h"
#include "model/pass.h"

namespace dsgd {

// Sets `rows` to the items of stripe.alignment_shard, and gives new items random rows. All users,
// and the items without a training pair, get zeros.
void StartFromItems(const TrainingOptions& options, const StripeData& stripe,
                    const DatasetSummary& summary, StripeRows& rows);

// Turns the solved `items`, which are in the basis of stripe.alignment_shard, back towards their
// rows there. A new item instead loses the direction of its random row.
void RestoreItemDirections(const TrainingOptions& options, const StripeData& stripe,
                           const DatasetSummary& summary, Buffer& items);

}  // namespace dsgd
