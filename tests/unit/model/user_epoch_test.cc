#include "model/epochs/user_epoch.h"

#include <gtest/gtest.h>

#include "base/simd_targets.h"
// Highway must see the target selection first.
#include <hwy/targets.h>

#include <cmath>
#include <numeric>
#include <random>
#include <set>
#include <vector>

#include "base/thread_pool.h"
#include "model/blocks/block_packer.h"
#include "model/epochs/users/play_queue.h"
#include "model/kernel/random_block.h"
#include "model/options.h"
#include "model/rows/row_math.h"
#include "model/stripe_errors.h"
#include "support/serial_user_solver.h"
#include "unit/model/expect_error.h"

namespace dsgd {
namespace {

constexpr uint32_t kGridSize = 4;
constexpr std::array<uint32_t, kGridSize> kColumnOrder = {1, 0, 3, 2};  // That of stripe 1.

SolverParameters CreateParameters(uint32_t rank) {
  SolverParameters parameters{.rank = rank, .regularization = 0.5F};
  for (uint32_t k = 0; k < PadToGroups(rank); ++k) {
    parameters.penalties.push_back(20 / static_cast<float>(1 + k));
    parameters.prior.push_back(k < rank ? 0.02F : 0);
  }
  return parameters;
}

// Returns rows with normal factors around a positive mean, and norms up to about `norm`.
Buffer CreateRows(const RowLayout& layout, std::span<const uint64_t> rating_counts, float norm,
                  std::mt19937_64& random) {
  Buffer rows = Buffer::Allocate(rating_counts.size() * layout.row_bytes);
  std::vector<float> factors(layout.padded_rank);
  std::normal_distribution<float> normal(0.3F);
  for (size_t index = 0; index < rating_counts.size(); ++index) {
    const float scale = norm / std::sqrt(static_cast<float>(layout.rank << random() % 8));
    for (size_t k = 0; k < layout.rank; ++k) factors[k] = scale * normal(random);
    std::byte* const row = rows.mutable_data() + index * layout.row_bytes;
    layout.GetState(row) = {};
    layout.GetState(row).SetInverseSqrtCount(
        1 / std::sqrt(static_cast<float>(std::max<uint64_t>(rating_counts[index], 1))));
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  }
  return rows;
}

std::vector<float> ReadRow(const RowLayout& layout, const Buffer& rows, size_t index) {
  std::vector<float> factors(layout.padded_rank);
  UnpackFactors(layout, rows.data() + index * layout.row_bytes, factors.data());
  return factors;
}

struct EpochResult {
  std::string users;
  double squared_error;
  bool operator==(const EpochResult&) const = default;
};

// One stripe, in which user u has `play_counts[u]` plays, and its columns.
struct TestEpoch {
  TestEpoch(SolverParameters solver, const std::vector<uint64_t>& play_counts, uint32_t column_size,
            const std::vector<float>& values)
      : parameters(std::move(solver)), layout(parameters.rank) {
    std::mt19937_64 random;
    std::vector<std::pair<uint32_t, uint32_t>> pairs;  // The item among all, and the user.
    for (uint32_t user = 0; user < play_counts.size(); ++user) {
      const uint64_t first = random() % (uint64_t{kGridSize} * column_size);
      for (uint64_t play = 0; play < play_counts[user]; ++play) {
        pairs.emplace_back((first + play * 7919) % (uint64_t{kGridSize} * column_size), user);
      }
    }
    std::ranges::sort(pairs);
    std::vector<BlockEntry> entries(2 * pairs.size());
    std::vector<uint64_t> offsets = {0};
    std::vector<uint64_t> item_counts(column_size);
    for (auto pair = pairs.begin(); columns.size() < kGridSize;) {
      BlockWriter writer(entries.data() + offsets.back());
      for (; pair != pairs.end() && pair->first / column_size == columns.size(); ++pair) {
        writer.Append(pair->first % column_size, pair->second, values[random() % values.size()]);
      }
      offsets.push_back(writer.GetEnd() - entries.data());
      for (uint64_t& count : item_counts) count = uint64_t{1} << random() % 16;
      columns.push_back(CreateRows(layout, item_counts, 1, random));
      std::fill_n(columns.back().mutable_data(), 2 * layout.padded_rank, std::byte{0});
      if (HasSketchedItems(parameters))
        ReplaceItemsBySketches(parameters, columns.back().AsMutableSpan<std::byte>());
    }
    entries.resize(offsets.back());
    stripe.index = 1;
    stripe.training = PackBlocks({std::move(offsets), Buffer::FromVector(std::move(entries))});
    stripe.user_rating_counts = Buffer::FromVector(play_counts);
    initial_users = CreateRows(layout, play_counts, 1 - parameters.learning_rate, random);
  }

  EpochResult RunOracle() {
    const serial::UserSolver solver(parameters);
    Buffer users = Buffer::CopyFrom(initial_users.AsText());
    if (HasSketchedItems(parameters)) {
      double squared_error = 0;
      for (const uint32_t column : kColumnOrder) {
        squared_error +=
            solver.AddSketchBlock(stripe.training.DecodeBlock(column), users, columns[column]);
      }
      FinishSketchedUsers(parameters, users.AsMutableSpan<std::byte>());
      return {std::string(users.AsText()), squared_error};
    }
    solver.StartUsers(users);
    for (const uint32_t column : kColumnOrder) {
      solver.SolveBlock(stripe.training.DecodeBlock(column), users, columns[column]);
    }
    const double squared_error = solver.FinishUsers(users);
    return {std::string(users.AsText()), squared_error};
  }

  // Calls RunBlock if `wave_size` is 0.
  EpochResult RunWaves(size_t wave_size, size_t thread_count) {
    const UserEpoch epoch(parameters, kGridSize, /*is_refit=*/false);
    ThreadPool pool(thread_count);
    Buffer users = Buffer::CopyFrom(initial_users.AsText());
    StartUserRows(parameters, users.AsMutableSpan<std::byte>());
    std::string statistics;
    uint64_t play_count = 0;
    const size_t row_count = columns[0].size() / layout.row_bytes;
    ItemTable table(kGridSize * row_count * epoch.GetTableRowBytes());
    std::array<std::vector<uint32_t>, kGridSize> references;
    std::vector<WaveColumn> wave;
    for (const uint32_t column : kColumnOrder) {
      references[column] = epoch.UnpackRows(epoch.PackColumn(columns[column]), row_count, table);
      wave.push_back({column, references[column]});
      if (wave_size == 0) {
        play_count += epoch.RunBlock(stripe, column, users.mutable_data(),
                                     columns[column].mutable_data(), statistics, pool);
      } else if (wave.size() == wave_size || column == kColumnOrder.back()) {
        play_count += epoch.RunWave(stripe, std::exchange(wave, {}), table.GetBytes(),
                                    users.mutable_data(), statistics, pool);
      }
    }
    const auto counts = stripe.user_rating_counts.AsSpan<uint64_t>();
    EXPECT_EQ(play_count, std::reduce(counts.begin(), counts.end()));
    return {std::string(users.AsText()), StripeErrors::Read(statistics, 0).sums.training};
  }

  // Returns the users of the same steps in double precision, on the items before rounding.
  std::vector<std::vector<double>> SolveUnrounded() const {
    std::vector<std::vector<double>> users;
    std::vector<double> weight_sums(stripe.GetUserCount());
    for (size_t user = 0; user < stripe.GetUserCount(); ++user) {
      const std::vector<float> factors = ReadRow(layout, initial_users, user);
      users.emplace_back(factors.begin(), factors.end());
    }
    const auto get_penalty = [&](size_t k) {
      return double{parameters.penalties[k]} + parameters.regularization;
    };
    const auto get_root = [&](size_t user) -> double {
      return layout.GetState(initial_users.data() + user * layout.row_bytes).GetInverseSqrtCount();
    };
    for (const uint32_t column : kColumnOrder) {
      for (const auto [item, user, value] :
           serial::ListRatings(stripe.training.DecodeBlock(column))) {
        const std::vector<float> factors = ReadRow(layout, columns[column], item);
        double residual = GetPreference(value);
        double gain = 0;
        for (size_t k = 0; k < layout.rank; ++k) {
          residual -= users[user][k] * factors[k];
          gain += factors[k] / get_penalty(k) * factors[k];
        }
        const double weight = std::abs(value) * get_root(user) * parameters.learning_rate;
        weight_sums[user] += weight * get_root(user) * get_root(user);
        for (size_t k = 0; k < layout.rank; ++k) {
          users[user][k] += residual * weight / (1 + weight * gain) * factors[k] / get_penalty(k);
        }
      }
    }
    for (size_t user = 0; user < users.size(); ++user) {
      for (size_t k = 0; k < layout.rank; ++k) {
        users[user][k] += weight_sums[user] * parameters.prior[k] / get_penalty(k);
      }
    }
    return users;
  }

  // Returns each user's distance from SolveUnrounded, relative to its norm.
  std::vector<double> MeasureErrors() {
    const Buffer actual = Buffer::CopyFrom(RunWaves(kGridSize, 1).users);
    std::vector<double> errors;
    for (const std::vector<double>& expected : SolveUnrounded()) {
      const std::vector<float> factors = ReadRow(layout, actual, errors.size());
      double squared_distance = 0;
      double squared_norm = 0;
      for (size_t k = 0; k < factors.size(); ++k) {
        squared_distance += (factors[k] - expected[k]) * (factors[k] - expected[k]);
        squared_norm += expected[k] * expected[k];
      }
      errors.push_back(std::sqrt(squared_distance / squared_norm));
    }
    return errors;
  }

  SolverParameters parameters;
  RowLayout layout;
  StripeData stripe;
  std::vector<Buffer> columns;  // The first row of each is zero.
  Buffer initial_users;
};

std::vector<uint64_t> CreatePlayCounts(size_t user_count, uint64_t max_count) {
  std::vector<uint64_t> counts(user_count);
  for (size_t user = 0; user < user_count; ++user) counts[user] = max_count / (1 + user * 7 % 301);
  return counts;
}

class UserEpochTest : public testing::Test {
 protected:
  ~UserEpochTest() override { hwy::SetSupportedTargetsForTest(0); }

  static void ExpectOracleBitsOnEveryTarget(TestEpoch epoch) {
    hwy::SetSupportedTargetsForTest(0);
    const EpochResult expected = epoch.RunOracle();
    EXPECT_GT(expected.squared_error, 0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(epoch.RunWaves(3, 1) == expected)
          << hwy::TargetName(target) << ", rank " << epoch.layout.rank;
    }
  }
};

TEST_F(UserEpochTest, MatchesOracleAtEveryPaddedRankAndWidth) {
  for (uint32_t rank = 1; rank <= kMaxRank; rank += rank < 130 ? 9 : 31) {
    SolverParameters parameters = CreateParameters(rank > 1000 ? kMaxRank : rank);
    parameters.min_item_width = 1;
    parameters.learning_rate = rank % 2 == 0 ? 1 : 0.4F;
    for (const float unit : {0.0F, 5.0F}) {
      parameters.item_width_unit = unit;
      parameters.min_item_norm_ratio = unit / 2;
      ExpectOracleBitsOnEveryTarget({parameters, CreatePlayCounts(40, 50), 20, {1, 2, -1, 0.5F}});
    }
  }
}

TEST_F(UserEpochTest, MatchesOracleWithExtremeWeightsAndPenalties) {
  for (const float multiplier : {1e-12F, 1.0F, 1e12F}) {
    for (const float regularization : {0.0F, 1e12F}) {
      SolverParameters parameters = CreateParameters(40);
      parameters.value_multiplier = multiplier;
      parameters.regularization = regularization;
      ExpectOracleBitsOnEveryTarget(
          {parameters, CreatePlayCounts(70, 200), 60, {0, 1e-9F, 1, -9, 9}});
    }
  }
}

TEST_F(UserEpochTest, MatchesOracleWithAnyWavesAndThreads) {
  std::vector<uint64_t> play_counts = CreatePlayCounts(5000, 600);
  play_counts[1500] = 100'000;
  play_counts[1501] = 0;
  SolverParameters parameters = CreateParameters(32);
  parameters.item_width_unit = 2;
  parameters.min_item_norm_ratio = 3;
  TestEpoch epoch(parameters, play_counts, 25'000, {1, 2, -1});
  const EpochResult expected = epoch.RunOracle();
  for (const size_t wave_size : {0, 1, 2, 4}) {
    EXPECT_TRUE(epoch.RunWaves(wave_size, 1 + wave_size) == expected) << wave_size;
  }
}

TEST_F(UserEpochTest, FullQueueFlushesItselfWithinABlock) {
  TestEpoch epoch(CreateParameters(8), CreatePlayCounts(3000, 600), 200, {1, 2});
  Buffer users = Buffer::CopyFrom(epoch.initial_users.AsText());
  const auto rows = users.AsMutableSpan<std::byte>();
  StartUserRows(epoch.parameters, rows);
  ThreadPool pool(1);
  ItemTable table(size_t{kGridSize} * 200 * GetItemTableRowBytes(epoch.parameters));
  PlayQueue queue(epoch.parameters, table.GetBytes(), rows, /*max_play_count=*/1000, pool);
  for (const uint32_t column : kColumnOrder) {
    queue.AddBlock(epoch.stripe.training.DecodeBlock(column),
                   table.AddItems(epoch.parameters, epoch.columns[column]));
    EXPECT_GT(queue.GetSolvedCount(), 0);
  }
  queue.FinishUsers();
  const double squared_error = queue.GetSquaredError();
  EXPECT_TRUE((EpochResult{std::string(users.AsText()), squared_error}) == epoch.RunOracle());
}

// Only the rounding to 7 and 16 bits may show, whatever the weights and the number of plays.
TEST_F(UserEpochTest, UsersAreCloseToDoublePrecision) {
  for (const uint32_t rank : {1, 20, 96, 128}) {
    for (const float weight : {1e-6F, 1.0F, 30.0F}) {
      SolverParameters parameters = CreateParameters(rank);
      parameters.learning_rate = rank == 20 ? 0.5F : 1;
      TestEpoch epoch(parameters, {1, 2, 10, 60, 1000, weight == 1 ? 100'000U : 3000},
                      weight == 1 ? 25'000 : 1000, {weight, 2 * weight, 3 * weight, -weight});
      const std::vector<double> errors = epoch.MeasureErrors();
      for (size_t user = 0; user < errors.size(); ++user) {
        // Each step rounds each factor, and the norm is at least half of the range.
        const auto rounding_count = static_cast<double>(
            epoch.stripe.user_rating_counts.AsSpan<uint64_t>()[user] * epoch.layout.padded_rank);
        EXPECT_LT(errors[user], 0.02 + std::sqrt(rounding_count / 12) / (kFixedPointOne / 2))
            << "rank " << rank << ", weight " << weight << ", user " << user;
      }
    }
  }
}

// The limits are the errors of the best uniform quantizers of a normal distribution, with a margin.
TEST_F(UserEpochTest, CompactItemsKeepTheirScaleAndDirection) {
  for (const uint32_t rank : {70, 128, 200}) {
    for (const auto& [width, max_error] : {std::pair{1U, 0.85}, {2U, 0.45}, {3U, 0.3}}) {
      SolverParameters parameters = CreateParameters(rank);
      parameters.item_width_unit = 1e6F;
      parameters.min_item_width = width;
      parameters.prior.assign(parameters.prior.size(), 0);
      TestEpoch epoch(parameters, std::vector<uint64_t>(100, 2), 500, {0.1F});
      const std::vector<double> errors = epoch.MeasureErrors();
      EXPECT_LT(std::reduce(errors.begin(), errors.end()) / 100, max_error) << rank << " " << width;
    }
  }
}

TEST_F(UserEpochTest, ShortItemsAreSampledWithoutBias) {
  const RowLayout layout(64);
  SolverParameters parameters = CreateParameters(layout.rank);
  parameters.item_width_unit = 1e-3F;
  TestEpoch epoch(parameters, std::vector<uint64_t>(300, 2000), 20'000, {0.001F});
  const auto compute_mean_factor = [&] {
    const Buffer users = Buffer::CopyFrom(epoch.RunWaves(kGridSize, 1).users);
    double sum = 0;
    for (size_t user = 0; user < epoch.stripe.GetUserCount(); ++user) {
      for (const float factor : ReadRow(layout, users, user)) sum += factor;
    }
    return sum;
  };
  const auto count_bytes = [&] {
    return PackItems(epoch.parameters, epoch.columns[0].AsSpan<std::byte>()).size();
  };
  const double expected_mean = compute_mean_factor();
  const size_t unsampled_bytes = count_bytes();
  epoch.parameters.min_item_norm_ratio = 15;
  EXPECT_LT(count_bytes(), unsampled_bytes / 4);
  EXPECT_NEAR(compute_mean_factor() / expected_mean, 1, 0.05);
}

SolverParameters CreateSketchParameters(uint32_t rank) {
  return {.rank = rank,
          .penalties = std::vector<float>(PadToGroups(rank), 3),
          .regularization = 1,
          .prior = std::vector<float>(PadToGroups(rank)),
          .item_width_unit = 1,
          .sketch_norm = 0.01F};
}

TEST_F(UserEpochTest, SketchesMatchOracleWithAnyWavesAndThreads) {
  for (const uint32_t rank : {1U, 13U, 128U, kMaxRank}) {
    TestEpoch epoch(CreateSketchParameters(rank), CreatePlayCounts(1500, 300), 200,
                    {1, 0.3F, -1, 900, 1e9F});
    ExpectOracleBitsOnEveryTarget(epoch);
    for (const size_t wave_size : {0, 1, 4}) {
      EXPECT_TRUE(epoch.RunWaves(wave_size, 1 + wave_size) == epoch.RunOracle()) << wave_size;
    }
  }
}

TEST_F(UserEpochTest, SketchedUsersAreCloseToDoublePrecision) {
  for (const uint32_t rank : {5, 20, 128}) {
    TestEpoch epoch(CreateSketchParameters(rank), {10, 60, 1000, 10'000}, 25'000,
                    {0.75F, 1, 2, -1});
    for (const double error : epoch.MeasureErrors()) EXPECT_LT(error, 0.02) << rank;
  }
}

TEST_F(UserEpochTest, WeightsOfSketchesAreLimitedToThreeTimesTheMean) {
  const auto solve_users = [](float value) {
    TestEpoch epoch(CreateSketchParameters(20), {1, 10}, 50, {value});
    return epoch.RunWaves(4, 1).users;
  };
  EXPECT_TRUE(solve_users(3) == solve_users(100));
  EXPECT_FALSE(solve_users(3) == solve_users(2));
}

TEST_F(UserEpochTest, SketchesTakeTwoBytesAndAreValidated) {
  const TestEpoch data(CreateSketchParameters(20), {1}, 50, {1});
  const UserEpoch epoch(data.parameters, kGridSize, /*is_refit=*/false);
  Buffer packed = epoch.PackColumn(data.columns[0]);
  EXPECT_EQ(packed.size(), 100);
  ItemTable table(0);
  const std::vector<uint32_t> codes = epoch.UnpackRows(packed, 50, table);
  EXPECT_EQ(epoch.UnpackRows(epoch.SelectRows(packed, std::array{3U, 49U}), 2, table),
            (std::vector{codes[3], codes[49]}));
  ExpectError([&] { epoch.SelectRows(packed, std::array{50U}); }, ErrorCode::kCorruption);
  ExpectError([&] { epoch.UnpackRows(packed, 49, table); }, ErrorCode::kCorruption);
  packed.AsMutableSpan<uint16_t>()[7] = 3 << kSketchSize;
  ExpectError([&] { epoch.UnpackRows(packed, 50, table); }, ErrorCode::kCorruption);
}

TEST_F(UserEpochTest, UserWithAStepThatIsNotFiniteHasDiverged) {
  for (const auto& [multiplier, value] : {std::pair{1e38F, 8.0F}, {INFINITY, 1.0F}}) {
    SolverParameters parameters = CreateParameters(8);
    parameters.value_multiplier = multiplier;
    TestEpoch epoch(parameters, {3, 0, 5}, 20, {value});
    const Buffer users = Buffer::CopyFrom(epoch.RunWaves(4, 1).users);
    for (const size_t user : {0, 2}) {
      EXPECT_EQ(CountDivergedRows(epoch.layout, users.data() + user * epoch.layout.row_bytes, 1),
                1);
    }
    // With an infinite multiplier, the weight of the user without plays is NaN.
    if (std::isfinite(multiplier)) {
      EXPECT_EQ(CountDivergedRows(epoch.layout, users.data(), 3), 2);
    }
  }
}

TEST_F(UserEpochTest, PackedSizeFollowsTheRatingCounts) {
  const RowLayout layout(128);
  SolverParameters parameters = CreateParameters(layout.rank);
  parameters.item_width_unit = 3;
  const UserEpoch epoch(parameters, kGridSize, /*is_refit=*/false);
  std::mt19937_64 random;
  for (const auto [count, width] :
       {std::array<uint64_t, 2>{1, 2}, {100, 2}, {200, 3}, {1'000'000'000, 3}}) {
    EXPECT_EQ(epoch.PackColumn(CreateRows(layout, {&count, 1}, 1, random)).size(), 16 + 16 * width);
  }
}

TEST_F(UserEpochTest, QueueMemoryIsBounded) {
  EXPECT_NEAR(EstimatePlayQueueBytes(1'000'000, 100'000), 8e6, 1e6);
  EXPECT_LT(EstimatePlayQueueBytes(size_t{1} << 33, 200'000), size_t{50} << 20);
}

TEST_F(UserEpochTest, SelectedRowsEqualThoseRowsPackedAlone) {
  SolverParameters parameters = CreateParameters(70);
  parameters.item_width_unit = 1;
  parameters.min_item_norm_ratio = 3;
  const TestEpoch data(parameters, {1}, 50, {1});
  const UserEpoch epoch(parameters, kGridSize, /*is_refit=*/false);
  const Buffer packed = epoch.PackColumn(data.columns[0]);
  for (const std::vector<uint32_t>& indices :
       {std::vector<uint32_t>{}, {0, 1, 2, 17, 30, 48, 49}}) {
    std::string rows;
    for (const uint32_t index : indices) {
      rows += data.columns[0].Slice(index * data.layout.row_bytes, data.layout.row_bytes).AsText();
    }
    EXPECT_EQ(epoch.SelectRows(packed, indices).AsText(),
              epoch.PackColumn(Buffer::CopyFrom(rows)).AsText());
  }
  ExpectError([&] { epoch.SelectRows(packed, std::array{50U}); }, ErrorCode::kCorruption);
}

TEST_F(UserEpochTest, UnpackRejectsWrongSizesWidthsAndScales) {
  const RowLayout layout(32);
  const UserEpoch epoch(CreateParameters(layout.rank), kGridSize, /*is_refit=*/false);
  Buffer packed = epoch.PackColumn(CreateRandomRows(layout, 3, Side::kItems));
  ItemTable table(4 * epoch.GetTableRowBytes());
  const auto expect_corruption = [&](const Buffer& input, size_t row_count) {
    ExpectError([&] { epoch.UnpackRows(input, row_count, table); }, ErrorCode::kCorruption);
  };
  for (size_t size = 0; size < packed.size(); ++size) expect_corruption(packed.Slice(0, size), 3);
  expect_corruption(packed, 2);
  expect_corruption(packed, 4);
  SolverParameters compact = CreateParameters(layout.rank);
  compact.item_width_unit = 1;
  expect_corruption(PackItems(compact, CreateRandomRows(layout, 3).AsSpan<std::byte>()), 3);
  ExpectError([&] { table.AddPackedItems(compact, packed, 3); }, ErrorCode::kCorruption);
  packed.AsMutableSpan<uint32_t>().back() |= 0xFF000000;
  expect_corruption(packed, 3);
}

}  // namespace
}  // namespace dsgd
