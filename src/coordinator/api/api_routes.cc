#include "coordinator/api/api_routes.h"

#include <algorithm>
#include <memory>
#include <semaphore>
#include <utility>

#include "base/release_handle.h"
#include "coordinator/records/request_fields.h"
#include "io/location.h"
#include "io/shared_output.h"
#include "io/synthetic/synthetic_spec.h"
#include "io/versioned_location.h"

namespace dsgd {
namespace {

constexpr uint64_t kMaxWaitMilliseconds = 60'000;
// A long poll occupies a server thread, so half of the threads stay free for other requests.
// Further polls wait briefly and then give up their connection.
constexpr ptrdiff_t kMaxLongPolls = 128;
constexpr std::chrono::milliseconds kShortenedWait(100);

std::optional<uint64_t> GetVersionParameter(const HttpRequest& request) {
  const std::string& text = request.path_parameters.at("version");
  if (text == "latest") return std::nullopt;
  return ParseInteger("version", text);
}

// Workers check again as they read; this refuses the job before it is queued.
void CheckRoots(const std::vector<std::string>& inputs, const AllowedRoots& roots) {
  if (roots.empty()) return;
  for (const std::string& input : inputs) {
    if (!IsSyntheticInput(input)) ResolveLocation(input, roots);
  }
}

void CheckOutputLocation(const std::string& location, const AllowedRoots& roots) {
  VersionedLocation::Parse(location);
  if (!roots.empty()) ResolveOutputLocation(location, roots);
}

// Calls a Coordinator method with copies of `arguments`.
template <typename Method, typename... Arguments>
HttpResponse CallMethod(CoordinatorGateway& gateway, Method method, const Arguments&... arguments) {
  return HttpResponse::FromJson(
      gateway.Call([method, arguments...](Coordinator& coordinator, Coordinator::Reply reply) {
        (coordinator.*method)(arguments..., std::move(reply));
      }));
}

HttpResponse GetJob(CoordinatorGateway& gateway, std::counting_semaphore<>& long_poll_slots,
                    const HttpRequest& request) {
  const std::string& job_id = request.path_parameters.at("job");
  const uint64_t revision = GetQueryInteger(request, "revision");
  std::chrono::milliseconds wait(
      std::min(GetQueryInteger(request, "wait_ms"), kMaxWaitMilliseconds));
  if (wait.count() == 0) return CallMethod(gateway, &Coordinator::GetJob, job_id);
  ReleaseHandle slot;
  if (long_poll_slots.try_acquire()) {
    slot = MakeReleaseHandle([&] { long_poll_slots.release(); });
  } else {
    wait = std::min(wait, kShortenedWait);
  }
  HttpResponse response = HttpResponse::FromJson(gateway.Call(
      [job_id, revision, wait](Coordinator& coordinator, Coordinator::Reply reply) {
        coordinator.WaitForJob(job_id, revision, wait, std::move(reply));
      },
      wait));
  if (!slot) response.headers["Connection"] = "close";
  return response;
}

void RegisterJobRoutes(HttpServer& server, CoordinatorGateway& gateway,
                       const AllowedRoots& allowed_roots) {
  server.AddRoute("POST", "/v1/jobs", [&gateway, allowed_roots](const HttpRequest& request) {
    const JobRequest job = JobRequest::Parse(ParseRequestBody(request.body.AsText()));
    CheckRoots(job.input.inputs, allowed_roots);
    CheckRoots(job.input.validation_inputs, allowed_roots);
    CheckRoots(job.input.ratings.inputs, allowed_roots);
    CheckRoots(job.input.user_groups, allowed_roots);
    if (const auto& file = job.input.exclude_user_file) CheckRoots({*file}, allowed_roots);
    CheckRoots(job.restrictions.ListLocations(), allowed_roots);
    if (job.publish) CheckOutputLocation(*job.publish, allowed_roots);
    return CallMethod(gateway, &Coordinator::SubmitJob, job);
  });
  server.AddStatusRoute("/v1/jobs", [&gateway](const HttpRequest&) {
    return CallMethod(gateway, &Coordinator::ListJobs);
  });
  server.AddStatusRoute(
      "/v1/jobs/:job",
      [&gateway, slots = std::make_shared<std::counting_semaphore<>>(kMaxLongPolls)](
          const HttpRequest& request) { return GetJob(gateway, *slots, request); });
  server.AddRoute("POST", "/v1/jobs/:job/cancel", [&gateway](const HttpRequest& request) {
    return CallMethod(gateway, &Coordinator::CancelJob, request.path_parameters.at("job"));
  });
  server.AddStatusRoute("/v1/jobs/:job/ledger", [&gateway](const HttpRequest& request) {
    return CallMethod(gateway, &Coordinator::GetLedger, request.path_parameters.at("job"));
  });
}

// A request names version numbers, so a repeated one cannot delete a version committed meanwhile.
HttpResponse DeleteVersions(CoordinatorGateway& gateway, const HttpRequest& request) {
  const Json body = ParseRequestBody(request.body.AsText());
  const RequestFields fields(body, "the delete request", {"version", "up_to_version"});
  const std::optional<uint64_t> version = fields.GetInteger("version", 1, UINT64_MAX);
  const std::optional<uint64_t> last_version = fields.GetInteger("up_to_version", 1, UINT64_MAX);
  if (version.has_value() == last_version.has_value()) {
    throw Error(ErrorCode::kInvalidArgument,
                "the delete request needs exactly one of version and up_to_version");
  }
  return CallMethod(gateway, &Coordinator::DeleteVersions, request.path_parameters.at("model"),
                    version.value_or(1), version ? *version : *last_version);
}

void RegisterModelRoutes(HttpServer& server, CoordinatorGateway& gateway) {
  server.AddStatusRoute("/v1/models", [&gateway](const HttpRequest&) {
    return CallMethod(gateway, &Coordinator::ListModels);
  });
  server.AddStatusRoute("/v1/models/:model/versions", [&gateway](const HttpRequest& request) {
    return CallMethod(gateway, &Coordinator::ListVersions, request.path_parameters.at("model"));
  });
  server.AddRoute(
      "GET", "/v1/models/:model/versions/:version", [&gateway](const HttpRequest& request) {
        return CallMethod(gateway, &Coordinator::GetManifest, request.path_parameters.at("model"),
                          GetVersionParameter(request));
      });
  server.AddRoute(
      "POST", "/v1/models/:model/versions/:version/leases", [&gateway](const HttpRequest& request) {
        const Json body = ParseRequestBody(request.body.AsText());
        const RequestFields fields(body, "the lease request", {"lease_id"});
        return CallMethod(gateway, &Coordinator::LeaseVersion, request.path_parameters.at("model"),
                          GetVersionParameter(request), fields.GetString("lease_id").value_or(""));
      });
  server.AddRoute("POST", "/v1/models/:model/rollback", [&gateway](const HttpRequest& request) {
    const Json body = ParseRequestBody(request.body.AsText());
    const RequestFields fields(body, "the rollback request", {"version", "request_id"});
    const std::optional<uint64_t> version = fields.GetInteger("version", 1, UINT64_MAX);
    if (!version) throw Error(ErrorCode::kInvalidArgument, "the rollback request needs a version");
    return CallMethod(gateway, &Coordinator::RollBackModel, request.path_parameters.at("model"),
                      *version, fields.GetString("request_id").value_or(""));
  });
  server.AddRoute("POST", "/v1/models/:model/delete", [&gateway](const HttpRequest& request) {
    return DeleteVersions(gateway, request);
  });
}

HttpResponse SubmitTransfer(CoordinatorGateway& gateway, const AllowedRoots& roots,
                            const HttpRequest& request, bool is_import) {
  const Json body = ParseRequestBody(request.body.AsText());
  const RequestFields fields(body, "the transfer request",
                             {"location", "request_id", "top_k", "group_items", "exclude_file",
                              "keep_versions", "overwrite", "allow_unverified"});
  const TransferRequest transfer{
      .is_import = is_import,
      .model = request.path_parameters.at("model"),
      .version = is_import ? std::nullopt : GetVersionParameter(request),
      .location = fields.GetString("location").value_or(""),
      .request_id = fields.GetString("request_id").value_or(""),
      .top_k = static_cast<uint32_t>(fields.GetInteger("top_k", 1, kMaxPublishedTopK).value_or(0)),
      .keep_versions = fields.GetInteger("keep_versions", 1, UINT32_MAX).value_or(0),
      .overwrites = fields.GetBool("overwrite").value_or(false),
      .allows_unverified = fields.GetBool("allow_unverified").value_or(false),
      .restrictions = ItemRestrictions::Parse(body)};
  if (!transfer.restrictions.empty() && transfer.top_k == 0)
    throw Error(ErrorCode::kInvalidArgument, "group_items and exclude_file need top_k");
  CheckRoots(transfer.restrictions.ListLocations(), roots);
  if (is_import && transfer.top_k > 0) {
    throw Error(ErrorCode::kInvalidArgument, "an import has no top_k");
  }
  ValidateName("model", transfer.model);
  ValidateModelLocation("location", transfer.location);
  ValidateRequestId(transfer.request_id);
  CheckRoots({transfer.location}, roots);
  if (transfer.keep_versions > 0 && (is_import || !VersionedLocation::Parse(transfer.location))) {
    throw Error(ErrorCode::kInvalidArgument,
                "keep_versions needs a publication to a location with {{version}}");
  }
  if (!is_import) CheckOutputLocation(transfer.location, roots);
  return CallMethod(gateway, &Coordinator::SubmitTransfer, transfer);
}

void RegisterTransferRoutes(HttpServer& server, CoordinatorGateway& gateway,
                            const AllowedRoots& roots) {
  server.AddRoute("POST", "/v1/models/:model/versions/:version/publish",
                  [&gateway, roots](const HttpRequest& request) {
                    return SubmitTransfer(gateway, roots, request, /*is_import=*/false);
                  });
  server.AddRoute("POST", "/v1/models/:model/import",
                  [&gateway, roots](const HttpRequest& request) {
                    return SubmitTransfer(gateway, roots, request, /*is_import=*/true);
                  });
  server.AddStatusRoute("/v1/transfers/:transfer", [&gateway](const HttpRequest& request) {
    return CallMethod(gateway, &Coordinator::GetTransfer, request.path_parameters.at("transfer"));
  });
}

void RegisterClusterRoutes(HttpServer& server, CoordinatorGateway& gateway) {
  server.AddStatusRoute("/v1/cluster", [&gateway](const HttpRequest&) {
    return CallMethod(gateway, &Coordinator::DescribeCluster);
  });
  server.AddRoute("POST", "/v1/nodes/:node/drain", [&gateway](const HttpRequest& request) {
    const Json body = ParseRequestBody(request.body.AsText());
    const RequestFields fields(body, "the drain request", {"draining"});
    return CallMethod(gateway, &Coordinator::SetDraining, request.path_parameters.at("node"),
                      fields.GetBool("draining").value_or(true));
  });
  server.AddRoute("POST", "/v1/nodes/:node/remove", [&gateway](const HttpRequest& request) {
    return CallMethod(gateway, &Coordinator::RemoveNode, request.path_parameters.at("node"));
  });
}

}  // namespace

void RegisterApiRoutes(HttpServer& server, CoordinatorGateway& gateway,
                       const AllowedRoots& allowed_roots) {
  RegisterJobRoutes(server, gateway, allowed_roots);
  RegisterModelRoutes(server, gateway);
  RegisterTransferRoutes(server, gateway, allowed_roots);
  RegisterClusterRoutes(server, gateway);
}

}  // namespace dsgd
