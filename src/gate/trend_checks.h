// The other checks compare models without their trends, since the exponent may change every night.
// These compare the served model with the same model at the exponent 0.
#pragma once

#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

// Adds "trend", and "trend:GROUP" for each group with validation users.
void AddTrendChecks(const QualityGate& gate, const DatasetSummary& dataset,
                    const TrainingProgress& progress, std::vector<GateCheck>& checks);

}  // namespace dsgd
