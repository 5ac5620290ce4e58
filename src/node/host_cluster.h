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
  uint16_t base_port = 7400;  // Each host's nodes take consecutive ports from here.
  ClusterFoundation foundation{.data_root = "/var/lib/dsgd"};
  ClusterSettings settings;
};

// Creates the cluster, or adds to an existing one until each of `worker_hosts` has
// `workers_per_host` workers. Throws kInvalidArgument before it writes anything.
void InitializeHostCluster(ClusterDirectory& directory, const HostClusterOptions& options);

}  // namespace dsgd
