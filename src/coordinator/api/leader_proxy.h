// How a meta node that does not lead calls the leader's HTTP API: for its status page, and for
// clients that cannot (journal/design/leader-unreachable-by-clients.md).
#pragma once

#include <optional>
#include <vector>

#include "coordinator/api/coordinator_gateway.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "protocol/coordinator_link.h"
#include "protocol/node_identity.h"

namespace dsgd {

// Its methods block, and run on the HTTP server's threads. The references outlive it.
class LeaderProxy {
 public:
  LeaderProxy(CoordinatorGateway& gateway, const CoordinatorLink& link,
              const std::vector<NodeIdentity>& meta_nodes, HttpClientOptions client_options)
      : gateway_(gateway),
        link_(link),
        meta_nodes_(meta_nodes),
        client_(std::move(client_options)) {}

  // Returns the leader if it is another node and this one has its lease, or else null.
  const NodeIdentity* FindLeader();
  HttpResponse Send(const HttpCall& call) { return client_.Send(call); }

  // An HttpResponseFilter. It changes only a kFollowerError, as protocol/follower_error.h says.
  HttpResponse FilterResponse(const HttpRequest& request, HttpResponse response);

 private:
  std::optional<HttpResponse> ForwardRequest(const HttpRequest& request,
                                             const NodeIdentity& leader);

  CoordinatorGateway& gateway_;
  const CoordinatorLink& link_;
  const std::vector<NodeIdentity>& meta_nodes_;
  HttpClient client_;
};

}  // namespace dsgd
