// The directory that holds a cluster's configuration and credentials:
//
//   cluster.json        for clients
//   authority/          the certificate authority, needed only to add nodes and renew certificates
//   config/NODE/        node.json and the node's PEM files
//   new                 exists until `cluster start` has created the catalog
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "net/cluster_config.h"
#include "node/file_lock.h"
#include "node/node_config.h"

namespace dsgd {

inline constexpr uint16_t kMetaPortCount = 4;  // Peer, HTTP, etcd client and etcd peer.
inline constexpr uint16_t kWorkerPortCount = 2;

// The host of the shared worker configuration, which each worker replaces with its own.
inline constexpr std::string_view kSharedHost = "{host}";

// A node to add.
struct NodePlan {
  NodeRole role = NodeRole::kWorker;
  std::string host;
  std::string failure_domain;  // Defaults to the node's name.
  uint16_t first_port = 0;     // Of its consecutive ports.
  std::string data_root;       // Defaults to that of the first node.
};

// Sets the addresses and the failure domain of `config`.
void ApplyNodePlan(const NodePlan& plan, NodeConfig& config);

// A value that is set applies to every node. A new node copies the others from an existing one.
struct ClusterSettings {
  std::optional<std::vector<std::string>> allowed_roots;
  std::optional<uint32_t> worker_thread_count;
  std::optional<uint64_t> worker_memory_limit_bytes;
  std::optional<bool> encrypt_loopback;
  std::optional<uint32_t> election_timeout_ms;
  std::optional<std::string> etcd_binary;  // For meta nodes.
};

void ApplySettings(const ClusterSettings& settings, NodeConfig& config);

// What cannot change after the first node has started.
struct ClusterFoundation {
  std::string data_root;  // Each node's data directory is DATA_ROOT/NODE.
  std::vector<std::string> etcd_endpoints;
  std::optional<TlsCredentials> etcd_credentials;
};

// Holds the directory's lock, so that commands on one cluster run one at a time.
class ClusterDirectory {
 public:
  // If `may_create` is false, throws kInvalidArgument unless `path` holds a cluster.
  ClusterDirectory(const std::filesystem::path& path, bool may_create);

  const std::filesystem::path& GetPath() const { return path_; }
  std::filesystem::path GetClusterFile() const { return path_ / "cluster.json"; }
  std::filesystem::path GetNewClusterMarker() const { return path_ / "new"; }

  // Meta nodes first, each role in order of creation. Empty for a new cluster.
  const std::vector<NodeConfig>& GetNodes() const { return nodes_; }
  size_t CountNodes(NodeRole role) const;

  // Creates the authority, the token and the nodes of a new cluster; `plans` starts with the metas.
  void Create(const ClusterFoundation& foundation, const std::vector<NodePlan>& plans,
              const ClusterSettings& settings);
  // Adds workers to an existing cluster, applies `settings`, and gives a cluster.json of an
  // earlier release its read token.
  void Update(const std::vector<NodePlan>& worker_plans, const ClusterSettings& settings);
  // Replaces each node's certificate.pem, or none if one of them cannot be renewed. Returns the
  // Unix time in milliseconds at which the first of them expires.
  int64_t RenewCertificates() const;
  // Replaces the authority, the token and every node's key. It can be repeated after a failure.
  void ReplaceCredentials();

 private:
  void AddNode(const NodePlan& plan, NodeConfig config);
  void WriteNodes(const CertifiedKey& authority, size_t first_new_index,
                  const ClusterSettings& settings);
  CertifiedKey ReadAuthority() const;

  std::filesystem::path path_;
  FileLock lock_;
  std::vector<NodeConfig> nodes_;
};

}  // namespace dsgd
