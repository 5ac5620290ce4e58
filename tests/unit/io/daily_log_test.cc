#include "io/synthetic/daily_log.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

using testing::HasSubstr;

class DailyLogTest : public InputTest {
 protected:
  DailyLogTest() { objective = Objective::kPlays; }

  // Calls visit(day index, user, item) for each play.
  static void VisitPlays(std::string_view input, const auto& visit) {
    const SyntheticSpec spec = ParseSyntheticSpec(input, Objective::kPlays);
    const DailyLog log(spec);
    for (int day = 0; day < spec.day_count; ++day) {
      for (uint64_t chunk = 0; chunk < log.GetChunkCount(); ++chunk) {
        const RatingBatch batch = log.GeneratePlays(spec.first_day + day, chunk);
        for (size_t row = 0; row < batch.values.size(); ++row) {
          visit(day, batch.users[row].ComputeHash(0), batch.items[row].ComputeHash(0));
        }
      }
    }
  }
};

// Benchmarks depend on these exact rows.
TEST_F(DailyLogTest, ProducesFixedRows) {
  const TextRows rows = ReadRows("synthetic:users=5000,days=2,first_day=2027-03-01,seed=1");
  EXPECT_EQ(Digest::Compute(fmt::format("{}", fmt::join(rows, "\n"))).ToHex(),
            "6de94d879aa5f9f8801668ea72cb97b1");
}

TEST_F(DailyLogTest, RowsOfADayDoNotDependOnTheOtherDays) {
  const std::string single_day = "synthetic:ratings=1000000,days=1,first_day=2027-03-01";
  const TextRows expected_rows = ReadRows(single_day);
  const InputListing expected_listing = OpenSource(single_day)->ListSplits();
  EXPECT_NEAR(expected_rows.size(), 1'000'000.0 / 28, 3000);
  options.time_column = "day";
  options.since = "2027-02-28T00:00:01";
  options.until = "2027-03-02";
  const std::string all_days = "synthetic:ratings=1000000,days=400,first_day=2026-12-24";
  EXPECT_TRUE(ReadRows(all_days) == expected_rows);
  EXPECT_EQ(OpenSource(all_days)->ListSplits().ComputeVersion(), expected_listing.ComputeVersion());
  EXPECT_FALSE(expected_listing.has_distinct_pairs);
}

TEST_F(DailyLogTest, ListsTheTargetSizeInSplitsOfAFewMillionRows) {
  const auto source = OpenSource("synthetic:users=750000000,days=28");
  const InputListing listing = source->ListSplits();
  uint64_t row_count = 0;
  for (const InputSplit& split : listing.splits) {
    row_count += split.estimated_row_count;
    ASSERT_LT(split.estimated_row_count, 5'000'000);
  }
  EXPECT_EQ(row_count, 126'000'000'000);
  uint64_t last_row_count = 0;
  source->ReadSplit(listing.splits.back(),
                    [&](const RatingBatch& batch) { last_row_count += batch.values.size(); });
  const auto estimate = static_cast<double>(listing.splits.back().estimated_row_count);
  EXPECT_NEAR(last_row_count, estimate, 0.03 * estimate);
}

TEST_F(DailyLogTest, HasTheTargetSharesOfDistinctAndNewPairs) {
  std::unordered_map<uint64_t, uint32_t> day_masks;  // By pair.
  std::map<uint64_t, int> play_counts;               // By user.
  double play_count = 0;
  VisitPlays("synthetic:users=2730,items=100000000,days=29",
             [&](int day, uint64_t user, uint64_t item) {
               day_masks[HashCounter(user, item)] |= 1U << day;
               ++play_counts[user];
               play_count += day > 0 ? 1 : 0;
             });
  double pair_count = 0;
  double new_pair_count = 0;
  for (const auto& [pair, mask] : day_masks) {
    pair_count += mask > 1 ? 1 : 0;
    new_pair_count += mask == 1U << 28 ? 1 : 0;
  }
  EXPECT_NEAR(pair_count / play_count, 52.0 / 126, 0.015);
  EXPECT_NEAR(new_pair_count / pair_count, 0.03, 0.004);
  std::vector<int> counts;
  counts.reserve(play_counts.size());
  for (const auto& [user, count] : play_counts) counts.push_back(count);
  std::ranges::sort(counts);
  EXPECT_GT(counts[counts.size() * 99 / 100], 40 * counts[counts.size() / 10]);
}

TEST_F(DailyLogTest, ReleasesAppearDailyAndTheirPopularityDecays) {
  constexpr int kDayCount = 100;
  std::unordered_map<uint64_t, std::vector<int>> days_by_item;
  VisitPlays(fmt::format("synthetic:users=2000,days={},markets=2", kDayCount),
             [&](int day, uint64_t, uint64_t item) { days_by_item[item].push_back(day); });
  std::set<int> release_days;
  std::map<int, int> play_counts;  // By week after the release.
  for (const auto& [item, days] : days_by_item) {
    if (days.front() < 20 || days.front() >= 50 || days.size() < 100) continue;
    release_days.insert(days.front());
    for (const int day : days) ++play_counts[(day - days.front()) / 7];
  }
  EXPECT_EQ(release_days.size(), 30);
  EXPECT_GT(play_counts[0], 1.5 * play_counts[6]);
}

TEST_F(DailyLogTest, MarketsAreUnequalAndHaveTheirOwnHits) {
  const std::string input = "synthetic:users=2700,items=5000,days=28";
  const DailyLog log(ParseSyntheticSpec(input, objective));
  std::map<uint64_t, std::string> markets;
  std::map<std::string, int> user_counts;
  for (uint64_t chunk = 0; chunk < log.GetChunkCount(); ++chunk) {
    const RatingBatch groups = log.GenerateGroups(chunk);
    for (size_t row = 0; row < groups.values.size(); ++row) {
      ++user_counts[markets[groups.users[row].ComputeHash(0)] = groups.items[row].text];
    }
  }
  EXPECT_EQ(markets.size(), 2700);
  EXPECT_EQ(user_counts.size(), 16);
  EXPECT_GT(user_counts["market-001"], 30 * user_counts["market-016"]);
  std::map<uint64_t, int> own_counts;  // By item.
  std::map<uint64_t, int> other_counts;
  VisitPlays(input, [&](int, uint64_t user, uint64_t item) {
    ++(markets.at(user) == "market-004" ? own_counts : other_counts)[item];
  });
  double play_count = 0;
  double exclusive_count = 0;
  for (const auto& [item, count] : own_counts) {
    play_count += count;
    exclusive_count += other_counts.contains(item) ? 0 : count;
  }
  EXPECT_NEAR(exclusive_count / play_count, 0.95, 0.03);
}

TEST_F(DailyLogTest, RefusesKeysAndOptionsThatDoNotApply) {
  for (const auto& [keys, expected_message] : std::map<std::string, std::string>{
           {"days=3", "exactly one of users=N and ratings=N"},
           {"days=3,users=9,ratings=9", "exactly one of users=N and ratings=N"},
           {"days=0,users=9", "days is \"0\""},
           {"days=3,users=9,first_day=2027-02-30", "expected YYYY-MM-DD"},
           {"days=3,users=9,first_day=2027-02-03T01:00", "expected YYYY-MM-DD"},
           {"days=3,users=9,noise=1", "noise does not apply"},
           {"days=3,users=9,kind=ratings", "only kind=plays"},
           {"days=3,users=9,split=test", "no split=test"},
           {"days=3,users=9,split=groups", "only for --user-groups"},
           {"ratings=9,markets=3", "markets needs days=N"},
           {"ratings=9,split=groups", "split=groups needs days=N"}}) {
    EXPECT_THAT(GetReadError("synthetic:" + keys, ErrorCode::kInvalidArgument),
                HasSubstr(expected_message));
  }
  const std::string input = "synthetic:days=3,users=9";
  objective = Objective::kRatings;
  EXPECT_THAT(GetReadError(input), HasSubstr("use --objective plays"));
  options.user_groups = {input};
  EXPECT_THAT(GetReadError(input, ErrorCode::kInvalidArgument), HasSubstr("split=groups"));
  options.time_column = "time";
  EXPECT_THAT(GetReadError(input, ErrorCode::kInvalidArgument), HasSubstr("time column of"));
}

}  // namespace
}  // namespace dsgd
