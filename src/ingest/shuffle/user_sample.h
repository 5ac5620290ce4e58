// The users whose ranking is evaluated: those with validation pairs that have the smallest hashes.
// The first slots are a uniform sample, which does not depend on the groups. The others add the
// next users of each group that has too few there.
#pragma once

#include <cstdint>
#include <vector>

#include "base/executor.h"
#include "engine/segment_data.h"
#include "ingest/shuffle/charts.h"
#include "ingest/shuffle/item_routes.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {

using SampleCandidates = google::protobuf::RepeatedPtrField<proto::ingest::SampleCandidate>;

// Returns the hash by which users are ordered. It does not depend on the seed, so the samples of
// consecutive jobs overlap. Versions store it (trained_pairs.h), so it must never change.
uint64_t ComputeSampleHash(const IdView& id);

// The sample is a function of these and the ratings.
struct SampleSpec {
  uint32_t grid_size = 1;
  uint64_t seed = 0;
  uint32_t max_user_count = 0;
  bool includes_training_pairs = true;
  uint32_t group_count = 0;
  uint32_t group_user_count = 0;           // The least for each group.
  uint64_t max_uniform_hash = UINT64_MAX;  // Users above it are sampled only for their group.
};

// Returns the stripe's users that have validation pairs and may be in the sample.
SampleCandidates ListSampleCandidates(const StripeData& stripe, const SampleSpec& spec);

// Sorts `candidates` and keeps those that may be in the sample.
void SelectSample(SampleCandidates& candidates, const SampleSpec& spec);

// Returns the sample by slot, from the selected `candidates` of all stripes. The uniform sample
// ends at kMaxSampledPairCount.
SampleCandidates FinishSample(SampleCandidates candidates, SampleSpec spec);

// Sets the sampled and ranked users of each stripe, and sends their pairs to the items' home
// columns.
void SendSampledPairs(const SampleCandidates& sample, const SampleSpec& spec,
                      const ChartIndex& charts, SegmentData& segment, Executor& executor,
                      const Outbox& outbox);

// Sets stripe.sampled_pairs from the pieces sent to one home column.
void CollectSampledPairs(const Pieces& pieces, StripeData& stripe);

}  // namespace dsgd::shuffle
