#include "gate/pair_sample.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

// Row i is of pair i % pair_count, on day i / pair_count + first_day.
PairSample SampleRows(uint64_t first_row, uint64_t end_row, uint64_t pair_count,
                      int64_t first_day = 0) {
  RatingBatch batch;
  for (uint64_t row = first_row; row < end_row; ++row) {
    batch.users.Append(IdView::FromUnsigned(row % pair_count / 10));
    batch.items.Append(IdView::FromUnsigned(row % pair_count % 97));
    batch.values.push_back(1);
    batch.times.push_back((static_cast<int64_t>(row / pair_count) + first_day) *
                          kMicrosecondsPerDay);
  }
  PairSampler sampler;
  sampler.AddRows(batch);
  return sampler.TakeSample();
}

TEST(PairSampleTest, IsIndependentOfTheDivisionOfTheRows) {
  const PairSample whole = SampleRows(0, 50'000, 20'000);
  EXPECT_EQ(whole.size(), kPairSampleSize);
  for (const uint64_t boundary : {1, 700, 19'999, 45'000}) {
    EXPECT_EQ(
        MergePairSamples(SampleRows(boundary, 50'000, 20'000), SampleRows(0, boundary, 20'000)),
        whole);
  }
  EXPECT_EQ(DecodePairSample(EncodePairSample(whole)), whole);
}

TEST(PairSampleTest, KeepsItsStoredEncoding) {
  EXPECT_EQ(EncodePairSample(SampleRows(0, 2, 2, 20'000)), "IE4TJOxdIE4l8x9e");
  EXPECT_TRUE(DecodePairSample("not Base64!").empty());
}

TEST(PairSampleTest, GrowthLosesNoPair) {
  const PairOverlap overlap =
      ComparePairSamples(SampleRows(0, 10'000, 100'000), SampleRows(0, 100'000, 100'000), {});
  EXPECT_NEAR(overlap.expected_count, 102, 30);
  EXPECT_EQ(overlap.lost_count, 0);
}

TEST(PairSampleTest, EstimatesTheShareOfLostPairs) {
  const PairOverlap overlap =
      ComparePairSamples(SampleRows(0, 100'000, 100'000), SampleRows(0, 80'000, 100'000), {});
  EXPECT_EQ(overlap.expected_count, kPairSampleSize);
  EXPECT_NEAR(overlap.lost_count, 205, 40);
}

TEST(PairSampleTest, ExpectsOnlyPairsWhoseLastDayIsWhollyInTheWindow) {
  const PairSample previous = SampleRows(0, 130, 100);  // 30 pairs are also on the second day.
  const auto count_expected = [&](const TimeWindow& window) {
    return ComparePairSamples(previous, {}, window).expected_count;
  };
  EXPECT_EQ(count_expected({.since = 0}), 100);
  EXPECT_EQ(count_expected({.since = 1}), 30);
  EXPECT_EQ(count_expected({.until = 2 * kMicrosecondsPerDay - 1}), 70);
}

}  // namespace
}  // namespace dsgd
