#include "coordinator/api/leader_proxy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "coordinator/records/request_fields.h"
#include "protocol/follower_error.h"

namespace dsgd {
namespace {

bool IsFollowerError(const HttpResponse& response) {
  constexpr int kStatusUnavailable = 503;
  if (response.status != kStatusUnavailable) return false;
  const Json body = ParseJsonText(response.body.AsText(), /*allow_exceptions=*/false);
  return body.contains("error") && body["error"] == kFollowerError;
}

}  // namespace

const NodeIdentity* LeaderProxy::FindLeader() {
  const Address address = gateway_.CallOnLoop(
      [&link = link_] { return link.HasLease() ? link.GetLeaderAddress() : ""; });
  const auto node = std::ranges::find(meta_nodes_, address, &NodeIdentity::address);
  return node == meta_nodes_.end() || address == link_.GetIdentity().address ? nullptr : &*node;
}

// A request goes only to the node that it names, so it is forwarded at most once.
HttpResponse LeaderProxy::FilterResponse(const HttpRequest& request, HttpResponse response) {
  if (!IsFollowerError(response)) return response;
  Json body = {{"error", kFollowerError}, {"node", link_.GetIdentity().name}};
  if (const NodeIdentity* leader = FindLeader()) {
    if (GetQueryText(request, kForwardParameter) == leader->name) {
      if (auto forwarded = ForwardRequest(request, *leader)) return std::move(*forwarded);
    }
    body["leader"] = leader->name;
  }
  return HttpResponse::FromJson(body, response.status);
}

// The client's timeout bounds the call. A new leader ends it too, since that may be this node.
std::optional<HttpResponse> LeaderProxy::ForwardRequest(const HttpRequest& request,
                                                        const NodeIdentity& leader) {
  const auto is_cancelled = [&] {
    try {
      return request.is_connection_closed() || gateway_.CallOnLoop([&link = link_] {
        return link.GetLeaderAddress();
      }) != leader.address;
    } catch (const Error&) {
      return true;
    }
  };
  try {
    HttpResponse response = client_.Send({.method = request.method,
                                          .url = "https://" + leader.http_address + request.target,
                                          .body = std::string(request.body.AsText()),
                                          .timeout = std::chrono::milliseconds(0),
                                          .is_cancelled = is_cancelled});
    if (!IsFollowerError(response)) return response;
  } catch (const Error& error) {
    spdlog::debug("cannot forward a request to {}: {}", leader.name, error.what());
  }
  return std::nullopt;
}

}  // namespace dsgd
