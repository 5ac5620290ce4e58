// The item rows from which a warm start of plays solves its users.
//
// Solving epochs are a subspace iteration. Each turns the dimensions towards the strongest tastes,
// so a chain of nights would merge similar tastes and drop small markets. Adding random features of
// an item's direction reverses that. Items of one taste get the same features, so unlike noise they
// survive an epoch, and tastes that were merging get different ones. journal/design/warm-nights.md
// has the measurements.
#pragma once

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/options.h"
#include "model/training.pb.h"

namespace dsgd {

// Returns a factor from 1 that grows with the input, whose tastes then merge faster. It multiplies
// the features, and divides the penalty on all pairs while the items are solved.
double GetTasteCompetition(const DatasetSummary& summary);

// Perturbs the `items` of StartFromItems. `schedule` has the eigenvectors and the spectrum of their
// Gramian. A row of zeros gets a random direction. The result has an arbitrary scale.
void PerturbItems(const TrainingOptions& options, const StripeData& stripe,
                  const DatasetSummary& summary, const proto::model::Schedule& schedule,
                  Buffer& items);

}  // namespace dsgd
