#include "ingest/ingest.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "base/thread_pool.h"
#include "decoded_dataset.h"
#include "ingest/shuffle/reduced_shard.h"
#include "ingest/shuffle/shard_assignment.h"
#include "ingest/shuffle/trained_pairs.h"
#include "ingest/shuffle/user_sample.h"
#include "model/objectives/objective.h"
#include "model/pass.h"
#include "model/shard.h"
#include "net/asio_event_loop.h"
#include "simulated_ingest.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using Ratings = std::vector<TestRating>;

// Style 0 gives small integers, 1 any signed integers, 2 text, and 3 a mix with huge integers.
std::string CreateId(uint64_t number, uint32_t style) {
  switch (style == 3 ? number % 5 : style) {
    case 0:
      return std::to_string(number);
    case 1:
      return std::to_string(static_cast<int64_t>(MixBits(number + 1)));
    case 2:
      return "00" + std::to_string(number) + std::string(number % 40, 'x');
    default:  // In style 3 these share their bits with negative integers.
      return number % 5 == 3 ? std::to_string(~(number / 5)) : std::to_string(-1 - int(number / 5));
  }
}

struct Shape {
  size_t row_count = 0;
  uint64_t user_count = 1;
  uint64_t item_count = 1;
  uint32_t id_style = 0;
};

// Skewed, so that there are heavy rows and repeated pairs.
Ratings GenerateRatings(const Shape& shape, uint64_t seed) {
  std::mt19937_64 random(seed);
  const auto draw_id = [&](uint64_t count) {
    return CreateId(random() % (random() % count + 1), shape.id_style);
  };
  Ratings ratings(shape.row_count);
  for (TestRating& rating : ratings) {
    rating = {draw_id(shape.user_count), draw_id(shape.item_count),
              static_cast<float>(random() % 50) / 10};
  }
  return ratings;
}

IngestSpec CreateSpec(Ratings training, const TrainingOptions& options = {},
                      uint32_t worker_count = 1, Ratings validation = {},
                      size_t split_row_count = 1000) {
  return {.options = options,
          .source = std::make_shared<MemoryInputSource>(std::move(training), std::move(validation),
                                                        split_row_count),
          .worker_count = worker_count};
}

DecodedDataset RunIngest(const IngestSpec& spec, uint64_t seed = 0,
                         std::vector<Buffer> initial_shards = {}) {
  return DecodeDataset(SimulatedIngest(spec, seed, std::move(initial_shards)).Run());
}

void ExpectFailure(const IngestSpec& spec, ErrorCode code, const std::string& text,
                   std::vector<Buffer> initial_shards = {}) {
  EXPECT_THAT([&] { RunIngest(spec, 0, initial_shards); },
              testing::Throws<Error>(
                  testing::AllOf(testing::Property(&Error::GetCode, code),
                                 testing::Property(&Error::what, testing::HasSubstr(text)))));
}

std::map<IdPair, float> MergeNaively(const Ratings& ratings, Objective objective) {
  std::map<IdPair, std::multiset<float>> values;
  for (const TestRating& rating : ratings) values[{rating.user, rating.item}].insert(rating.value);
  std::map<IdPair, float> merged;
  for (const auto& [pair, pair_values] : values) {
    double sum = std::accumulate(pair_values.begin(), pair_values.end(), 0.0);
    if (objective == Objective::kRatings) sum /= static_cast<double>(pair_values.size());
    merged[pair] = GetDefinition(objective).ToStoredValue(static_cast<float>(sum));
  }
  return merged;
}

std::map<IdPair, float> CollectPairs(const DecodedDataset& dataset,
                                     std::map<IdPair, float> DecodedStripe::* table) {
  std::map<IdPair, float> pairs;
  for (const DecodedStripe& stripe : dataset.stripes) {
    pairs.insert((stripe.*table).begin(), (stripe.*table).end());
  }
  return pairs;
}

// Requires that the id tables hold each trained user and item once, with its rating count.
void CheckRowCounts(const DecodedDataset& dataset, const std::map<IdPair, float>& training) {
  std::map<std::string, uint64_t> users;
  std::map<std::string, uint64_t> items;
  for (const auto& [pair, value] : training) {
    ++users[pair.first];
    ++items[pair.second];
  }
  RC_ASSERT(dataset.summary.user_count == users.size());
  RC_ASSERT(dataset.summary.item_count == items.size());
  double root_sum = 0;
  for (const auto& [user, count] : users) root_sum += std::sqrt(count);
  RC_ASSERT(std::abs(dataset.summary.mean_sqrt_user_ratings - root_sum / users.size()) < 1e-9);
  double square_sum = 0;
  for (const auto& [item, count] : items) square_sum += static_cast<double>(count * count);
  RC_ASSERT(dataset.summary.weighted_item_ratings == square_sum / training.size());
  for (const DecodedStripe& stripe : dataset.stripes) {
    for (size_t user = 0; user < stripe.users.size(); ++user) {
      RC_ASSERT(std::exchange(users.at(stripe.users[user]), 0) == stripe.user_rating_counts[user]);
    }
    for (size_t item = 0; item < stripe.items.size(); ++item) {
      RC_ASSERT(std::exchange(items.at(stripe.items[item]), 0) == stripe.item_rating_counts[item]);
    }
  }
}

template <typename Integer>
Integer DrawInRange(Integer first, Integer end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(first, end));
}

Shape DrawShape() {
  return {DrawInRange<size_t>(50, 3000), DrawInRange<uint64_t>(8, 500),
          DrawInRange<uint64_t>(8, 2000), DrawInRange(0U, 4U)};
}

TrainingOptions DrawOptions() {
  return {.objective = *rc::gen::element(Objective::kRatings, Objective::kPlays),
          .seed = *rc::gen::arbitrary<uint64_t>(),
          .grid_size = *rc::gen::element<std::optional<uint32_t>>(std::nullopt, 1, 2, 7, 40, 110),
          .partitioning = *rc::gen::element(Partitioning::kBalanced, Partitioning::kEqualWidth)};
}

void CheckProperty(int case_count, void (*property)()) {
  const auto result = rc::detail::checkTestable(
      property, rc::detail::TestMetadata(),
      rc::detail::TestParams{.seed = 1, .maxSuccess = case_count, .disableShrinking = true});
  std::ostringstream description;
  rc::detail::printResultMessage(result, description);
  EXPECT_TRUE(result.template is<rc::detail::SuccessResult>()) << description.str();
}

TEST(IngestTest, HoldsEveryPairExactlyOnce) {
  CheckProperty(60, [] {
    const Shape shape = DrawShape();
    const TrainingOptions options = DrawOptions();
    const Ratings training = GenerateRatings(shape, options.seed);
    const Ratings validation = GenerateRatings(shape, options.seed + 1);
    const DecodedDataset dataset =
        RunIngest(CreateSpec(training, options, DrawInRange(1U, 50U), validation, 200));

    const auto expected = MergeNaively(training, options.objective);
    RC_ASSERT(CollectPairs(dataset, &DecodedStripe::training) == expected);
    CheckRowCounts(dataset, expected);
    std::set<std::string> users;
    std::set<std::string> items;
    for (const TestRating& rating : training) {
      users.insert(rating.user);
      items.insert(rating.item);
    }
    auto expected_validation = MergeNaively(validation, options.objective);
    const size_t overlap_count = std::erase_if(
        expected_validation, [&](const auto& entry) { return expected.contains(entry.first); });
    std::erase_if(expected_validation, [&](const auto& entry) {
      return options.objective == Objective::kPlays && entry.second == 0;
    });
    const size_t unknown_count = std::erase_if(expected_validation, [&](const auto& entry) {
      return !users.contains(entry.first.first) || !items.contains(entry.first.second);
    });
    RC_ASSERT(CollectPairs(dataset, &DecodedStripe::validation) == expected_validation);
    const DatasetSummary& summary = dataset.summary;
    RC_ASSERT(summary.input_row_count == training.size());
    RC_ASSERT(summary.rating_count == expected.size());
    RC_ASSERT(summary.training_count == expected.size());
    RC_ASSERT(summary.duplicate_count == training.size() - expected.size());
    RC_ASSERT(summary.validation_count == expected_validation.size());
    RC_ASSERT(summary.unknown_validation_count == unknown_count);
    RC_ASSERT(summary.overlapping_validation_pair_count == overlap_count);
    RC_ASSERT(summary.largest_block_ratings == dataset.largest_block_ratings);
  });
}

TEST(IngestTest, DoesNotDependOnWorkersOrRowOrder) {
  CheckProperty(15, [] {
    const Shape shape = DrawShape();
    TrainingOptions options = DrawOptions();
    options.validation_fraction = *rc::gen::element(0.0, 0.2);
    Ratings training = GenerateRatings(shape, options.seed);
    const Ratings validation = GenerateRatings(shape, options.seed + 1);
    const DecodedDataset expected = RunIngest(CreateSpec(training, options, 1, validation));
    for (const uint32_t worker_count : {3, 16, 100}) {
      std::ranges::shuffle(training, std::mt19937(worker_count));
      options.rotation = *rc::gen::element(Rotation::kSparse, Rotation::kWholeColumn);
      const DecodedDataset actual =
          RunIngest(CreateSpec(training, options, worker_count, validation, DrawInRange(10, 500)),
                    *rc::gen::arbitrary<uint64_t>());
      RC_ASSERT(actual.summary_json == expected.summary_json);
      RC_ASSERT(actual.stripes == expected.stripes);
    }
  });
}

TEST(IngestTest, DoesNotDependOnThreadCount) {
  const IngestSpec spec =
      CreateSpec(GenerateRatings({50000, 3000, 3000, 3}, 1),
                 {.objective = Objective::kPlays, .grid_size = 23, .validation_fraction = 0.1});
  AsioEventLoop loop;
  ThreadPool pool(5);
  std::vector<IngestResult> results;
  const Ingest ingest(spec, loop, pool,
                      {.on_finished =
                           [&](IngestResult result) {
                             results.push_back(std::move(result));
                             loop.Stop();
                           },
                       .on_failed = [&](const Error&) { loop.Stop(); }});
  loop.Run();
  ASSERT_EQ(results.size(), 1);
  const DecodedDataset expected = RunIngest(spec);
  const DecodedDataset actual = DecodeDataset(results);
  EXPECT_EQ(actual.summary_json, expected.summary_json);
  EXPECT_EQ(actual.stripes, expected.stripes);
}

TEST(IngestTest, ValidationInputsDoNotChangeTrainingData) {
  CheckProperty(15, [] {
    const Shape shape = DrawShape();
    TrainingOptions options = DrawOptions();
    options.validation_fraction = *rc::gen::element(0.0, 0.2);
    const Ratings training = GenerateRatings(shape, options.seed);
    const DecodedDataset expected = RunIngest(CreateSpec(training, options, 3));
    DecodedDataset actual =
        RunIngest(CreateSpec(training, options, 3, GenerateRatings({5000, 600, 3000, 3}, 0)));
    RC_ASSERT(actual.summary.value_mean == expected.summary.value_mean);
    RC_ASSERT(actual.summary.rating_count == expected.summary.rating_count);
    RC_ASSERT(actual.summary.user_id_type == expected.summary.user_id_type);
    RC_ASSERT(actual.stripes.size() == expected.stripes.size());
    for (size_t stripe = 0; stripe < actual.stripes.size(); ++stripe) {
      RC_ASSERT(actual.stripes[stripe].users == expected.stripes[stripe].users);
      RC_ASSERT(actual.stripes[stripe].items == expected.stripes[stripe].items);
      RC_ASSERT(actual.stripes[stripe].training == expected.stripes[stripe].training);
    }
  });
}

TEST(IngestTest, KeepsLargestBlockNearForcedBound) {
  CheckProperty(20, [] {
    Ratings ratings = GenerateRatings({60000, 20000, 20000}, *rc::gen::arbitrary<uint64_t>());
    // Hit items and bots, each with up to three times the share of a column or stripe.
    for (int row = DrawInRange(0, 6); row > 0; --row) {
      const bool is_bot = *rc::gen::arbitrary<bool>();
      for (int other = DrawInRange(1000, 15000); other > 0; --other) {
        ratings.push_back(
            {std::to_string(is_bot ? -row : other), std::to_string(is_bot ? other : -row), 1});
      }
    }
    const DatasetSummary summary = RunIngest(CreateSpec(ratings, {}, 4)).summary;
    RC_ASSERT(summary.largest_block_ratings <= 1.2 * summary.forced_block_ratings);
    RC_ASSERT(summary.largest_block_ratings >= 0.8 * summary.forced_block_ratings);
  });
}

TEST(IngestTest, EqualWidthLeavesHitItemsUnbalanced) {
  Ratings ratings = GenerateRatings({60000, 20000, 20000}, 1);
  for (int user = 0; user < 4000; ++user) ratings.push_back({std::to_string(user), "hit", 1});
  const auto summary =
      RunIngest(CreateSpec(ratings, {.partitioning = Partitioning::kEqualWidth})).summary;
  EXPECT_GT(summary.largest_block_ratings, 1.5 * summary.forced_block_ratings);
}

// The number of rows predicts 16 stripes, and the number of distinct pairs gives fewer.
TEST(IngestTest, ChoosesGridSizeFromDistinctPairs) {
  const Ratings ratings = GenerateRatings({5000, 12, 12}, 1);
  const TrainingOptions options = {.objective = Objective::kPlays};
  const DecodedDataset dataset = RunIngest(CreateSpec(ratings, options, 10));
  EXPECT_EQ(dataset.summary.grid_size, 5);
  EXPECT_EQ(CollectPairs(dataset, &DecodedStripe::training),
            MergeNaively(ratings, Objective::kPlays));
  EXPECT_EQ(
      dataset.stripes,
      RunIngest(CreateSpec(ratings, {.objective = Objective::kPlays, .grid_size = 5})).stripes);
}

TEST(IngestTest, AcceptsTinyMatrices) {
  for (const int size : {1, 3}) {
    Ratings ratings;
    for (int cell = 0; cell < size * size; ++cell) {
      ratings.push_back({std::to_string(cell / size), std::to_string(cell % size), 2});
    }
    for (const std::optional<uint32_t> grid_size : {std::optional<uint32_t>(), {64}}) {
      const DecodedDataset dataset = RunIngest(CreateSpec(ratings, {.grid_size = grid_size}, 5));
      EXPECT_EQ(dataset.summary.grid_size, grid_size.value_or(1));
      EXPECT_EQ(CollectPairs(dataset, &DecodedStripe::training),
                MergeNaively(ratings, Objective::kRatings));
      EXPECT_EQ(dataset.summary.value_mean, 2);
      EXPECT_EQ(dataset.summary.value_stddev, 0);
    }
  }
}

TEST(IngestTest, RoundsContinuousTrainingValuesAlikeOnAnyNumberOfWorkers) {
  std::mt19937_64 random;
  std::normal_distribution<float> normal(3, 1);
  Ratings ratings;
  for (int index = 0; index < 30000; ++index) {
    ratings.push_back({std::to_string(index / 100), std::to_string(index % 100), normal(random)});
  }
  ratings[0].value = 1e30F;  // An outlier must not coarsen the grid.
  const TrainingOptions options{.grid_size = 2, .validation_fraction = 0.4};
  const DecodedDataset dataset = RunIngest(CreateSpec(ratings, options));
  const auto training = CollectPairs(dataset, &DecodedStripe::training);
  EXPECT_EQ(CollectPairs(RunIngest(CreateSpec(ratings, options, 3)), &DecodedStripe::training),
            training);
  const auto exact = MergeNaively(ratings, Objective::kRatings);
  float max_error = 0;
  for (const auto& [pair, value] : training) {
    const float clipped = std::min(exact.at(pair), dataset.summary.max_value);
    max_error = std::max(max_error, std::abs(value - clipped));
  }
  EXPECT_THAT(max_error, testing::AllOf(testing::Gt(0), testing::Le(1.0 / 256)));
  for (const auto& [pair, value] : CollectPairs(dataset, &DecodedStripe::validation)) {
    ASSERT_EQ(value, exact.at(pair) == 1e30F ? dataset.summary.max_value : exact.at(pair));
  }
}

TEST(IngestTest, EncodesJumpsInSparseBlocks) {
  Ratings ratings = {{"small", "0", 1}, {"small", "1", 2}, {"small", "2", 3}};
  for (int item = 0; item < 20000; ++item) ratings.push_back({"bot", std::to_string(item), 4});
  const auto results = SimulatedIngest(CreateSpec(ratings, {.grid_size = 2}), 0).Run();
  size_t entry_count = 0;
  for (const auto& stripe : results[0].segment->stripes) {
    for (const uint32_t column : {0, 1}) entry_count += stripe.training.DecodeBlock(column).size();
  }
  EXPECT_GT(entry_count, ratings.size());
  EXPECT_EQ(CollectPairs(DecodeDataset(results), &DecodedStripe::training),
            MergeNaively(ratings, Objective::kRatings));
}

TEST(IngestTest, ComputesValueStatisticsAtAnyMagnitude) {
  for (const auto [mean, deviation] :
       {std::pair(3.0F, 1.0F), {0x1p23F, 1}, {0, 3e38F}, {0, 1e-40F}}) {
    Ratings ratings;
    for (int row = 0; row < 2000; ++row) {
      ratings.push_back({std::to_string(row), "1", row % 2 ? mean + deviation : mean - deviation});
    }
    const DatasetSummary summary = RunIngest(CreateSpec(ratings, {}, 3)).summary;
    EXPECT_NEAR(summary.value_mean, mean, deviation * 1e-6);
    EXPECT_NEAR(summary.value_stddev, deviation, deviation * 1e-6);
  }
}

TEST(IngestTest, ChoosesIdTypes) {
  const auto get_type = [](const std::string& first, const std::string& second) {
    return RunIngest(CreateSpec({{first, "1", 1}, {second, "1", 1}}, {}, 2)).summary.user_id_type;
  };
  EXPECT_EQ(get_type("7", "-7"), IdType::kInt64);
  EXPECT_EQ(get_type("7", "18446744073709551615"), IdType::kUint64);
  EXPECT_EQ(get_type("-1", "18446744073709551615"), IdType::kString);
  EXPECT_EQ(get_type("7", "007"), IdType::kString);
}

TEST(IngestTest, HoldsOutFractionOfPairs) {
  const Ratings ratings = GenerateRatings({20000, 300, 300}, 1);
  const DecodedDataset dataset = RunIngest(CreateSpec(ratings, {.validation_fraction = 0.25}, 4));
  const DatasetSummary& summary = dataset.summary;
  const auto expected = MergeNaively(ratings, Objective::kRatings);
  auto pairs = CollectPairs(dataset, &DecodedStripe::training);
  pairs.merge(CollectPairs(dataset, &DecodedStripe::validation));
  EXPECT_TRUE(std::ranges::includes(expected, pairs));
  EXPECT_EQ(pairs.size(), summary.training_count + summary.validation_count);
  EXPECT_EQ(pairs.size() + summary.unknown_validation_count, expected.size());
  EXPECT_EQ(summary.rating_count, expected.size());
  EXPECT_NEAR(1.0 * summary.validation_count / expected.size(), 0.25, 0.02);
}

TEST(IngestTest, SamplesUsersWithAllTheirPairs) {
  const DecodedDataset dataset =
      RunIngest(CreateSpec(GenerateRatings({400'000, 70'000, 500, 3}, 1),
                           {.objective = Objective::kPlays, .validation_fraction = 0.3}, 5));
  std::map<uint32_t, std::string> users;
  std::map<std::string, uint32_t> slots;
  for (const DecodedStripe& stripe : dataset.stripes) {
    for (const auto [slot, user] : stripe.sampled_users)
      slots[users[slot] = stripe.users[user]] = slot;
  }
  ASSERT_EQ(dataset.summary.sampled_user_count, 32768);
  ASSERT_EQ(slots.size(), 32768);
  EXPECT_EQ(users.rbegin()->first, 32767);
  for (const uint32_t is_validation : {0, 1}) {
    std::set<IdPair> actual;
    std::set<std::string> actual_users;
    for (const DecodedStripe& stripe : dataset.stripes) {
      EXPECT_TRUE(std::ranges::is_sorted(stripe.sampled_pairs));
      for (const auto& [slot, item, role] : stripe.sampled_pairs) {
        if (role != is_validation) continue;
        actual.emplace(users[slot], stripe.items[item]);
        actual_users.insert(users[slot]);
      }
    }
    std::set<IdPair> expected;
    for (const auto& [pair, value] : CollectPairs(
             dataset, is_validation ? &DecodedStripe::validation : &DecodedStripe::training)) {
      if (slots.contains(pair.first)) expected.insert(pair);
    }
    EXPECT_EQ(actual, expected);
    EXPECT_EQ(actual_users.size(), 32768);
  }
}

TEST(IngestTest, AddsRelaysOnlyWhereHopsAreTooLong) {
  const Ratings ratings = GenerateRatings({2000, 500, 2000}, 1);
  EXPECT_EQ(RunIngest(CreateSpec(ratings, {.grid_size = 64}, kMaxHopCount)).relay_count, 0);
  EXPECT_GT(RunIngest(CreateSpec(ratings, {.grid_size = 64}, kMaxHopCount + 1)).relay_count, 0);
  const DecodedDataset whole =
      RunIngest(CreateSpec(ratings, {.rotation = Rotation::kWholeColumn}, 7));
  EXPECT_EQ(whole.stop_count, whole.summary.item_count * 7);
}

TEST(IngestTest, EvaluationRoutesStopOnlyAtValidationRatingsAndRelays) {
  const Ratings ratings = GenerateRatings({2000, 500, 8000}, 1);
  const TrainingOptions options{.grid_size = 80, .validation_fraction = 0.1};
  EXPECT_EQ(RunIngest(CreateSpec(ratings, options, kMaxHopCount + 1)).evaluation_relay_count, 0);
  EXPECT_GT(RunIngest(CreateSpec(ratings, options, 80)).evaluation_relay_count, 0);
}

TEST(IngestTest, BoundsFanOutOnThousandWorkers) {
  const Ratings ratings = GenerateRatings({20000, 5000, 500}, 1);
  SimulatedIngest cluster(CreateSpec(ratings, {.grid_size = 128}, 1001, {}, 15), 0);
  EXPECT_EQ(DecodeDataset(cluster.Run()).stripes,
            RunIngest(CreateSpec(ratings, {.grid_size = 128})).stripes);
  for (const auto& worker : cluster.workers) EXPECT_LE(worker->peers.size(), 75);
}

// Each row starts with the text of its id, after a letter for its side.
ShardTable CreateShardTable(const std::vector<std::string>& ids, char side, size_t row_bytes) {
  ShardTable table;
  std::string rows;
  for (const std::string& id : ids) {
    table.ids.Append(IdView::FromText(id));
    rows += side + id + std::string(row_bytes - id.size() - 1, '\0');
  }
  table.rows = Buffer::CopyFrom(rows);
  return table;
}

Buffer CreateShard(uint32_t stripe, const std::vector<std::string>& ids) {
  const auto row_bytes = static_cast<uint32_t>(GetRowBytes({}));
  return Shard{.header = {stripe, 128, row_bytes, 9, 2.5F},
               .users = CreateShardTable(ids, 'u', row_bytes),
               .items = CreateShardTable(ids, 'i', row_bytes)}
      .Encode();
}

TEST(IngestTest, MatchesInitialRowsById) {
  std::vector<std::vector<std::string>> shard_ids(7);
  std::set<std::string> known_ids;
  for (uint64_t number = 0; number < 300; number += 2) {
    known_ids.insert(shard_ids[number % 7].emplace_back(CreateId(number, 3)));
  }
  std::vector<Buffer> shards(7);
  for (uint32_t shard = 0; shard < 7; ++shard) shards[shard] = CreateShard(shard, shard_ids[shard]);
  for (const uint32_t worker_count : {1, 3, 100}) {
    const auto spec =
        CreateSpec(GenerateRatings({2000, 200, 200, 3}, 1), {.grid_size = 90}, worker_count);
    const DecodedDataset dataset = RunIngest(spec, 0, shards);
    for (uint32_t index = 0; index < 90; ++index) {
      DecodedStripe stripe = dataset.stripes[index];
      const Shard shard = Shard::Decode(Buffer::CopyFrom(stripe.initial_shard));
      EXPECT_EQ(std::tuple(shard.header.stripe, shard.header.epoch_count, shard.header.value_scale),
                std::tuple(index, 9, 2.5F));
      for (const auto& [table, ids, side] :
           {std::tuple(&shard.users, &stripe.users, 'u'), {&shard.items, &stripe.items, 'i'}}) {
        std::erase_if(*ids, [&](const std::string& id) { return !known_ids.contains(id); });
        EXPECT_EQ(ToTexts(table->ids), *ids);
        EXPECT_EQ(table->rows.AsText(),
                  CreateShardTable(*ids, side, shard.header.row_bytes).rows.AsText());
      }
    }
  }
}

TEST(IngestTest, HoldsTheItemRowsOfAWarmStartAndAComparisonOnce) {
  std::vector<std::string> ids;
  ids.reserve(200);
  for (uint64_t number = 0; number < 200; ++number) ids.push_back(CreateId(number, 0));
  const Buffer shard = CreateShard(0, ids);
  IngestSpec spec = CreateSpec(GenerateRatings({2000, 200, 200}, 1),
                               {.grid_size = 2, .validation_fraction = 0.2});
  spec.needs_initial_users = false;
  spec.previous_shards = {.first_index = 0, .count = 1, .rank = 128};
  const SegmentData segment = *SimulatedIngest(spec, 0, {shard}).Run()[0].segment;
  const std::vector<Buffer> buffers = segment.Encode();
  for (const StripeData& stripe : SegmentData::Decode(buffers).stripes) {
    const Shard items = Shard::Decode(stripe.previous_item_shard);
    EXPECT_EQ(items.items.ids.size(), stripe.GetItemCount());
    EXPECT_EQ(stripe.initial_shard.data(), stripe.previous_item_shard.data());
    EXPECT_EQ(stripe.alignment_shard.data(), stripe.previous_item_shard.data());
    EXPECT_EQ(std::ranges::count(buffers, stripe.initial_shard.AsText(), &Buffer::AsText), 1);
  }
}

TEST(IngestTest, PrefetchedShardsGiveTheSameComparedUsers) {
  // The larger shard is reduced to fewer users than the sample has.
  for (const uint64_t user_count : {2000, 150'000}) {
    std::vector<uint64_t> ids(user_count);
    std::iota(ids.begin(), ids.end(), 0);
    const ShardHeader header{.rank = 4, .row_bytes = static_cast<uint32_t>(RowLayout(4).row_bytes)};
    std::vector<float> features(4 * user_count);
    for (size_t index = 0; index < features.size(); ++index)
      features[index] = static_cast<float>(index % 97) * 0.01F;
    const Shard shard = {
        header, {IdColumn(ids), EncodeFactors(header, features, std::vector<float>(user_count))}};
    IngestSpec spec = CreateSpec(GenerateRatings({20'000, 2000, 200}, 1),
                                 {.rank = 4, .grid_size = 1, .validation_fraction = 0.2});
    spec.needs_initial_users = false;
    spec.previous_shards = {.first_index = 0, .count = 2, .rank = 4};
    const auto get_users = [&] {
      const auto results =
          SimulatedIngest(spec, 0, {shard.Encode(), shuffle::JoinTrainedPairs({}, UINT64_MAX)})
              .Run();
      return results[0].segment->stripes[0].previous_user_shard;
    };
    const Buffer prefetched = get_users();
    EXPECT_GT(Shard::Decode(prefetched).users.ids.size(), 100);
    spec.needs_initial_users = true;
    EXPECT_TRUE(prefetched.AsText() == get_users().AsText());

    const shuffle::ReducedShard reduced = shuffle::ReduceShard(shard.Encode(), spec);
    const ShardTable kept = Shard::Decode(reduced.encoded).users;
    size_t count = 0;
    for (const uint64_t id : ids) {
      if (shuffle::ComputeSampleHash(IdView::FromUnsigned(id)) > reduced.max_user_hash) continue;
      ASSERT_EQ(kept.ids[count].bits, id);
      ASSERT_EQ(kept.rows.Slice(count++ * header.row_bytes, header.row_bytes).AsText(),
                shard.users.rows.Slice(id * header.row_bytes, header.row_bytes).AsText());
    }
    EXPECT_EQ(kept.ids.size(), count);
    EXPECT_EQ(count == user_count, user_count == 2000);
  }
}

TEST(IngestTest, WorkersReadTheShardsOfTheirOwnStripes) {
  // A checkpoint of 6 stripes, and a warm start of 3 that it is aligned with.
  IngestSpec spec = {.initial_shard_count = 6, .alignment_shard_count = 3};
  spec.previous_shards.first_index = 6;
  std::vector<std::vector<uint32_t>> shards;
  for (; spec.worker_index < 4; ++spec.worker_index)
    shards.push_back(shuffle::ListOwnShards(spec, {.size = 6, .segment_count = 3}));
  EXPECT_EQ(shards, decltype(shards)({{0, 1, 6}, {2, 3, 7}, {4, 5, 8}, {}}));
  // Two shards of a comparison, and its two blobs of pairs.
  EXPECT_THAT(shuffle::ListOwnShards({.previous_shards = {.count = 4}}, {2, 2}),
              testing::ElementsAre(0, 2));
}

TEST(IngestTest, FailsWithTheCause) {
  const Ratings ratings = GenerateRatings({2000, 200, 200}, 1);
  ExpectFailure(CreateSpec({}, {}, 3, ratings), ErrorCode::kInvalidInput, "no ratings");
  ExpectFailure(CreateSpec({{"1", "2", 1}}, {.validation_fraction = 0.999999}),
                ErrorCode::kInvalidInput, "validation_fraction");
  ExpectFailure(
      CreateSpec({{"a", "b", 3e38F}, {"a", "b", 3e38F}}, {.objective = Objective::kPlays}),
      ErrorCode::kInvalidInput, R"(user "a" and item "b")");
  ExpectFailure(CreateSpec(ratings, {.rank = 16}), ErrorCode::kInvalidArgument, "rank 128",
                {CreateShard(0, {})});
  IngestSpec spec = CreateSpec(ratings, {}, 3);
  spec.expected_fingerprint = "other";
  ExpectFailure(spec, ErrorCode::kInvalidInput, "changed");
  spec.expected_fingerprint = spec.source->ListSplits().fingerprint;
  EXPECT_EQ(SimulatedIngest(spec, 0).Run()[2].fingerprint, spec.expected_fingerprint);
}

// Skips one row in each split, and counts the splits that were read.
class SkippingSource : public MemoryInputSource {
 public:
  using MemoryInputSource::MemoryInputSource;

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    MemoryInputSource::ReadSplit(split, consume);
    ++read_count;
    return {.skipped_row_count = 1, .first_skip_reason = "a.csv, row 3: NaN"};
  }

  mutable size_t read_count = 0;
};

TEST(IngestTest, LimitsSkippedRowsOverAllWorkers) {
  IngestSpec spec = {.source = std::make_shared<SkippingSource>(GenerateRatings({4000, 99, 99}, 1)),
                     .max_skipped_rows = 4,
                     .worker_count = 4};
  EXPECT_EQ(RunIngest(spec).summary.skipped_row_count, 4);
  spec.max_skipped_rows = 3;
  ExpectFailure(spec, ErrorCode::kInvalidInput, "a.csv, row 3: NaN");
}

TEST(IngestTest, RefusesJobThatExceedsMemoryLimit) {
  const auto source = std::make_shared<SkippingSource>(GenerateRatings({50000, 9000, 9000}, 1));
  IngestSpec spec = {.options = {.rank = 1024}, .source = source, .max_skipped_rows = 50};
  spec.memory_limit_bytes = 100'000;
  ExpectFailure(spec, ErrorCode::kResourceExhausted, "MiB per worker");
  // Of 50 splits, those whose pairs fill the limit, and the sample of 16 for the message.
  EXPECT_LE(source->read_count, 20);
  spec.memory_limit_bytes = 10'000'000;  // Enough for the ratings, but not for the rows.
  ExpectFailure(spec, ErrorCode::kResourceExhausted, "MiB per worker");
  spec.memory_limit_bytes = 120'000'000;  // Half of it is for matrices of 1024 x 1024.
  EXPECT_EQ(RunIngest(spec).summary.input_row_count, 50000);
  spec.replicas_per_worker = 3;
  EXPECT_EQ(RunIngest(spec).summary.input_row_count, 50000);  // Two are only a reserve.
  spec.replica_count = 3;
  ExpectFailure(spec, ErrorCode::kResourceExhausted, "MiB per worker");
}

TEST(IngestTest, StopsReadingWhenCopiesOfIdsWouldExceedMemoryLimit) {
  for (const auto id : {&TestRating::user, &TestRating::item}) {
    Ratings ratings = GenerateRatings({50000, 9000, 9000}, 1);
    for (size_t row = 0; row < ratings.size(); ++row)
      ratings[row].*id = std::string(400, 'x') + std::to_string(row);
    const auto source = std::make_shared<SkippingSource>(std::move(ratings));
    IngestSpec spec = {.options = {.rank = 1}, .source = source, .max_skipped_rows = 50};
    spec.memory_limit_bytes = 30'000'000;  // One copy of the ids takes 20 MB.
    ExpectFailure(spec, ErrorCode::kResourceExhausted, "MiB per worker");
    // Of 50 splits, about half, and the sample of 16 for the message.
    EXPECT_LT(source->read_count, 50);
  }
}

TEST(IngestTest, MemoryRefusalNamesAnAmountThatSuffices) {
  for (const std::string& prefix : {std::string(), std::string(400, 'x')}) {
    Ratings ratings = GenerateRatings({50000, 9000, 9000}, 1);
    for (TestRating& rating : ratings) rating.item = prefix + rating.item;
    IngestSpec spec = {.options = {.rank = 256},
                       .source = std::make_shared<MemoryInputSource>(ratings, Ratings(), 5000),
                       .worker_count = 2,
                       .memory_limit_bytes = 100'000};
    SimulatedIngest cluster(spec, 0);
    ASSERT_THROW(cluster.Run(), Error);
    const std::string message = cluster.failure->what();
    const double required_bytes = std::stod(message.substr(message.find("about ") + 6)) * 0x1p20;
    spec.memory_limit_bytes = static_cast<uint64_t>(required_bytes);
    EXPECT_EQ(RunIngest(spec).summary.input_row_count, 50000);
    spec.memory_limit_bytes = static_cast<uint64_t>(0.8 * required_bytes);
    ExpectFailure(spec, ErrorCode::kResourceExhausted, "MiB per worker");
  }
}

// The rows take 16 MB, and each split has every pair once, as in a log in time order.
TEST(IngestTest, MemoryAndTrafficFollowDistinctPairs) {
  Ratings pairs;
  for (uint64_t pair = 0; pair < 10'000; ++pair) {
    pairs.push_back({CreateId(pair % 101, 2), CreateId(pair / 101, 2), 0.1F});
  }
  for (const Objective objective : {Objective::kRatings, Objective::kPlays}) {
    for (const uint32_t worker_count : {1U, 3U}) {
      std::vector<size_t> sent_bytes;
      for (const size_t repeat_count : {10U, 100U}) {
        Ratings ratings;
        for (size_t repeat = 0; repeat < repeat_count; ++repeat) {
          ratings.insert(ratings.end(), pairs.begin(), pairs.end());
        }
        IngestSpec spec = CreateSpec(std::move(ratings), {.objective = objective, .grid_size = 3},
                                     worker_count, {}, pairs.size());
        spec.memory_limit_bytes = worker_count == 1 ? 2'000'000 : 32'000'000;
        SimulatedIngest cluster(spec, 0);
        sent_bytes.push_back(0);
        cluster.on_send = [&](const Packet& packet) {
          for (const Buffer& bytes : packet.attachments) sent_bytes.back() += bytes.size();
        };
        const auto training = CollectPairs(DecodeDataset(cluster.Run()), &DecodedStripe::training);
        const double sum =
            double{0.1F} * (objective == Objective::kPlays ? static_cast<double>(repeat_count) : 1);
        EXPECT_EQ(training.size(), pairs.size());
        EXPECT_THAT(training,
                    testing::Each(testing::Pair(testing::_, GetDefinition(objective).ToStoredValue(
                                                                static_cast<float>(sum)))));
      }
      EXPECT_LE(sent_bytes[1], sent_bytes[0] * 3 / 2);
    }
  }
}

// A sum in double would depend on the grouping, which the limits and worker counts vary.
TEST(IngestTest, MergesValuesOfAnyMagnitudeExactly) {
  Ratings ratings;
  for (int repeat = 0; repeat < 40; ++repeat) {
    for (int pair = 0; pair < 300; ++pair) {
      for (const float value : {3e38F, -3e38F, 1e20F, -1e20F, 15.0F}) {
        ratings.push_back({std::to_string(pair % 17), std::to_string(pair / 17), value});
      }
    }
  }
  for (const uint32_t worker_count : {1U, 2U, 5U}) {
    std::ranges::shuffle(ratings, std::mt19937(worker_count));
    IngestSpec spec = CreateSpec(ratings, {.rank = 16}, worker_count);
    spec.memory_limit_bytes = 2'000'000;
    const auto training = CollectPairs(RunIngest(spec), &DecodedStripe::training);
    EXPECT_EQ(training.size(), 300);
    EXPECT_THAT(training, testing::Each(testing::Pair(testing::_, 3.0F)));
  }
}

TEST(IngestTest, StopsReadingWhileNetworkIsBlocked) {
  Ratings ratings(100'000, {"", std::string(kMaxIdBytes, 'x'), 1});
  for (size_t row = 0; row < ratings.size(); ++row) ratings[row].user = std::to_string(row);
  // Each of the two workers has 50 MB for the other.
  const auto source = std::make_shared<SkippingSource>(ratings, ratings);
  SimulatedIngest cluster({.source = source, .max_skipped_rows = 200, .worker_count = 2}, 0);
  cluster.links.blocked.emplace("1", "0");
  cluster.links.blocked.emplace("0", "1");
  cluster.simulator.RunFor(std::chrono::seconds(1));
  cluster.links.blocked.erase({"1", "0"});  // Lets worker 0 start, while it still cannot send.
  cluster.simulator.RunFor(std::chrono::seconds(10));
  EXPECT_GT(source->read_count, 0);
  EXPECT_LT(source->read_count, 80);
  cluster.links.blocked.clear();
  EXPECT_EQ(cluster.Run()[0].summary.rating_count, ratings.size());
}

// One split for each of two workers, of 200 batches. Each batch has 0.5 MB for the other worker.
class LargeSplitSource : public InputSource {
 public:
  static constexpr uint64_t kBatchCount = 200;
  static constexpr uint64_t kBatchRowCount = 1000;

  InputListing ListSplits() const override {
    return {.splits = {{false, 1, "0"}, {false, 1, "1"}}};
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    const std::string item(kMaxIdBytes, 'x');
    uint64_t user = std::stoull(split.descriptor) * kBatchCount * kBatchRowCount;
    for (uint64_t index = 0; index < kBatchCount; ++index) {
      RatingBatch batch = {.values = std::vector<float>(kBatchRowCount, 1)};
      for (uint64_t row = 0; row < kBatchRowCount; ++row) {
        batch.users.Append(IdView::FromUnsigned(user++));
        batch.items.Append(IdView::FromText(item));
      }
      consume(batch);
      ++batch_count;
    }
    return {};
  }

  mutable std::atomic<uint64_t> batch_count = 0;
};

TEST(IngestTest, StopsWithinLargeSplitWhileDeliveriesAreUnconfirmed) {
  AsioEventLoop loop;
  ThreadPool pool(3);
  const auto source = std::make_shared<LargeSplitSource>();
  std::vector<std::unique_ptr<Ingest>> workers;
  std::vector<std::function<void()>> confirmations;
  bool is_blocked = true;
  size_t finished_count = 0;
  for (uint32_t index = 0; index < 2; ++index) {
    IngestCallbacks callbacks;
    callbacks.send = [&, index](uint32_t peer, Packet packet, std::function<void()> on_delivered) {
      workers[peer]->Receive(index, std::move(packet));
      is_blocked ? confirmations.push_back(std::move(on_delivered))
                 : loop.Post(std::move(on_delivered));
    };
    callbacks.on_finished = [&](const IngestResult& result) {
      EXPECT_EQ(result.summary.rating_count, 400'000);
      if (++finished_count == 2) loop.Stop();
    };
    callbacks.on_failed = [&](const Error& error) {
      ADD_FAILURE() << error.what();
      loop.Stop();
    };
    workers.push_back(std::make_unique<Ingest>(IngestSpec{.options = {.grid_size = 2},
                                                          .source = source,
                                                          .worker_count = 2,
                                                          .worker_index = index},
                                               loop, pool, std::move(callbacks)));
  }
  loop.PostAfter(std::chrono::seconds(1), [&] {
    EXPECT_LT(source->batch_count, 2 * 80);  // 32 MiB and one bundle each.
    is_blocked = false;
    for (const auto& confirm : confirmations) confirm();
  });
  loop.Run();
  EXPECT_EQ(finished_count, 2);
}

TEST(IngestTest, RunsNoCallbackAfterDestruction) {
  const IngestSpec spec = CreateSpec(GenerateRatings({2000, 200, 200}, 1), {}, 3, {}, 100);
  for (int step = 0; step < 40; ++step) {
    SimulatedIngest cluster(spec, step);
    cluster.simulator.RunFor(std::chrono::milliseconds(step));
    for (const auto& worker : cluster.workers) worker->ingest.reset();
    cluster.on_send = [](Packet&) { ADD_FAILURE() << "a destroyed Ingest sent a packet"; };
    const size_t finished_count = cluster.finished_count;
    cluster.simulator.RunFor(std::chrono::seconds(1));
    EXPECT_EQ(cluster.finished_count, finished_count);
    EXPECT_FALSE(cluster.failure);
  }
}

// A truncated attachment of any round ends in kCorruption, from Receive or through on_failed.
TEST(IngestTest, RejectsTruncatedAttachments) {
  const IngestSpec spec =
      CreateSpec(GenerateRatings({500, 50, 50, 3}, 1),
                 {.objective = Objective::kPlays, .validation_fraction = 0.2}, 2);
  for (int target = 0;; ++target) {
    SimulatedIngest cluster(spec, 0, {CreateShard(0, {"0", "5", "10"})});
    int count = 0;
    cluster.on_send = [&](Packet& packet) {
      for (Buffer& bytes : packet.attachments) {
        if (bytes.size() > 8 && count++ == target) bytes = bytes.Slice(0, bytes.size() - 1);
      }
    };
    try {
      cluster.Run();
      EXPECT_GT(target, 30);
      if (count <= target) return;
      ADD_FAILURE() << "attachment " << target << " was accepted";
    } catch (const Error& error) {
      EXPECT_EQ(error.GetCode(), ErrorCode::kCorruption) << error.what();
    }
  }
}

}  // namespace
}  // namespace dsgd
