// Held-out metrics of a model. docs/cli.md defines them.
#pragma once

#include <cstdint>
#include <vector>

#include "base/executor.h"
#include "base/json.h"
#include "io/factor_source.h"
#include "io/input_options.h"

namespace dsgd {

struct EvaluationOptions {
  // `inputs` are the training rows, and `validation_inputs` the test rows. Without training rows,
  // only the RMSE is computed, which is an error for plays. With validation_after, the time
  // divides the rows of both instead.
  InputOptions input;
  std::vector<uint32_t> cutoffs = {10, 20};  // Each k of recall@k and NDCG@k.
  // If more users have test rows, a sample chosen by `seed` is ranked. RMSE uses every test row.
  uint64_t max_ranked_user_count = 100000;
  uint64_t seed = 0;
};

// Holds the model, the test rows and the ranked users' training rows in memory. Test rows with an
// id that the model lacks, and test pairs that are also training pairs, are skipped and counted.
// The result does not depend on the thread count. Throws for leaks (client/test_leaks.h).
Json EvaluateModel(const FactorSource& model, const EvaluationOptions& options, Executor& executor);

}  // namespace dsgd
