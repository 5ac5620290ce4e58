// `dsgd cluster init`: the configuration of a cluster on real hosts.
#pragma once

#include <string>
#include <vector>

#include "node/cluster_directory.h"

namespace dsgd {

struct HostClusterOptions {
  // Each is HOST or HOST@RACK. Without a rack, the host is the failure domain.
  std::vector<std::string> meta_hosts;
  std::vector<std::string> worker_hosts;
  uint32_t workers_per_host = 1;
  bool has_shared_worker = false;        // Adds config/worker-shared, from which any host can join.
  uint16_t base_port = 7400;             // Each host's nodes take consecutive ports from here.
  std::optional<std::string> data_root;  // For the nodes that are added.
  ClusterFoundation foundation{.data_root = "/var/lib/dsgd"};
  ClusterSettings settings;
};

// Creates the cluster, or adds to an existing one until each of `worker_hosts` has
// `workers_per_host` workers. Throws kInvalidArgument before it writes anything.
void InitializeHostCluster(ClusterDirectory& directory, const HostClusterOptions& options);

// Makes the shared worker configuration that of `host`: HOST, HOST@RACK, or empty for this
// machine's name. Leaves any other configuration as it is, and then throws kInvalidArgument if
// `host` is set.
void ResolveSharedHost(const std::string& host, NodeConfig& config);

}  // namespace dsgd
