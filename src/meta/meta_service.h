// The metadata layer of one meta node: its etcd member, and its candidacy for leadership.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/election_timeout.h"
#include "base/event_loop.h"
#include "meta/meta_store.h"
#include "net/credentials.h"
#include "net/network.h"

namespace dsgd {

struct MetaNodeAddress {
  std::string name;
  Address peer_address;  // Its host part is also the host of the etcd member.
  uint16_t etcd_client_port = 0;
  uint16_t etcd_peer_port = 0;
};

struct MetaServiceConfig {
  std::string node_name;
  // Unique to the cluster; prefixes every key.
  std::string cluster_id = "default";
  // Owned by the service, which creates it. It may be lost or replaced by an older copy.
  std::filesystem::path data_directory;
  // Every meta node, this one included, in the same order on all of them.
  std::vector<MetaNodeAddress> nodes;
  std::string listen_host = "127.0.0.1";  // An IP address.
  // etcd uses the certificate as both server and client; it must name the host of `peer_address`.
  // The paths may be empty if `external_endpoints` use plain HTTP.
  TlsFiles tls;
  std::filesystem::path etcd_binary;  // See ReadSupportedEtcdVersion.
  // URLs of an etcd cluster that the operator runs. If there are any, no member is supervised.
  std::vector<std::string> external_endpoints;
  // Restarts etcd from the members that are reachable even if that is not provably safe. It
  // recovers from the permanent loss of too many meta nodes, and may lose acknowledged writes, so
  // it is off by default. See journal/design/metadata-design.md and
  // journal/design/etcd-supervisor.md.
  bool force_recovery = false;
  ElectionTimeout election_timeout;
};

// Use it on the loop thread, or while the loop is not running.
class MetaService {
 public:
  // Takes over Channel::kSupervisor. Throws kInvalidArgument for an unusable `config`.
  MetaService(const MetaServiceConfig& config, EventLoop& loop, Network& network,
              LeadershipCallbacks callbacks);
  // Stops etcd. Does not call on_deposed: destroy the users of the MetaStore first.
  ~MetaService();

  // Returns the loop of the thread that renews this node's term. Work posted to it risks the term.
  EventLoop& GetRenewalLoop() const;

  // Returns one line on what the etcd member is doing or waiting for.
  std::string DescribeMemberState() const;

  // Whether the etcd member is a voter that knows a raft leader and applies its entries. True with
  // an external etcd.
  bool IsVoting() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace dsgd
