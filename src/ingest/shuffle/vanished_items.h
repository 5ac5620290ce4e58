// Counts the popular and the vanished items of HeldOutCounts, on the pairs of the ranked users.
//
// An item is popular in a slice if its share of the slice's training pairs predicts at least
// kMinExpectedPairCount validation pairs. It has vanished if it has none.
#pragma once

#include <cstdint>
#include <vector>

#include "ingest/shuffle/shuffle.pb.h"
#include "ingest/shuffle/user_sample.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

class VanishedItemCounter {
 public:
  // `sample` is from FinishSample, and `summary` has its other HeldOutCounts.
  VanishedItemCounter(const SampleCandidates& sample, const DatasetSummary& summary);

  // Returns the counts for the items of the stripe's home column.
  proto::ingest::Totals CountItems(const StripeData& stripe) const;

 private:
  // The slices are the groups by GroupIndex, and then the uniform sample of all users.
  void VisitSlices(uint32_t slot, const auto& visit) const;

  uint32_t uniform_user_count_;
  std::vector<GroupIndex> groups_;            // By slot.
  std::vector<double> expected_pair_ratios_;  // By slice: validation pairs per training pair.
};

// Sets the item counts of each HeldOutCounts. `totals` are the sum of CountItems.
void SummarizeVanishedItems(const proto::ingest::Totals& totals, DatasetSummary& summary);

void MergeVanishedItems(const proto::ingest::Totals& totals, proto::ingest::Totals& sum);

}  // namespace dsgd::shuffle
