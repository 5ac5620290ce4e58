#include "model/rows/row_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <random>

#include "base/simd_targets.h"
// Highway must see the target selection first.
#include <hwy/targets.h>

#include "base/error.h"
#include "model/rows/row_rounding.h"

namespace dsgd {
namespace {

using Bytes = std::vector<std::byte>;

class RowCodecTest : public testing::Test {
 protected:
  ~RowCodecTest() override { hwy::SetSupportedTargetsForTest(0); }

  static void AppendRow(const RowLayout& layout, std::vector<int16_t> factors,
                        const RowState& state, Bytes& rows) {
    factors.resize(layout.padded_rank);
    std::ranges::copy(std::as_bytes(std::span(factors)), std::back_inserter(rows));
    std::ranges::copy(std::as_bytes(std::span(&state, 1)), std::back_inserter(rows));
  }

  // Mixes all widths, all shifts and the extreme values.
  Bytes DrawRows(const RowLayout& layout, size_t row_count) {
    Bytes rows;
    for (size_t row = 0; row < row_count; ++row) {
      std::vector<int16_t> factors(layout.rank);
      const uint32_t shift = random() % 16;
      int bound = 0;
      for (size_t k = 0; k < factors.size(); ++k) {
        if (k % kLaneCount == 0) bound = (1 << random() % 16) / 2;
        factors[k] =
            static_cast<int16_t>(std::uniform_int_distribution(-bound, bound)(random) << shift);
      }
      if (random() % 8 == 0) factors[random() % factors.size()] = row % 2 ? INT16_MIN : INT16_MAX;
      const std::array biases = {0.F, 0.F, -0.F, 0.3F};
      AppendRow(layout, factors, {biases[random() % 4], 0x3F803E00, 2.5F, biases[random() % 4]},
                rows);
    }
    return rows;
  }

  static std::vector<uint32_t> ListIndices(size_t count) {
    std::vector<uint32_t> indices(count);
    std::iota(indices.begin(), indices.end(), 0);
    return indices;
  }

  static Bytes Encode(const RowLayout& layout, const Bytes& rows,
                      const std::vector<uint32_t>& indices, RowContent content = RowContent::kAll) {
    const size_t capacity = GetMaxEncodedBytes(layout, indices.size());
    const Bytes guard(64, std::byte{0xA5});
    Bytes encoded(capacity + guard.size(), guard[0]);
    const size_t size = EncodeRows(layout, rows.data(), indices, encoded.data(), content);
    EXPECT_TRUE(std::ranges::equal(std::span(encoded).subspan(capacity), guard));
    EXPECT_GE(size, GetMinEncodedBytes(indices.size()));
    encoded.resize(size);
    return encoded;
  }

  std::mt19937 random{0};
};

TEST_F(RowCodecTest, RestoresEveryBitAndEncodesAlikeOnEveryTarget) {
  for (const uint32_t rank : {1U, 16U, 17U, 48U, 128U, kMaxRank}) {
    for (const size_t row_count : {0, 1, 2, 300}) {
      const RowLayout layout(rank);
      const Bytes rows = DrawRows(layout, row_count);
      const std::vector<uint32_t> indices = ListIndices(row_count);
      hwy::SetSupportedTargetsForTest(0);
      const Bytes expected = Encode(layout, rows, indices);
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        SCOPED_TRACE(fmt::format("{}, rank {}, {} rows", hwy::TargetName(target), rank, row_count));
        hwy::SetSupportedTargetsForTest(target);
        EXPECT_EQ(Encode(layout, rows, indices), expected);
        Bytes decoded(rows.size(), std::byte{1});
        DecodeRows(layout, expected, indices, decoded.data());
        EXPECT_EQ(decoded, rows);
      }
    }
  }
}

TEST_F(RowCodecTest, WritesOnlyTheListedRows) {
  const RowLayout layout(32);
  const Bytes rows = DrawRows(layout, 3);
  const std::vector<uint32_t> indices = {0, 2};
  Bytes decoded(rows.size());
  DecodeRows(layout, Encode(layout, rows, indices), indices, decoded.data());
  Bytes expected = rows;
  std::ranges::fill(std::span(expected).subspan(layout.row_bytes, layout.row_bytes), std::byte{0});
  EXPECT_EQ(decoded, expected);
}

TEST_F(RowCodecTest, SpendsOnlyTheBitsThatEachVectorNeeds) {
  const RowLayout layout(128);
  std::vector<int16_t> factors(128, -64);  // The multiple -1 has 1 bit.
  factors[0] = 127 * 64;                   // The first vector has 8 bits.
  for (const float bias : {0.F, 1.F}) {
    Bytes rows;
    for (int row = 0; row < 16; ++row) AppendRow(layout, factors, {bias, 1, 1, 0}, rows);
    EXPECT_EQ(Encode(layout, rows, ListIndices(16)).size(),
              16 * (5 + (bias == 0 ? 8 : 16) + 2 * (8 + 7)) + 16);
  }
}

TEST_F(RowCodecTest, FactorsAloneKeepTheirQuantumAndCount) {
  const RowLayout layout(32);
  Bytes rows;
  AppendRow(layout, {8, -24}, {0, 0x40803E00, 2.5F, 0}, rows);
  const Bytes encoded = Encode(layout, rows, {0}, RowContent::kFactors);
  EXPECT_EQ(encoded.size() + 4, Encode(layout, rows, {0}).size());
  DecodeRows(layout, encoded, ListIndices(1), rows.data());
  Bytes expected;
  AppendRow(layout, {8, -24}, {0, 0x40803E00, 0, 0}, expected);
  EXPECT_EQ(rows, expected);
}

TEST_F(RowCodecTest, RejectsEveryWrongSize) {
  const RowLayout layout(48);
  Bytes rows = DrawRows(layout, 10);
  const std::vector<uint32_t> indices = ListIndices(10);
  Bytes encoded = Encode(layout, rows, indices);
  const size_t valid_size = encoded.size();
  encoded.resize(valid_size + 40);
  for (size_t size = 0; size <= encoded.size(); ++size) {
    if (size == valid_size) continue;
    EXPECT_THROW(DecodeRows(layout, std::span(encoded).first(size), indices, rows.data()), Error);
  }
}

TEST_F(RowCodecTest, RoundingIsUnbiasedAndCoarserForLightRows) {
  constexpr size_t kRowCount = 4000;
  constexpr int16_t kFactor = 3;
  const RowLayout layout(20);
  // A row with one rating is rounded like one with 16.
  for (const auto& [inverse_root, spacing] : {std::pair{1.F, 32}, {0.125F, 16}, {0.001F, 1}}) {
    Bytes rows;
    RowState state{};
    state.SetSquaredBound(1);
    state.SetInverseSqrtCount(inverse_root);
    for (size_t row = 0; row < kRowCount; ++row) {
      state.factor_accumulator += 0.37F;
      AppendRow(layout, std::vector(layout.rank, kFactor), state, rows);
    }
    RoundItemRows(layout, 130 * state.GetQuantum(), rows);
    for (size_t k = 0; k < layout.padded_rank; ++k) {
      const int expected = k < layout.rank ? kFactor : 0;
      double sum = 0;
      for (size_t row = 0; row < kRowCount; ++row) {
        const int factor = reinterpret_cast<const int16_t*>(&rows[row * layout.row_bytes])[k];
        ASSERT_TRUE(factor % spacing == 0 && std::abs(factor - expected) < spacing) << factor;
        sum += factor;
      }
      EXPECT_NEAR(sum / kRowCount, expected, 0.02 * spacing);
    }
  }
}

TEST(ItemPrecisionTest, DefaultDependsOnTheRowCounts) {
  EXPECT_EQ(GetItemPrecision({}, 1'000'000, 1000), ItemPrecision::kFull);
  EXPECT_EQ(GetItemPrecision({}, 20, 5'000'000), ItemPrecision::kFull);
  EXPECT_EQ(GetItemPrecision({}, 1'000'000, 5'000'000), ItemPrecision::kCompact);
  EXPECT_EQ(GetItemPrecision({.item_precision = ItemPrecision::kFull}, 1'000'000, 5'000'000),
            ItemPrecision::kFull);
}

}  // namespace
}  // namespace dsgd
