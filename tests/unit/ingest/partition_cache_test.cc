// Ingest gives the same segments with any snapshots as without a cache.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ingest/cache/cache_planner.h"
#include "ingest/cache/cell_pools.h"
#include "ingest/cache/snapshot.h"
#include "ingest/cache/snapshot_transfer.h"
#include "ingest/shuffle/sorted_id_table.h"
#include "ingest/shuffle/totals.h"
#include "support/memory_input_source.h"
#include "unit/ingest/decoded_dataset.h"
#include "unit/ingest/simulated_ingest.h"

namespace dsgd {
namespace {

using Snapshots = std::vector<std::vector<Buffer>>;

constexpr const char* kLog = "synthetic:users=150,days=20";

// Each split is a partition, with a row on each of 10, 600 or 1,000 days in turn.
class LongHistorySource final : public InputSource {
 public:
  explicit LongHistorySource(size_t partition_count) : partition_count_(partition_count) {}

  InputListing ListSplits() const override {
    InputListing listing;
    for (uint32_t index = 0; index < partition_count_; ++index) {
      listing.splits.push_back({.estimated_row_count = std::array{10U, 600U, 1000U}[index % 3],
                                .descriptor = std::to_string(index),
                                .partition = index});
      listing.partitions.push_back({.key = std::to_string(index)});
    }
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    RatingBatch batch;
    for (uint64_t day = 0; day < split.estimated_row_count; ++day) {
      batch.users.Append(IdView::FromUnsigned(std::stoul(split.descriptor) * 10 + day % 7));
      batch.items.Append(IdView::FromUnsigned(day % 50));
      batch.values.push_back(static_cast<float>(1 + day % 5));
      batch.times.push_back(static_cast<RowTime>(11'000 - day) * kMicrosecondsPerDay);
    }
    consume(batch);
    return {};
  }

 private:
  const size_t partition_count_;
};

class PartitionCacheTest : public testing::Test {
 protected:
  // The window has five days from 2027-01-`first_day`.
  static IngestSpec CreateSpec(int first_day, uint32_t worker_count, uint32_t grid_size = 12) {
    const InputOptions input = {.inputs = {kLog},
                                .time_column = "day",
                                .since = fmt::format("2027-01-{:02}", first_day),
                                .until = fmt::format("2027-01-{:02}", first_day + 5),
                                .validation_after = fmt::format("2027-01-{:02}", first_day + 4),
                                .half_life = fmt::format("{}h", 1 + 5 * first_day),
                                .user_groups = {std::string(kLog) + ",split=groups"}};
    return {.options = {.objective = Objective::kPlays, .grid_size = grid_size},
            .source = OpenInputSource(input, Objective::kPlays, {}),
            .worker_count = worker_count,
            .max_retained_bytes = UINT64_MAX,
            .cache = CacheSpec{UINT64_MAX, TimeWindow::FromOptions(input), ParseHalfLife(input)}};
  }

  static void ExpectUncachedResult(IngestSpec spec, const std::vector<IngestResult>& results) {
    spec.cache.reset();
    spec.worker_count = 1;
    const std::vector<IngestResult> uncached = SimulatedIngest(spec, 0).Run();
    const DecodedDataset expected = DecodeDataset(uncached);
    const DecodedDataset actual = DecodeDataset(results);
    EXPECT_EQ(actual.summary_json, expected.summary_json);
    EXPECT_TRUE(actual.stripes == expected.stripes);
    EXPECT_EQ(results[0].content_digest, uncached[0].content_digest);
  }

  // Returns the number of reused partitions.
  uint32_t FinishNight(const IngestSpec& spec, SimulatedIngest& ingest) {
    const std::vector<IngestResult> results = ingest.Run();
    ExpectUncachedResult(spec, results);
    snapshots.clear();
    for (const IngestResult& result : results) snapshots.push_back(result.snapshot);
    return results[0].reused_partition_count;
  }

  uint32_t RunNight(const IngestSpec& spec) {
    SimulatedIngest ingest(spec, 0);
    ingest.snapshots = snapshots;
    return FinishNight(spec, ingest);
  }

  Snapshots snapshots;
};

TEST_F(PartitionCacheTest, ServesOtherWindowsGridsAndWorkers) {
  EXPECT_EQ(RunNight(CreateSpec(1, 1)), 0);
  EXPECT_EQ(RunNight(CreateSpec(2, 3)), 4);
  EXPECT_EQ(RunNight(CreateSpec(4, 5, 7)), 3);
  std::ranges::reverse(snapshots);
  EXPECT_EQ(RunNight(CreateSpec(3, 9, 4)), 4);
  snapshots.resize(4);
  EXPECT_EQ(RunNight(CreateSpec(3, 4, 30)), 5);
}

TEST_F(PartitionCacheTest, ReadsForTheUsersOfMissingAndStaleSnapshots) {
  RunNight(CreateSpec(1, 3));
  const Snapshots stale = snapshots;
  RunNight(CreateSpec(3, 4));
  snapshots[1] = stale[1];
  snapshots[2] = stale[0];
  snapshots.push_back(stale[2]);
  EXPECT_EQ(RunNight(CreateSpec(4, 5)), 2);  // The stale ones have days 4 and 5 of those users.
  snapshots[0].clear();
  EXPECT_EQ(RunNight(CreateSpec(5, 5)), 0);
  EXPECT_EQ(RunNight(CreateSpec(6, 5)), 4);
}

TEST_F(PartitionCacheTest, NoFlippedBitOfACachedRowChangesTheResult) {
  std::vector<TestRating> rows;
  rows.reserve(12);
  for (int row = 0; row < 12; ++row) {
    rows.push_back(
        {fmt::format("u{}", row % 3), fmt::format("i{}", row % 5), 1.5F + static_cast<float>(row)});
  }
  const IngestSpec spec = {
      .options = {.objective = Objective::kPlays, .grid_size = 1, .validation_fraction = 0.2},
      .source = std::make_shared<MemoryInputSource>(rows, std::vector<TestRating>(), 6),
      .cache = CacheSpec{UINT64_MAX}};
  RunNight(spec);
  const std::vector<Buffer> intact = snapshots[0];
  int mismatch_count = 0;
  // The first three buffers have no rows or ids.
  for (size_t index = 3; index < intact.size(); ++index) {
    for (size_t offset = 0; offset < intact[index].size() - shuffle::kPaddingBytes; ++offset) {
      SCOPED_TRACE(fmt::format("buffer {}, offset {}", index, offset));
      std::string damaged(intact[index].AsText());
      damaged[offset] ^= 1;
      SimulatedIngest ingest(spec, 0);
      ingest.snapshots = {intact};
      ingest.snapshots[0][index] = Buffer::CopyFrom(damaged);
      ingest.simulator.RunUntil([&] { return ingest.failure || ingest.finished_count == 1; },
                                std::chrono::minutes(1));
      if (!ingest.failure) {
        FinishNight(spec, ingest);
        continue;
      }
      EXPECT_EQ(ingest.failure->GetCode(), ErrorCode::kCorruption) << ingest.failure->what();
      mismatch_count += std::string_view(ingest.failure->what()).ends_with("were read") ? 1 : 0;
    }
  }
  EXPECT_GE(mismatch_count, 4 * 12);  // The bytes of the values alone.
}

TEST_F(PartitionCacheTest, HoldsNothingOfExpiredDays) {
  for (int day = 1; day < 12; day += 2) RunNight(CreateSpec(day, 1));
  const auto count_items = [&] {
    size_t count = 0;
    const shuffle::ItemSet items = shuffle::Snapshot::Decode(snapshots[0]).DecodeUsedItems();
    for (const uint64_t word : items.GetWords()) count += std::popcount(word);
    return count;
  };
  const auto count_ids = [&] {
    size_t count = 0;
    for (const Buffer& chunk : shuffle::Snapshot::Decode(snapshots[0]).item_chunks)
      count += shuffle::DecodeIdChunk(chunk, UINT32_MAX, 0).size();
    return count;
  };
  const size_t item_count = count_items();
  const uint64_t block_bytes = shuffle::CountBytes(shuffle::Snapshot::Decode(snapshots[0]).blocks);
  // The ids of the items that one job finds expired are removed by the next one.
  RunNight(CreateSpec(11, 1));
  EXPECT_EQ(count_ids(), item_count);
  snapshots.clear();
  RunNight(CreateSpec(11, 1));
  EXPECT_EQ(count_items(), item_count);
  EXPECT_EQ(shuffle::CountBytes(shuffle::Snapshot::Decode(snapshots[0]).blocks), block_bytes);
}

TEST_F(PartitionCacheTest, DividesAUserWithManyRowsIntoBoundedRecords) {
  std::vector<TestRating> rows = {{"first", "1", 1}, {"second", "2", 1}};
  for (uint64_t row = 0; row < 100'000; ++row)
    rows.push_back(
        {"guest", std::to_string(MixBits(row) % 300), 0.1F * static_cast<float>(row % 9)});
  for (const Objective objective : {Objective::kPlays, Objective::kRatings}) {
    snapshots.clear();
    for (const size_t row_count : {70'000, 100'000}) {
      const std::vector<TestRating> first_rows(rows.data(), rows.data() + row_count);
      const uint32_t reused_count =
          RunNight({.options = {.objective = objective, .grid_size = 2, .validation_fraction = 0.1},
                    .source = std::make_shared<MemoryInputSource>(
                        first_rows, std::vector<TestRating>(), 10'000),
                    .cache = CacheSpec{UINT64_MAX}});
      EXPECT_EQ(reused_count, row_count == 70'000 ? 0 : 6);
    }
    const auto snapshot = shuffle::Snapshot::Decode(snapshots[0]);
    const shuffle::RowFormat format(snapshot.header);
    for (const Buffer& block : snapshot.blocks) {
      for (shuffle::BlockReader reader(block); reader.ReadRecord();) {
        shuffle::PairRows record;
        reader.DecodePairs(format, std::vector<uint16_t>(format.partitions.size(), 0), record);
        EXPECT_LT(record.GetRowCount(), 20'000);
      }
    }
  }
}

TEST_F(PartitionCacheTest, SurvivesReplacementsAtAnyTime) {
  constexpr uint32_t kWorkerCount = 6;
  RunNight(CreateSpec(1, kWorkerCount - 1));
  const Snapshots first_snapshots = snapshots;
  const IngestSpec spec = CreateSpec(2, kWorkerCount);
  SimulatedIngest clean(spec, 0);
  clean.snapshots = snapshots;
  const TimePoint start = clean.simulator.GetTime();
  clean.Run();
  const Duration clean_time = clean.simulator.GetTime() - start;
  int conflict_count = 0;
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedIngest ingest(spec, seed);
    ingest.snapshots = first_snapshots;
    Simulator& simulator = ingest.simulator;
    for (uint64_t count = 1 + seed % (seed < 60 ? 2 : 5); count > 0; --count) {
      simulator.RunFor(simulator.DrawDuration(clean_time / (seed % 3 == 0 ? 1 : 5)));
      const auto worker = static_cast<uint32_t>(simulator.DrawInteger(kWorkerCount));
      // The first 60 seeds lose every disk, and the others may also get one back.
      if (worker < first_snapshots.size()) {
        ingest.snapshots[worker] = seed < 60 || MixBits(seed + count) % 3 == 0
                                       ? std::vector<Buffer>()
                                       : first_snapshots[worker];
      }
      ASSERT_TRUE(ingest.Replace(worker));
    }
    // If worker 0 is lost before a copy of its plan has arrived, the job starts another attempt.
    simulator.RunUntil([&] { return ingest.failure || ingest.finished_count == kWorkerCount; },
                       std::chrono::minutes(10));
    if (seed >= 60 && ingest.failure && ingest.failure->GetCode() == ErrorCode::kConflict) {
      EXPECT_LE(++conflict_count, 2);
      continue;
    }
    FinishNight(spec, ingest);
    if (seed % 10 == 0) {
      EXPECT_EQ(RunNight(CreateSpec(3, kWorkerCount)), 4);
    }
  }
}

TEST_F(PartitionCacheTest, AWorkerOffersSeveralSnapshots) {
  RunNight(CreateSpec(1, 5));
  EXPECT_EQ(RunNight(CreateSpec(2, 3)), 4);
}

TEST_F(PartitionCacheTest, AReplacementReadsOldPartitionsOnlyIfItLacksTheSnapshot) {
  RunNight(CreateSpec(1, 3));
  const Snapshots first_snapshots = snapshots;
  const IngestSpec spec = CreateSpec(2, 3);
  for (const bool keeps_disk : {true, false}) {
    SimulatedIngest ingest(spec, 0);
    ingest.snapshots = first_snapshots;
    ingest.Run();
    if (!keeps_disk) ingest.snapshots[1].clear();
    ASSERT_TRUE(ingest.Replace(1));
    EXPECT_EQ(ingest.Run()[1].reused_partition_count, keeps_disk ? 4 : 0);
    FinishNight(spec, ingest);
  }
}

TEST_F(PartitionCacheTest, AReplacementMergesMoreRowsThanItMayRetain) {
  constexpr uint32_t kWorkerCount = 12;
  const auto create_spec = [&](int first_day) {
    const InputOptions input = {.inputs = {"synthetic:users=4000,items=50,days=30"},
                                .time_column = "day",
                                .until = fmt::format("2027-01-{:02}", first_day + 25)};
    return IngestSpec{.options = {.objective = Objective::kPlays, .grid_size = kWorkerCount},
                      .source = OpenInputSource(input, Objective::kPlays, {}),
                      .worker_count = kWorkerCount,
                      .max_retained_bytes = 600'000,
                      .cache = CacheSpec{UINT64_MAX, TimeWindow::FromOptions(input)}};
  };
  RunNight(create_spec(1));
  const Snapshots first_snapshots = snapshots;
  const IngestSpec spec = create_spec(2);
  size_t refusal_count = 0;
  for (int step = 0; step < 8; ++step) {
    SimulatedIngest ingest(spec, step);
    ingest.snapshots = first_snapshots;
    ingest.Run();
    ingest.snapshots[4].clear();
    uint64_t received_bytes = 0;
    ingest.links.on_deliver = [&](const Address&, const Address& receiver, Channel,
                                  Packet& packet) {
      if (receiver == "4") received_bytes += shuffle::CountBytes(packet.attachments);
    };
    ASSERT_TRUE(ingest.Replace(4));
    ingest.simulator.RunUntil([&] { return received_bytes > step * uint64_t{150'000}; },
                              std::chrono::minutes(1));
    if (ingest.Replace(7)) {
      FinishNight(spec, ingest);
    } else {
      ++refusal_count;
    }
  }
  // A further loss is refused only while the merged rows are incomplete.
  EXPECT_GT(refusal_count, 0);
  EXPECT_LT(refusal_count, 6);
}

TEST_F(PartitionCacheTest, NoWorkerReceivesAPairSamplePerWorkerAndPartition) {
  constexpr uint32_t kWorkerCount = 8;
  constexpr uint32_t kPartitionCount = 32;
  shuffle::Totals totals;
  for (uint32_t index = 0; index < kPartitionCount; ++index)
    (*totals.mutable_partitions())[index].add_pair_sample(uint64_t{index} << 32);
  std::vector<std::vector<Buffer>> bundles(kWorkerCount);
  shuffle::SendPairSamples(totals, kWorkerCount, [&](const std::vector<shuffle::Bundle>& sent) {
    for (const shuffle::Bundle& bundle : sent) bundles[bundle.destination].push_back(bundle.bytes);
  });
  for (const auto& [index, facts] : totals.partitions()) EXPECT_EQ(facts.pair_sample_size(), 0);
  for (std::vector<Buffer>& received : bundles) {
    EXPECT_EQ(shuffle::TakePairSamples(received).partitions_size(), kPartitionCount / kWorkerCount);
    EXPECT_THAT(received, testing::IsEmpty());
  }
}

TEST_F(PartitionCacheTest, PooledPartitionsSurviveReplacementsAndOlderSnapshots) {
  constexpr uint32_t kWorkerCount = 3;
  const auto create_spec = [&](size_t partition_count) {
    return IngestSpec{.options = {.grid_size = kWorkerCount},
                      .source = std::make_shared<LongHistorySource>(partition_count),
                      .worker_count = kWorkerCount,
                      .max_retained_bytes = UINT64_MAX,
                      .cache = CacheSpec{UINT64_MAX}};
  };
  RunNight(create_spec(40));
  const Snapshots older_snapshots = snapshots;
  EXPECT_EQ(RunNight(create_spec(60)), 40);
  const Snapshots first_snapshots = snapshots;
  const shuffle::SnapshotHeader header = shuffle::Snapshot::Decode(snapshots[0]).header;
  EXPECT_EQ(std::ranges::count_if(header.partitions(),
                                  [](auto& entry) { return shuffle::IsPooled(entry.facts()); }),
            40);
  for (uint32_t worker = 0; worker < kWorkerCount; ++worker) {
    snapshots = first_snapshots;
    snapshots[worker] = older_snapshots[worker];
    EXPECT_EQ(RunNight(create_spec(61)), 14);  // The older one has pooled fewer.
    const IngestSpec spec = create_spec(62);
    SimulatedIngest ingest(spec, worker);
    ingest.snapshots = snapshots;
    ingest.Run();
    ingest.snapshots[worker].clear();
    ASSERT_TRUE(ingest.Replace(worker));
    FinishNight(spec, ingest);
    EXPECT_EQ(RunNight(create_spec(63)), 62);
  }
}

TEST_F(PartitionCacheTest, ACopyIsServedThroughRelays) {
  constexpr uint32_t kWorkerCount = 90;
  RunNight(CreateSpec(1, kWorkerCount, kWorkerCount));
  const IngestSpec spec = CreateSpec(2, kWorkerCount, kWorkerCount);
  SimulatedIngest ingest(spec, 0);
  ingest.snapshots = ingest.snapshot_copies = snapshots;
  std::ranges::rotate(ingest.snapshot_copies, ingest.snapshot_copies.begin() + kWorkerCount / 2);
  ingest.simulator.RunUntil([&] { return ingest.load_count == kWorkerCount; },
                            std::chrono::minutes(1));
  ingest.snapshots[7].clear();
  ASSERT_TRUE(ingest.Replace(7));
  EXPECT_EQ(ingest.Run()[7].reused_partition_count, 4);
  FinishNight(spec, ingest);
}

TEST_F(PartitionCacheTest, ACopyIsLoadedOnlyInPlaceOfALostSnapshot) {
  constexpr uint32_t kWorkerCount = 4;
  RunNight(CreateSpec(1, kWorkerCount));
  const Snapshots first_snapshots = snapshots;
  Snapshots copies = snapshots;
  std::ranges::rotate(copies, copies.end() - 1);
  const IngestSpec spec = CreateSpec(2, kWorkerCount);
  SimulatedIngest clean(spec, 0);
  clean.snapshots = first_snapshots;
  clean.snapshot_copies = copies;
  const TimePoint start = clean.simulator.GetTime();
  EXPECT_EQ(FinishNight(spec, clean), 4);
  EXPECT_EQ(clean.load_count, kWorkerCount);
  const Duration clean_time = clean.simulator.GetTime() - start;
  for (uint64_t seed = 0; seed < 80; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedIngest ingest(spec, seed);
    ingest.snapshots = first_snapshots;
    ingest.snapshot_copies = copies;
    // Workers 1 and 3 have no snapshot in common. Worker 0 keeps the plan.
    for (uint32_t worker = 1; worker <= 1 + seed % 2 * 2; worker += 2) {
      ingest.simulator.RunFor(ingest.simulator.DrawDuration(clean_time / (seed % 3 == 0 ? 1 : 5)));
      ingest.snapshots[worker].clear();
      ingest.snapshot_copies[worker].clear();
      ASSERT_TRUE(ingest.Replace(worker));
    }
    EXPECT_EQ(ingest.Run()[1].reused_partition_count, 4);
    FinishNight(spec, ingest);
    if (seed % 10 == 0) {
      EXPECT_EQ(RunNight(CreateSpec(3, kWorkerCount)), 4);
    }
  }
}

// Three partitions of 1,000 rows, which take 12,000 bytes each while they are recorded.
class CachePlannerTest : public testing::Test {
 protected:
  void AddOffer(uint32_t worker, shuffle::HashRange users, std::string_view keys,
                uint64_t byte_count = 0) {
    shuffle::CacheOffer offer;
    offer.set_capacity_bytes(1);
    auto& snapshot = *offer.add_snapshots();
    *snapshot.mutable_users() = users.ToProto();
    snapshot.set_byte_count(byte_count);
    for (const char key : keys) snapshot.add_usable_keys(shuffle::HashPartitionKey({&key, 1}));
    planner.AddOffer(worker, offer);
  }

  shuffle::PlannedCache PlanCache(uint64_t memory_limit_bytes, uint32_t worker_count = 1) const {
    const std::vector<shuffle::ListedPartition> partitions = {
        {{.key = "c"}, 1000}, {{.key = "b"}, 1000}, {{.key = "a"}, 1000}};
    return planner.PlanCache(partitions, worker_count, memory_limit_bytes);
  }

  shuffle::CachePlanner planner;
};

TEST_F(CachePlannerTest, RecordsTheNewestPartitionsThatFitIntoMemory) {
  EXPECT_THAT(PlanCache(50'000).indices, testing::Each(std::nullopt));
  AddOffer(0, {}, "");
  EXPECT_THAT(PlanCache(50'000).indices, testing::ElementsAre(0, 1, std::nullopt));
  EXPECT_EQ(PlanCache(50'000).plan.miss_reason(),
            "1 partition is beyond the part of the memory limit for the cache; "
            "2 partitions are new, changed or not cached");
  AddOffer(0, {}, "c");
  EXPECT_THAT(PlanCache(50'000).indices, testing::ElementsAre(0, 1, 2));
}

TEST_F(CachePlannerTest, LoadsASnapshotThatHasStoppedGrowing) {
  AddOffer(0, {}, "cb", 26'000);
  EXPECT_THAT(PlanCache(50'000).indices, testing::ElementsAre(0, 1, std::nullopt));
  EXPECT_EQ(PlanCache(50'000).plan.sources_size(), 1);
  EXPECT_EQ(PlanCache(30'000).plan.sources_size(), 0);
}

TEST_F(CachePlannerTest, ChargesAPartitionOnlyToTheUsersWhoLackIt) {
  AddOffer(0, {0, UINT64_MAX / 2}, "cba", 15'000);
  const shuffle::PlannedCache planned = PlanCache(40'000, 2);
  EXPECT_THAT(planned.indices, testing::ElementsAre(0, 1, 2));
  EXPECT_EQ(planned.plan.miss_reason(), "3 partitions are cached for only some users");
}

TEST_F(CachePlannerTest, ThePlanGrowsWithTheWorkersPlusThePartitions) {
  constexpr uint32_t kCount = 1000;
  std::vector<shuffle::ListedPartition> partitions;
  shuffle::CacheOffer offer;
  auto& snapshot = *offer.add_snapshots();
  for (uint32_t index = 0; index < kCount; ++index) {
    partitions.push_back({{.key = std::to_string(index)}, 1});
    snapshot.add_usable_keys(shuffle::HashPartitionKey(std::to_string(index)));
  }
  for (uint32_t worker = 0; worker < kCount; ++worker) {
    *snapshot.mutable_users() = shuffle::HashRange::OfStripes(worker, 1, kCount).ToProto();
    planner.AddOffer(worker, offer);
  }
  const shuffle::CachePlan plan = planner.PlanCache(partitions, kCount, 1 << 30).plan;
  EXPECT_EQ(plan.miss_reason(), "");
  EXPECT_LT(plan.ByteSizeLong(), 50 * kCount);
}

}  // namespace
}  // namespace dsgd
