#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cfloat>
#include <set>

#include "unit/model/expect_error.h"
#include "unit/model/test_models.h"

namespace dsgd {
namespace {

Shard CreateShard() {
  Shard shard{CreateShardHeader({{"options", {{"rank", 3}}}, {"value_scale", 4}})};
  shard.users.ids.Append(IdView::FromText("007"));
  shard.users.ids.Append(IdView::FromSigned(-1));
  shard.users.rows = EncodeFactors(shard.header, std::array{1.F, 2.F, 3.F, -4.F, 0.5F, 0.F},
                                   std::array{7.F, -8.F});
  return shard;
}

TEST(ShardTest, RoundTripKeepsIdsAndFactors) {
  const Buffer encoded = CreateShard().Encode();
  const Shard shard = Shard::Decode(encoded);
  EXPECT_EQ(shard.Encode().AsText(), encoded.AsText());
  EXPECT_EQ(shard.users.ids[0].ToText(), "007");
  EXPECT_EQ(shard.items.ids.size(), 0);
  std::array<float, 3> features{};
  float bias = 0;
  shard.ReadFactors(Side::kUsers, 1, features, {&bias, 1});
  EXPECT_THAT(features, testing::ElementsAre(-4, 0.5, 0));
  EXPECT_EQ(bias, -8);
}

TEST(ShardTest, EncodingExportedFactorsLosesNothing) {
  Shard shard{CreateShardHeader({{"options", {{"rank", 3}}}, {"value_scale", 1.7}})};
  for (const int16_t largest :
       std::initializer_list<int16_t>{-32768, -32767, -16384, -1, 0, 16383, 16384, 32767}) {
    shard.users.rows = EncodeFactors(shard.header, std::array{3.F, 0.F, 0.F}, std::array{0.F});
    std::ranges::copy(std::array<int16_t, 3>{largest, 1, -3},
                      shard.users.rows.AsMutableSpan<int16_t>().begin());
    std::array<float, 3> exported{};
    std::array<float, 3> imported{};
    std::array<float, 1> bias{};
    shard.ReadFactors(Side::kUsers, 0, exported, bias);
    shard.users.rows = EncodeFactors(shard.header, exported, bias);
    shard.ReadFactors(Side::kUsers, 0, imported, bias);
    EXPECT_EQ(imported, exported) << largest;
  }
}

TEST(ShardTest, EncodingAnExportedBiasLosesNothing) {
  for (int step = 0; step < 1000; ++step) {
    const float value_scale = 1 + static_cast<float>(step) / 1000;
    Shard shard{CreateShardHeader({{"options", {{"rank", 1}}}, {"value_scale", value_scale}})};
    for (const float bias : {1 / value_scale, std::nextafter(1 / value_scale, 2.F)}) {
      const std::array exported = {bias * value_scale};
      std::array<float, 1> factors{};
      std::array<float, 1> imported{};
      shard.users.rows = EncodeFactors(shard.header, factors, exported);
      shard.ReadFactors(Side::kUsers, 0, factors, imported);
      ASSERT_EQ(imported, exported) << value_scale;
    }
  }
}

TEST(ShardTest, RejectsTruncatedOrMalformedBytes) {
  const Buffer encoded = CreateShard().Encode();
  for (size_t size = 0; size < encoded.size(); ++size) {
    ExpectError([&] { Shard::Decode(encoded.Slice(0, size)); }, ErrorCode::kCorruption);
  }
  // The magic number, the version, the rank, row_bytes, the sign of the scale and each size.
  for (const size_t offset : {0, 8, 17, 20, 31, 32, 39, 40, 47, 48, 55, 56, 63}) {
    Buffer damaged = Buffer::CopyFrom(encoded.AsText());
    damaged.mutable_data()[offset] ^= std::byte{0x80};
    ExpectError([&] { Shard::Decode(damaged); }, ErrorCode::kCorruption);
  }
}

TEST(ShardTest, RejectsFactorsThatDoNotFit) {
  for (const float factor : {1e9F, NAN, INFINITY}) {
    ExpectError(
        [&] { EncodeFactors(CreateShard().header, std::array{0.F, factor, 0.F}, std::array{0.F}); },
        ErrorCode::kInvalidInput);
  }
}

TEST(PassSpecTest, RejectsTruncatedBytes) {
  const Buffer encoded = CreateFirstPass({}, {}, nullptr).Encode();
  for (size_t size = 0; size < encoded.size(); ++size) {
    ExpectError([&] { PassSpec::Decode(encoded.Slice(0, size)); }, ErrorCode::kCorruption);
  }
}

TEST(OptionsTest, RoundTripsThroughJson) {
  const Json json =
      TrainingOptions{.objective = Objective::kPlays, .seed = UINT64_MAX, .epochs = 3};
  EXPECT_EQ(json["objective"], "plays");
  EXPECT_EQ(Json(json.get<TrainingOptions>()), json);
  EXPECT_EQ(Json::object().get<TrainingOptions>().rank, 128);
}

TEST(OptionsTest, ErrorNamesOption) {
  for (const char* text :
       {R"({"rnak": 1})", R"({"rank": -1})", R"({"rank": 1.5})", R"({"rank": 0})",
        R"({"rank": 1025})", R"({"epochs": 4294967297})", R"({"objective": "x"})",
        R"({"learning_rate": 0})", R"({"regularization": "1"})", R"({"validation_fraction": 1})"}) {
    const Json json = Json::parse(text);
    ExpectError([&] { ValidateOptions(json.get<TrainingOptions>()); }, ErrorCode::kInvalidArgument,
                json.begin().key());
  }
}

TEST(DatasetTest, StoresLogarithmOfPlays) {
  EXPECT_EQ(GetDefinition(Objective::kRatings).ToStoredValue(-2.5), -2.5);
  EXPECT_EQ(GetDefinition(Objective::kPlays).ToStoredValue(0), 0);
  for (int power = -200; power < 400; ++power) {
    const double plays = std::pow(1.1, power);
    EXPECT_FLOAT_EQ(GetDefinition(Objective::kPlays).ToStoredValue(plays),
                    std::sqrt(std::log1p(plays)));
  }
}

TEST(DatasetTest, StoresTheSamePlaysOnEveryTarget) {
  std::vector<float> plays = {0, -0.0F, 0.4F, FLT_MAX, FLT_TRUE_MIN};
  for (int power = -900; power < 900; ++power)
    plays.push_back(static_cast<float>(std::pow(-1.1F, power)));
  std::set<std::vector<float>> results;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::vector<float> values = plays;
    GetDefinition(Objective::kPlays).ToStoredValues(values);
    results.insert(values);
  }
  hwy::SetSupportedTargetsForTest(0);
  EXPECT_EQ(results.size(), 1);
}

}  // namespace
}  // namespace dsgd
