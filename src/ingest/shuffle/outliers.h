// Decides which distant clusters of values are outliers: those that the other values of their users
// or items do not predict (journal/design/outliers.md). The values must need no conversion.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/grid.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/item_lists.h"
#include "ingest/shuffle/value_statistics.h"

namespace dsgd::shuffle {

// By distant cluster.
using Concentrations = google::protobuf::RepeatedPtrField<proto::ingest::Concentration>;

// Also sends the item of each distant value to the worker of its bucket.
Concentrations MeasureUserConcentrations(const RatingGroup& group, bool has_rating_weights,
                                         const ValueClusters& clusters, const SharedIdTable& items,
                                         uint64_t item_hash_key, const Grid& grid,
                                         const Outbox& outbox);

// `pieces` were sent to the bucket of `items`. Throws kCorruption.
Concentrations MeasureItemConcentrations(const MergedItems& items, const ValueClusters& clusters,
                                         const Pieces& pieces, uint64_t item_hash_key);

void MergeConcentrations(const Concentrations& concentrations, Concentrations& sum);

// Returns the range of the main cluster and of the distant ones that are predictable. Without a
// `policy` it leaves out only sentinels such as -999 and the values of a few users, and throws
// kInvalidInput for any other cluster that may as well be wrong as real.
ValueRange FindInlierRange(const ValueClusters& clusters, const Concentrations& by_user,
                           const Concentrations& by_item, std::optional<OutlierPolicy> policy);

}  // namespace dsgd::shuffle
