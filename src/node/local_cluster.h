// A cluster of processes on this machine. Its ClusterDirectory also holds:
//
//   NODE/            the node's data, which may be lost or rolled back while it is down
//   logs/NODE.log
//   run/NODE.pid
//   run/NODE.config  the node.json with which the node was started
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "node/cluster_directory.h"
#include "node/detached_process.h"

namespace dsgd {

struct LocalClusterOptions {
  // Each defaults to the existing count, or for a new cluster to 3 workers and 5 meta nodes.
  std::optional<size_t> worker_count;
  std::optional<size_t> meta_count;
  std::optional<size_t> base_port;  // Defaults to free ports.
  ClusterSettings settings;
  bool should_only_configure = false;
  std::chrono::seconds timeout{300};
};

// Creates or extends the cluster, starts the nodes that are not running, and returns when a leader
// sees every node, every etcd member votes and a job would start at once. If that fails, it stops
// the nodes that it started, and throws. It creates the catalog only for a new directory; if
// another has none, it throws and leaves the nodes running, for a restore.
void StartLocalCluster(ClusterDirectory& directory, const LocalClusterOptions& options);

// Returns the nodes that StartLocalCluster or RestartLocalNode has started and that still run.
std::vector<ProcessHandle> ListLocalProcesses(const ClusterDirectory& directory);

// Returns the number of nodes that were running.
size_t StopLocalCluster(const ClusterDirectory& directory);

// Stops the node if it is running, starts it and returns its pid. It waits until the leader sees
// the node and its etcd member votes, or only until the node answers if it finds no leader.
int RestartLocalNode(const ClusterDirectory& directory, const std::string& name);

}  // namespace dsgd
