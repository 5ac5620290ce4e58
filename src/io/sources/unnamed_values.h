// Checks a value column that was chosen by its position.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "io/sources/columns.h"

namespace dsgd {

// Throws kInvalidInput if the value column, which no option has selected, looks like times.
// `read_sample` returns the first fields of a column: kSampleRowCount if `is_sample_full`.
void RefuseTimesAsValues(const InputLayout& layout, const LayoutRequest& request,
                         bool is_sample_full,
                         const std::function<std::vector<std::string>(int)>& read_sample);

}  // namespace dsgd
