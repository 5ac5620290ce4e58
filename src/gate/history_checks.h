// The checks of a job's held-out rows against the model's history, for all users and for each
// group. The name of a group's check is CHECK:GROUP.
//
// The history alone decides whether a slice is large enough to check, so damage that removes
// validation rows can neither skip a check nor widen it without bound.
#pragma once

#include <optional>
#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

void AddHistoryChecks(const QualityGate& gate, const DatasetSummary& dataset,
                      const TrainingProgress& progress,
                      const std::optional<ModelComparison>& comparison,
                      std::vector<GateCheck>& checks);

}  // namespace dsgd
