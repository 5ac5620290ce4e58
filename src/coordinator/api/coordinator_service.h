// The coordinator of a meta process: it runs one Coordinator per leadership term, and serves the
// HTTP API (docs/http-api.md), /metrics and the status page.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/executor.h"
#include "coordinator/api/coordinator_gateway.h"
#include "coordinator/api/leader_proxy.h"
#include "coordinator/catalog_term.h"
#include "io/input_source.h"
#include "meta/meta_store.h"
#include "net/http_client.h"
#include "net/network.h"
#include "protocol/coordinator_link.h"
#include "protocol/node_identity.h"

namespace dsgd {

struct ClusterOverview;

struct CoordinatorServiceContext {
  EventLoop& loop;
  Executor& executor;
  Network& network;
  const CoordinatorLink& link;    // This node's own link, which knows its name and the leader.
  const CatalogBinding& catalog;  // This node's own.
  std::string cluster_id;
  // Every configured meta node; only `name`, `address` and `http_address` are used.
  std::vector<NodeIdentity> meta_nodes;
  size_t initial_worker_count = 0;  // As in NodeConfig.
  ElectionTimeout election_timeout;
  AllowedRoots allowed_roots;             // A job with an input outside them is refused.
  HttpClientOptions http_client_options;  // For LeaderProxy.
};

// Lives as long as the process; it must outlive the HTTP server's threads. Create it on the loop,
// or before the loop runs.
class CoordinatorService {
 public:
  explicit CoordinatorService(CoordinatorServiceContext context);

  LeadershipCallbacks GetLeadershipCallbacks();

  // Call it before the server starts.
  void RegisterRoutes(HttpServer& server);

 private:
  void StartTerm(MetaStore& store, KeyValueMap snapshot);
  void StartCoordinator(MetaStore& store, const KeyValueMap& snapshot);
  HttpResponse ServeMetrics();
  HttpResponse ServeStatusPage(const HttpRequest& request);
  HttpResponse RenderRequestedPage(const HttpRequest& request);
  ClusterOverview ReadOverviewFromLeader(const std::string& job_id);

  CoordinatorServiceContext context_;
  std::optional<CatalogTerm> term_;  // It outlives the gateway's coordinator.
  CoordinatorGateway gateway_;
  LeaderProxy proxy_;
  CallbackScope scope_;
};

}  // namespace dsgd
