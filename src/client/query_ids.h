// Reads the ids of a query as training reads those of a CSV file.
#pragma once

#include <string>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"
#include "io/id_list.h"

namespace dsgd {

// Returns what each of `ids` means as a CSV field: without surrounding spaces and quotes,
// and 7 for 7.0. Text that is itself an id of `model` stays.
std::vector<std::string> ResolveQueryIds(const FactorSource& model, Side side,
                                         const std::vector<std::string>& ids, Executor& executor);

// Returns the items that `list` excludes. Text that is itself an id of `model` stays. Throws
// kInvalidInput for an entry that ExcludedIds refuses.
std::vector<std::string> ResolveExcludedItems(const FactorSource& model, IdList list,
                                              Executor& executor);

}  // namespace dsgd
