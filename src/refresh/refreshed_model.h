// A model with the output of `dsgd refresh` applied.
#pragma once

#include <memory>
#include <string>

#include "base/executor.h"
#include "io/factor_source.h"

namespace dsgd {

// Memory holds the ids of the refreshed users. Throws kInvalidInput unless `location` is a refresh
// of `model`.
std::unique_ptr<FactorSource> ApplyRefresh(std::unique_ptr<FactorSource> model,
                                           const std::string& location, Executor& executor);

}  // namespace dsgd
