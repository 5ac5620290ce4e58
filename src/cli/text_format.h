// Values as text for people. Scripts use --json instead.
#pragma once

#include <string>
#include <vector>

#include "base/json.h"

namespace dsgd {

std::string FormatCount(double count);       // "12.3M"
std::string FormatBytes(double byte_count);  // "1.50 GB"
std::string FormatDuration(double seconds);  // "0.42s", "3m05s", "2h10m"

// Returns one line. An object becomes "key value" pairs, and control characters are escaped.
std::string FormatValue(const Json& value);

// Returns aligned columns under a header, with one line for each object in `rows`.
std::string FormatTable(const Json& rows, const std::vector<std::string>& keys);

}  // namespace dsgd
