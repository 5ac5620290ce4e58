// Reduces the holdout of a job with a refit to a sample of its users (model/held_out_users.h).
//
// A user is sampled by ComputeSampleHash. It keeps its validation pairs, and a tenth of its earlier
// pairs become compared pairs: those are chosen by a hash without a seed, so consecutive jobs hold
// out the same ones. No pair is held out if its user or item would otherwise have no earlier pair.
#pragma once

#include <cstdint>
#include <vector>

#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// Bounds on the hashes of the sampled users.
struct HoldoutSample {
  // `totals` are the sum of CountHoldoutCandidates.
  static HoldoutSample Plan(const DatasetSummary& summary, const proto::ingest::Totals& totals);

  uint64_t max_uniform_hash = UINT64_MAX;
  std::vector<uint64_t> max_group_hashes;  // By GroupIndex, with the users without a group.
};

// Counts the users that have a training pair and an evaluated held-out pair, also by group.
void CountHoldoutCandidates(const RatingGroup& group, const SharedIdTable& items,
                            proto::ingest::Totals& totals);

// Moves the compared pairs from `training` to `compared`, `added` and `refit`, before the items are
// counted.
void HoldOutComparedPairs(const HoldoutSample& sample, const SharedIdTable& items,
                          RatingGroup& group);

// Adds to `training` all that is not held out. Afterwards only the held-out users have `added`
// pairs and evaluated `validation` pairs, and `refit` has all pairs of those users.
// `is_new_item` is as in StripeContext, and each UserTraits::group must be a GroupIndex.
void TrainUnsampledPairs(const HoldoutSample& sample, const std::vector<bool>& is_new_item,
                         RatingGroup& group);

}  // namespace dsgd::shuffle
