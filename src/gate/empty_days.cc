#include "gate/empty_days.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <ranges>

namespace dsgd {
namespace {

// A normal day has at least this share of a typical day's rows, and too many to vanish by chance.
constexpr double kMinNormalDayShare = 0.25;
constexpr double kMinNormalDayRowCount = 20;
// Rows with wrong times are at most this share of a log.
constexpr double kMaxStrayRowShare = 0.01;
constexpr int64_t kMaxNewDayCount = 366;  // It bounds the time and the message of a check.
constexpr int64_t kWeekdayCount = 7;

using CountsByDayStart = std::map<RowTime, double>;

CountsByDayStart ParseDayCounts(const DayCounts& days) {
  CountsByDayStart counts;
  for (const auto& [date, count] : days) {
    if (absl::CivilDay day; absl::ParseCivilTime(date, &day)) {
      counts[(day - absl::CivilDay()) * kMicrosecondsPerDay] = static_cast<double>(count);
    }
  }
  return counts;
}

// Returns the median of the days that hold more than stray rows. `days` is not empty.
double GetTypicalDayCount(const CountsByDayStart& days) {
  const auto values = days | std::views::values;
  std::vector<double> counts(values.begin(), values.end());
  std::ranges::sort(counts);
  double stray_count = kMaxStrayRowShare * std::accumulate(counts.begin(), counts.end(), 0.0);
  size_t first = 0;
  while (counts[first] < stray_count) stray_count -= counts[first++];
  return counts[(first + counts.size() - 1) / 2];
}

double GetDayCount(const CountsByDayStart& days, RowTime start) {
  return days.contains(start) ? days.at(start) : 0;
}

size_t GetWeekday(RowTime start) {
  return (start / kMicrosecondsPerDay % kWeekdayCount + kWeekdayCount) % kWeekdayCount;
}

// Returns the rows that each weekday has on all but unusual days from `first` to `last`. It is low
// for a log whose days vary much, and for a weekday on which the log rests.
std::array<double, kWeekdayCount> ComputeUsualCounts(const CountsByDayStart& days, RowTime first,
                                                     RowTime last, double min_normal_count) {
  std::array<std::vector<double>, kWeekdayCount> weekdays;
  for (RowTime start = first; start <= last; start += kMicrosecondsPerDay)
    weekdays[GetWeekday(start)].push_back(GetDayCount(days, start));
  std::vector<double> counts;
  for (std::vector<double>& weekday : weekdays) {
    std::ranges::sort(weekday);
    if (!weekday.empty() && weekday[weekday.size() / 2] >= min_normal_count)
      counts.insert(counts.end(), weekday.begin(), weekday.end());
  }
  std::array<double, kWeekdayCount> usual_counts{};
  if (counts.empty()) return usual_counts;
  std::ranges::sort(counts);
  const double low_count = counts[std::min(counts.size() / 10 + 1, counts.size() - 1)];
  std::ranges::transform(weekdays, usual_counts.begin(), [&](const std::vector<double>& weekday) {
    return weekday.empty() ? low_count : std::min(low_count, weekday[weekday.size() / 2]);
  });
  return usual_counts;
}

}  // namespace

std::optional<RowTime> FindLastDay(const DayCounts& days) {
  const CountsByDayStart counts = ParseDayCounts(days);
  if (counts.empty()) return std::nullopt;
  const double min_count = kMaxEmptyDayShare * GetTypicalDayCount(counts);
  return std::ranges::find_if(counts.rbegin(), counts.rend(),
                              [&](const auto& day) { return day.second >= min_count; })
      ->first;
}

std::optional<RowTime> FindFirstNormalDay(const DayCounts& days) {
  const CountsByDayStart counts = ParseDayCounts(days);
  if (counts.empty()) return std::nullopt;
  const double min_count = kMinNormalDayShare * GetTypicalDayCount(counts);
  return std::ranges::find_if(counts, [&](const auto& day) { return day.second >= min_count; })
      ->first;
}

double ComputeHeldOutActivity(const DayCounts& days, const TimeWindow& window) {
  CountsByDayStart counts = ParseDayCounts(days);
  double row_count = 0;
  double day_count = 0;
  for (const auto [start, count] : counts) {
    if (!window.IsValidation(start) || !window.ContainsDay(start)) continue;
    const RowTime earlier_start = start - kWeekdayCount * kMicrosecondsPerDay;
    const bool has_earlier_day =
        counts.contains(earlier_start) && window.ContainsDay(earlier_start);
    row_count += has_earlier_day ? std::min(count, counts.at(earlier_start)) : count;
    ++day_count;
  }
  std::erase_if(counts, [&](const auto& day) {
    return window.IsValidation(day.first) ||
           !window.IsValidation(day.first + kWeekdayCount * kMicrosecondsPerDay);
  });
  if (day_count == 0 || counts.empty() || window.until == INT64_MAX) return 1;
  return row_count / day_count / GetTypicalDayCount(counts);
}

std::set<RowTime> ListCompleteRecentDays(const DayCounts& current, const DayCounts& previous,
                                         const TimeWindow& window, size_t max_count) {
  const CountsByDayStart counts = ParseDayCounts(current);
  CountsByDayStart previous_counts = ParseDayCounts(previous);
  std::erase_if(previous_counts, [&](const auto& day) { return !window.ContainsDay(day.first); });
  std::set<RowTime> days;
  for (const auto [start, previous_count] :
       previous_counts | std::views::reverse |
           std::views::take(std::min(previous_counts.size() / 2, max_count))) {
    if (GetDayCount(counts, start) >= (1 - kMaxStrayRowShare) * previous_count) days.insert(start);
  }
  return days;
}

std::vector<std::string> FindEmptyDays(const DayCounts& current, const DayCounts& previous,
                                       TimeWindow window, RowTime previous_until) {
  const CountsByDayStart counts = ParseDayCounts(current);
  CountsByDayStart expected_counts = ParseDayCounts(previous);
  if (expected_counts.empty()) return {};
  if (window.since == INT64_MIN) {
    const std::optional<RowTime> first_day = FindFirstNormalDay(current);
    if (!first_day) return {};
    window.since = *first_day;
  }
  if (current.contains(kEarlierDaysKey))
    window.since = std::max(window.since, counts.begin()->first);
  const double min_normal_count =
      std::max(kMinNormalDayShare * GetTypicalDayCount(expected_counts), kMinNormalDayRowCount);
  const RowTime last_day = FindLastDay(previous).value();
  const auto usual_counts = ComputeUsualCounts(
      expected_counts, FindFirstNormalDay(previous).value(), last_day, min_normal_count);
  // A feed may lag behind the end of the window, by as many days as it did in `previous`.
  int64_t lag_day_count = 0;
  if (previous_until != INT64_MAX)
    lag_day_count = std::max<int64_t>((previous_until - last_day) / kMicrosecondsPerDay - 1, 0);
  const RowTime end = window.until != INT64_MAX ? window.until - lag_day_count * kMicrosecondsPerDay
                                                : FindLastDay(current).value_or(last_day);
  for (int64_t day = 1; day <= kMaxNewDayCount; ++day) {
    const RowTime start = last_day + (lag_day_count + day) * kMicrosecondsPerDay;
    if (start + kMicrosecondsPerDay > end) break;
    expected_counts[start] = usual_counts[GetWeekday(start)];
  }
  std::vector<std::string> dates;
  for (const auto [start, expected_count] : expected_counts) {
    if (window.ContainsDay(start) && expected_count >= min_normal_count &&
        GetDayCount(counts, start) <= kMaxEmptyDayShare * expected_count) {
      dates.push_back(absl::FormatCivilTime(absl::CivilDay() + start / kMicrosecondsPerDay));
    }
  }
  return dates;
}

}  // namespace dsgd
