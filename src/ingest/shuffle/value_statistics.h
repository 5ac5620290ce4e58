// The distribution of the training values. Values are summed as integers, in a bin per sign and
// exponent, so the result does not depend on their order.
#pragma once

#include <cfloat>
#include <vector>

#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

using ValueBins = google::protobuf::RepeatedPtrField<proto::ingest::ValueBin>;

inline constexpr double kMinOutlierGap = 10;
// A nearer constant is more likely a weight, as of a purchase beside views, than a code.
inline constexpr double kMinCodeGap = 20;

// Counts the stored values of the training ratings, without their weights.
// Sets only value_bins and small_value_count.
proto::ingest::Totals CountValues(Objective objective, bool has_rating_weights,
                                  const RatingGroup& group);

void MergeValueBins(const ValueBins& bins, ValueBins& sum);

struct ValueRange {
  bool Contains(float value) const { return value >= min && value <= max; }

  float min = -FLT_MAX;
  float max = FLT_MAX;
};

struct DistantCluster : ValueRange {
  bool is_frequent = false;  // It has over 5% of the values.
  bool is_discrete = false;  // It consists of constants, at the scale of the main cluster.
};

// The values, divided at each gap of kMinOutlierGap times the range of those before it, scattered
// ones left out. A heavy tail has no such gap, except by chance before its last few values.
struct ValueClusters {
  ValueRange main;  // Apart from constants, it leaves at most 5% of the values on either side.
  std::vector<DistantCluster> distant;
};

// In both, `bins` hold at least one value.
ValueClusters FindValueClusters(const ValueBins& bins);
// Sets the value fields of `summary` for values that are clipped to `inliers`, which splits no bin.
// Throws kInvalidInput if all are dislikes.
void SummarizeValues(const ValueBins& bins, ValueRange inliers, Objective objective,
                     DatasetSummary& summary);

}  // namespace dsgd::shuffle
