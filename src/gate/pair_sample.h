// A uniform sample of an input's distinct pairs, which shows whether another input has them too.
//
// It holds the pairs with the smallest hashes, and the last day of each. So it depends only on the
// set of (user, item, day), and the samples of any division of the rows merge into the same one.
// Versions store it, so the hash and the encoding must never change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/input_source.h"
#include "io/row_time.h"

namespace dsgd {

// The standard error of a share of 5% is 0.7%. Every pass rewrites the sample in etcd.
inline constexpr size_t kPairSampleSize = 1024;

using PairSample = std::vector<uint64_t>;  // Ascending. The entries are private to this file.

// Sets `hashes` to a hash of each row's pair, which does not depend on a job's seed.
void HashSampledPairs(const RatingBatch& batch, std::vector<uint64_t>& hashes);

class PairSampler {
 public:
  void AddRows(const RatingBatch& batch);
  // `times` is empty or like `hashes`, which are from HashSampledPairs.
  void AddRows(std::span<const uint64_t> hashes, std::span<const RowTime> times);
  void AddPair(IdView user, IdView item);  // Without a time.
  PairSample TakeSample();

 private:
  PairSample entries_;              // Not sorted, and with repeated pairs.
  uint32_t max_hash_ = UINT32_MAX;  // No pair with a larger hash can be in the sample.
};

PairSample MergePairSamples(std::span<const uint64_t> left, std::span<const uint64_t> right);
// Returns the pairs of `sample` that `removed` shows its input to lack. It is no uniform sample of
// all hashes, so it can be only the `previous` of a comparison.
PairSample SubtractPairSample(PairSample sample, const PairSample& removed);

std::string EncodePairSample(std::span<const uint64_t> sample);  // As Base64.
PairSample DecodePairSample(std::string_view text);  // Returns an empty sample for malformed text.

struct PairOverlap {
  size_t expected_count = 0;
  size_t lost_count = 0;  // The expected pairs that the current input has on no day.
};

// A pair of `previous` is expected if it has no time, or if its last day lies wholly in `window`.
// Only hashes in the range of both samples count, and no pair whose last day is in `ignored_days`.
PairOverlap ComparePairSamples(const PairSample& previous, const PairSample& current,
                               const TimeWindow& window,
                               const std::set<RowTime>& ignored_days = {});

}  // namespace dsgd
