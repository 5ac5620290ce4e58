// Row offsets and counts beyond 32 bits.
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/thread_pool.h"
#include "model/blocks/block_packer.h"
#include "model/epochs/item_epoch.h"
#include "model/epochs/items/user_planes.h"
#include "model/epochs/users/item_table.h"
#include "model/epochs/users/play_queue.h"
#include "model/epochs/users/user_rows.h"
#include "model/kernel/kernel.h"
#include "model/kernel/solver.h"
#include "model/pass.h"
#include "model/rows/row_math.h"
#include "model/schedule/schedule.h"
#include "model/schedule/statistics.h"
#include "model/shard.h"
#include "model/training.pb.h"

namespace dsgd {
namespace {

constexpr RowLayout kLayout(128);
constexpr ShardHeader kHeader{
    .rank = kLayout.rank, .row_bytes = kLayout.row_bytes, .value_scale = 1};
constexpr uint32_t kLastRowIndex = BlockEntry::kJumpUser - 1;
static_assert(kLastRowIndex * kLayout.row_bytes > UINT32_MAX);

// Returns rows that end with `index`. Only that row is initialized and takes memory.
Buffer MapSparseRows(Side side, uint32_t index, float factor) {
  const size_t size = (index + 1) * kLayout.row_bytes;
  void* const data = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  DSGD_CHECK(data != MAP_FAILED);
  Buffer rows(std::shared_ptr<void>(data, [size](void* start) { munmap(start, size); }), data,
              size);
  std::byte* const row = rows.mutable_data() + index * kLayout.row_bytes;
  kLayout.GetState(row) = {.factor_accumulator = 1, .bias_accumulator = 1};
  kLayout.GetState(row).SetInverseSqrtCount(1);
  PackFactors(kLayout, side, std::vector(kLayout.rank, factor).data(), 1, row);
  return rows;
}

// Converts only the rows that have `index`, since all others take no memory.
void SolveSparseItem(const SolverParameters& solver, std::span<const BlockEntry> block,
                     uint32_t index, Shard& shard) {
  const size_t offset = index * kLayout.row_bytes;
  StripeRows rows{Buffer::CopyFrom(shard.users.rows.data() + offset, kLayout.row_bytes),
                  Buffer::CopyFrom(shard.items.rows.data() + offset, kLayout.row_bytes)};
  std::vector<float> identity(size_t{kLayout.rank} * kLayout.rank);
  for (size_t k = 0; k < kLayout.rank; ++k) identity[k * kLayout.rank + k] = 1;
  const ItemEpoch epoch(solver, /*is_refit=*/false);
  epoch.BeginStripe(identity, rows);
  Buffer planes = MapSparseRows(Side::kUsers, index, 0);
  std::copy_n(rows.users.data(), kLayout.rank,
              planes.mutable_data() + GetHighBytesOffset(kLayout, /*user_bits=*/8, index));
  std::byte* const item = shard.items.rows.mutable_data() + offset;
  std::copy_n(rows.items.data(), kLayout.row_bytes, item);
  std::string statistics;
  epoch.RunBlock({.training = PackBlocks(
                      {{0, block.size()}, Buffer::CopyFrom(block.data(), block.size_bytes())})},
                 0, planes.mutable_data(), shard.items.rows.mutable_data(), statistics);
  rows.items = Buffer::CopyFrom(item, kLayout.row_bytes);
  epoch.FinishStripe(rows);
  std::copy_n(rows.items.data(), kLayout.row_bytes, item);
}

// Trains the rating of user `index` for item `index`, and returns the factors of both rows.
std::vector<float> TrainOneRating(uint32_t index, Objective objective) {
  Shard shard{.header = kHeader,
              .users = {.rows = MapSparseRows(Side::kUsers, index, 0.0625F)},
              .items = {.rows = MapSparseRows(Side::kItems, index, 0.03125F)}};
  std::array<BlockEntry, 2> entries{};
  BlockWriter writer(entries.data());
  writer.Append(index, index, 3);
  const std::vector<float> penalties(kLayout.padded_rank, 0.01F);
  ThreadPool executor(1);
  const std::span<const BlockEntry> block(entries.data(), writer.GetEnd());
  std::byte* const users = shard.users.rows.mutable_data();
  std::byte* const items = shard.items.rows.mutable_data();
  if (objective == Objective::kRatings) {
    TrainBlock({.rank = kLayout.rank,
                .learning_rate = 0.1F,
                .user_penalties = penalties.data(),
                .item_penalties = penalties.data()},
               block, users, items, executor);
  } else {
    SolverParameters solver{.rank = kLayout.rank, .penalties = penalties, .regularization = 1};
    const auto user = std::span(users + index * kLayout.row_bytes, kLayout.row_bytes);
    ItemTable table(GetItemTableRowBytes(solver));
    const std::vector<uint32_t> references = table.AddItems(
        solver, shard.items.rows.Slice(index * kLayout.row_bytes, kLayout.row_bytes));
    StartUserRows(solver, user);
    PlayQueue queue(solver, table.GetBytes(), shard.users.rows.AsMutableSpan<std::byte>(), 1,
                    executor);
    queue.AddBlock(std::array{BlockEntry{.user_and_delta = index, .value = 3}}, references);
    queue.Flush();
    FinishUserRows(solver, user);
    solver.side = Side::kItems;
    SolveSparseItem(solver, block, index, shard);
  }
  std::vector<float> features(size_t{2} * kLayout.rank);
  std::array<float, 1> bias{};
  shard.ReadFactors(Side::kUsers, index, std::span(features).first(kLayout.rank), bias);
  shard.ReadFactors(Side::kItems, index, std::span(features).last(kLayout.rank), bias);
  return features;
}

TEST(LargeJobTest, TrainsAndReadsRowsBeyond4GiB) {
  for (const Objective objective : {Objective::kRatings, Objective::kPlays}) {
    const std::vector<float> expected = TrainOneRating(0, objective);
    EXPECT_GT(expected.front(), 0.0625F);
    EXPECT_GT(expected.back(), 0.03125F);
    EXPECT_EQ(TrainOneRating(kLastRowIndex, objective), expected);
  }
}

TEST(LargeJobTest, AveragesTheErrorsOf25BillionRatings) {
  const TrainingOptions options{.epochs = 1};
  const DatasetSummary summary{.grid_size = 2048,
                               .training_count = 25'000'000'000,
                               .user_count = 400'000'000,
                               .item_count = 60'000'000,
                               .value_stddev = 1};
  proto::model::Statistics stripe;
  stripe.set_training_error(ToFixedPoint(2.5 * 25e9 / summary.grid_size));
  const std::string encoded = stripe.SerializeAsString();
  const PassSpec next =
      CreateNextPass(options, summary, CreateFirstPass(options, summary, nullptr),
                     MergeStatistics(std::vector<std::string_view>(summary.grid_size, encoded)));
  EXPECT_DOUBLE_EQ(DescribeProgress(options, next).history.at(0).training_loss, 2.5);
}

}  // namespace
}  // namespace dsgd
