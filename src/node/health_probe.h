// Liveness and readiness of one node, for process supervisors.
#pragma once

#include "net/http_server.h"
#include "node/node_config.h"
#include "protocol/coordinator_link.h"

namespace dsgd {

// Adds /health/live, which succeeds while `loop` runs callbacks, and /health/ready, which also
// requires the lease of `link`, no fault and, on a meta node, an etcd member that votes. A node
// that has just started also waits for CoordinatorLink::HasRepairEnded.
void RegisterHealthRoutes(HttpServer& server, EventLoop& loop, const CoordinatorLink& link);

// Returns the reply of one of those routes, from this host. Throws kUnavailable if it fails or
// times out.
Json ProbeHealth(const NodeConfig& config, bool requires_readiness);

}  // namespace dsgd
