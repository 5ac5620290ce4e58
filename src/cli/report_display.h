// Prints a ValidationReport.
#pragma once

#include <string>

#include "base/json.h"

namespace dsgd {

// Returns the tables of the slices and groups in `result`, a job's status or the result of
// `evaluate`. Each follows an empty line. It is empty if there are none.
std::string FormatReport(const Json& result);

}  // namespace dsgd
