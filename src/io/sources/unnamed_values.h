// Checks columns that may hold values, but that no known name identifies.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "io/sources/columns.h"

namespace dsgd {

// Returns whether over half of `fields` are numbers, with or without thousands separators.
bool AreMostlyNumbers(std::span<const std::string> fields);

// Returns whether `fields` repeat the number 1, as counts do and times do not.
bool MayBeCounts(std::span<const std::string> fields);

// Throws kInvalidInput if the value column, which no option has selected, looks like times.
// `read_sample` returns the first fields of a column: kSampleRowCount if `is_sample_full`.
void RefuseTimesAsValues(const InputLayout& layout, const LayoutRequest& request,
                         bool is_sample_full,
                         const std::function<std::vector<std::string>(int)>& read_sample);

}  // namespace dsgd
