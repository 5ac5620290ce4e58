// The parts of the shuffle, at sizes and with inputs that a whole ingest cannot reach in a test.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/proto.h"
#include "engine/buffer_limits.h"
#include "ingest/grid_size.h"
#include "ingest/memory_estimate.h"
#include "ingest/shuffle/bit_stream.h"
#include "ingest/shuffle/collective.h"
#include "ingest/shuffle/exact_sum.h"
#include "ingest/shuffle/pair_store.h"
#include "ingest/shuffle/split_assignment.h"
#include "ingest/shuffle/stripe_builder.h"
#include "ingest/shuffle/totals.h"
#include "ingest/shuffle/value_statistics.h"
#include "support/memory_input_source.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::PacketHeader;

TEST(GridSizeTest, GrowsWithSquareRootOfRatingCount) {
  EXPECT_EQ(GetDefaultGridSize(1), 1);
  EXPECT_EQ(GetDefaultGridSize(1024), 16);
  EXPECT_EQ(GetDefaultGridSize(1'000'000), 16);
  EXPECT_EQ(GetDefaultGridSize(100'000'000), 64);
  EXPECT_EQ(GetDefaultGridSize(2'000'000'000), 416);
  EXPECT_EQ(GetDefaultGridSize(25'000'000'000), 2048);
  EXPECT_EQ(GetDefaultGridSize(UINT64_MAX), kMaxGridSize);
}

TEST(MemoryEstimateTest, CoversRatingsAndRowsOfLargeJob) {
  const MemoryEstimate estimate =
      EstimateWorkerMemory({25'000'000'000, 400'000'000, 60'000'000, 128, 2048, 64, 0, 3});
  const double replica_bytes = (25e9 * 4 + 460e6 * 272) / 64;
  EXPECT_GT(estimate.training_bytes, 3 * replica_bytes);
  EXPECT_LT(estimate.GetPeakBytes(), 1.45 * 3 * replica_bytes);
}

TEST(MemoryEstimateTest, PlayCountsOfLargeJobFitOn40MachinesOf32Gigabytes) {
  JobSize size{25'000'000'000, 403'000'000, 60'000'000, 128,
               2048,           40,          0,          GetReservedReplicaCount(3, 40)};
  size.has_core = true;
  size.rows.small_value_share = 0.94;
  constexpr uint64_t kLimitBytes = 28'600'000'000;
  EXPECT_LT(EstimateWorkerMemory(size).GetPeakBytes(), kLimitBytes);
  size.item_precision = ItemPrecision::kFull;
  EXPECT_GT(EstimateWorkerMemory(size).GetPeakBytes(), kLimitBytes);
}

TEST(MemoryEstimateTest, LargeJobFitsOn48MachinesOf32GigabytesWithoutCopiesOfItsRows) {
  const JobSize size{25'000'000'000, 400'000'000, 60'000'000, 128,
                     2048,           48,          0,          GetReservedReplicaCount(3, 48)};
  constexpr uint64_t kLimitBytes = 28'700'000'000;
  EXPECT_LT(EstimateWorkerMemory(size).GetPeakBytes(), kLimitBytes);
  EXPECT_FALSE(EstimateSpareMemory(size, kLimitBytes).can_copy_rows);
  EXPECT_TRUE(EstimateSpareMemory(size, 2 * kLimitBytes).can_copy_rows);
}

TEST(MemoryEstimateTest, LargeNightWithTextIdsRunsOn40MachinesOf32Gigabytes) {
  JobSize size = GetJobSize({.grid_size = 2048,
                             .training_count = 25'000'000'000,
                             .validation_count = 400'000'000,
                             .user_count = 400'000'000,
                             .item_count = 60'000'000,
                             .user_text_bytes = 36 * 400'000'000ULL,
                             .item_text_bytes = 22 * 60'000'000ULL},
                            {.objective = Objective::kPlays, .refit = true});
  size.worker_count = 40;
  size.thread_count = 8;
  size.replicas_per_worker = 3;
  size.previous_rank = size.rank;
  size.is_warm_start = size.compares_with_warm_start = size.moves_all_users = true;
  EXPECT_LT(EstimateWorkerMemory(size).GetPeakBytes(), 28'600'000'000);
}

TEST(MemoryEstimateTest, StepWindowShrinksForLargeColumnsButCoversTheStripes) {
  EXPECT_EQ(GetSubEpochWindow({2048, 64}, 100'000), 128);
  EXPECT_EQ(GetSubEpochWindow({2048, 64}, 2'000'000), 67);
  EXPECT_EQ(GetSubEpochWindow({2048, 64}, 1'000'000'000), 36);
}

TEST(MemoryEstimateTest, CoversInitialRowsOfWarmStart) {
  JobSize size{25'000'000'000, 400'000'000, 60'000'000, 128, 2048, 64, 0, 3};
  const uint64_t cold_bytes = EstimateWorkerMemory(size).training_bytes;
  size.is_warm_start = true;
  EXPECT_GT(EstimateWorkerMemory(size).training_bytes, cold_bytes + 3 * 460e6 * 272 / 64);
}

// The peaks of bench/worker_memory.py with the estimate as the limit
// (journal/measurements/memory.md).
TEST(MemoryEstimateTest, CoversMeasuredPeaksOfIngest) {
  JobSize size{30'000'000, 483'870, 71'942, 4, 64, 3};
  size.rows.rows_per_run = 1;
  for (const auto& [thread_count, has_weights, peak_bytes] :
       {std::tuple(2, false, 316e6), {8, false, 432e6}, {2, true, 515e6}}) {
    size.thread_count = thread_count;
    size.has_rating_weights = has_weights;
    EXPECT_GT(EstimateWorkerMemory(size).ingest_bytes, peak_bytes);
    EXPECT_LT(EstimateWorkerMemory(size).ingest_bytes, 1.25 * peak_bytes);
  }
}

// A warm, compared job of plays after two crashes, measured likewise.
TEST(MemoryEstimateTest, CoversTheMeasuredPeakOfASmallJobAtRank1024) {
  JobSize size = GetJobSize(
      {.grid_size = 96, .training_count = 71'608, .user_count = 4000, .item_count = 1000},
      {.objective = Objective::kPlays, .rank = 1024});
  size.worker_count = size.replicas_per_worker = 3;
  size.thread_count = 32;
  EXPECT_GT(EstimateWorkerMemory(size).training_bytes, uint64_t{241} << 20);
  EXPECT_LT(EstimateWorkerMemory(size).training_bytes, uint64_t{300} << 20);
}

TEST(MemoryEstimateTest, IsCloseToMeasuredPeaksOfAComparison) {
  for (const auto& [rank, thread_count, peak_bytes] :
       {std::tuple(16U, 2, 450e6), {128U, 8, 915e6}}) {
    JobSize size = GetJobSize({.grid_size = 64,
                               .training_count = 58'800'000,
                               .validation_count = 1'200'000,
                               .user_count = 967'713,
                               .item_count = 143'884},
                              {.objective = Objective::kPlays, .rank = rank});
    size.worker_count = 6;
    size.thread_count = thread_count;
    size.replicas_per_worker = 5;
    size.previous_rank = rank;
    size.is_warm_start = size.compares_with_warm_start = true;
    EXPECT_GT(EstimateWorkerMemory(size).training_bytes, peak_bytes) << rank;
    EXPECT_LT(EstimateWorkerMemory(size).training_bytes, 1.25 * peak_bytes) << rank;
    const uint64_t limit_bytes = EstimateWorkerMemory(size).training_bytes;
    size.replicas_per_worker = 1;
    EXPECT_EQ(CountFittingReplicas(size, limit_bytes), 5);
    EXPECT_EQ(CountFittingReplicas(size, limit_bytes - 1), 4);
  }
}

TEST(MemoryEstimateTest, CoversRefitTablesAndRatingWeights) {
  JobSize size{40'000'000, 400'000, 100'000, 8, 64, 1};
  const MemoryEstimate plain = EstimateWorkerMemory(size);
  size.refit_pair_count = 8'000'000;
  const MemoryEstimate refit = EstimateWorkerMemory(size);
  EXPECT_GE(refit.ingest_bytes, plain.ingest_bytes + 16 * size.refit_pair_count);
  EXPECT_GE(refit.training_bytes, plain.training_bytes + 3 * size.refit_pair_count);
  size.has_rating_weights = true;
  const MemoryEstimate weighted = EstimateWorkerMemory(size);
  EXPECT_GE(weighted.ingest_bytes, plain.ingest_bytes + 32 * size.rating_count);
  EXPECT_GE(weighted.training_bytes, plain.training_bytes + 3 * size.rating_count);
}

TEST(TotalsTest, CountsExceed32Bits) {
  constexpr uint64_t kStripeRatingCount = 12'207'031;
  DatasetSummary summary{.grid_size = 2048, .user_count = 400'000'000};
  Totals sum;
  for (uint32_t index = 0; index < summary.grid_size; ++index) {
    Totals totals;
    totals.set_input_row_count(kStripeRatingCount);
    totals.set_training_count(kStripeRatingCount);
    proto::ingest::StripeStatistics& stripe = *totals.add_stripes();
    stripe.set_stripe(index);
    stripe.set_training_count(kStripeRatingCount);
    stripe.set_validation_count(kStripeRatingCount);
    // All values are 1.5 or -1.5, whose mantissa is 2^22.
    proto::ingest::ValueBin& bin = *totals.add_value_bins();
    bin.set_count(kStripeRatingCount);
    bin.set_sum(kStripeRatingCount << 22);
    bin.set_squared_sum_low(kStripeRatingCount << 44);
    bin.set_squared_sum_high(kStripeRatingCount >> 20);
    bin.set_min_bits(std::bit_cast<uint32_t>(index % 2 == 0 ? 1.5F : -1.5F));
    bin.set_max_bits(bin.min_bits());
    MergeTotals(totals, sum);
  }
  summary.training_count = sum.training_count();
  SummarizeStripes(sum, summary);
  SummarizeValues(sum.value_bins(), FindValueClusters(sum.value_bins()).main, Objective::kRatings,
                  summary);
  EXPECT_EQ(sum.input_row_count(), 24'999'999'488);
  EXPECT_EQ(summary.validation_count, 24'999'999'488);
  EXPECT_NEAR(summary.value_mean, 0, 1e-9);
  EXPECT_NEAR(summary.value_stddev, 1.5, 1e-9);
}

TEST(StripeLimitTest, RefusesIndicesThatDoNotFit) {
  EXPECT_NO_THROW(CheckStripeUserCount((1 << 24) - 1));
  EXPECT_THAT([] { CheckStripeUserCount(1 << 24); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("increase grid_size")));
  EXPECT_THROW(CheckStripeRatingCount(uint64_t{1} << 32), Error);
}

TEST(IdTableTest, SeparatesIdsWithEqualHashes) {
  IdTable table;
  const std::vector<IdView> ids = {IdView::FromText("a"), IdView::FromText("b"),
                                   IdView::FromSigned(-1), IdView::FromUnsigned(UINT64_MAX)};
  for (int repeat = 0; repeat < 2; ++repeat) {
    for (uint32_t index = 0; index < ids.size(); ++index)
      EXPECT_EQ(table.Insert(ids[index], 7), index);
  }
  EXPECT_FALSE(table.Find(IdView::FromText("c"), 7));
}

TEST(IdTableTest, SortsCollidingIdsById) {
  const IdView negative = IdView::FromSigned(-1);
  const uint64_t key = MixBits(1);
  const IdView colliding = IdView::FromUnsigned(negative.bits ^ ~key * 3 ^ key);
  ASSERT_EQ(negative.ComputeHash(key), colliding.ComputeHash(key));
  IdColumn ids;
  ids.Append(negative);
  ids.Append(colliding);
  EXPECT_THAT(SortIds(ids, key), testing::ElementsAre(1, 0));
}

TEST(ExactSumTest, DoesNotDependOnOrderOrGrouping) {
  std::mt19937 random(1);
  for (const uint32_t exponent_count : {3U, 40U, 255U}) {
    std::vector<float> values(200);
    for (float& value : values) {
      const auto exponent = static_cast<uint32_t>(254 - random() % exponent_count);
      value = std::bit_cast<float>(static_cast<uint32_t>(random() & 0x807fffff) | exponent << 23);
    }
    ExactSum expected;
    for (const float value : values) expected.Add(value);
    const long double approximate = std::accumulate(values.begin(), values.end(), 0.0L);
    EXPECT_NEAR(static_cast<double>(approximate / expected.GetValue()), 1, 1e-12);
    for (int attempt = 0; attempt < 20; ++attempt) {
      std::ranges::shuffle(values, random);
      std::array<ExactSum, 5> groups;
      for (const float value : values) groups[random() % groups.size()].Add(value);
      ExactSum sum;
      for (ExactSum& group : groups) {
        while (group.GetValue() != 0) sum.Add(group.ExtractLeadingPart());
      }
      ASSERT_EQ(sum.GetValue(), expected.GetValue());
    }
    expected.Add(-0x1p-149F);
    for (const float value : values) expected.Add(-value);
    EXPECT_EQ(expected.GetValue(), -0x1p-149);
  }
}

// Returns the size of the run's record.
size_t ExpectRoundTrip(const std::vector<uint64_t>& items, const std::vector<float>& values) {
  RowBatch written;
  for (size_t row = 0; row < values.size(); ++row) {
    written.AppendRow(IdView::FromUnsigned(items[row % items.size()]), 0, values[row]);
  }
  RowBatch read;
  size_t byte_count = 0;
  const Outbox outbox = [&](std::vector<Bundle> bundles) {
    const Buffer piece = UnpackBundles({bundles[0].bytes}, 0, 1)[0][0];
    byte_count = piece.size();
    RecordReader reader(1, {}, [&](const RowBatch& batch) { read = batch; });
    reader.ReadPiece(piece.AsText());
    reader.Flush();
  };
  RecordWriter writer({1, 1}, outbox);
  writer.AppendRun({HashedId::Create(IdView::FromSigned(-3), 0, kValidationSeries | kWeightSum), 0,
                    static_cast<uint16_t>(written.rows.size()), 0},
                   written.rows);
  writer.Flush();
  EXPECT_EQ(read.runs.at(0).user.payload, kValidationSeries | kWeightSum);
  const auto get_content = [](const HashedId& row) { return std::pair(row.word, row.payload); };
  EXPECT_TRUE(std::ranges::is_permutation(read.rows, written.rows, {}, get_content, get_content));
  return byte_count;
}

TEST(RecordTest, KeepsTheBitsOfEveryIdAndValue) {
  const std::vector<std::vector<uint64_t>> item_lists = {
      {7}, {0, 0, 0, 0, kPackedIdLimit - 1}, {9, kPackedIdLimit, 3, UINT64_MAX}, {70000, 1, 500}};
  for (const std::vector<uint64_t>& items : item_lists) {
    ExpectRoundTrip(items, {0.0F, -0.0F, 0.5F, 14.5F, 15.0F, 3.47F, -0.5F, 327.67F, 327.68F,
                            -327.68F, -327.69F, 0.001F, 1e-45F, 3e38F, -3e38F, 10000.0F});
    for (const float value : {1.0F, 0.5F, 3.47F, -0.0F, -1.0F, 8388607.0F, 8388608.0F, 3e38F}) {
      ExpectRoundTrip(items, {1, 1, value, 1, 1});
    }
  }
}

TEST(RecordTest, PacksTheRunsOfSmallIntegers) {
  std::mt19937 random(1);
  std::vector<uint64_t> items(kMaxRunLength);
  std::vector<float> stars(kMaxRunLength);
  std::ranges::generate(items, [&] { return random() % 1'000'000; });
  std::ranges::generate(stars, [&] { return static_cast<float>(1 + random() % 5); });
  EXPECT_LT(ExpectRoundTrip(items, stars), 2.3 * kMaxRunLength);
}

using TextRow = std::tuple<std::string, std::string, RowTime>;

// Sends each row as a run to one of three workers, and returns the bytes per row.
double ExpectRoundTrip(std::vector<TextRow> rows) {
  const Grid grid = {7, 3};
  std::vector<TextRow> read_rows;
  size_t byte_count = 0;
  const Outbox outbox = [&](const std::vector<Bundle>& bundles) {
    for (const auto& [worker, bytes] : bundles) {
      byte_count += bytes.size();
      RecordReader reader(grid.size, {1, 2}, [&](const RowBatch& batch) {
        for (const RowRun& run : batch.runs) {
          EXPECT_EQ(grid.GetSegment(run.stripe), worker);
          read_rows.emplace_back(run.user.GetId().ToText(), batch.GetRows(run)[0].GetId().ToText(),
                                 batch.GetTimes(run)[0]);
        }
      });
      reader.ReadPiece(UnpackBundles({bytes}, grid.GetFirstStripe(worker), 1)[0][0].AsText());
      reader.Flush();
    }
  };
  RecordWriter writer(grid, outbox);
  for (const auto& [user, item, time] : rows) {
    const uint64_t hash = IdView::FromText(user).ComputeHash(1);
    const HashedId row = HashedId::Create(IdView::FromText(item), 0, std::bit_cast<uint32_t>(1.F));
    writer.AppendRun(
        {HashedId::Create(IdView::FromText(user), hash, kRecordedRows | kRecordedTimes), 0, 1,
         static_cast<uint16_t>(ReduceToRange(hash, grid.size))},
        {&row, 1}, {&time, 1});
  }
  writer.Flush();
  std::ranges::sort(rows);
  std::ranges::sort(read_rows);
  EXPECT_TRUE(read_rows == rows);
  return static_cast<double>(byte_count) / static_cast<double>(rows.size());
}

// Replaces each '*' of `pattern` by a character of `alphabet`.
std::string DrawText(std::string pattern, std::string_view alphabet, std::mt19937_64& random) {
  for (char& character : pattern) {
    if (character == '*') character = alphabet[random() % alphabet.size()];
  }
  return pattern;
}

TEST(RecordTest, SendsARepeatedTextRowInOneByte) {
  std::mt19937_64 random(1);
  std::vector<std::string> items = {"7", "-7", "abc", "an item of another length"};
  while (items.size() < 30)
    items.push_back(DrawText("t***************", "0123456789abcdef", random));
  const auto measure_run = [&](size_t row_count, const auto& draw_row) {
    RowBatch written;
    for (size_t row = 0; row < row_count; ++row) {
      const auto [item, value] = draw_row(row);
      written.AppendRow(IdView::FromText(items[item]), 0, value);
    }
    size_t byte_count = 0;
    const Outbox outbox = [&](std::vector<Bundle> bundles) {
      const Buffer piece = UnpackBundles({bundles[0].bytes}, 0, 1)[0][0];
      byte_count = piece.size();
      RecordReader reader(1, {}, [&](const RowBatch& batch) {
        const auto get_row = [](const HashedId& row) {
          return std::pair(row.GetId(), row.payload);
        };
        EXPECT_TRUE(std::ranges::equal(batch.rows, written.rows, {}, get_row, get_row));
      });
      reader.ReadPiece(piece.AsText());
      reader.Flush();
    };
    RecordWriter writer({1, 1}, outbox);
    writer.AppendRun({HashedId::Create({}, 0), 0, static_cast<uint16_t>(row_count), 0},
                     written.rows);
    writer.Flush();
    return byte_count;
  };
  for (int count = 0; count < 20; ++count) {
    measure_run(kMaxRunLength, [&](size_t) {
      return std::pair(random() % items.size(), std::array{1.F, 1.F, 2.F, 0.001F}[random() % 4]);
    });
  }
  const auto cycle_items = [](size_t row) { return std::pair(4 + row % 5, 1.F); };
  EXPECT_EQ(measure_run(200, cycle_items), measure_run(100, cycle_items) + 100);
}

TEST(RecordTest, PacksUuidsPrefixedIdsAndSeconds) {
  constexpr std::string_view kDigits =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  std::mt19937_64 random(1);
  std::vector<TextRow> rows = {{"a user of another length", "an item of another length", 0}};
  for (RowTime second = 1'800'000'000; rows.size() < 100'000;
       second += static_cast<RowTime>(random() % 2)) {
    rows.emplace_back(
        DrawText("********-****-4***-****-************", kDigits.substr(0, 16), random),
        DrawText("track:" + std::string(22, '*'), kDigits, random), second * 1'000'000);
  }
  EXPECT_LT(ExpectRoundTrip(rows), 16 + 17 + 4.5);
}

TEST(RecordTest, KeepsTextOfAnyLengthAndAlphabetAndAnyTime) {
  std::string all_bytes(256, 0);
  std::iota(all_bytes.begin(), all_bytes.end(), 0);
  std::mt19937_64 random(1);
  for (size_t length = 1; length < 70; ++length) {
    std::vector<TextRow> rows;
    while (rows.size() < 700) {
      const size_t first = rows.size() < 300 ? '0' : random() % 2 * 32;
      const std::string_view alphabet =
          std::string_view(all_bytes).substr(first, 2 + random() % (rows.size() / 3 + 1));
      const size_t item_length = rows.size() % 400 < 30 ? random() % 80 + 1 : length;
      rows.emplace_back(DrawText(std::string(length, '*'), alphabet, random),
                        DrawText(std::string(item_length, '*'), alphabet, random),
                        static_cast<RowTime>(random()) >> random() % 64);
    }
    ExpectRoundTrip(rows);
  }
}

TEST(SplitDispatcherTest, GivesMostSplitsToTheWorkersThatAsk) {
  const auto source = std::make_shared<MemoryInputSource>(
      std::vector<TestRating>(40, {"user", "item", 1}), std::vector<TestRating>(), 1);
  SplitDispatcher dispatcher({.source = source, .worker_count = 2}, /*thread_count=*/1);
  std::array<SplitRequest, 2> requests;
  size_t finished_count = 0;
  const auto dispatch = [&](uint32_t generation, uint32_t requester) {
    requests[requester].set_worker(requester);
    requests[requester].set_thread_count(1);
    for (const auto& [worker, encoded] : dispatcher.DispatchSplits(
             std::vector<uint32_t>(generation, 1), {&requests[requester], 1})) {
      const auto reply = ParseProto<Assignment>(encoded.AsText());
      for (const auto& split : reply.splits()) requests[worker].add_held_splits(split.index());
      finished_count += reply.is_last() ? 1 : 0;
    }
  };
  while (finished_count < 2) dispatch(0, 1);
  EXPECT_EQ(requests[0].held_splits_size(), 2);
  EXPECT_EQ(requests[1].held_splits_size(), 38);

  requests[1].clear_held_splits();
  dispatch(1, 1);
  EXPECT_EQ(requests[1].held_splits_size(), 0);  // Worker 0 has not reported yet.
  while (finished_count < 4) dispatch(1, 0);
  requests[0].MergeFrom(requests[1]);
  std::vector<uint32_t> expected(40);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_THAT(requests[0].held_splits(), testing::UnorderedElementsAreArray(expected));
}

TEST(ItemListTest, SumsCountsBeyond32Bits) {
  ByteWriter list;
  ItemListWriter writer;
  constexpr uint64_t kUnit = ListedCounts::kTrainingUnit;
  writer.AppendItem(IdView::FromUnsigned(5), {3'000'000'000 * kUnit + ListedCounts::kOldFlag});
  writer.AppendItem(IdView::FromText("hit"), {25'000'000'000 * kUnit});
  writer.AppendItem(IdView::FromUnsigned(kPackedIdLimit - 1), {32768 * kUnit - 1});
  writer.AppendItem(IdView::FromUnsigned(0), {ListedCounts::kValidationFlag});
  writer.WriteList(list);
  EXPECT_THAT(MergeItemLists({{0, list.GetBytes()}, {1, list.GetBytes()}}, {}, 1).items.counts,
              testing::UnorderedElementsAre(6'000'000'000, 50'000'000'000, 65534, 0));
}

TEST(PartitionTest, BalancesZipfCountsBeyond32Bits) {
  constexpr uint32_t kGridSize = 256;
  constexpr uint64_t kItemCount = 200'000;
  const uint64_t key = GetHashKey(0, Side::kItems);
  const auto get_count = [](uint64_t item) { return 20'000'000'000 / (item + 1); };
  uint64_t training_count = 0;
  for (uint64_t item = 0; item < kItemCount; ++item) training_count += get_count(item);
  RowWeights weights;
  for (uint64_t first = 0; first < 2; ++first) {
    RowWeigher weigher(Side::kItems, kGridSize, training_count);
    for (uint64_t item = first; item < kItemCount; item += 2) {
      const IdView id = IdView::FromUnsigned(item);
      weigher.AddRow(id, id.ComputeHash(key), get_count(item));
    }
    MergeRowWeights(weigher.Finish(), weights);
  }
  EXPECT_EQ(weights.max_rating_count(), get_count(0));
  const Partition partition(weights, kGridSize, key, Partitioning::kBalanced);
  std::vector<std::vector<uint64_t>> columns(kGridSize);
  for (uint64_t item = 0; item < kItemCount; ++item) {
    const IdView id = IdView::FromUnsigned(item);
    columns[partition.GetPart(id, id.ComputeHash(key))].push_back(get_count(item));
  }
  for (const std::vector<uint64_t>& counts : columns) {
    if (counts.size() == 1) continue;
    EXPECT_LE(std::reduce(counts.begin(), counts.end()), training_count / kGridSize);
  }
}

TEST(CollectiveTest, CombinesSmallBundles) {
  Collective collective(2, 0, 4, 80);
  collective.TakeTransmissions();
  size_t packet_count = 0;
  for (int bundle = 0; bundle < 100; ++bundle) {
    collective.SendBundle(1, {1, Buffer::Allocate(8 << 10)});
    packet_count += collective.TakeTransmissions().size();
  }
  EXPECT_EQ(packet_count, 4);
  collective.EndBundles(1);
  EXPECT_EQ(collective.TakeTransmissions().at(0).byte_count, 4 * (8 << 10));
}

TEST(CollectiveTest, SendsABacklogInPacketsOfOneWindow) {
  Collective collective(2, 0, 4, 80);
  collective.TakeTransmissions();
  const Buffer bundle = Buffer::Allocate(1 << 20);
  for (int count = 0; count < 20; ++count) collective.SendBundle(1, {1, bundle});
  for (const uint64_t byte_count : {8 << 20, 8 << 20, 4 << 20}) {
    EXPECT_EQ(collective.TakeTransmissions().at(0).byte_count, byte_count);
    EXPECT_TRUE(collective.TakeTransmissions().empty());
    collective.MarkDelivered(1, byte_count, 0);
  }
  EXPECT_EQ(collective.GetUndeliveredByteCount(), 0);
}

TEST(CollectiveTest, RejectsMalformedPackets) {
  const auto receive = [](uint32_t sender, PacketHeader::Kind kind, uint32_t round,
                          uint32_t destination, size_t attachment_count) {
    PacketHeader header;
    auto& entry = *header.add_entries();
    entry.set_kind(kind);
    entry.set_round(round);
    entry.set_destination(destination);
    Collective(3, 1, 4, 80)
        .Receive(sender, {header.SerializeAsString(),
                          std::vector(attachment_count, Buffer::CopyFrom(std::string(64, '\0')))});
  };
  EXPECT_NO_THROW(receive(0, PacketHeader::BUNDLE, 3, 1, 1));
  EXPECT_THROW(receive(3, PacketHeader::BUNDLE, 3, 1, 1), Error);
  EXPECT_THROW(receive(0, PacketHeader::BUNDLE, 4, 1, 1), Error);
  EXPECT_THROW(receive(0, PacketHeader::BUNDLE, 3, 2, 1), Error);
  EXPECT_THROW(receive(0, PacketHeader::BUNDLE, 3, 1, 2), Error);
  EXPECT_THROW(receive(0, PacketHeader::KIND_UNSPECIFIED, 3, 1, 1), Error);
  EXPECT_THROW(receive(2, PacketHeader::GLOBAL_TOTALS, 3, 1, 1), Error);
  EXPECT_THROW(Collective(3, 1, 4, 80).Receive(0, {"\xff\xff"}), Error);
}

// Random bytes are decoded as some ratings or rejected; a sanitizer build checks the reads.
TEST(RatingGroupTest, SurvivesRandomRecords) {
  std::mt19937 random(1);
  int rejected_count = 0;
  for (int attempt = 0; attempt < 3000; ++attempt) {
    std::string bytes(1 + random() % 60, '\0');
    std::ranges::generate(bytes, std::ref(random));
    SharedIdTable item_table;
    PairStore store(0, 1, {}, item_table);
    try {
      SendPieces({{0, 0, bytes}},
                 [&](std::vector<Bundle> sent) { store.AddBundles({sent[0].bytes}, 1); });
      store.Seal();
      const RatingGroup group = store.TakeGroup(0);
      EXPECT_LE(group.training.GetRatingCount() + group.validation.GetRatingCount(),
                bytes.size() * 8);
    } catch (const Error&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

}  // namespace
}  // namespace dsgd::shuffle
