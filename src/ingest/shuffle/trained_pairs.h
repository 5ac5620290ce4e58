// The pairs that a version's model trained on, for a sample of its users. The next job's comparison
// leaves them out, so it needs neither the version's input nor a guess at what that held.
//
// A version has one blob per segment. The sample is the users whose ComputeSampleHash is at most a
// bound, so it overlaps with any later job's sampled users.
#pragma once

#include <cstdint>
#include <functional>

#include "base/buffer.h"
#include "ingest/shuffle/rating_group.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// Returns the bound with which the blobs have about the size of EstimateTrainedPairBytes.
uint64_t GetMaxTrainedUserHash(const DatasetSummary& summary);

// Returns a stripe's part of the blob, which depends only on the set of its pairs. It marks
// those of RatingGroup::compared.
Buffer EncodeTrainedPairs(const StripeGroups& groups, const SharedIdTable& items,
                          uint64_t max_user_hash);

// Returns SegmentData::trained_pairs.
Buffer JoinTrainedPairs(std::span<const Buffer> parts, uint64_t max_user_hash);

// Distinguishes such a blob from a shard.
bool IsTrainedPairBlob(const Buffer& blob);

// Calls `visit` for each pair, and returns the bound. Throws kCorruption.
uint64_t VisitTrainedPairs(
    const Buffer& blob,
    const std::function<void(uint64_t user_hash, const IdView& item, bool is_compared)>& visit);

}  // namespace dsgd::shuffle
