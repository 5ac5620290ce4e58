#include "io/time_parser.h"

#include <absl/time/time.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace dsgd {
namespace {

// A split would otherwise read a number in the format of the rows before it.
TEST(TimeParserTest, ReadsANumberAlikeAfterAnyOther) {
  std::vector<std::pair<std::string, RowTime>> cases;
  for (int year = 1991; year <= 2049; ++year) {
    const absl::Time time = absl::FromCivil(absl::CivilYear(year), absl::UTCTimeZone());
    const RowTime expected = absl::ToUnixMicros(time);
    for (const char* pattern : {"%s", "%s000", "%s000000", "%s000000000", "%Y", "%Y%m", "%Y%m%d",
                                "%Y%m%d%H", "%Y%m%d%H%M", "%Y%m%d%H%M%S", "%Y%m%d%H%M%S000"}) {
      cases.emplace_back(absl::FormatTime(pattern, time, absl::UTCTimeZone()), expected);
    }
    for (const int64_t offset : {0, 25'569}) {
      cases.emplace_back(std::to_string(expected / kMicrosecondsPerDay + offset), expected);
    }
  }
  constexpr size_t kFormatCount = 13;
  TimeParser parser(std::nullopt);
  for (const auto& [text, expected] : cases) {
    for (size_t other = 0; other < kFormatCount; ++other) {
      parser.ParseText(cases[other].first);
      ASSERT_EQ(parser.ParseText(text), expected) << text << " after " << cases[other].first;
    }
  }
}

TEST(TimeParserTest, RestoresTheLeadingZeroOfANumber) {
  EXPECT_EQ(TimeParser("%d%m%Y").ConvertInteger(1'12'2026), ParseCalendarTime("2026-12-01"));
  EXPECT_EQ(TimeParser("%y%m%d").ParseText("90101"), ParseCalendarTime("2009-01-01"));
  EXPECT_EQ(TimeParser("%Y%m%d").ParseText("2001101"), std::nullopt);
}

}  // namespace
}  // namespace dsgd
