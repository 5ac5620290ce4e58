#include "coordinator/api/candidate_routes.h"

#include <string>
#include <utility>

namespace dsgd {

void RegisterCandidateRoutes(HttpServer& server, CoordinatorGateway& gateway) {
  server.AddStatusRoute("/v1/candidates", [&gateway](const HttpRequest&) {
    return HttpResponse::FromJson(gateway.Call(&Coordinator::ListCandidates));
  });
  const auto add_action = [&](const std::string& action, auto method) {
    server.AddRoute("POST", "/v1/models/:model/candidates/:job/" + action,
                    [&gateway, method](const HttpRequest& request) {
                      return HttpResponse::FromJson(
                          gateway.Call([method, names = request.path_parameters](
                                           Coordinator& coordinator, Coordinator::Reply reply) {
                            (coordinator.*method)(names.at("model"), names.at("job"),
                                                  std::move(reply));
                          }));
                    });
  };
  add_action("promote", &Coordinator::PromoteCandidate);
  add_action("delete", &Coordinator::DeleteCandidate);
}

}  // namespace dsgd
