// Finds the days that a job's input lacks, such as partitions that were not delivered.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/row_time.h"
#include "model/dataset.h"

namespace dsgd {

// A day with at most this share of its expected rows or users counts as missing.
inline constexpr double kMaxEmptyDayShare = 0.1;

// Returns the start of the first day that has a normal share of the rows, if any has a date.
std::optional<RowTime> FindFirstNormalDay(const DayCounts& days);

// Returns the start of the last day that has more than stray rows, if any has a date.
std::optional<RowTime> FindLastDay(const DayCounts& days);

// Returns the rows of the held-out days as a share of those of the week before them. A day
// counts with no more rows than a week earlier, since a release can hide that its weekday is a
// quiet one.
double ComputeHeldOutActivity(const DayCounts& days, const TimeWindow& window);

// Returns the starts of those of the last `max_count` days of `previous` within `window`, and of at
// most half of them, that have about as many rows in `current`, or more.
std::set<RowTime> ListCompleteRecentDays(const DayCounts& current, const DayCounts& previous,
                                         const TimeWindow& window, size_t max_count);

// Returns the dates, in ascending order, that lie wholly in `window` and lack the rows that they
// should have. A day before `previous_until` should have its rows of `previous`, if that was a
// normal share, and a later one the rows that its weekday usually had. A window without a start
// begins at the first normal day of `current`, since old partitions expire.
std::vector<std::string> FindEmptyDays(const DayCounts& current, const DayCounts& previous,
                                       TimeWindow window, RowTime previous_until = INT64_MAX);

}  // namespace dsgd
