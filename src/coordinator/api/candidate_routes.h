#pragma once

#include "coordinator/api/coordinator_gateway.h"
#include "net/http_server.h"

namespace dsgd {

// Adds the routes that list, promote and delete candidates. `gateway` must outlive the server.
void RegisterCandidateRoutes(HttpServer& server, CoordinatorGateway& gateway);

}  // namespace dsgd
