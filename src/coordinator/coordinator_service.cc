#include "coordinator/coordinator_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coordinator/api/api_routes.h"
#include "coordinator/api/coordinator_gateway.h"
#include "coordinator/api/metrics.h"
#include "coordinator/api/page/assets.h"
#include "coordinator/api/page/status_page.h"
#include "coordinator/api/request_fields.h"
#include "coordinator/catalog/required_manifests.h"

namespace dsgd {
namespace {

constexpr const char* kOverviewPath = "/v1/overview";
constexpr std::chrono::seconds kLeaderTimeout(4);  // Less than the timeout of the page's script.
constexpr int kStatusUnavailable = 503;

// Throws kUnavailable on a node that does not lead. An empty `job_id` selects the running job, or
// else the newest one.
ClusterOverview ReadOverview(CoordinatorGateway& gateway, std::string job_id) {
  ClusterOverview overview = gateway.Call(&Coordinator::DescribeOverview);
  if (overview.jobs.empty() && job_id.empty()) return overview;
  if (job_id.empty()) {
    const std::vector<JobView> jobs = overview.jobs;
    const JobView* unfinished = FindUnfinishedJob(jobs);
    job_id = (unfinished != nullptr ? *unfinished : jobs.back()).job_id;
  }
  overview.job = gateway.Call([job_id](Coordinator& coordinator, Coordinator::Reply reply) {
    coordinator.GetJob(job_id, std::move(reply));
  });
  return overview;
}

// Returns nothing if `read` throws kUnavailable.
std::optional<ClusterOverview> ReadIfAvailable(const std::function<ClusterOverview()>& read) {
  try {
    return read();
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kUnavailable) throw;
    return std::nullopt;
  }
}

}  // namespace

CoordinatorService::CoordinatorService(CoordinatorServiceContext context)
    : context_(std::move(context)),
      gateway_(context_.loop),
      leader_client_(context_.http_client_options) {}

void CoordinatorService::CommitIdentity(MetaStore& store, KeyValueMap snapshot) {
  std::vector<MetaWrite> writes;
  try {
    writes = UpdateCatalogIdentity(
        snapshot, {context_.cluster_id, context_.catalog.GetState().id(), store.GetTerm(),
                   static_cast<uint64_t>(context_.loop.GetUnixMilliseconds())});
  } catch (const Error& error) {
    spdlog::critical("this node cannot lead: {}", error.what());
    gateway_.RefuseTerm(error.what());
    return store.Resign();
  }
  auto start_term = scope_.Bind([this, &store, snapshot = std::move(snapshot)]() mutable {
    ReadRequiredManifests(
        store, std::move(snapshot),
        scope_.Bind(std::bind_front(&CoordinatorService::StartTerm, this, std::ref(store))));
  });
  if (writes.empty()) return start_term();
  store.Commit(std::move(writes), std::move(start_term));
}

void CoordinatorService::StartTerm(MetaStore& store, const KeyValueMap& snapshot) {
  std::vector<std::string> meta_names;
  meta_names.reserve(context_.meta_nodes.size());
  for (const NodeIdentity& node : context_.meta_nodes) meta_names.push_back(node.name);
  gateway_.StartTerm([&] {
    store_.emplace(store, CatalogIdentity::Read(snapshot).term_offset);
    return std::make_unique<Coordinator>(context_.loop, context_.executor, context_.network,
                                         *store_, snapshot, meta_names, kDefaultRelayGroupCount,
                                         context_.initial_worker_count);
  });
}

HttpResponse CoordinatorService::ServeMetrics() {
  const auto overview = ReadIfAvailable([this] { return ReadOverview(gateway_, ""); });
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = Buffer::CopyFrom(FormatMetrics(overview))};
}

HttpResponse CoordinatorService::ServeStatusPage(const HttpRequest& request) {
  const PageRequest page{.node_name = context_.link.GetIdentity().name,
                         .meta_nodes = context_.meta_nodes,
                         .model = GetQueryText(request, "model"),
                         .job_page = GetQueryInteger(request, "page")};
  const auto overview =
      ReadIfAvailable([&] { return ReadOverviewFromLeader(GetQueryText(request, "job")); });
  return {.status = overview ? 200 : kStatusUnavailable,
          .content_type = "text/html; charset=utf-8",
          .body = Buffer::CopyFrom(overview ? RenderStatusPage(*overview, page)
                                            : RenderUnavailablePage(page)),
          .headers = {{"Cache-Control", "no-store"},
                      {"Content-Security-Policy",
                       "default-src 'none'; script-src 'self'; connect-src 'self'; "
                       "style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"}}};
}

ClusterOverview CoordinatorService::ReadOverviewFromLeader(const std::string& job_id) {
  const std::string leader = gateway_.CallOnLoop([this] { return FindOtherLeader(); });
  if (leader.empty()) return ReadOverview(gateway_, job_id);
  const HttpResponse response = leader_client_.Send(
      {.url = fmt::format("https://{}{}?job={}", leader, kOverviewPath, EncodeUrlComponent(job_id)),
       .timeout = kLeaderTimeout});
  response.ThrowIfFailed();
  return response.ParseJson();
}

// Returns the leader's HTTP address, or an empty string.
std::string CoordinatorService::FindOtherLeader() const {
  const Address& leader = context_.link.GetLeaderAddress();
  if (!context_.link.HasLease() || leader == context_.network.GetLocalAddress()) return "";
  const auto node = std::ranges::find(context_.meta_nodes, leader, &NodeIdentity::address);
  return node == context_.meta_nodes.end() ? "" : node->http_address;
}

LeadershipCallbacks CoordinatorService::GetLeadershipCallbacks() {
  return {.on_elected = scope_.Bind(std::bind_front(&CoordinatorService::CommitIdentity, this)),
          .on_deposed = scope_.Bind([this] { gateway_.EndTerm(); })};
}

void CoordinatorService::RegisterRoutes(HttpServer& server) {
  RegisterApiRoutes(server, gateway_, context_.allowed_roots);
  server.AddRoute("GET", "/metrics", [this](const HttpRequest&) { return ServeMetrics(); });
  server.AddRoute("GET", kOverviewPath, [this](const HttpRequest& request) {
    return HttpResponse::FromJson(ReadOverview(gateway_, GetQueryText(request, "job")));
  });
  server.AddRoute("GET", kPageScriptPath, [](const HttpRequest&) {
    return HttpResponse{.content_type = "text/javascript; charset=utf-8",
                        .body = Buffer::CopyFrom(kPageScript)};
  });
  server.AddRoute("GET", "/",
                  [this](const HttpRequest& request) { return ServeStatusPage(request); });
}

}  // namespace dsgd
