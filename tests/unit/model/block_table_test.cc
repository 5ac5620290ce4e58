#include "model/blocks/block_table.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>
#include <functional>
#include <random>
#include <tuple>
#include <vector>

#include "model/blocks/block_format.h"
#include "model/blocks/block_packer.h"
#include "support/random_blocks.h"
#include "unit/model/expect_error.h"

namespace dsgd {
namespace {

using Ratings = std::vector<std::tuple<uint32_t, uint32_t, float>>;

Ratings ListRatings(const BlockTable& table) {
  Ratings ratings;
  table.VisitAllRatings([&](auto... fields) { ratings.emplace_back(fields...); });
  return ratings;
}

class BlockTableTest : public testing::Test {
 protected:
  ~BlockTableTest() override { hwy::SetSupportedTargetsForTest(0); }

  std::function<float()> CreateLevelSource(uint32_t level_count) {
    return [this, level_count] { return static_cast<float>(random_() % level_count) / 10 - 1; };
  }

  std::function<float()> CreateNormalSource(float mean, float stddev) {
    return [this, normal = std::normal_distribution(mean, stddev)]() mutable {
      return normal(random_);
    };
  }

  static void ExpectSameEntries(const UnpackedBlockTable& unpacked, const BlockTable& table) {
    const auto column_count = static_cast<uint32_t>(unpacked.offsets.size() - 1);
    table.ValidateLayout(column_count);
    for (uint32_t column = 0; column < column_count; ++column) {
      const DecodedBlock block = table.DecodeBlock(column);
      const std::string_view expected = unpacked.entries.AsText().substr(
          unpacked.offsets[column] * sizeof(BlockEntry),
          (unpacked.offsets[column + 1] - unpacked.offsets[column]) * sizeof(BlockEntry));
      ASSERT_TRUE(std::string_view(reinterpret_cast<const char*>(block.begin()),
                                   block.size() * sizeof(BlockEntry)) == expected);
      uint32_t rating_count = 0;
      VisitRatings(block, [&](auto...) { ++rating_count; });
      EXPECT_EQ(table.GetRatingCount(column), rating_count);
      ExpectRatingsOfIntervals(table, column);
    }
  }

  static void ExpectRatingsOfIntervals(const BlockTable& table, uint32_t column) {
    const auto decode = [&](ItemInterval items) {
      Ratings ratings;
      VisitRatings(table.DecodeBlock(column, items),
                   [&](auto... fields) { ratings.emplace_back(fields...); });
      return ratings;
    };
    const Ratings all = decode({});
    for (size_t index = 0; index < all.size(); index += 1 + all.size() / 5) {
      const ItemInterval items{std::get<0>(all[index]), std::get<0>(all[(index + all.size()) / 2])};
      const auto is_outside = [&](const auto& rating) {
        return std::get<0>(rating) < items.first || std::get<0>(rating) >= items.end;
      };
      Ratings expected = all;
      std::erase_if(expected, is_outside);
      Ratings ratings = decode(items);
      EXPECT_LE(std::erase_if(ratings, is_outside), 256);
      ASSERT_EQ(ratings, expected);
    }
  }

  std::mt19937_64 random_;
};

TEST_F(BlockTableTest, EveryTargetDecodesTheOriginalEntries) {
  for (int trial = 0; trial < 300; ++trial) {
    const BlockSetShape shape{.column_count = 3,
                              .rating_count = static_cast<uint32_t>(random_() % (2U << trial % 12)),
                              .user_count = (2U << random_() % 24) - 1,
                              .item_count = UINT32_MAX >> random_() % 32};
    const auto unpacked = GenerateBlocks(shape, CreateLevelSource(1U << random_() % 16), random_);
    const BlockTable table = PackBlocks(unpacked);
    hwy::SetSupportedTargetsForTest(0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      SCOPED_TRACE(fmt::format("{}, trial {}", hwy::TargetName(target), trial));
      hwy::SetSupportedTargetsForTest(target);
      ExpectSameEntries(unpacked, table);
    }
  }
}

TEST_F(BlockTableTest, GivesShortCodesToTheFrequentLevelsOfAHeavyTail) {
  const auto draw_count = [this] {
    return std::floor(2e6F / static_cast<float>(1000 + random_() % 2000000));
  };
  const BlockSetShape shape{4, 6001, 1000, 1000};
  const auto unpacked = GenerateBlocks(shape, draw_count, random_);
  const BlockTable table = PackBlocks(unpacked);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    ExpectSameEntries(unpacked, table);
  }
  const size_t key_bytes =
      PackBlocks(GenerateBlocks(shape, [] { return 1; }, random_)).entries.size();
  EXPECT_LT(8 * (table.entries.size() - key_bytes), 6 * 4 * 6001);
}

TEST_F(BlockTableTest, KeepsUpTo4096LevelsExactDespiteASpacing) {
  const auto unpacked = GenerateBlocks({4, 20000, 1000, 1000}, CreateLevelSource(4096), random_);
  ExpectSameEntries(unpacked, PackBlocks(unpacked, {1}));
}

TEST_F(BlockTableTest, RoundsContinuousValuesToTheGridAndKeepsTheirSign) {
  for (const auto& [mean, stddev] : {std::pair(0.F, 1.F), {3.5F, 1e-2F}, {-1e30F, 1e29F}}) {
    const auto unpacked =
        GenerateBlocks({2, 10000, 500, 500}, CreateNormalSource(mean, stddev), random_);
    const float spacing = GetValueSpacing(stddev);
    EXPECT_LE(spacing, stddev / 256);
    const Ratings exact = ListRatings(PackBlocks(unpacked));
    const BlockTable table = PackBlocks(unpacked, {spacing});
    Ratings expected = exact;
    for (auto& [item, user, value] : expected) {
      value = std::copysign(std::max(1.F, std::round(std::abs(value) / spacing)), value) * spacing;
    }
    hwy::SetSupportedTargetsForTest(0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(ListRatings(table) == expected) << hwy::TargetName(target) << ", mean " << mean;
    }
  }
}

TEST_F(BlockTableTest, LogarithmicGridKeepsThreeSignificantBitsAndTheSign) {
  constexpr float kSpacing = 1.0F / 32;
  for (const auto& [mean, stddev] : {std::pair(0.F, 1.F), {1.F, 0.1F}, {-2.F, 0.3F}, {0.F, 1e4F}}) {
    const auto unpacked =
        GenerateBlocks({2, 10000, 500, 500}, CreateNormalSource(mean, stddev), random_);
    const BlockTable table = PackBlocks(unpacked, {.spacing = kSpacing, .is_logarithmic = true});
    table.ValidateLayout(2);
    EXPECT_LT(table.entries.size(), PackBlocks(unpacked, {kSpacing}).entries.size());
    Ratings expected = ListRatings(PackBlocks(unpacked));
    for (auto& [item, user, value] : expected) {
      const float spacing = std::max(kSpacing, std::ldexp(0.25F, std::ilogb(value)));
      value = std::copysign(std::max(1.F, std::round(std::abs(value) / spacing)), value) * spacing;
    }
    hwy::SetSupportedTargetsForTest(0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(ListRatings(table) == expected) << hwy::TargetName(target) << ", mean " << mean;
    }
  }
}

TEST_F(BlockTableTest, KeepsValuesExactIfTheirRangeExceedsTheGrid) {
  const auto unpacked = GenerateBlocks({2, 10000, 500, 500}, CreateNormalSource(0, 1e9), random_);
  ExpectSameEntries(unpacked, PackBlocks(unpacked, {1}));
}

TEST_F(BlockTableTest, TakesAtMostFourBytesPerRatingAtScale) {
  for (const uint32_t rating_count : {6000, 50000}) {
    const auto compute_bytes = [&](const std::function<float()>& draw_value) {
      const auto unpacked =
          GenerateBlocks({2, rating_count, 200'000, rating_count / 2}, draw_value, random_);
      return static_cast<double>(PackBlocks(unpacked, {GetValueSpacing(1)}).entries.size()) /
             (2.0 * rating_count);
    };
    EXPECT_LT(compute_bytes(CreateLevelSource(5)), 2.95);
    EXPECT_LT(compute_bytes(CreateNormalSource(3, 1)), 4);
  }
}

TEST_F(BlockTableTest, TinyBlocksTakeFewBytes) {
  EXPECT_TRUE(
      PackBlocks(GenerateBlocks({100, 0, 10, 10}, [] { return 1; }, random_)).entries.empty());
  const auto unpacked = GenerateBlocks({1000, 1, 100, 100}, CreateLevelSource(5), random_);
  EXPECT_LT(PackBlocks(unpacked).entries.size(), 11 * 1000);
}

TEST_F(BlockTableTest, RatingsOfPopularItemsTakeFewBits) {
  constexpr uint32_t kUserCount = 100'000;
  std::vector<BlockEntry> entries(kUserCount);
  BlockWriter writer(entries.data());
  for (uint32_t item = 0; item < 10'000; ++item) {
    const uint32_t stride = item % 1000 == 0 ? 100 : kUserCount;
    for (uint32_t user = random_() % stride; user < kUserCount; user += stride)
      writer.Append(item, user, 1);
  }
  const auto rating_count = static_cast<uint64_t>(writer.GetEnd() - entries.data());
  const UnpackedBlockTable unpacked{{0, rating_count}, Buffer::FromVector(std::move(entries))};
  const BlockTable table = PackBlocks(unpacked);
  ExpectSameEntries(unpacked, table);
  // With one width for the whole block, a key would take 18 bits.
  EXPECT_LT(8 * table.entries.size(), 14 * rating_count);
}

TEST_F(BlockTableTest, RejectsGroupsThatAreWiderThanTheBlockOrTheLevels) {
  for (const size_t field :
       {offsetof(PackedGroupHeader, gap_bits), offsetof(PackedGroupHeader, code_bits)}) {
    BlockTable table = PackBlocks(GenerateBlocks({1, 100, 50, 50}, CreateLevelSource(5), random_));
    table.entries.mutable_data()[sizeof(PackedBlockHeader) + field] = std::byte{20};
    ExpectError([&] { table.DecodeBlock(0); }, ErrorCode::kCorruption, "group header");
  }
}

}  // namespace
}  // namespace dsgd
