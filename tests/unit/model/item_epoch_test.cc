#include "model/epochs/item_epoch.h"

#include <gtest/gtest.h>

#include "base/simd_targets.h"
// Highway must see the target selection first.
#include <hwy/targets.h>

#include <random>
#include <set>

#include "base/buffer_concatenation.h"
#include "model/epochs/items/item_codec.h"
#include "model/epochs/items/item_ranges.h"
#include "model/epochs/items/packed_column.h"
#include "model/kernel/random_block.h"
#include "model/rows/row_math.h"
#include "model/stripe_errors.h"
#include "support/serial_item_solver.h"
#include "unit/model/expect_error.h"
#include "unit/model/test_grid.h"

namespace dsgd {
namespace {

// Runs each task at once. A visit divides its items among the threads that it claims to have.
class ImmediateExecutor final : public Executor {
 public:
  void Submit(std::function<void()> task) override { task(); }
  size_t GetThreadCount() const override { return 5; }
};

std::vector<float> CreateIdentityRotation(const RowLayout& layout) {
  std::vector<float> identity(size_t{layout.padded_rank} * layout.padded_rank);
  for (size_t k = 0; k < layout.rank; ++k) identity[k * layout.padded_rank + k] = 1;
  return identity;
}

SolverParameters CreateItemParameters(uint32_t rank) {
  SolverParameters parameters{
      .side = Side::kItems, .rank = rank, .regularization = 0.5F, .item_count_weight = 0.25F};
  for (size_t k = 0; k < PadToGroups(rank); ++k)
    parameters.penalties.push_back(100 / static_cast<float>(1 + k));
  return parameters;
}

std::vector<float> ReadRowFactors(const RowLayout& layout, const Buffer& rows, size_t index) {
  std::vector<float> factors(layout.padded_rank);
  UnpackFactors(layout, rows.data() + index * layout.row_bytes, factors.data());
  return factors;
}

BlockTable PackOneBlock(std::span<const TestRating> ratings) {
  std::vector<BlockEntry> entries(2 * ratings.size());
  BlockWriter writer(entries.data());
  for (const auto [user, item, value] : ratings) writer.Append(item, user, value);
  entries.resize(writer.GetEnd() - entries.data());
  return PackBlocks({{0, entries.size()}, Buffer::FromVector(entries)});
}

// One column with hits, rare and unplayed items, dislikes, and weights from 0 to 10^4.
class TestColumn {
 public:
  static constexpr uint32_t kItemCount = 700;
  static constexpr uint32_t kStripeCount = 5;

  TestColumn(const SolverParameters& parameters, uint32_t user_count)
      : parameters_(parameters), epoch_(parameters, /*is_refit=*/false) {
    const RowLayout layout(parameters.rank);
    rows_.users = CreateRandomRows(layout, user_count, kSolverRangeSide);
    rows_.items = CreateRandomRows(layout, kItemCount, kSolverRangeSide);
    for (size_t item = 0; item < kItemCount; ++item) {
      layout.GetState(rows_.items.mutable_data() + item * layout.row_bytes)
          .SetInverseSqrtCount(item == 0 ? 1e-6F : std::min(static_cast<float>(item) / 300, 1.F));
    }
    epoch_.BeginStripe(CreateIdentityRotation(layout), rows_);
    std::mt19937 random(parameters.rank);
    for (uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
      std::vector<TestRating> ratings;
      for (uint32_t item = 0; item < kItemCount && stripe != 2; item += item == 300 ? 290 : 1) {
        for (uint32_t user = 0; user < user_count; ++user) {
          constexpr float kValues[] = {1, 1, 1, 2, 0.5F, -1, 0, 1e4F, 1e-4F};
          if (random() % (1 + item * (1 + item / 40)) == 0)
            ratings.push_back({user, item, kValues[random() % (item % 2 == 0 ? 9 : 6)]});
        }
      }
      data_[stripe].training = PackOneBlock(ratings);
      rating_count_ += ratings.size();
      stripes_.push_back({.data = &data_[stripe], .user_rows = rows_.users.data()});
    }
  }

  void ExpectOracleBitsOnEveryTarget() const {
    Buffer expected = Buffer::CopyFrom(rows_.items.AsText());
    int64_t expected_error = 0;
    for (const StripeData& stripe : data_) {
      expected_error += serial::ItemSolver(parameters_)
                            .Solve(stripe.training.DecodeBlock(0), rows_.users, expected);
    }
    const auto expect_result = [&](const Buffer& items, const std::string& statistics) {
      EXPECT_TRUE(items.AsText() == expected.AsText());
      EXPECT_EQ(StripeErrors::Read(statistics, 0).sums.fixed_point_training, expected_error);
    };
    ImmediateExecutor divided;
    ThreadPool pool(3);
    const Buffer expected_packed = RunVisits(kStripeCount, pool);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(fmt::format("{}, rank {}", hwy::TargetName(target), parameters_.rank));
      hwy::SetSupportedTargetsForTest(target);
      const Buffer packed = RunVisits(/*visit_size=*/2, divided);
      EXPECT_TRUE(packed.AsText() == expected_packed.AsText());
      Buffer items = rows_.items;
      std::string statistics;
      epoch_.UnpackColumn(packed, items, statistics);
      expect_result(items, statistics);
      for (const uint32_t part_count : {3, 16}) {
        statistics.clear();
        items = rows_.items;
        epoch_.UnpackColumn(RunVisits(/*visit_size=*/3, divided, part_count), items, statistics);
        expect_result(items, statistics);
      }
      items = Buffer::CopyFrom(rows_.items.AsText());
      statistics.clear();
      for (const StripeData& stripe : data_) {
        epoch_.RunBlock(stripe, 0, Buffer(rows_.users).mutable_data(), items.mutable_data(),
                        statistics);
      }
      expect_result(items, statistics);
    }
    hwy::SetSupportedTargetsForTest(0);
  }

 private:
  Buffer RunVisits(size_t visit_size, Executor& executor, uint32_t part_count = 1) const {
    std::vector<Buffer> parts = SplitPackedColumn(epoch_.PackColumn(rows_.items, part_count));
    uint64_t rating_count = 0;
    std::vector<VisitedStripe> stripes = stripes_;
    for (uint32_t part = 0; part < part_count; ++part) {
      for (VisitedStripe& stripe : stripes)
        stripe.items = GetPartItems(kItemCount, part, part_count);
      for (size_t first = 0; first < kStripeCount; first += visit_size) {
        const auto visit =
            std::span(stripes).subspan(first, std::min(visit_size, kStripeCount - first));
        const VisitResult result = epoch_.RunVisit(0, parts.at(part), visit, executor);
        parts[part] = result.packed;
        rating_count += result.rating_count;
      }
    }
    EXPECT_EQ(rating_count, rating_count_);
    return ConcatenateBuffers(parts);
  }

  const SolverParameters parameters_;
  const ItemEpoch epoch_;
  StripeRows rows_;
  StripeData data_[kStripeCount];
  std::vector<VisitedStripe> stripes_;
  uint64_t rating_count_ = 0;
};

SolverParameters CreateCompactParameters(uint32_t rank) {
  SolverParameters parameters = CreateItemParameters(rank);
  parameters.squared_step_spacing_scale = 1e-4F;
  parameters.max_spacing_factor = 0.5F;
  parameters.tail_rating_count = 5000;
  parameters.tail_error_share = 0.1F;
  return parameters;
}

TEST(ItemEpochTest, VisitsMatchOracleAtEveryRank) {
  for (const uint32_t rank : {1, 15, 32, 33, 64, 100, 128, 160, 1024}) {
    TestColumn(CreateItemParameters(rank), 100).ExpectOracleBitsOnEveryTarget();
    TestColumn(CreateCompactParameters(rank), 100).ExpectOracleBitsOnEveryTarget();
  }
}

TEST(ItemEpochTest, SlicedItemsMatchOracleAtEveryRank) {
  for (const uint32_t rank : {20, 33, 96, 100, 128, 160, 256, 1024}) {
    SolverParameters parameters = CreateCompactParameters(rank);
    parameters.slices_tail_items = true;
    parameters.self_weights.assign(rank, 0.1F);
    TestColumn(parameters, 100).ExpectOracleBitsOnEveryTarget();
  }
}

TEST(ItemEpochTest, ItemRangesMatchOracle) {
  SolverParameters parameters = CreateCompactParameters(20);
  parameters.learning_rate = 0.3F;
  parameters.discounts_active_users = true;
  parameters.self_weights.assign(parameters.rank, 0.1F);
  TestColumn(parameters, 3 * kPlaneTileUsers + 5).ExpectOracleBitsOnEveryTarget();
}

TEST(ItemEpochTest, VisitsMatchOracleAtExtremeScales) {
  for (const float scale : {0.0F, 1e-12F, 1e5F}) {
    SolverParameters parameters = CreateCompactParameters(32);
    parameters.fixed_scale = scale;
    TestColumn(parameters, 100).ExpectOracleBitsOnEveryTarget();
  }
}

// Returns the item that `count` users of weight 2 give. User u has `factor` in dimension u % 4.
std::vector<float> SolveOneItem(uint32_t count, float factor) {
  constexpr RowLayout kLayout(4);
  StripeRows rows{.users = CreateRandomRows(kLayout, count), .items = CreateRandomRows(kLayout, 1)};
  kLayout.GetState(rows.items.mutable_data()).SetInverseSqrtCount(0.25F);
  std::vector<TestRating> ratings;
  for (uint32_t user = 0; user < count; ++user) {
    std::vector<float> factors(kLayout.padded_rank);
    factors[user % kLayout.rank] = factor;
    PackFactors(kLayout, kSolverRangeSide, factors.data(), 1,
                rows.users.mutable_data() + user * kLayout.row_bytes);
    ratings.push_back({user, 0, 2});
  }
  SolverParameters parameters = CreateItemParameters(kLayout.rank);
  std::ranges::fill(parameters.penalties, 3);
  const ItemEpoch epoch(parameters, /*is_refit=*/false);
  epoch.BeginStripe(CreateIdentityRotation(kLayout), rows);
  std::string statistics;
  epoch.RunBlock({.training = PackOneBlock(ratings)}, 0, rows.users.mutable_data(),
                 rows.items.mutable_data(), statistics);
  epoch.FinishStripe(rows);
  std::vector<float> factors = ReadRowFactors(kLayout, rows.items, 0);
  factors.resize(kLayout.rank);
  return factors;
}

TEST(ItemEpochTest, OrthogonalUsersGiveTheMinimum) {
  // The minimum of 2 m (1 - 2 x)^2 + penalty x^2 is at 4 m / (8 m + penalty). The tolerance is that
  // of the users' high bytes.
  constexpr double kPenalty = 3 + 0.5 * (4 + 0.25 * 16);
  for (const uint32_t count : {1, 4, 8}) {
    for (const float factor : SolveOneItem(4 * count, 2))
      EXPECT_NEAR(factor * (8 * count + kPenalty) / (4 * count), 1, 0.03) << count;
  }
}

TEST(ItemEpochTest, HitItemNeverOvershootsItsTarget) {
  for (const uint32_t count : {16, 20, 100'000}) {
    for (const float factor : SolveOneItem(count, 64)) EXPECT_NEAR(64 * factor, 1, 0.03) << count;
  }
}

// Items that have one rating in each block. The penalties keep the scores near 0, so no step
// corrects an earlier rounding.
class ItemEpochRoundingTest : public testing::Test {
 protected:
  static constexpr RowLayout kLayout{128};
  static constexpr uint32_t kStepCount = 200;
  static constexpr uint32_t kItemCount = 50;

  ItemEpochRoundingTest() {
    for (uint32_t step = 0; step < kStepCount; ++step) {
      std::vector<TestRating> ratings(kItemCount);
      for (uint32_t item = 0; item < kItemCount; ++item)
        ratings[item] = {step, item, 1 + static_cast<float>(item) / 64};
      stripes_[step].training = PackOneBlock(ratings);
    }
    std::ranges::fill(parameters_.penalties, 1e6F);
  }

  Buffer SolveItems() const {
    StripeRows rows{CreateRandomRows(kLayout, kStepCount), CreateRandomRows(kLayout, kItemCount)};
    const ItemEpoch epoch(parameters_, /*is_refit=*/false);
    epoch.BeginStripe(CreateIdentityRotation(kLayout), rows);
    std::string statistics;
    for (const StripeData& stripe : stripes_)
      epoch.RunBlock(stripe, 0, rows.users.mutable_data(), rows.items.mutable_data(), statistics);
    epoch.FinishStripe(rows);
    return rows.items;
  }

  // Calls visit(item, k, factor, factor without rounding).
  void VisitFactors(const auto& visit) {
    const Buffer compact = SolveItems();
    // The users keep their bits.
    parameters_.max_spacing_factor = 0;
    parameters_.tail_error_share = 0;
    parameters_.slices_tail_items = false;
    const Buffer full = SolveItems();
    for (size_t item = 0; item < kItemCount; ++item) {
      const std::vector<float> expected = ReadRowFactors(kLayout, full, item);
      const std::vector<float> factors = ReadRowFactors(kLayout, compact, item);
      for (size_t k = 0; k < kLayout.rank; ++k) visit(item, k, factors[k], expected[k]);
    }
  }

  SolverParameters parameters_ = CreateItemParameters(kLayout.rank);

 private:
  StripeData stripes_[kStepCount];
};

TEST_F(ItemEpochRoundingTest, IsUnbiasedWithOneTwelfthOfTheSquaredSpacingPerStep) {
  parameters_.squared_step_spacing_scale = 1e-10F;
  parameters_.max_spacing_factor = 0.5F;
  const ItemPlan plan(parameters_);
  const Buffer items = SolveItems();
  const float spacing =
      RoundDownToPowerOfTwo(plan.GetClass(kLayout.GetState(items.data())).spacing) *
      plan.whitening[0];
  double sum = 0;
  double squared_sum = 0;
  VisitFactors([&](size_t, size_t, double factor, double expected) {
    const double error = (factor - expected) / spacing;
    sum += error;
    squared_sum += error * error;
  });
  EXPECT_NEAR(sum / (kItemCount * kLayout.rank), 0, 0.5);
  EXPECT_NEAR(squared_sum / (kItemCount * kLayout.rank * kStepCount), 1.0 / 12, 0.02);
}

TEST_F(ItemEpochRoundingTest, TailKeepsItsErrorShare) {
  parameters_.tail_rating_count = 1e9F;
  parameters_.tail_error_share = 0.05F;
  double squared_error = 0;
  double squared_norm = 0;
  VisitFactors([&](size_t, size_t, double factor, double expected) {
    squared_error += (factor - expected) * (factor - expected);
    squared_norm += expected * expected;
  });
  // The spacing is rounded down to a power of two, which has at least a quarter of the variance.
  EXPECT_LT(squared_error / squared_norm, 0.05);
  EXPECT_GT(squared_error / squared_norm, 0.05 / 4);
}

TEST_F(ItemEpochRoundingTest, SlicedItemHasOneQuarterOfItsFactorsTimesFour) {
  parameters_.tail_rating_count = 1e9F;
  parameters_.slices_tail_items = true;
  std::vector<std::set<size_t>> item_slices(kItemCount);
  double squared_error = 0;
  double squared_norm = 0;
  VisitFactors([&](size_t item, size_t k, double factor, double expected) {
    if (factor == 0) return;
    item_slices[item].insert(k / kGroupSize);
    squared_error += (factor / 4 - expected) * (factor / 4 - expected);
    squared_norm += expected * expected;
  });
  EXPECT_LT(squared_error / squared_norm, 1e-3);
  EXPECT_EQ(std::set(item_slices.begin(), item_slices.end()),
            (std::set<std::set<size_t>>{{0}, {1}, {2}, {3}}));
}

TEST(ItemEpochTest, VisitMapsItemIndicesAndRefusesAShortColumn) {
  constexpr RowLayout kLayout(8);
  const ItemEpoch epoch(CreateItemParameters(kLayout.rank), /*is_refit=*/false);
  StripeRows rows{CreateRandomRows(kLayout, 3), CreateRandomRows(kLayout, 10)};
  epoch.BeginStripe(CreateIdentityRotation(kLayout), rows);
  ImmediateExecutor executor;
  const auto visit = [&](std::vector<TestRating> ratings, std::vector<uint32_t> item_indices) {
    const StripeData data{.training = PackOneBlock(ratings)};
    const VisitedStripe stripe{&data, rows.users.data(), {}, item_indices};
    return std::string(
        epoch.RunVisit(0, epoch.PackColumn(rows.items), {&stripe, 1}, executor).packed.AsText());
  };
  EXPECT_EQ(visit({{1, 0, 1}, {2, 2, 1}}, {4, 5, 9}), visit({{1, 4, 1}, {2, 9, 1}}, {}));
  ExpectError([&] { visit({{1, 10, 1}}, {}); }, ErrorCode::kCorruption);
  ExpectError([&] { visit({{1, 1, 1}}, {3}); }, ErrorCode::kCorruption);
}

TEST(ItemEpochTest, UsersSurviveTheirPlanes) {
  for (const uint32_t rank : {3, 40, 100, 128, 256}) {
    const RowLayout layout(rank);
    const ItemPlan plan(rank == 128 ? CreateItemParameters(rank) : CreateCompactParameters(rank));
    EXPECT_EQ(plan.user_bits, rank == 100 || rank == 256 ? 4 : 8);
    constexpr size_t kUserCount = kPlaneTileUsers + 3;
    const Buffer original = CreateRandomRows(layout, kUserCount, kSolverRangeSide);
    StripeRows planes{.users = Buffer::CopyFrom(original.AsText())};
    SplitUserRows(plan, CreateIdentityRotation(layout), planes);
    StripeRows joined = planes;
    StripeRows zeros = planes;
    JoinUserRows(layout, joined);
    JoinUserRows(layout, zeros, /*keeps_factors=*/false);
    EXPECT_TRUE(joined.user_whitening.empty());
    for (size_t user = 0; user < kUserCount; ++user) {
      ASSERT_EQ(ReadUserRow(layout, planes, user).AsText(),
                ReadUserRow(layout, joined, user).AsText());
      const std::vector<float> expected = ReadRowFactors(layout, original, user);
      for (size_t k = 0; const float factor : ReadRowFactors(layout, joined.users, user)) {
        ASSERT_NEAR(factor, k < rank ? expected[k] : 0, plan.user_bits == 8 ? 1e-4 : 16e-4);
        ++k;
      }
      ASSERT_EQ(ReadRowFactors(layout, zeros.users, user), std::vector<float>(layout.padded_rank));
      for (const Buffer& rows : {joined.users, zeros.users}) {
        ASSERT_EQ(layout.GetState(rows.data() + user * layout.row_bytes).GetInverseSqrtCount(),
                  layout.GetState(original.data()).GetInverseSqrtCount());
      }
    }
  }
}

TEST(ItemEpochTest, CodecKeepsExtremeFactorsWithinItsBound) {
  constexpr RowLayout kLayout(96);
  const std::vector<std::vector<int16_t>> patterns = {
      {0},  {-kItemFactorLimit}, {kItemFactorLimit - 1, -kItemFactorLimit},
      {-1}, {1, 0, 0},           {4096, -2048}};
  for (const auto& pattern : patterns) {
    for (const size_t count : {1, 33, 96}) {
      Buffer row = Buffer::FromVector(std::vector<int16_t>(kLayout.row_bytes / sizeof(int16_t)));
      for (size_t k = 0; k < count; ++k)
        row.AsMutableSpan<int16_t>()[k] = pattern[k % pattern.size()];
      ItemPlan::SetClassIndex(ItemPlan::kClassCount - 1, kLayout.GetState(row.mutable_data()));
      SetItemQuantum(0.25F, kLayout.GetState(row.mutable_data()));
      std::vector<std::byte> encoded(GetMaxItemChunkBytes(kLayout, 1));
      const size_t size = EncodeItemChunk(kLayout, row.AsSpan<std::byte>(), encoded.data());
      ASSERT_LE(size, encoded.size());
      Buffer decoded = Buffer::Allocate(row.size());
      DecodeItemChunk(kLayout, std::span(encoded).first(size), decoded.AsMutableSpan<std::byte>());
      EXPECT_EQ(decoded.AsText(), row.AsText());
    }
  }
}

TEST(ItemEpochTest, CodecWrapsFactorsBeyondTheLimit) {
  constexpr RowLayout kLayout(32);
  std::vector<int16_t> row(kLayout.row_bytes / sizeof(int16_t));
  std::fill_n(row.begin(), kLayout.rank, INT16_MAX);
  std::vector<std::byte> encoded(GetMaxItemChunkBytes(kLayout, 1));
  encoded.resize(EncodeItemChunk(kLayout, std::as_bytes(std::span(row)), encoded.data()));
  DecodeItemChunk(kLayout, encoded, std::as_writable_bytes(std::span(row)));
  EXPECT_EQ(std::ranges::count(row, -1), kLayout.rank);
}

TEST(ItemEpochTest, HitItemDoesNotUnbalanceTheOtherRanges) {
  std::vector<TestRating> ratings;
  for (uint32_t item = 0; item < 1000; ++item) {
    for (uint32_t user = 0; user < (item == 400 ? 1500 : 1); ++user)
      ratings.push_back({user, item, 1});
  }
  BlockRuns block;
  block.ReadBlock(PackOneBlock(ratings).DecodeBlock(0));
  const std::vector<ItemRange> ranges = PlanItemRanges(block, 8);
  ASSERT_EQ(ranges.size(), 8);
  EXPECT_EQ(std::pair(ranges[0].first, ranges[0].end), std::pair(size_t{400}, size_t{401}));
  EXPECT_LT(ranges[1].cost, 600);
}

}  // namespace
}  // namespace dsgd
