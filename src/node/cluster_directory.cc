#include "node/cluster_directory.h"

#include <algorithm>
#include <asio/ip/address.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "base/thread_pool.h"
#include "net/address.h"
#include "net/private_file.h"
#include "storage/disk.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWriterThreadCount = 16;  // They mostly wait for fsync.

fs::path PrepareDirectory(const fs::path& path, bool may_create) {
  if (path.empty()) throw Error(ErrorCode::kInvalidArgument, "the cluster directory is empty text");
  if (may_create) {
    fs::create_directories(path);
  } else if (!fs::exists(path / "cluster.json")) {
    throw Error(ErrorCode::kInvalidArgument, "{} holds no cluster: cluster.json is missing",
                path.string());
  }
  return fs::canonical(path);
}

std::string MakeNodeName(NodeRole role, size_t index) {
  return fmt::format("{}-{}", role == NodeRole::kMeta ? "meta" : "worker", index);
}

std::string GetHost(const NodeConfig& config) { return HostPort::Parse(config.address).host; }

// A name may resolve differently on its own host, so such a node listens on every interface.
std::string ChooseListenHost(const std::string& host) {
  std::error_code error;
  asio::ip::make_address(host, error);
  return error ? "0.0.0.0" : host;
}

void WriteCredentials(const CertifiedKey& authority, const NodeConfig& config) {
  fs::create_directories(config.directory);
  // etcd's JSON gateway connects to its own member through loopback.
  std::vector<std::string> hosts = {"127.0.0.1", "localhost"};
  const std::string host = GetHost(config);
  if (host != kSharedHost && std::ranges::count(hosts, host) == 0)
    hosts.insert(hosts.begin(), host);
  if (config.role == NodeRole::kWorker) {
    hosts.emplace_back(kWorkerRoleHost);
  } else {
    WritePrivateFile(config.directory / kMetaAuthorityFileName, ExcludeWorkers(authority));
  }
  config.GetTlsFiles().Write(
      {authority.certificate_pem, IssueCertificate(authority, config.name, hosts)});
}

uint32_t CountNamedWorkers(const std::vector<NodePlan>& plans) {
  return std::ranges::count_if(plans, [](const NodePlan& plan) {
    return plan.role == NodeRole::kWorker && plan.host != kSharedHost;
  });
}

}  // namespace

void ApplySettings(const ClusterSettings& settings, NodeConfig& config) {
  config.allowed_roots = settings.allowed_roots.value_or(config.allowed_roots);
  config.encrypt_loopback = settings.encrypt_loopback.value_or(config.encrypt_loopback);
  config.election_timeout_ms = settings.election_timeout_ms.value_or(config.election_timeout_ms);
  if (config.role == NodeRole::kMeta) {
    config.etcd_binary = settings.etcd_binary.value_or(config.etcd_binary);
    return;
  }
  config.etcd_binary.clear();  // A new worker's configuration is a copy of a meta node's.
  config.thread_count = settings.worker_thread_count.value_or(config.thread_count);
  config.memory_limit_bytes =
      settings.worker_memory_limit_bytes.value_or(config.memory_limit_bytes);
}

void ApplyNodePlan(const NodePlan& plan, NodeConfig& config) {
  config.failure_domain = plan.failure_domain.empty() ? config.name : plan.failure_domain;
  const std::string listen_host = ChooseListenHost(plan.host);
  const uint16_t http_port = plan.first_port + 1;
  config.address = HostPort{plan.host, plan.first_port}.ToString();
  config.http_address = HostPort{plan.host, http_port}.ToString();
  config.listen_address = HostPort{listen_host, plan.first_port}.ToString();
  config.http_listen_address = HostPort{listen_host, http_port}.ToString();
}

ClusterDirectory::ClusterDirectory(const fs::path& path, bool may_create)
    : path_(PrepareDirectory(path, may_create)), lock_(path_ / "lock", /*should_wait=*/true) {
  if (!fs::exists(GetClusterFile())) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / "config")) {
    // An interrupted command may have left a directory without the file.
    const fs::path file = entry.path() / "node.json";
    if (fs::exists(file)) nodes_.push_back(NodeConfig::Read(file));
  }
  std::ranges::sort(nodes_, {}, [](const NodeConfig& node) {
    return std::tuple(node.role, node.name.size(), node.name);
  });
  if (CountNodes(NodeRole::kMeta) == 0) {
    throw Error(ErrorCode::kInvalidArgument, "{}/config holds no meta node", path_.string());
  }
}

size_t ClusterDirectory::CountNodes(NodeRole role) const {
  return std::ranges::count(nodes_, role, &NodeConfig::role);
}

void ClusterDirectory::Create(const ClusterFoundation& foundation,
                              const std::vector<NodePlan>& plans, const ClusterSettings& settings) {
  for (const char* name : {"config", "authority"}) {
    if (!fs::exists(path_ / name)) continue;
    throw Error(ErrorCode::kConflict,
                "{} has {}/ but no cluster.json: restore that file, or use another directory",
                path_.string(), name);
  }
  NodeConfig common{.cluster_id = GenerateToken().substr(0, 16),
                    .data_directory = fs::path(foundation.data_root) / "",
                    .etcd_endpoints = foundation.etcd_endpoints};
  for (const NodePlan& plan : plans) {
    if (plan.role != NodeRole::kMeta) break;
    const auto get_port = [&](int offset) { return uint16_t(plan.first_port + offset); };
    common.meta_nodes.push_back({MakeNodeName(plan.role, common.meta_nodes.size()),
                                 HostPort{plan.host, get_port(0)}.ToString(), get_port(2),
                                 get_port(3)});
    common.meta_http_addresses.push_back(HostPort{plan.host, get_port(1)}.ToString());
  }
  common.initial_worker_count = CountNamedWorkers(plans);
  for (const NodePlan& plan : plans) AddNode(plan, common);

  for (NodeConfig& node : nodes_) {
    ApplySettings(settings, node);
    if (node.role != NodeRole::kMeta || !foundation.etcd_credentials) continue;
    fs::create_directories(fs::path(node.GetEtcdTlsFiles().ca_path).parent_path());
    node.GetEtcdTlsFiles().Write(*foundation.etcd_credentials);
  }
  WritePrivateFile(GetNewClusterMarker(), "");
  ReplaceCredentials();
}

void ClusterDirectory::ReplaceCredentials() {
  const CertifiedKey authority = GenerateCertificateAuthority();
  fs::create_directories(path_ / "authority");
  WritePrivateFile(path_ / "authority/ca.pem", authority.certificate_pem);
  WritePrivateFile(path_ / "authority/key.pem", authority.private_key_pem);
  const std::string token = GenerateToken();
  for (NodeConfig& node : nodes_) node.SetTokens(token);
  WriteNodes(authority, 0, {});
  ClusterConfig{nodes_.front().meta_http_addresses,
                authority.certificate_pem,
                token,
                {nodes_.front().election_timeout_ms},
                ExcludeWorkers(authority)}
      .Write(GetClusterFile());
  for (const char* name : {"authority", "config", "."}) SyncPath(path_ / name);
}

void ClusterDirectory::Update(const std::vector<NodePlan>& worker_plans,
                              const ClusterSettings& settings) {
  const size_t first_new_index = nodes_.size();
  for (const NodePlan& plan : worker_plans) AddNode(plan, nodes_.front());
  if (nodes_.front().initial_worker_count > 0) {
    const uint32_t worker_count =
        nodes_.front().initial_worker_count + CountNamedWorkers(worker_plans);
    for (NodeConfig& node : nodes_) node.initial_worker_count = worker_count;
  }
  WriteNodes(worker_plans.empty() ? CertifiedKey() : ReadAuthority(), first_new_index, settings);
  ClusterConfig cluster = ClusterConfig::Read(GetClusterFile());
  cluster.election_timeout = {nodes_.front().election_timeout_ms};
  if (settings.election_timeout_ms ||
      !ParseJsonText(ReadConfigFile(GetClusterFile())).contains("read_token"))
    cluster.Write(GetClusterFile());
}

int64_t ClusterDirectory::RenewCertificates() const {
  const CertifiedKey authority = ReadAuthority();
  std::vector<std::string> certificates;
  for (const NodeConfig& node : nodes_) {
    const std::string path = node.GetTlsFiles().certificate_path;
    try {
      certificates.push_back(RenewCertificate(authority, ReadConfigFile(path)));
    } catch (const Error& error) {
      throw Error(error.GetCode(), "cannot renew {}: {}", path, error.what());
    }
  }
  ThreadPool pool(kWriterThreadCount);
  RunParallelFor(pool, nodes_.size(), [&](size_t index) {
    WritePrivateFile(nodes_[index].GetTlsFiles().certificate_path, certificates[index]);
    SyncPath(nodes_[index].directory);
  });
  return GetExpiryMilliseconds({authority.certificate_pem, {certificates.front()}});
}

void ClusterDirectory::AddNode(const NodePlan& plan, NodeConfig config) {
  const bool follows_same_role = !nodes_.empty() && nodes_.back().role == plan.role;
  size_t index = CountNodes(plan.role);
  do {
    config.name = MakeNodeName(plan.role, index++);
  } while (std::ranges::count(nodes_, config.name, &NodeConfig::name) > 0);
  if (plan.host == kSharedHost) config.name = "worker-shared";
  config.directory = path_ / "config" / config.name;
  config.role = plan.role;
  config.SetTokens(config.token);
  config.data_directory = plan.data_root.empty()
                              ? fs::path(config.data_directory).replace_filename(config.name)
                              : fs::path(plan.data_root) / config.name;
  ApplyNodePlan(plan, config);
  config.dial_addresses.clear();
  config.thread_count = follows_same_role ? nodes_.back().thread_count : 0;
  config.memory_limit_bytes = follows_same_role ? nodes_.back().memory_limit_bytes : 0;
  nodes_.push_back(std::move(config));
}

void ClusterDirectory::WriteNodes(const CertifiedKey& authority, size_t first_new_index,
                                  const ClusterSettings& settings) {
  std::map<std::string, uint32_t> host_worker_counts;
  for (const NodeConfig& node : nodes_) {
    host_worker_counts[GetHost(node)] += node.role == NodeRole::kWorker;
  }
  ThreadPool pool(kWriterThreadCount);
  RunParallelFor(pool, nodes_.size(), [&](size_t index) {
    NodeConfig& node = nodes_[index];
    ApplySettings(settings, node);
    node.host_worker_count = std::max(1U, host_worker_counts.at(GetHost(node)));
    if (index >= first_new_index) WriteCredentials(authority, node);
    node.Write();
    SyncPath(node.directory);
  });
}

CertifiedKey ClusterDirectory::ReadAuthority() const {
  return {ReadConfigFile(path_ / "authority/ca.pem"), ReadConfigFile(path_ / "authority/key.pem")};
}

}  // namespace dsgd
