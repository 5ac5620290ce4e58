// The checks of each group of --user-groups. Their names are CHECK:GROUP.
//
// A threshold is that of the same check for all users, or the group's sampling noise if that is
// larger. A group is too small if even a loss of 100% would be within noise.
#pragma once

#include <vector>

#include "gate/quality_gate.h"

namespace dsgd {

inline constexpr const char* kSmallGroupReason = "too few users";

// Checks the users of each group of the previous version, and those of the newest day.
void AddGroupCountChecks(const QualityGate& gate, const DatasetSummary& dataset,
                         std::vector<GateCheck>& checks);

// Checks each group's metric against that of recent versions.
void AddGroupMetricChecks(const QualityGate& gate, const TrainingProgress& progress,
                          std::vector<GateCheck>& checks);

}  // namespace dsgd
