#include "coordinator/coordinator_service.h"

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

class CoordinatorService::State {
 public:
  explicit State(CoordinatorServiceContext service_context)
      : context(std::move(service_context)),
        gateway(context.loop),
        leader_client(context.http_client_options) {}

  void StartTerm(MetaStore& store, const KeyValueMap& snapshot) {
    std::vector<std::string> meta_names;
    meta_names.reserve(context.meta_nodes.size());
    for (const NodeIdentity& node : context.meta_nodes) meta_names.push_back(node.name);
    gateway.StartTerm([&] {
      return std::make_unique<Coordinator>(context.loop, context.executor, context.network, store,
                                           snapshot, meta_names);
    });
  }

  HttpResponse ServeMetrics() {
    const auto overview = ReadIfAvailable([this] { return ReadOverview(gateway, ""); });
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
            .body = Buffer::CopyFrom(FormatMetrics(overview))};
  }

  HttpResponse ServeStatusPage(const HttpRequest& request) {
    const PageRequest page{.node_name = context.link.GetIdentity().name,
                           .meta_nodes = context.meta_nodes,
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

  ClusterOverview ReadOverviewFromLeader(const std::string& job_id) {
    const std::string leader = gateway.CallOnLoop([this] { return FindOtherLeader(); });
    if (leader.empty()) return ReadOverview(gateway, job_id);
    const HttpResponse response =
        leader_client.Send({.url = fmt::format("https://{}{}?job={}", leader, kOverviewPath,
                                               EncodeUrlComponent(job_id)),
                            .timeout = kLeaderTimeout});
    response.ThrowIfFailed();
    return response.ParseJson();
  }

  // Returns the leader's HTTP address, or an empty string.
  std::string FindOtherLeader() const {
    const Address& leader = context.link.GetLeaderAddress();
    if (!context.link.HasLease() || leader == context.network.GetLocalAddress()) return "";
    const auto node = std::ranges::find(context.meta_nodes, leader, &NodeIdentity::address);
    return node == context.meta_nodes.end() ? "" : node->http_address;
  }

  CoordinatorServiceContext context;
  CoordinatorGateway gateway;
  HttpClient leader_client;
  CallbackScope scope;
};

CoordinatorService::CoordinatorService(CoordinatorServiceContext context)
    : state_(std::make_shared<State>(std::move(context))) {}

CoordinatorService::~CoordinatorService() = default;

LeadershipCallbacks CoordinatorService::GetLeadershipCallbacks() {
  State* state = state_.get();
  return {.on_elected = state->scope.Bind([state](MetaStore& store, KeyValueMap snapshot) {
            ReadRequiredManifests(
                store, std::move(snapshot),
                state->scope.Bind(std::bind_front(&State::StartTerm, state, std::ref(store))));
          }),
          .on_deposed = state->scope.Bind([state] { state->gateway.EndTerm(); })};
}

void CoordinatorService::RegisterRoutes(HttpServer& server) {
  RegisterApiRoutes(server, state_->gateway, state_->context.allowed_roots);
  server.AddRoute("GET", "/metrics", [this](const HttpRequest&) { return state_->ServeMetrics(); });
  server.AddRoute("GET", kOverviewPath, [this](const HttpRequest& request) {
    return HttpResponse::FromJson(ReadOverview(state_->gateway, GetQueryText(request, "job")));
  });
  server.AddRoute("GET", kPageScriptPath, [](const HttpRequest&) {
    return HttpResponse{.content_type = "text/javascript; charset=utf-8",
                        .body = Buffer::CopyFrom(kPageScript)};
  });
  server.AddRoute("GET", "/",
                  [this](const HttpRequest& request) { return state_->ServeStatusPage(request); });
}

}  // namespace dsgd
