#include "coordinator/api/catalog_routes.h"

#include <memory>
#include <utility>

#include "coordinator/records/request_fields.h"
#include "protocol/follower_error.h"

namespace dsgd {
namespace {

constexpr std::chrono::minutes kCatalogCopyTimeout(5);

}  // namespace

void RegisterCatalogRoutes(HttpServer& server, CoordinatorGateway& gateway,
                           std::optional<CatalogTerm>& term) {
  using Reply = Coordinator::Reply;
  const auto call_term = [&gateway, &term](std::function<void(CatalogTerm&, const Reply&)> request,
                                           Duration wait) {
    return gateway.WaitForReply(
        [&term, request = std::move(request)](const Reply& reply) {
          if (term) return request(*term, reply);
          reply(Error(ErrorCode::kUnavailable, "{}", kFollowerError));
        },
        wait);
  };
  server.AddRoute("POST", "/v1/cluster/create", [call_term](const HttpRequest&) {
    return HttpResponse::FromJson(call_term(&CatalogTerm::Create, {}));
  });
  server.AddRoute("GET", "/v1/cluster/backup", [&gateway, call_term](const HttpRequest&) {
    // A catalog that the leader refuses to use must not replace a backup.
    gateway.Call(&Coordinator::ListModels);
    const auto backup = std::make_shared<CatalogBackup>();
    call_term([backup](CatalogTerm& leader_term,
                       const Reply& reply) { leader_term.BackUp(backup, reply); },
              kCatalogCopyTimeout);
    HttpResponse response = HttpResponse::FromJson(backup->Encode());
    if (response.body.size() > kMaxUploadBytes) {
      throw Error(ErrorCode::kResourceExhausted,
                  "the backup has {} bytes, and a restore accepts {}: delete old versions",
                  response.body.size(), kMaxUploadBytes);
    }
    return response;
  });
  server.AddUploadRoute("/v1/cluster/restore", [call_term](const HttpRequest& request) {
    const std::string request_id = GetQueryText(request, "request_id");
    ValidateRequestId(request_id);
    // A follower does not decode the file.
    call_term([](CatalogTerm&, const Reply& reply) { reply(Json()); }, {});
    const auto backup =
        std::make_shared<const CatalogBackup>(CatalogBackup::Decode(request.body.AsText()));
    return HttpResponse::FromJson(call_term(
        [backup, request_id](CatalogTerm& leader_term, const Reply& reply) {
          leader_term.Restore(backup, request_id, reply);
        },
        kCatalogCopyTimeout));
  });
}

}  // namespace dsgd
