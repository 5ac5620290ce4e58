#include "model/kernel/solver.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "base/thread_pool.h"
#include "model/kernel/random_block.h"
#include "model/rows/row_math.h"

namespace dsgd {
namespace {

constexpr RowLayout kLayout(4);

// Row i has the factor `value` in dimension i % 4, and a rating count of 16.
Buffer CreateRows(uint32_t count, float value) {
  Buffer rows = Buffer::Allocate(count * kLayout.row_bytes);
  for (size_t index = 0; index < count; ++index) {
    std::array<float, kLayout.padded_rank> factors{};
    factors[index % kLayout.rank] = value;
    std::byte* const row = rows.mutable_data() + index * kLayout.row_bytes;
    kLayout.GetState(row) = {};
    kLayout.GetState(row).SetInverseSqrtCount(0.25F);
    PackFactors(kLayout, kSolverRangeSide, factors.data(), 1, row);
  }
  return rows;
}

// Solves one row from `count` ratings of weight 2, and returns its factors.
std::array<float, kLayout.padded_rank> SolveItem(uint32_t count, float fixed_factor) {
  std::vector<BlockEntry> block(count);
  BlockWriter writer(block.data());
  for (uint32_t index = 0; index < count; ++index) writer.Append(0, index, 2);
  Buffer solved = CreateRows(1, 0);
  Buffer fixed = CreateRows(count, fixed_factor);
  SolverParameters parameters{.side = Side::kItems,
                              .rank = kLayout.rank,
                              .penalties = {1, 2, 3, 4},
                              .regularization = 0.5F,
                              .item_count_weight = 0.25F};
  parameters.penalties.resize(kLayout.padded_rank, 1);
  ThreadPool pool(2);
  SolveBlock(parameters, block, fixed.mutable_data(), solved.mutable_data(), pool);
  std::array<float, kLayout.padded_rank> factors{};
  UnpackFactors(kLayout, solved.data(), factors.data());
  return factors;
}

TEST(SolverTest, OrthogonalRatingsGiveTheExactMinimum) {
  const auto item = SolveItem(4, 0.5F);
  for (size_t k = 0; k < kLayout.rank; ++k) {
    // The minimum of 2 (1 - 0.5 x)^2 + penalty x^2 is at 1 / (0.5 + penalty).
    const auto penalty = static_cast<double>(k + 1);
    EXPECT_NEAR(item[k], 1 / (0.5 + penalty + 0.5 * (4 + 0.25 * 16)), 1e-4);
  }
}

TEST(SolverTest, HitItemNeverOvershootsItsTarget) {
  for (const size_t count : {kMinChunkedRunSize - 1, kMinChunkedRunSize, 3 * kLargeBatchSize}) {
    const auto item = SolveItem(static_cast<uint32_t>(count), 8);
    for (size_t k = 0; k < kLayout.rank; ++k) EXPECT_NEAR(8 * item[k], 1, 1e-3) << count;
  }
}

// With few users, a user often occurs twice in one window.
TEST(SolverTest, BlockEqualsItsRunsSolvedOneAtATime) {
  constexpr RowLayout kWideLayout(128);
  ThreadPool pool(2);
  for (const auto [user_count, run_size] :
       {std::array<uint32_t, 2>{3, 1}, {40, 3}, {5000, 1}, {5000, 40}, {20000, 5000}}) {
    for (const Side side : {Side::kItems}) {
      const SolverParameters parameters{.side = side,
                                        .rank = kWideLayout.rank,
                                        .penalties = std::vector<float>(kWideLayout.rank, 2),
                                        .regularization = 0.5F,
                                        .prior = std::vector<float>(kWideLayout.rank, 0.1F),
                                        .squared_step_spacing_scale = 1e-5F,
                                        .max_spacing_factor = 1};
      const RandomBlock block = CreateRandomBlock(size_t{40} * run_size, user_count, run_size);
      Buffer users = CreateRandomRows(kWideLayout, user_count, kSolverRangeSide);
      Buffer items = CreateRandomRows(kWideLayout, block.item_count, kSolverRangeSide);
      Buffer expected_users = Buffer::CopyFrom(users.AsText());
      Buffer expected_items = Buffer::CopyFrom(items.AsText());
      std::vector<std::vector<BlockEntry>> runs(block.item_count);
      VisitRatings(block.entries, [&](uint32_t item, uint32_t user, float value) {
        runs[item].push_back({.user_and_delta = user, .value = value});
      });
      double expected_error = 0;
      for (size_t item = 0; item < runs.size(); ++item) {
        expected_error +=
            SolveBlock(parameters, runs[item], expected_users.mutable_data(),
                       expected_items.mutable_data() + item * kWideLayout.row_bytes, pool)
                .squared_error;
      }
      const BlockLoss loss =
          SolveBlock(parameters, block.entries, users.mutable_data(), items.mutable_data(), pool);
      EXPECT_EQ(loss.rating_count, block.entries.size());
      EXPECT_EQ(loss.squared_error, expected_error);
      EXPECT_TRUE(users.AsText() == expected_users.AsText()) << user_count << " " << run_size;
      EXPECT_TRUE(items.AsText() == expected_items.AsText()) << user_count << " " << run_size;
    }
  }
}

}  // namespace
}  // namespace dsgd
