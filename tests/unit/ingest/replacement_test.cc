// Ingest gives the same segments when workers are replaced at any time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/shard.h"
#include "support/memory_input_source.h"
#include "unit/ingest/decoded_dataset.h"
#include "unit/ingest/simulated_ingest.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSplitCount = 40;
constexpr uint32_t kSplitRowCount = 50;

class CountingSource : public MemoryInputSource {
 public:
  using MemoryInputSource::MemoryInputSource;

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    ++read_count;
    return MemoryInputSource::ReadSplit(split, [&](RatingBatch batch) {
      batch.values.front() += value_offset;
      consume(batch);
    });
  }

  mutable size_t read_count = 0;
  float value_offset = 0;
};

// Its validation rows are a table of groups. The time of another row is its item's last digit.
class GroupedSource : public CountingSource {
 public:
  using CountingSource::CountingSource;

  InputListing ListSplits() const override {
    InputListing listing = CountingSource::ListSplits();
    listing.pair_rules = {.recent_since = '7', .latest_since = '8', .newest_since = '9'};
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return CountingSource::ReadSplit(split, [&](RatingBatch batch) {
      batch.is_group = split.is_validation;
      for (size_t row = 0; !batch.is_group && row < batch.values.size(); ++row)
        batch.times.push_back(batch.items[row].text.back());
      consume(batch);
    });
  }
};

class ReplacementTest : public testing::Test {
 protected:
  static std::vector<TestRating> CreateRatings() {
    std::vector<TestRating> ratings;
    for (uint64_t row = 0; ratings.size() < size_t{kSplitCount} * kSplitRowCount; ++row) {
      const uint64_t bits = MixBits(row + 1);
      ratings.push_back({std::to_string(bits % 300), "item-" + std::to_string(bits / 300 % 90),
                         static_cast<float>(1 + row % 5)});
    }
    return ratings;
  }

  // Plays with validation and a warm start use every round.
  SimulatedIngest StartIngest(uint32_t worker_count, uint64_t seed,
                              uint64_t max_retained_bytes = UINT64_MAX) {
    const ShardHeader header{.rank = 4, .row_bytes = static_cast<uint32_t>(RowLayout(4).row_bytes)};
    const Shard shard{
        header,
        {IdColumn({1, 2}), EncodeFactors(header, std::vector(8, 0.5F), std::vector(2, 0.0F))}};
    return {{.options = {.objective = Objective::kPlays,
                         .rank = 4,
                         .grid_size = 12,
                         .validation_fraction = 0.2},
             .source = source,
             .min_item_pairs = min_item_pairs,
             .worker_count = worker_count,
             .max_retained_bytes = max_retained_bytes},
            seed,
            {shard.Encode()}};
  }

  void ReplaceRandomWorkers(uint32_t worker_count, uint64_t seed_count) {
    const DecodedDataset expected = DecodeDataset(StartIngest(1, 0).Run());
    SimulatedIngest clean = StartIngest(worker_count, 0);
    const TimePoint start = clean.simulator.GetTime();
    clean.Run();
    const Duration clean_time = clean.simulator.GetTime() - start;
    for (uint64_t seed = 0; seed < seed_count; ++seed) {
      SimulatedIngest cluster = StartIngest(worker_count, seed);
      Simulator& simulator = cluster.simulator;
      for (uint64_t count = 1 + seed % 6; count > 0; --count) {
        simulator.RunFor(
            simulator.DrawDuration(simulator.DrawBool(0.5) ? clean_time : clean_time / 5));
        ASSERT_TRUE(cluster.Replace(
            simulator.DrawBool(0.2) ? 0
                                    : static_cast<uint32_t>(simulator.DrawInteger(worker_count))));
      }
      const DecodedDataset actual = DecodeDataset(cluster.Run());
      ASSERT_EQ(actual.summary_json, expected.summary_json) << "seed " << seed;
      ASSERT_TRUE(actual.stripes == expected.stripes) << "seed " << seed;
    }
  }

  uint64_t min_item_pairs = 0;
  std::shared_ptr<CountingSource> source =
      std::make_shared<CountingSource>(CreateRatings(), std::vector<TestRating>(), kSplitRowCount);
};

TEST_F(ReplacementTest, GivesTheSameSegments) {
  for (const uint32_t worker_count : {2, 5, 14}) ReplaceRandomWorkers(worker_count, 60);
}

TEST_F(ReplacementTest, GivesTheSameSegmentsThroughRelays) { ReplaceRandomWorkers(90, 12); }

TEST_F(ReplacementTest, DropsTheSameRareItems) {
  const DecodedDataset unfiltered = DecodeDataset(StartIngest(1, 0).Run());
  min_item_pairs = 17;
  ASSERT_FALSE(DecodeDataset(StartIngest(1, 0).Run()).stripes == unfiltered.stripes);
  for (const uint32_t worker_count : {2, 14}) ReplaceRandomWorkers(worker_count, 30);
  ReplaceRandomWorkers(90, 2);
}

TEST_F(ReplacementTest, GivesTheSameGroupsAndCharts) {
  std::vector<TestRating> table;
  for (int user = 20; user < 400; ++user)
    table.push_back({std::to_string(user), "group-" + std::to_string(user % 3)});
  source = std::make_shared<GroupedSource>(CreateRatings(), table, kSplitRowCount);
  const DecodedDataset dataset = DecodeDataset(StartIngest(1, 0).Run());
  ASSERT_EQ(dataset.summary.groups.size(), 3);
  EXPECT_GT(dataset.summary.groups[0].newest_user_count, 0);
  size_t new_item_count = 0;
  for (const DecodedStripe& stripe : dataset.stripes) new_item_count += stripe.new_items.size();
  EXPECT_EQ(new_item_count, 27);
  for (const uint32_t worker_count : {2, 14}) ReplaceRandomWorkers(worker_count, 30);
  ReplaceRandomWorkers(90, 2);
}

TEST_F(ReplacementTest, ReadsOnlyTheSplitsOfTheLostWorkerAgain) {
  SimulatedIngest cluster = StartIngest(8, 0);
  cluster.Run();
  ASSERT_TRUE(cluster.Replace(3));
  cluster.Run();
  EXPECT_EQ(source->read_count, kSplitCount + kSplitCount / 8);
}

TEST_F(ReplacementTest, FailsIfASplitHasChanged) {
  SimulatedIngest cluster = StartIngest(4, 0);
  cluster.Run();
  source->value_offset = 1;
  ASSERT_TRUE(cluster.Replace(3));
  EXPECT_THAT([&] { cluster.Run(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("has changed")));
}

TEST_F(ReplacementTest, IsImpossibleBeyondTheLimitOfRetainedBytes) {
  SimulatedIngest cluster = StartIngest(4, 0, /*max_retained_bytes=*/1000);
  cluster.Run();
  EXPECT_FALSE(cluster.Replace(3));
}

}  // namespace
}  // namespace dsgd
