// What the first fields of a column show. The answers only decide whether the reading that names
// and options give is accepted or refused.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

namespace dsgd {

// A layout is checked against this many rows at the start of a file.
inline constexpr size_t kSampleRowCount = 40;

bool IsMissingValue(std::string_view field);

// Counts those with or without thousands separators.
size_t CountNumbers(std::span<const std::string> fields);

// Returns whether at least half of the fields that are not missing are numbers.
bool AreNumbers(std::span<const std::string> fields);

// Returns whether most fields are numbers that fit a time format. Those below 8 digits count only
// if `includes_day_counts`, since a play count may be as large.
bool AreNumericTimes(std::span<const std::string> fields, bool includes_day_counts);

}  // namespace dsgd
