// The checks that compare a job's input with earlier versions': counts, days and pairs.
#pragma once

#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

// `is_model_worse` is set once the job's model has scored below the previous version.
void AddInputChecks(const QualityGate& gate, const DatasetSummary& dataset, bool is_model_worse,
                    std::vector<GateCheck>& checks);

}  // namespace dsgd
