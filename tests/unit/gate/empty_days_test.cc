#include "gate/empty_days.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The counts are those of the days from 1970-01-01 on.
DayCounts CreateDayCounts(const std::vector<uint64_t>& counts) {
  DayCounts days;
  for (size_t day = 0; day < counts.size(); ++day) {
    if (counts[day] > 0) days[fmt::format("1970-01-{:02}", day + 1)] = counts[day];
  }
  return days;
}

std::vector<std::string> CompareDayCounts(const std::vector<uint64_t>& current,
                                          const std::vector<uint64_t>& previous,
                                          TimeWindow window = {}) {
  return FindEmptyDays(CreateDayCounts(current), CreateDayCounts(previous), window);
}

TEST(EmptyDaysTest, FindsDaysWithOnlyStrayRows) {
  EXPECT_THAT(CompareDayCounts({900, 0, 3, 100, 900}, {900, 900, 900, 900, 900, 900}),
              ElementsAre("1970-01-02", "1970-01-03", "1970-01-06"));
}

TEST(EmptyDaysTest, IgnoresDaysThatHeldFewRows) {
  EXPECT_THAT(CompareDayCounts({900, 0, 900}, {900, 100, 900}), IsEmpty());
  EXPECT_THAT(CompareDayCounts({3, 0, 3}, {3, 3, 3}), IsEmpty());
}

TEST(EmptyDaysTest, IsNotAffectedByOneVeryLargeDay) {
  EXPECT_THAT(CompareDayCounts({50'000, 900, 0, 900}, {50'000, 900, 900, 900}),
              ElementsAre("1970-01-03"));
}

TEST(EmptyDaysTest, LetsOldDaysExpireUnlessTheWindowIncludesThem) {
  const std::vector<uint64_t> previous = {900, 900, 900, 900};
  EXPECT_THAT(CompareDayCounts({1, 0, 900, 900}, previous), IsEmpty());
  EXPECT_THAT(CompareDayCounts({1, 0, 900, 900}, previous, {.since = 1}),
              ElementsAre("1970-01-02"));
  EXPECT_THAT(CompareDayCounts({900, 900}, previous, {.until = 3 * kMicrosecondsPerDay - 1}),
              IsEmpty());
}

TEST(EmptyDaysTest, FindsDaysThatNeverArrive) {
  const std::vector<uint64_t> previous = {900, 900, 900};
  EXPECT_THAT(CompareDayCounts({900, 900, 900, 0, 900}, previous), ElementsAre("1970-01-04"));
  EXPECT_THAT(
      CompareDayCounts({900, 900, 900, 300, 50}, previous, {.until = 6 * kMicrosecondsPerDay}),
      ElementsAre("1970-01-05", "1970-01-06"));
}

TEST(EmptyDaysTest, ExpectsNoRowsOnAWeekdayThatUsuallyHasNone) {
  EXPECT_THAT(CompareDayCounts({900, 0, 900, 900, 900, 900, 900, 900, 0, 0, 900},
                               {900, 0, 900, 900, 900, 900, 900, 900}),
              ElementsAre("1970-01-10"));
}

TEST(EmptyDaysTest, AllowsAFeedToLagAsItDidBefore) {
  const auto find_empty_days = [](const std::vector<uint64_t>& current) {
    return FindEmptyDays(CreateDayCounts(current), CreateDayCounts({900, 900}),
                         {.until = 5 * kMicrosecondsPerDay}, 3 * kMicrosecondsPerDay);
  };
  EXPECT_THAT(find_empty_days({900, 900, 900, 900}), IsEmpty());
  EXPECT_THAT(find_empty_days({900, 900, 900}), ElementsAre("1970-01-04"));
}

TEST(EmptyDaysTest, IgnoresDaysThatWereNotRecorded) {
  DayCounts current = CreateDayCounts({0, 900});
  current[kEarlierDaysKey] = 900;
  EXPECT_THAT(FindEmptyDays(current, CreateDayCounts({900, 900}), {.since = 0}), IsEmpty());
  EXPECT_THAT(CompareDayCounts({}, {900}), IsEmpty());
  EXPECT_THAT(CompareDayCounts({900}, {}), IsEmpty());
}

}  // namespace
}  // namespace dsgd
