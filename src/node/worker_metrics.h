#pragma once

#include "node/node_runtime.h"

namespace dsgd {

// Serves GET /metrics in the Prometheus text format.
void RegisterWorkerMetricsRoute(NodeRuntime& runtime);

}  // namespace dsgd
