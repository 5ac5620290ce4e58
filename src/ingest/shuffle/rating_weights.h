// The weights that --half-life gives to ratings (journal/design/signals.md).
#pragma once

#include <span>

#include "ingest/shuffle/rating_log.h"

namespace dsgd::shuffle {

// Attaches a weight to each of one user's `ratings` (model/blocks/weighted_value.h). `decays` has
// the same order, and is overwritten. Times `decay_scale`, it is 1 for a rating at the end of the
// log. The result does not depend on the order.
void AttachUserWeights(std::span<ItemValue> ratings, std::span<double> decays, double decay_scale);

}  // namespace dsgd::shuffle
