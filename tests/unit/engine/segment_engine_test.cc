#include "engine/segment_engine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "unit/engine/engine_ring.h"
#include "unit/engine/hashing_pass.h"
#include "unit/engine/random_matrix.h"

namespace dsgd {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Property;
using ::testing::Throws;

constexpr uint32_t kGridSize = 6;
const PassSpec kTrainingPass{.trained_epoch = 1, .rotates = true};

auto ThrowsCorruption() { return Throws<Error>(Property(&Error::GetCode, ErrorCode::kCorruption)); }

RandomMatrix CreateDenseMatrix() {
  for (uint64_t seed = 0;; ++seed) {
    RandomMatrix matrix(seed, kGridSize);
    if (matrix.GetRatings().size() >= 200) return matrix;
  }
}

class SegmentEngineTest : public ::testing::Test {
 protected:
  std::unique_ptr<SegmentEngine> CreateEngine(uint32_t segment, uint32_t segment_count,
                                              PassFactory create_pass = HashingPass::GetFactory()) {
    return std::make_unique<SegmentEngine>(
        TrainingOptions{.rank = 16}, matrix.BuildSegments(segment_count)[segment], executor,
        [this] { ++notification_count; }, EngineOptions{.create_pass = std::move(create_pass)});
  }

  EngineUpdate RunUntilBlocked(SegmentEngine& engine, const std::vector<uint32_t>& limits) {
    engine.SetSubEpochLimits(limits);
    executor.RunAllTasks();
    return engine.TakeUpdate();
  }

  std::vector<Buffer> TakeSnapshot(SegmentEngine& engine) {
    std::vector<Buffer> result;
    engine.TakeSnapshot(
        [&](std::vector<Buffer> snapshot, const EngineUpdate&) { result = std::move(snapshot); });
    executor.RunAllTasks();
    return result;
  }

  // Returns the first parcel from segment 0 to segment 1 of 2.
  Parcel CreateParcel() {
    const auto source = CreateEngine(0, 2);
    source->StartPass(kTrainingPass);
    return RunUntilBlocked(*source, {1, 1, 1}).parcels.at(0);
  }

  const RandomMatrix matrix = CreateDenseMatrix();
  ManualExecutor executor;
  int notification_count = 0;
};

TEST_F(SegmentEngineTest, BlockWaitsOnlyForItsLimitAndItsItemRows) {
  const auto engine = CreateEngine(0, 1);
  engine->StartPass(kTrainingPass);
  EXPECT_THAT(RunUntilBlocked(*engine, {0, 6, 6, 1, 6, 6}).finished_sub_epochs,
              ElementsAre(0, 1, 2, 1, 2, 3));
  const EngineUpdate update = RunUntilBlocked(*engine, {6, 6, 6, 6, 6, 6});
  ASSERT_TRUE(update.report);
  EXPECT_TRUE(update.parcels.empty());
  uint64_t rating_count = 0;
  for (const StripeSummary& stripe : update.report->stripes) rating_count += stripe.rating_count;
  EXPECT_EQ(rating_count, matrix.GetRatings().size());
}

TEST_F(SegmentEngineTest, DecreasedLimitStopsAQueuedBlock) {
  const auto engine = CreateEngine(0, 1);
  engine->StartPass(kTrainingPass);
  RunUntilBlocked(*engine, {1, 1, 1, 1, 1, 1});
  engine->SetSubEpochLimits({6, 6, 6, 6, 6, 6});
  EXPECT_THAT(RunUntilBlocked(*engine, {0, 0, 0, 0, 0, 0}).finished_sub_epochs, Each(1));
}

TEST_F(SegmentEngineTest, EnginesTakeTurnsOnOneThread) {
  constexpr uint32_t kLargeGridSize = 128;
  const auto data = RandomMatrix(0, kLargeGridSize).BuildSegments(1)[0];
  const EngineOptions options{.create_pass = HashingPass::GetFactory()};
  SegmentEngine first({}, data, executor, [] {}, options);
  SegmentEngine second({}, data, executor, [] {}, options);
  for (SegmentEngine* engine : {&first, &second}) {
    engine->StartPass(kTrainingPass);
    engine->SetSubEpochLimits(std::vector<uint32_t>(kLargeGridSize, kLargeGridSize));
  }
  executor.RunNextTask();
  executor.RunNextTask();
  for (SegmentEngine* engine : {&first, &second}) {
    const EngineUpdate update = engine->TakeUpdate();
    EXPECT_GT(update.finished_sub_epochs[0], 0);
    EXPECT_FALSE(update.report);
  }
}

TEST_F(SegmentEngineTest, NotifiesOnceUntilTheUpdateIsTaken) {
  const auto engine = CreateEngine(0, 1);
  engine->StartPass(kTrainingPass);
  RunUntilBlocked(*engine, {3, 3, 3, 3, 3, 3});
  EXPECT_EQ(notification_count, 1);
  RunUntilBlocked(*engine, {3, 3, 3, 3, 3, 3});
  EXPECT_EQ(notification_count, 1);
  RunUntilBlocked(*engine, {6, 6, 6, 6, 6, 6});
  EXPECT_EQ(notification_count, 2);
}

TEST_F(SegmentEngineTest, HoldsProgressBackOnlyWhileBlocksAreReady) {
  constexpr uint32_t kLargeGridSize = 128;
  SegmentEngine engine({}, RandomMatrix(0, kLargeGridSize).BuildSegments(1)[0], executor,
                       [this] { ++notification_count; },
                       {.blocks_per_update = kLargeGridSize * kLargeGridSize,
                        .create_pass = HashingPass::GetFactory()});
  engine.StartPass(kTrainingPass);
  engine.SetSubEpochLimits(std::vector<uint32_t>(kLargeGridSize, kLargeGridSize));
  executor.RunNextTask();
  EXPECT_FALSE(engine.HasUpdate());
  engine.SetSubEpochLimits(std::vector<uint32_t>(kLargeGridSize, 0));
  executor.RunAllTasks();
  EXPECT_EQ(notification_count, 1);
  EXPECT_GT(engine.TakeUpdate().finished_sub_epochs[0], 0);
  EXPECT_FALSE(engine.HasUpdate());
  RunUntilBlocked(engine, std::vector<uint32_t>(kLargeGridSize, 1));
  EXPECT_EQ(notification_count, 2);
}

TEST_F(SegmentEngineTest, NonRotatingPassIgnoresLimitsAndOtherSegments) {
  const auto engine = CreateEngine(1, 2);
  engine->StartPass({});
  const EngineUpdate update = RunUntilBlocked(*engine, {0, 0, 0});
  EXPECT_THAT(update.finished_sub_epochs, Each(kGridSize));
  ASSERT_TRUE(update.report);
  EXPECT_EQ(update.report->stripes[0].block_count, 0);
  EXPECT_THAT([&] { engine->AddParcel(CreateParcel()); }, ThrowsCorruption());
}

TEST_F(SegmentEngineTest, RejectsParcelsThatTheRoutesDoNotContain) {
  const Parcel valid = CreateParcel();
  const auto engine = CreateEngine(1, 2);
  engine->StartPass(kTrainingPass);
  for (const Parcel& parcel : std::vector<Parcel>{{1, 1, 0, valid.rows},
                                                  {2, 1, 0, valid.rows},
                                                  {0, 0, 0, valid.rows},
                                                  {0, 1, kGridSize, valid.rows},
                                                  {0, 1, 0, valid.rows.Slice(0, 1)},
                                                  {0, 1, 0, {}}}) {
    EXPECT_THAT([&] { engine->AddParcel(parcel); }, ThrowsCorruption());
  }
  EXPECT_THAT(RunUntilBlocked(*engine, {6, 6, 6}).finished_sub_epochs, ElementsAre(1, 2, 3));
  engine->AddParcel(valid);
  EXPECT_THAT(RunUntilBlocked(*engine, {6, 6, 6}).finished_sub_epochs, ElementsAre(2, 3, 4));
}

TEST_F(SegmentEngineTest, StopsAtAParcelThatCannotBeDecoded) {
  const TrainingOptions options{.rank = 16, .item_precision = ItemPrecision::kCompact};
  const auto segments = matrix.BuildSegments(2);
  const EngineOptions engine_options{.create_pass = HashingPass::GetFactory()};
  SegmentEngine source(options, segments[0], executor, [] {}, engine_options);
  SegmentEngine destination(options, segments[1], executor, [] {}, engine_options);
  source.StartPass(kTrainingPass);
  destination.StartPass(kTrainingPass);
  Parcel parcel = RunUntilBlocked(source, {1, 1, 1}).parcels.at(0);
  EXPECT_THAT([&] { destination.AddParcel({0, 1, 0, {}}); }, ThrowsCorruption());
  parcel.rows.mutable_data()[0] = std::byte{0xFF};
  destination.AddParcel(parcel);
  EXPECT_EQ(RunUntilBlocked(destination, {6, 6, 6}).error.value().GetCode(),
            ErrorCode::kCorruption);
}

// A replica may receive a whole pass of input that derives from a faster replica's output.
TEST_F(SegmentEngineTest, LateReplicaReportsTheSameDigestsUnlessItsInputDiffers) {
  const std::array engines = {CreateEngine(0, 2), CreateEngine(1, 2)};
  for (const auto& engine : engines) engine->StartPass(kTrainingPass);
  std::vector<Parcel> input;
  std::optional<PassReport> expected;
  for (size_t segment = 0; !expected; segment ^= 1) {
    const EngineUpdate update = RunUntilBlocked(*engines[segment], {6, 6, 6});
    for (const Parcel& parcel : update.parcels) engines[segment ^ 1]->AddParcel(parcel);
    if (segment == 0) std::ranges::copy(update.parcels, std::back_inserter(input));
    if (segment == 1) expected = update.report;
  }
  const auto count_matching_digests = [&] {
    const auto replica = CreateEngine(1, 2);
    replica->StartPass(kTrainingPass);
    for (const Parcel& parcel : input) replica->AddParcel(parcel);
    EXPECT_THAT(RunUntilBlocked(*replica, {6, 6, 0}).finished_sub_epochs, ElementsAre(4, 5, 0));
    const PassReport report = RunUntilBlocked(*replica, {6, 6, 6}).report.value();
    return std::ranges::count_if(std::array{0, 1, 2}, [&](int index) {
      return report.stripes[index].digest == expected->stripes[index].digest;
    });
  };
  EXPECT_EQ(count_matching_digests(), 3);
  input[0].rows.mutable_data()[20] ^= std::byte{1};  // A byte that affects no other row.
  EXPECT_EQ(count_matching_digests(), 2);
}

TEST_F(SegmentEngineTest, ReportsTheErrorOfAPassAndStillAnswersASnapshotRequest) {
  const auto engine = CreateEngine(0, 1, [](const auto&...) -> std::unique_ptr<Pass> {
    throw Error(ErrorCode::kResourceExhausted, "out of memory");
  });
  engine->StartPass(kTrainingPass);
  const EngineUpdate update = RunUntilBlocked(*engine, {6, 6, 6, 6, 6, 6});
  EXPECT_EQ(notification_count, 1);
  EXPECT_EQ(update.error.value().GetCode(), ErrorCode::kResourceExhausted);
  bool has_error = false;
  engine->TakeSnapshot([&](const auto&, const EngineUpdate& last) { has_error = !!last.error; });
  executor.RunAllTasks();
  EXPECT_TRUE(has_error);
}

TEST_F(SegmentEngineTest, QueuedTasksOfADestroyedEngineDoNothing) {
  auto engine = CreateEngine(0, 1);
  engine->StartPass({});
  engine.reset();
  executor.RunAllTasks();
  EXPECT_EQ(notification_count, 0);
}

TEST_F(SegmentEngineTest, SnapshotBeforeTheFirstPassGivesANewEngine) {
  const auto engine = CreateEngine(0, 1);
  engine->InstallSnapshot(TakeSnapshot(*CreateEngine(0, 1)));
  engine->StartPass(kTrainingPass);
  EXPECT_TRUE(RunUntilBlocked(*engine, {6, 6, 6, 6, 6, 6}).report);
}

TEST_F(SegmentEngineTest, SnapshotSharesRowsAndKeepsItsContentWhileTrainingContinues) {
  const auto engine = CreateEngine(0, 1);
  engine->StartPass(kTrainingPass);
  RunUntilBlocked(*engine, std::vector<uint32_t>(kGridSize, 1));
  const std::vector<Buffer> snapshot = TakeSnapshot(*engine);
  EXPECT_EQ(TakeSnapshot(*engine).back().data(), snapshot.back().data());
  const auto copy_content = [](const std::vector<Buffer>& buffers) {
    std::string content;
    for (const Buffer& buffer : std::span(buffers).subspan(1)) content += buffer.AsText();
    return content;
  };
  const std::string expected = copy_content(snapshot);
  const auto joiner = CreateEngine(0, 1);
  joiner->InstallSnapshot(snapshot);
  for (SegmentEngine* replica : {engine.get(), joiner.get()}) {
    ASSERT_TRUE(RunUntilBlocked(*replica, std::vector<uint32_t>(kGridSize, kGridSize)).report);
    EXPECT_NE(copy_content(TakeSnapshot(*replica)), expected);
    EXPECT_EQ(copy_content(snapshot), expected);
  }
}

TEST_F(SegmentEngineTest, RejectsMalformedSnapshots) {
  const auto engine = CreateEngine(0, 2);
  engine->StartPass(kTrainingPass);
  RunUntilBlocked(*engine, {1, 1, 1});
  const std::vector<Buffer> valid = TakeSnapshot(*engine);
  EXPECT_THAT([&] { CreateEngine(1, 2)->InstallSnapshot(valid); }, ThrowsCorruption());
  EXPECT_THAT([&] { CreateEngine(0, 2)->InstallSnapshot({}); }, ThrowsCorruption());
  for (size_t index = 0; index < valid.size(); ++index) {
    std::vector<Buffer> snapshot = valid;
    snapshot[index] = valid[index].empty() ? Buffer::CopyFrom("x")
                                           : valid[index].Slice(0, valid[index].size() - 1);
    EXPECT_THAT([&] { CreateEngine(0, 2)->InstallSnapshot(snapshot); }, ThrowsCorruption());
  }
}

TEST_F(SegmentEngineTest, SegmentDataSharesItsBuffersAndRejectsMalformedOnes) {
  const auto data = matrix.BuildSegments(2)[1];
  const std::vector<Buffer> valid = data->Encode();
  EXPECT_EQ(SegmentData::Decode(valid).stripes[2].training.entries.data(),
            data->stripes[2].training.entries.data());
  EXPECT_THAT([&] { SegmentData::Decode({valid.begin(), valid.end() - 1}); }, ThrowsCorruption());
  // The header, the routes, and the first stripe's item counts, block offsets, entries and value
  // coding.
  for (const size_t index : {0, 1, 2, 3, 4, 12, 13, 14, 15}) {
    std::vector<Buffer> buffers = valid;
    buffers[index] = valid[index].Slice(0, valid[index].size() - 1);
    EXPECT_THAT([&] { SegmentData::Decode(buffers); }, ThrowsCorruption()) << index;
  }
}

}  // namespace
}  // namespace dsgd
