#include "coordinator/api/coordinator_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coordinator/api/api_routes.h"
#include "coordinator/api/candidate_routes.h"
#include "coordinator/api/catalog_routes.h"
#include "coordinator/api/coordinator_gateway.h"
#include "coordinator/api/metrics.h"
#include "coordinator/api/page/assets.h"
#include "coordinator/api/page/status_page.h"
#include "coordinator/records/request_fields.h"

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

HttpResponse CreatePageResponse(int status, const std::string& html) {
  return {.status = status,
          .content_type = "text/html; charset=utf-8",
          .body = Buffer::CopyFrom(html),
          .headers = {{"Cache-Control", "no-store"},
                      {"Content-Security-Policy",
                       "default-src 'none'; script-src 'self'; connect-src 'self'; "
                       "style-src 'unsafe-inline'; img-src data:; frame-ancestors 'none'"}}};
}

}  // namespace

CoordinatorService::CoordinatorService(CoordinatorServiceContext context)
    : context_(std::move(context)),
      gateway_(context_.loop, context_.election_timeout),
      proxy_(gateway_, context_.link, context_.meta_nodes, context_.http_client_options) {}

void CoordinatorService::StartTerm(MetaStore& store, KeyValueMap snapshot) {
  term_.emplace(
      context_.loop, store, std::move(snapshot),
      CatalogStart{context_.cluster_id, context_.catalog.GetState().id()},
      CatalogTermCallbacks{std::bind_front(&CoordinatorService::StartCoordinator, this),
                           std::bind_front(&CoordinatorGateway::RefuseRequests, &gateway_)});
}

void CoordinatorService::StartCoordinator(MetaStore& store, const KeyValueMap& snapshot) {
  std::vector<std::string> meta_names;
  meta_names.reserve(context_.meta_nodes.size());
  for (const NodeIdentity& node : context_.meta_nodes) meta_names.push_back(node.name);
  gateway_.StartTerm([&] {
    return std::make_unique<Coordinator>(context_.loop, context_.executor, context_.network, store,
                                         snapshot, meta_names, kDefaultRelayGroupCount,
                                         context_.initial_worker_count);
  });
}

HttpResponse CoordinatorService::ServeMetrics() {
  // A node without a coordinator, as one without a catalog, does not count as the leader.
  const auto overview = gateway_.HasCoordinator()
                            ? ReadIfAvailable([this] { return ReadOverview(gateway_, ""); })
                            : std::nullopt;
  return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
          .body = Buffer::CopyFrom(FormatMetrics(overview))};
}

HttpResponse CoordinatorService::ServeStatusPage(const HttpRequest& request) {
  try {
    return RenderRequestedPage(request);
  } catch (const Error& error) {
    return CreatePageResponse(HttpResponse::FromError(error).status, RenderErrorPage(error.what()));
  }
}

HttpResponse CoordinatorService::RenderRequestedPage(const HttpRequest& request) {
  const PageRequest page{.node_name = context_.link.GetIdentity().name,
                         .meta_nodes = context_.meta_nodes,
                         .model = GetQueryText(request, "model"),
                         .job_page = GetQueryInteger(request, "page")};
  const auto overview =
      ReadIfAvailable([&] { return ReadOverviewFromLeader(GetQueryText(request, "job")); });
  if (!overview) return CreatePageResponse(kStatusUnavailable, RenderUnavailablePage(page));
  const auto is_of_model = [&](const Json& job) { return job.at("model") == page.model; };
  if (!page.model.empty() && !overview->versions.contains(page.model) &&
      std::ranges::none_of(overview->jobs, is_of_model))
    throw Error(ErrorCode::kNotFound, "there is no model {:?}", page.model.substr(0, 128));
  return CreatePageResponse(200, RenderStatusPage(*overview, page));
}

ClusterOverview CoordinatorService::ReadOverviewFromLeader(const std::string& job_id) {
  const NodeIdentity* leader = proxy_.FindLeader();
  if (leader == nullptr) return ReadOverview(gateway_, job_id);
  const HttpResponse response =
      proxy_.Send({.url = fmt::format("https://{}{}?job={}", leader->http_address, kOverviewPath,
                                      EncodeUrlComponent(job_id)),
                   .timeout = kLeaderTimeout});
  response.ThrowIfFailed();
  return response.ParseJson();
}

LeadershipCallbacks CoordinatorService::GetLeadershipCallbacks() {
  return {.on_elected = scope_.Bind(std::bind_front(&CoordinatorService::StartTerm, this)),
          .on_deposed = scope_.Bind([this] {
            gateway_.EndTerm();
            term_.reset();
          })};
}

void CoordinatorService::RegisterRoutes(HttpServer& server) {
  server.SetResponseFilter(std::bind_front(&LeaderProxy::FilterResponse, &proxy_));
  RegisterApiRoutes(server, gateway_, context_.allowed_roots);
  RegisterCandidateRoutes(server, gateway_);
  RegisterCatalogRoutes(server, gateway_, term_);
  server.AddStatusRoute("/metrics", [this](const HttpRequest&) { return ServeMetrics(); });
  server.AddStatusRoute(kOverviewPath, [this](const HttpRequest& request) {
    return HttpResponse::FromJson(ReadOverview(gateway_, GetQueryText(request, "job")));
  });
  server.AddStatusRoute(kPageScriptPath, [](const HttpRequest&) {
    return HttpResponse{.content_type = "text/javascript; charset=utf-8",
                        .body = Buffer::CopyFrom(kPageScript)};
  });
  server.AddStatusRoute("/",
                        [this](const HttpRequest& request) { return ServeStatusPage(request); });
}

}  // namespace dsgd
