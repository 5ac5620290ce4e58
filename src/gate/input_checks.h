// The checks that compare a job's input with earlier versions': counts, days and pairs.
#pragma once

#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

void AddInputChecks(const QualityGate& gate, const DatasetSummary& dataset,
                    std::vector<GateCheck>& checks);

}  // namespace dsgd
