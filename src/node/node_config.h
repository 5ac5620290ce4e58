// node.json: all that one node process needs. docs/operations.md describes the fields.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "meta/meta_service.h"
#include "net/credentials.h"
#include "protocol/node_identity.h"

namespace dsgd {

struct NodeConfig {
  // Throws kInvalidArgument if the file is missing or malformed, or has an unknown field.
  static NodeConfig Read(const std::filesystem::path& path);
  // Writes node.json in `directory`, with mode 0600. A file with the same settings keeps its
  // format, so that an upgrade can be undone.
  void Write() const;

  // Sets the tokens that `role` needs.
  void SetTokens(const std::string& api_token);

  std::filesystem::path GetPath() const { return directory / "node.json"; }
  std::filesystem::path GetDataDirectory() const;
  std::filesystem::path GetEtcdBinary() const;
  TlsFiles GetTlsFiles() const { return TlsFiles::InDirectory(directory); }
  // The credentials for an external etcd.
  TlsFiles GetEtcdTlsFiles() const { return TlsFiles::InDirectory(directory / "etcd"); }

  // The directory of node.json and the PEM files. It is not stored.
  std::filesystem::path directory;

  std::string name;
  NodeRole role = NodeRole::kWorker;
  std::string cluster_id;
  // A meta node has the API token, and a worker only the two that are derived from it. The workers'
  // files of release 0.6.0 have the API token too.
  std::string token;
  std::string read_token;
  std::string download_token;
  std::string failure_domain;
  std::string data_directory;  // Absolute, or relative to `directory`.

  Address address;  // As other nodes and clients reach this one.
  std::string http_address;
  std::string listen_address;
  std::string http_listen_address;
  std::map<Address, std::string> dial_addresses;  // See TcpNetworkOptions.
  bool encrypt_loopback = false;                  // See TcpNetworkOptions.

  std::vector<MetaNodeAddress> meta_nodes;
  std::vector<std::string> meta_http_addresses;  // In the order of `meta_nodes`.
  std::vector<std::string> etcd_endpoints;       // Of an external etcd.
  std::string etcd_binary;  // Absolute, or relative to `directory`. Empty selects the bundled one.
  std::vector<std::string> allowed_roots;  // Empty, which is null in the file, allows any location.
  uint32_t election_timeout_ms = ElectionTimeout::kDefaultMilliseconds;
  // The workers that the cluster was created with. A shared configuration counts as none.
  uint32_t initial_worker_count = 0;

  // 0 selects the host's CPUs or memory, divided by `host_worker_count`.
  uint32_t thread_count = 0;
  uint64_t memory_limit_bytes = 0;
  uint32_t host_worker_count = 1;
  // The most disk space for stored segments. -1 selects the memory limit, and 0 stores none.
  int64_t segment_cache_bytes = -1;
  // On SIGTERM, a worker hands over its data for up to this long. -1 sets no limit.
  int32_t shutdown_grace_seconds = -1;

  // A file, absolute or relative to `directory`, to which a worker appends its replicas' progress.
  // It shows stalls and repeated sub-epochs. It costs a write per sub-epoch and grows without
  // bound, so it is off (empty) by default; set it to test failovers
  // (journal/design/failure-detection.md).
  std::string trace_file;
};

}  // namespace dsgd
