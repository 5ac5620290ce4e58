// Decides whether a stored model may have trained on a job's validation rows. Its score on them,
// and that of a model that continues it, is then too good.
#pragma once

#include <string_view>

#include "model/metadata.h"

namespace dsgd {

// Returns the reason, as a clause whose subject is `model`, or an empty string. `options` and
// `dataset` are the job's. Validation inputs count as new to a model that was not refitted.
std::string_view FindValidationLeak(const ModelMetadata& model, const TrainingOptions& options,
                                    const DatasetSummary& dataset);

}  // namespace dsgd
