// Finds the days that a job's input lacks, such as partitions that were not delivered.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/row_time.h"
#include "model/dataset.h"

namespace dsgd {

// Returns the start of the first day that has a normal share of the rows, if any has a date.
std::optional<RowTime> FindFirstNormalDay(const DayCounts& days);

// Returns the dates, in ascending order, that lie wholly in `window`, held a normal share of
// `previous`, and have no rows in `current` except strays from wrong clocks. A window without a
// start begins at the first normal day of `current`, since old partitions expire.
std::vector<std::string> FindEmptyDays(const DayCounts& current, const DayCounts& previous,
                                       TimeWindow window);

}  // namespace dsgd
