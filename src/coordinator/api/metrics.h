#pragma once

#include <optional>
#include <string>

#include "coordinator/records/cluster_overview.h"

namespace dsgd {

// Returns the Prometheus text format. `overview` is empty on a node that is not the leader.
std::string FormatMetrics(const std::optional<ClusterOverview>& overview);

}  // namespace dsgd
