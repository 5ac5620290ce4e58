// Reads the ids of a query as training reads those of a CSV file.
#pragma once

#include <string>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"

namespace dsgd {

// Returns what each of `ids` means as a CSV field: without surrounding spaces and quotes,
// and 7 for 7.0 if the ids of `side` are integers. Text that is itself an id of `model` stays.
std::vector<std::string> ResolveQueryIds(const FactorSource& model, Side side,
                                         const std::vector<std::string>& ids, Executor& executor);

}  // namespace dsgd
