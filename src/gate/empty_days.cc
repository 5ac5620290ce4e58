#include "gate/empty_days.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>

namespace dsgd {
namespace {

// A normal day has at least this share of a typical day's rows, and too many to vanish by chance.
constexpr double kMinNormalDayShare = 0.25;
constexpr double kMinNormalDayRowCount = 20;
// Rows with wrong times are at most this share of a log, and of a day.
constexpr double kMaxStrayRowShare = 0.01;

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

}  // namespace

std::optional<RowTime> FindFirstNormalDay(const DayCounts& days) {
  const CountsByDayStart counts = ParseDayCounts(days);
  if (counts.empty()) return std::nullopt;
  const double min_count = kMinNormalDayShare * GetTypicalDayCount(counts);
  return std::ranges::find_if(counts, [&](const auto& day) { return day.second >= min_count; })
      ->first;
}

std::vector<std::string> FindEmptyDays(const DayCounts& current, const DayCounts& previous,
                                       TimeWindow window) {
  const CountsByDayStart counts = ParseDayCounts(current);
  const CountsByDayStart previous_counts = ParseDayCounts(previous);
  if (previous_counts.empty()) return {};
  if (window.since == INT64_MIN) {
    const std::optional<RowTime> first_day = FindFirstNormalDay(current);
    if (!first_day) return {};
    window.since = *first_day;
  }
  if (current.contains(kEarlierDaysKey))
    window.since = std::max(window.since, counts.begin()->first);
  const double min_normal_count =
      std::max(kMinNormalDayShare * GetTypicalDayCount(previous_counts), kMinNormalDayRowCount);
  std::vector<std::string> dates;
  for (const auto [start, previous_count] : previous_counts) {
    const double count = counts.contains(start) ? counts.at(start) : 0;
    if (window.ContainsDay(start) && previous_count >= min_normal_count &&
        count <= kMaxStrayRowShare * previous_count) {
      dates.push_back(absl::FormatCivilTime(absl::CivilDay() + start / kMicrosecondsPerDay));
    }
  }
  return dates;
}

}  // namespace dsgd
