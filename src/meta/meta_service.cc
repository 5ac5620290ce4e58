#include "meta/meta_service.h"

#include <algorithm>
#include <optional>
#include <thread>
#include <utility>

#include "meta/election.h"
#include "meta/supervisor.h"
#include "net/asio_event_loop.h"

namespace dsgd {
namespace {

size_t FindNodeIndex(const MetaServiceConfig& config) {
  const auto node = std::ranges::find(config.nodes, config.node_name, &MetaNodeAddress::name);
  if (node == config.nodes.end()) {
    throw Error(ErrorCode::kInvalidArgument, "{} is not a meta node", config.node_name);
  }
  return static_cast<size_t>(node - config.nodes.begin());
}

// The local member comes first.
std::vector<std::string> ListEndpoints(const MetaServiceConfig& config) {
  std::vector<std::string> endpoints = config.external_endpoints;
  // EtcdClient appends paths that start with a slash.
  for (std::string& endpoint : endpoints) endpoint.erase(endpoint.find_last_not_of('/') + 1);
  if (!endpoints.empty()) return endpoints;
  const size_t node_index = FindNodeIndex(config);
  endpoints.reserve(config.nodes.size());
  for (size_t offset = 0; offset < config.nodes.size(); ++offset) {
    endpoints.push_back(
        GetEtcdClientUrl(config.nodes[(node_index + offset) % config.nodes.size()]));
  }
  return endpoints;
}

TlsCredentials ReadCredentials(const MetaServiceConfig& config) {
  return config.tls.ca_path.empty() ? TlsCredentials{} : config.tls.Read();
}

}  // namespace

struct MetaService::Components {
  Components(const MetaServiceConfig& config, EventLoop& loop, LeadershipCallbacks user_callbacks)
      : callbacks(std::move(user_callbacks)),
        client(loop, ListEndpoints(config), ReadCredentials(config), config.election_timeout),
        renewal_client(renewal_loop, ListEndpoints(config), ReadCredentials(config),
                       config.election_timeout),
        renewer(loop, renewal_loop, renewal_client, ClusterKeys(config.cluster_id)),
        election(loop, client, renewer, ClusterKeys(config.cluster_id), config.node_name,
                 {std::bind_front(&Components::StartTerm, this),
                  std::bind_front(&Components::EndTerm, this)},
                 /*is_etcd_shared=*/!config.external_endpoints.empty(), config.election_timeout) {}

  ~Components() {
    renewal_loop.Stop();
    renewal_thread.join();
  }

  // No write may be acknowledged while etcd has fewer voters than the promised redundancy.
  void StartTerm(MetaStore& store, const KeyValueMap& snapshot) {
    auto announce_term = [this, &store, snapshot = snapshot]() mutable {
      has_announced_term = true;
      callbacks.on_elected(store, std::move(snapshot));
    };
    if (!supervisor) return announce_term();
    supervisor->StartReconciling(store, snapshot, std::move(announce_term));
  }

  void EndTerm() {
    if (supervisor) supervisor->StopReconciling();
    if (std::exchange(has_announced_term, false)) callbacks.on_deposed();
  }

  const LeadershipCallbacks callbacks;
  bool has_announced_term = false;
  EtcdClient client;
  AsioEventLoop renewal_loop;
  EtcdClient renewal_client;
  TermRenewer renewer;
  Election election;
  std::optional<Supervisor> supervisor;
  std::thread renewal_thread{[this] { renewal_loop.Run(); }};
};

MetaService::MetaService(const MetaServiceConfig& config, EventLoop& loop, Network& network,
                         LeadershipCallbacks callbacks) {
  const bool is_supervised = config.external_endpoints.empty();
  // With an even number, replacing a member would shrink the quorum.
  if (is_supervised && config.nodes.size() % 2 == 0) {
    throw Error(ErrorCode::kInvalidArgument, "the number of meta nodes must be odd, but is {}",
                config.nodes.size());
  }
  components_ = std::make_unique<Components>(config, loop, std::move(callbacks));
  if (!is_supervised) return;
  components_->supervisor.emplace(config, FindNodeIndex(config), loop, network,
                                  components_->client);
}

MetaService::~MetaService() = default;

EventLoop& MetaService::GetRenewalLoop() const { return components_->renewal_loop; }

std::string MetaService::DescribeMemberState() const {
  return components_->supervisor ? components_->supervisor->DescribeState() : "external";
}

bool MetaService::IsVoting() const {
  return !components_->supervisor || components_->supervisor->IsVoting();
}

}  // namespace dsgd
