#include "node/health_probe.h"

#include <nlohmann/json.hpp>

#include "net/address.h"
#include "net/asio_event_loop.h"
#include "net/cluster_config.h"

namespace dsgd {
namespace {

constexpr std::chrono::seconds kProbeTimeout(5);

std::string GetHealthPath(bool requires_readiness) {
  return requires_readiness ? "/health/ready" : "/health/live";
}

// The advertised address may be a name, and an outage of DNS must not fail every node's probe.
std::string GetLocalHttpAddress(const NodeConfig& config) {
  HostPort address = HostPort::Parse(config.http_listen_address);
  if (address.host == "0.0.0.0") address.host = "127.0.0.1";
  if (address.host == "::") address.host = "::1";
  return address.ToString();
}

// Returns "" if the node is ready.
std::string DescribeUnreadiness(const CoordinatorLink& link) {
  if (!link.HasLease()) return "no leader answers it";
  if (const std::string reason = link.GetJoiningReason(); !reason.empty()) {
    return "its etcd member does not vote: " + reason;
  }
  if (!link.GetFault().empty()) return "it is faulty: " + link.GetFault();
  return link.HasRepairEnded() ? ""
                               : "the leader has yet to confirm that no copies of shards or "
                                 "segments are being rebuilt";
}

}  // namespace

void RegisterHealthRoutes(HttpServer& server, EventLoop& loop, const CoordinatorLink& link) {
  for (const bool requires_readiness : {false, true}) {
    const auto handler = [&loop, &link, requires_readiness](const HttpRequest&) {
      std::string reason;
      RunOnLoop(loop, [&] { reason = DescribeUnreadiness(link); });
      const bool is_ready = reason.empty();
      const std::string& name = link.GetIdentity().name;
      if (requires_readiness && !is_ready) {
        throw Error(ErrorCode::kUnavailable, "{} is running, but {}", name, reason);
      }
      return HttpResponse::FromJson({{"name", name}, {"is_ready", is_ready}});
    };
    server.AddStatusRoute(GetHealthPath(requires_readiness), handler);
  }
}

Json ProbeHealth(const NodeConfig& config, bool requires_readiness) {
  const ClusterConfig cluster{config.meta_http_addresses, config.GetTlsFiles().Read().ca_pem,
                              config.token.empty() ? config.read_token : config.token};
  try {
    const HttpResponse response = HttpClient(cluster.MakeClientOptions())
                                      .Send({.url = "https://" + GetLocalHttpAddress(config) +
                                                    GetHealthPath(requires_readiness),
                                             .timeout = kProbeTimeout});
    response.ThrowIfFailed();
    return response.ParseJson();
  } catch (const Error& error) {
    throw Error(ErrorCode::kUnavailable, "{}", error.what());
  }
}

}  // namespace dsgd
