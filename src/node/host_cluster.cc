#include "node/host_cluster.h"

#include <asio/ip/host_name.hpp>
#include <map>
#include <regex>

#include "net/address.h"

namespace dsgd {
namespace {

constexpr size_t kMaxHostSpecBytes = 255;

NodePlan ParseHost(NodeRole role, const std::string& text) {
  static const std::regex kPattern(
      R"(([A-Za-z0-9][A-Za-z0-9._-]*|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*)(?:@([\w./-]+))?)");
  std::smatch match;
  if (text.size() > kMaxHostSpecBytes || !std::regex_match(text, match, kPattern)) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "expected HOST or HOST@RACK, with a DNS name or an IP address and no port, got {:?}", text);
  }
  return {role, match[1], match[match[2].matched ? 2 : 1]};
}

// Gives each host's nodes consecutive ports, after those of its existing nodes.
class HostPlanner {
 public:
  HostPlanner(const std::vector<NodeConfig>& nodes, uint16_t base_port) : base_port_(base_port) {
    for (const NodeConfig& node : nodes) {
      const HostPort address = HostPort::Parse(node.address);
      Record(node.role, address.host, address.port);
    }
  }

  uint32_t CountWorkers(const std::string& host) { return hosts_[host].worker_count; }
  const std::vector<NodePlan>& GetPlans() const { return plans_; }

  void Add(NodePlan plan) {
    const uint32_t port = std::max<uint32_t>(hosts_[plan.host].end_port, base_port_);
    Record(plan.role, plan.host, port);
    if (hosts_[plan.host].end_port > UINT16_MAX + 1) {
      throw Error(ErrorCode::kInvalidArgument, "the ports on {} would exceed 65535", plan.host);
    }
    plan.first_port = port;
    plans_.push_back(std::move(plan));
  }

 private:
  struct Host {
    uint32_t end_port = 0;
    uint32_t worker_count = 0;
  };

  void Record(NodeRole role, const std::string& name, uint32_t first_port) {
    Host& host = hosts_[name];
    const bool is_worker = role == NodeRole::kWorker;
    host.worker_count += is_worker;
    host.end_port =
        std::max(host.end_port, first_port + (is_worker ? kWorkerPortCount : kMetaPortCount));
  }

  uint16_t base_port_;
  std::map<std::string, Host> hosts_;
  std::vector<NodePlan> plans_;
};

void ValidateNewCluster(const HostClusterOptions& options) {
  if (options.meta_hosts.empty() || !options.settings.allowed_roots) {
    throw Error(ErrorCode::kInvalidArgument, "a new cluster requires --meta and --allowed-root");
  }
}

// Existing nodes keep their rack and their data, so the options must agree with those that they
// name.
void ValidateExistingNodes(const std::vector<NodeConfig>& nodes,
                           const HostClusterOptions& options) {
  std::map<std::string, std::string> failure_domains;  // By host.
  for (const std::string& host : options.worker_hosts) {
    const NodePlan plan = ParseHost(NodeRole::kWorker, host);
    failure_domains[plan.host] = plan.failure_domain;
  }
  if (options.has_shared_worker) failure_domains.emplace(kSharedHost, kSharedHost);
  for (const NodeConfig& node : nodes) {
    const auto check_field = [&](const char* field, const std::string& actual,
                                 const std::string& expected) {
      if (actual == expected) return;
      throw Error(ErrorCode::kInvalidArgument,
                  "{} already has the {} {:?}, not {:?}; to change that, edit {}", node.name, field,
                  actual, expected, node.GetPath().string());
    };
    const std::string host = HostPort::Parse(node.address).host;
    const bool is_named = node.role == NodeRole::kWorker && failure_domains.contains(host);
    if (is_named && failure_domains.at(host) != host) {
      check_field("failure_domain", node.failure_domain, failure_domains.at(host));
    }
    if (options.data_root && (is_named || failure_domains.empty())) {
      check_field("data_directory", node.data_directory,
                  std::filesystem::path(*options.data_root) / node.name);
    }
  }
}

}  // namespace

void InitializeHostCluster(ClusterDirectory& directory, const HostClusterOptions& options) {
  const bool is_new = directory.GetNodes().empty();
  if (is_new) {
    ValidateNewCluster(options);
  } else if (!options.meta_hosts.empty() || !options.foundation.etcd_endpoints.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} already holds a cluster, whose meta nodes and etcd cannot change: omit --meta "
                "and --etcd-endpoint to add workers",
                directory.GetPath().string());
  }
  if (options.data_root && !std::filesystem::path(*options.data_root).is_absolute()) {
    throw Error(ErrorCode::kInvalidArgument, "--data-directory must be an absolute path, got {:?}",
                *options.data_root);
  }
  ValidateExistingNodes(directory.GetNodes(), options);
  HostPlanner planner(directory.GetNodes(), options.base_port);
  for (const std::string& host : options.meta_hosts) planner.Add(ParseHost(NodeRole::kMeta, host));
  for (const std::string& host : options.worker_hosts) {
    const NodePlan plan = ParseHost(NodeRole::kWorker, host);
    while (planner.CountWorkers(plan.host) < options.workers_per_host) planner.Add(plan);
  }
  const NodePlan shared_plan{.host = std::string(kSharedHost)};
  if (options.has_shared_worker && planner.CountWorkers(shared_plan.host) == 0) {
    planner.Add(shared_plan);
  }
  std::vector<NodePlan> plans = planner.GetPlans();
  for (NodePlan& plan : plans) plan.data_root = options.data_root.value_or("");
  if (is_new) {
    directory.Create(options.foundation, plans, options.settings);
  } else {
    directory.Update(plans, options.settings);
  }
}

void ResolveSharedHost(const std::string& host, NodeConfig& config) {
  const HostPort address = HostPort::Parse(config.address);
  if (address.host != kSharedHost) {
    if (host.empty()) return;
    throw Error(ErrorCode::kInvalidArgument,
                "--host {:?} requires the configuration of `cluster init --shared-worker`, but {} "
                "has the address {}",
                host, config.name, config.address);
  }
  NodePlan plan = ParseHost(NodeRole::kWorker, host.empty() ? asio::ip::host_name() : host);
  plan.first_port = address.port;
  config.name = "worker-" + plan.host;
  ApplyNodePlan(plan, config);
}

}  // namespace dsgd
