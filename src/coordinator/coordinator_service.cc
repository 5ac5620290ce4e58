#include "coordinator/coordinator_service.h"

#include <utility>

#include "coordinator/api_routes.h"
#include "coordinator/coordinator_gateway.h"

namespace dsgd {

class CoordinatorService::State {
 public:
  explicit State(CoordinatorServiceContext service_context)
      : context(std::move(service_context)), gateway(context.loop) {}

  void StartTerm(MetaStore& store, const KeyValueMap& snapshot) {
    std::vector<std::string> meta_names;
    meta_names.reserve(context.meta_nodes.size());
    for (const NodeIdentity& node : context.meta_nodes) meta_names.push_back(node.name);
    gateway.StartTerm([&] {
      return std::make_unique<Coordinator>(context.loop, context.executor, context.network, store,
                                           snapshot, meta_names);
    });
  }

  CoordinatorServiceContext context;
  CoordinatorGateway gateway;
  CallbackScope scope;
};

CoordinatorService::CoordinatorService(CoordinatorServiceContext context)
    : state_(std::make_shared<State>(std::move(context))) {}

CoordinatorService::~CoordinatorService() = default;

LeadershipCallbacks CoordinatorService::GetLeadershipCallbacks() {
  State* state = state_.get();
  return {.on_elected = state->scope.Bind([state](MetaStore& store, const KeyValueMap& snapshot) {
            state->StartTerm(store, snapshot);
          }),
          .on_deposed = state->scope.Bind([state] { state->gateway.EndTerm(); })};
}

void CoordinatorService::RegisterRoutes(HttpServer& server) {
  RegisterApiRoutes(server, state_->gateway, state_->context.allowed_roots);
}

void CoordinatorService::StopRequests() { state_->gateway.Stop(); }

}  // namespace dsgd
