// The sum over all items that the loss of plays has in place of the unobserved pairs.
#pragma once

#include "base/executor.h"
#include "base/matrix.h"
#include "io/factor_source.h"

namespace dsgd {

// Returns the lower triangle of the sum of q q^T over all items. It does not depend on the thread
// count. The same scan passes each batch to `visit`, unless that is empty, from several threads.
Matrix ComputeItemGramian(const FactorSource& model, Executor& executor,
                          const BatchVisitor& visit = {});

}  // namespace dsgd
