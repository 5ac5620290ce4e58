// Copies the ids of a model, in the order of its rows.
#pragma once

#include "base/executor.h"
#include "io/factor_source.h"

namespace dsgd {

IdColumn ListPartIds(const FactorSource& model, Side side, uint32_t part);
IdColumn ListModelIds(const FactorSource& model, Side side, Executor& executor);

}  // namespace dsgd
