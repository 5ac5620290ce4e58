// Computes the keys of model/history_sample.h from the training and validation pairs.
#pragma once

#include <cstdint>
#include <span>

#include "ingest/shuffle/rounds.h"

namespace dsgd::shuffle {

// Adds the keys of this worker's users to the round's totals. The items' histories cover only a
// share of the users in a large input; it sends those users' pairs to the stripes, by item.
void SampleUserHistories(const WeighedItems& segment, RoundContext& context, const Outbox& outbox);

// Adds the keys of the items to the round's totals, given the pieces of this worker's stripes.
void SampleItemHistories(std::span<const Pieces> pieces, RoundContext& context);

}  // namespace dsgd::shuffle
