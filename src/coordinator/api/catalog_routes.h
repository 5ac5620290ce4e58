#pragma once

#include <optional>

#include "coordinator/api/coordinator_gateway.h"
#include "coordinator/catalog_term.h"
#include "net/http_server.h"

namespace dsgd {

// Adds the routes that create, back up and restore the catalog. `term` belongs to the event loop,
// and is set while this node leads. It and `gateway` must outlive the server.
void RegisterCatalogRoutes(HttpServer& server, CoordinatorGateway& gateway,
                           std::optional<CatalogTerm>& term);

}  // namespace dsgd
