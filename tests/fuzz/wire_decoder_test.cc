// The encodings that nodes exchange.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "engine/segment_engine.h"
#include "fuzz/mutation.h"
#include "ingest/shuffle/trained_pairs.h"
#include "model/epochs/users/item_table.h"
#include "model/held_out_users.h"
#include "model/kernel/random_block.h"
#include "model/rows/row_codec.h"
#include "model/rows/row_math.h"
#include "model/rows/row_rounding.h"
#include "model/schedule/schedule.h"
#include "model/shard.h"
#include "support/memory_input_source.h"
#include "support/random_blocks.h"
#include "unit/client/test_model.h"
#include "unit/ingest/simulated_ingest.h"

namespace dsgd {
namespace {

const TrainingOptions kOptions{
    .objective = Objective::kPlays, .rank = 4, .grid_size = 4, .validation_fraction = 0.2};

std::string CreateId(uint64_t number) {
  return fmt::format("{}{}", std::array{"", "-", "x"}[number % 3], number);
}

IngestSpec CreateIngestSpec() {
  std::vector<TestRating> ratings(200);
  for (uint64_t index = 0; index < ratings.size(); ++index) {
    ratings[index] = {CreateId(MixBits(index) % 30), CreateId(MixBits(~index) % 20), 1};
  }
  return {.options = kOptions,
          .source = std::make_shared<MemoryInputSource>(ratings, std::vector<TestRating>(), 50),
          .worker_count = 2};
}

std::shared_ptr<const SegmentData> CreateSegment() {
  return SimulatedIngest(CreateIngestSpec(), 0).Run()[0].segment;
}

void ExpectReadableIds(const IdColumn& ids) {
  for (size_t index = 0; index < ids.size(); ++index) {
    EXPECT_LE(ids[index].ToText().size(), kMaxIdBytes);
  }
}

TEST(WireDecoderTest, IdColumn) {
  IdColumn ids;
  for (uint64_t number = 0; number < 20; ++number) ids.Append(IdView::FromText(CreateId(number)));
  ids.Append(IdView::FromText(std::string(kMaxIdBytes, 'x')));
  const Buffer valid = ids.Encode();
  RunMutations(20000, [&](Mutator& mutator) {
    ExpectReadableIds(IdColumn::Decode(mutator.Mutate(valid.AsText())));
  });
}

TEST(WireDecoderTest, Shard) {
  const Buffer valid = TestModel(20, 1, 10).shards[0];
  RunMutations(20000, [&](Mutator& mutator) {
    const Shard shard = Shard::Decode(mutator.Mutate(valid.AsText()));
    for (const Side side : {Side::kUsers, Side::kItems}) {
      ExpectReadableIds(shard.GetTable(side).ids);
      std::vector<float> biases(shard.GetTable(side).ids.size());
      std::vector<float> features(biases.size() * shard.header.rank);
      shard.ReadFactors(side, 0, features, biases);
    }
  });
}

TEST(WireDecoderTest, ComparisonBlob) {
  IngestSpec spec = CreateIngestSpec();
  spec.keeps_trained_pairs = true;
  const auto segment = SimulatedIngest(spec, 0).Run()[0].segment;
  StripeData stripe = segment->stripes[0];
  stripe.held_out_users = Buffer::FromVector(std::vector<uint32_t>{0});
  const Buffer row = Buffer::CopyFrom(std::string(GetRowBytes(kOptions), 0));
  const Buffer valid =
      ComparisonBlob::Encode(segment->trained_pairs, {&stripe, 1}, {&row, 1}, kOptions.rank);
  EXPECT_EQ(ComparisonBlob::Decode(valid).trained_pairs.AsText(), segment->trained_pairs.AsText());
  RunMutations(5000, [&](Mutator& mutator) {
    const ComparisonBlob blob = ComparisonBlob::Decode(mutator.Mutate(valid.AsText()));
    shuffle::VisitTrainedPairs(blob.trained_pairs, [](uint64_t, const IdView& item, bool) {
      EXPECT_LE(item.ToText().size(), kMaxIdBytes);
    });
    ExpectReadableIds(Shard::Decode(blob.validated_users).users.ids);
  });
}

TEST(WireDecoderTest, EncodedRows) {
  const RowLayout layout(40);
  const std::vector<uint32_t> indices = {0, 1, 2, 3, 4, 5};
  Buffer rows = Buffer::Allocate(indices.size() * layout.row_bytes);
  for (const uint32_t index : indices) {
    std::byte* const row = rows.mutable_data() + index * layout.row_bytes;
    layout.GetState(row) = {.bias = index % 2 == 0 ? 0 : 0.5F};
    layout.GetState(row).SetInverseSqrtCount(0.1F);
    PackFactors(layout, Side::kItems,
                std::vector(layout.padded_rank, 0.03F * static_cast<float>(index)).data(), 1, row);
  }
  RoundItemRows(layout, 0.05F, rows.AsMutableSpan<std::byte>());
  std::memset(rows.mutable_data(), 0x7F, sizeof(int16_t));  // The first row is raw.
  Buffer valid = Buffer::Allocate(GetMaxEncodedBytes(layout, indices.size()));
  valid = valid.Slice(0, EncodeRows(layout, rows.data(), indices, valid.mutable_data()));
  RunMutations(20000, [&](Mutator& mutator) {
    const Buffer encoded = mutator.Mutate(valid.AsText());
    DecodeRows(layout, encoded.AsSpan<std::byte>(), indices, rows.mutable_data());
  });
}

TEST(WireDecoderTest, PackedItems) {
  const RowLayout layout(64);
  const SolverParameters parameters{
      .rank = layout.rank, .penalties = std::vector<float>(layout.rank, 1), .item_width_unit = 1};
  const Buffer valid =
      PackItems(parameters, CreateRandomRows(layout, 5, Side::kItems).AsSpan<std::byte>());
  RunMutations(20000, [&](Mutator& mutator) {
    const Buffer packed = mutator.Mutate(valid.AsText());
    const Buffer selected = SelectPackedItems(parameters, packed, std::array{0U, 3U, 4U});
    ItemTable table(8 * GetItemTableRowBytes(parameters));
    table.AddPackedItems(parameters, selected, 3);
    table.AddPackedItems(parameters, packed, 5);
  });
}

TEST(WireDecoderTest, BlockTable) {
  std::mt19937_64 random;
  const auto draw_star = [&] { return static_cast<float>(random() % 5); };
  const auto draw_float = [&] { return static_cast<float>(random() % 100000); };
  const std::vector<BlockTable> valid = {
      PackBlocks(GenerateBlocks({2, 3, 1000, 100000}, draw_star, random)),
      PackBlocks(GenerateBlocks({2, 300, 100, 100}, draw_float, random)),
      PackBlocks(GenerateBlocks({2, 2500, 100, 1000}, draw_float, random), {16}),
      PackBlocks(GenerateBlocks({2, 2500, 100, 1000}, draw_float, random))};
  RunMutations(20000, [&](Mutator& mutator) {
    const BlockTable& source = valid[mutator.DrawIndex(valid.size())];
    const auto buffers = mutator.Mutate({source.entries, source.offsets, source.value_coding});
    const BlockTable table{buffers[1], buffers[0], buffers[2]};
    table.ValidateLayout(2);
    for (const uint32_t column : {0, 1}) {
      EXPECT_GE(table.DecodeBlock(column).size(), table.GetRatingCount(column));
    }
  });
}

TEST(WireDecoderTest, SegmentData) {
  const std::vector<Buffer> valid = CreateSegment()->Encode();
  RunMutations(5000, [&](Mutator& mutator) {
    const SegmentData data = SegmentData::Decode(mutator.Mutate(valid));
    for (uint32_t column = 0; column < data.grid.size; ++column) {
      const auto hops = data.routes.GetNextHops(column);
      EXPECT_LE(hops.data() + hops.size(),
                std::to_address(data.routes.next_hops.AsSpan<uint8_t>().end()));
      for (const StripeData& stripe : data.stripes) {
        EXPECT_LE(stripe.training.DecodeBlock(column).size(),
                  size_t{2} * stripe.training.GetRatingCount(column));
        VisitRatings(stripe.validation.DecodeBlock(column), [](auto...) {});
      }
    }
  });
}

// Has the engine of segment 0 of 2 in its first training pass, where it waits for parcels.
class EngineDecoderTest : public testing::Test {
 protected:
  EngineDecoderTest() {
    spec_ = CreateFirstPass(kOptions, data_->summary, nullptr);
    while (!spec_.rotates) {
      const std::string statistics = RunPass().report.value().statistics;
      spec_ = CreateNextPass(kOptions, data_->summary, spec_, statistics);
    }
    RunPass();
  }

  EngineUpdate RunPass() {
    engine_.StartPass(spec_);
    engine_.SetSubEpochLimits({1, 2});
    simulator_.RunFor(std::chrono::seconds(1));
    return engine_.TakeUpdate();
  }

  Simulator simulator_{0};
  SimulatedProcess process_{simulator_};
  const std::shared_ptr<const SegmentData> data_ = CreateSegment();
  SegmentEngine engine_{kOptions, data_, process_, [] {}};
  PassSpec spec_;
};

TEST_F(EngineDecoderTest, PassSpec) {
  const Buffer valid = spec_.Encode();
  RunMutations(10000, [&](Mutator& mutator) {
    const PassSpec spec = PassSpec::Decode(mutator.Mutate(valid.AsText()));
    Pass::Create(kOptions, data_->summary, spec);
    DescribeProgress(kOptions, spec);
  });
}

TEST_F(EngineDecoderTest, RejectsARefitPassWithoutARefitSummary) {
  spec_.is_refit = true;
  EXPECT_THROW(Pass::Create(kOptions, data_->summary, spec_), Error);
}

TEST_F(EngineDecoderTest, Snapshot) {
  std::vector<Buffer> valid;
  engine_.TakeSnapshot(
      [&](std::vector<Buffer> snapshot, const auto&) { valid = std::move(snapshot); });
  simulator_.RunFor(std::chrono::seconds(1));
  RunMutations(5000, [&](Mutator& mutator) {
    SegmentEngine engine(kOptions, data_, process_, [] {});
    engine.InstallSnapshot(mutator.Mutate(valid));
    engine.SetSubEpochLimits({4, 4});
    simulator_.RunFor(std::chrono::seconds(1));
  });
}

// A run may also stall, if a mutation moves a message to another round.
void MutateIngestPackets(IngestSpec spec, size_t mutation_count,
                         const std::vector<std::vector<Buffer>>& snapshots = {}) {
  spec.memory_limit_bytes = uint64_t{1} << 30;
  const std::vector<Buffer> initial_shards = TestModel(kOptions.rank, 2, 10).shards;
  size_t packet_count = 0;
  SimulatedIngest clean(spec, 0, initial_shards);
  clean.snapshots = snapshots;
  clean.on_send = [&](Packet&) { ++packet_count; };
  clean.Run();
  RunMutations(mutation_count, [&](Mutator& mutator) {
    SimulatedIngest ingest(spec, 0, initial_shards);
    ingest.snapshots = snapshots;
    ingest.on_send = [&, countdown = mutator.DrawIndex(packet_count)](Packet& packet) mutable {
      if (countdown-- != 0) return;
      if (mutator.DrawIndex(8) == 0) {
        packet.header = mutator.Mutate(packet.header).AsText();
      } else {
        packet.attachments = mutator.Mutate(packet.attachments);
      }
    };
    ingest.simulator.RunFor(std::chrono::minutes(1));
    if (ingest.failure) throw *ingest.failure;
  });
}

// A window of a generated log. Each of two workers has the other's snapshot of the previous window.
struct CachedNight {
  CachedNight() {
    for (IngestResult& result : SimulatedIngest(CreateSpec("2027-01-01"), 0).Run())
      snapshots.insert(snapshots.begin(), std::move(result.snapshot));
  }

  static IngestSpec CreateSpec(const std::string& first_day) {
    const InputOptions input = {.inputs = {"synthetic:users=20,days=3,first_day=" + first_day},
                                .time_column = "day"};
    return {.options = kOptions,
            .source = OpenInputSource(input, Objective::kPlays, {}),
            .worker_count = 2,
            .memory_limit_bytes = uint64_t{1} << 30,
            .cache = CacheSpec{.capacity_bytes = 1}};
  }

  IngestSpec spec = CreateSpec("2027-01-02");
  std::vector<std::vector<Buffer>> snapshots;
};

TEST(WireDecoderTest, IngestPacketsWithCache) {
  const CachedNight night;
  MutateIngestPackets(night.spec, 1000, night.snapshots);
}

TEST(WireDecoderTest, Snapshot) {
  const CachedNight night;
  RunMutations(1000, [&](Mutator& mutator) {
    SimulatedIngest ingest(night.spec, 0);
    ingest.snapshots = {night.snapshots[0], mutator.Mutate(night.snapshots[1])};
    if (mutator.DrawIndex(2) == 0) std::swap(ingest.snapshots[0], ingest.snapshots[1]);
    ingest.Run();
  });
}

TEST(WireDecoderTest, IngestPackets) { MutateIngestPackets(CreateIngestSpec(), 9000); }

TEST(WireDecoderTest, IngestPacketsWithOfferedIdsAndRareItems) {
  std::vector<TestRating> ratings(100);
  for (uint64_t index = 0; index < ratings.size(); ++index) {
    ratings[index] = {CreateId(index % 9), fmt::format("{:x>100}", MixBits(index) % 40), 1};
  }
  IngestSpec spec = CreateIngestSpec();
  spec.source = std::make_shared<MemoryInputSource>(ratings, std::vector<TestRating>(), 50);
  spec.min_item_pairs = 2;
  MutateIngestPackets(spec, 4000);
}

}  // namespace
}  // namespace dsgd
