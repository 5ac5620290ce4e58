// cluster.json: all that a client needs to reach a cluster.
#pragma once

#include <string>
#include <vector>

#include "base/election_timeout.h"
#include "net/http_client.h"

namespace dsgd {

// Stored as {"format_version": 1, "meta_http_addresses": [...], "ca_pem": "...", "token": "...",
// "read_token": "...", "election_timeout_ms": 500, "meta_ca_pem": "..."}. A file without "token"
// gives a client that presents the read token.
struct ClusterConfig {
  // Throws kInvalidArgument if the file is missing or malformed.
  static ClusterConfig Read(const std::string& path);
  // Replaces the file atomically, with mode 0600.
  void Write(const std::string& path) const;

  // The authority certifies only this cluster's nodes. A host is no part of that identity, since
  // workers may share a certificate. The first options present `token`, and only to meta nodes.
  HttpClientOptions MakeClientOptions() const;
  // These present the download token, to any node.
  HttpClientOptions MakeDownloadOptions() const;

  std::vector<std::string> meta_http_addresses;  // "host:port"
  std::string ca_pem;
  std::string token;
  ElectionTimeout election_timeout;  // The nodes', to which a client scales its timeouts.
  std::string meta_ca_pem;  // The result of ExcludeWorkers. Files of release 0.6.0 lack it.
};

}  // namespace dsgd
