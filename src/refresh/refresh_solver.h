// Steps the users on their events and solves the new items, with the kernels of the training
// epochs (journal/design/refresh.md).
#pragma once

#include "base/executor.h"
#include "engine/segment_data.h"
#include "model/metadata.h"
#include "refresh/touched_rows.h"

namespace dsgd {

// Replaces the rows of all users and of the kNew items by their refreshed ones, in the basis of
// `model`. The other rows become meaningless. No result depends on the thread count.
void SolveTouchedRows(const ModelMetadata& model, const SegmentData& events, double event_weight,
                      TouchedUsers& users, TouchedItems& items, Executor& executor);

}  // namespace dsgd
