#include "coordinator/api/coordinator_service.h"
#include "meta/cluster_clock.h"
#include "meta/meta_service.h"
#include "net/address.h"
#include "node/node_main.h"
#include "node/node_runtime.h"
#include "node/process_setup.h"

namespace dsgd {
namespace {

std::vector<NodeIdentity> ListMetaIdentities(const NodeConfig& config) {
  std::vector<NodeIdentity> identities(config.meta_nodes.size());
  for (size_t index = 0; index < identities.size(); ++index) {
    identities[index] = {.name = config.meta_nodes[index].name,
                         .role = NodeRole::kMeta,
                         .address = config.meta_nodes[index].peer_address,
                         .http_address = config.meta_http_addresses[index]};
  }
  return identities;
}

MetaServiceConfig MakeMetaServiceConfig(const NodeConfig& config, bool force_recovery) {
  const bool has_etcd_credentials = std::filesystem::exists(config.GetEtcdTlsFiles().ca_path);
  return {.node_name = config.name,
          .cluster_id = config.cluster_id,
          .data_directory = config.GetDataDirectory() / "meta",
          .nodes = config.meta_nodes,
          .listen_host = HostPort::Parse(config.listen_address).host,
          .tls = has_etcd_credentials ? config.GetEtcdTlsFiles() : config.GetTlsFiles(),
          .etcd_binary = config.GetEtcdBinary(),
          .external_endpoints = config.etcd_endpoints,
          .force_recovery = force_recovery,
          .election_timeout = {config.election_timeout_ms}};
}

}  // namespace

void RunMetaNode(const NodeConfig& config, bool force_recovery) {
  SetUpNodeProcess(config.name);
  NodeRuntime runtime(config);
  std::vector<Address> meta_addresses;
  meta_addresses.reserve(config.meta_nodes.size());
  for (const MetaNodeAddress& node : config.meta_nodes) meta_addresses.push_back(node.peer_address);
  ClusterClock clock(runtime.loop, runtime.network, std::move(meta_addresses));
  CoordinatorService coordinator(
      {.loop = clock,
       .executor = runtime.compute_pool,
       .network = runtime.network,
       .link = runtime.link,
       .catalog = runtime.catalog,
       .cluster_id = config.cluster_id,
       .meta_nodes = ListMetaIdentities(config),
       .initial_worker_count = config.initial_worker_count,
       .election_timeout = {config.election_timeout_ms},
       .allowed_roots = config.allowed_roots,
       .http_client_options = {.tls = {.ca_pem = runtime.credentials.ca_pem},
                               .token = config.token}});
  coordinator.RegisterRoutes(runtime.http_server);
  const MetaService meta(MakeMetaServiceConfig(config, force_recovery), clock, runtime.network,
                         coordinator.GetLeadershipCallbacks());
  runtime.link.SetJoiningReasonSource(
      [&meta] { return meta.IsVoting() ? std::string() : meta.DescribeMemberState(); });
  runtime.Serve();
}

}  // namespace dsgd
