// Selects the rows before a job's time window that its quality gate reads.
#pragma once

#include "io/input_options.h"
#include "model/metadata.h"

namespace dsgd {

// Sets the expired_* fields of `input` to the time range of the rows of `version` that precede
// input.since, if any, and to a share of the users that has under kMaxExpiredPairCount such pairs.
void SetExpiredRowOptions(const ModelMetadata& version, InputOptions& input);

}  // namespace dsgd
