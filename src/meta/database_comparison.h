// Compares the keys and revisions in one etcd member's database with those of other members.
// Checksums cannot show that a record is missing, outdated or numbered differently.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "meta/etcd_client.h"

namespace dsgd {

class DatabaseComparison {
 public:
  // A peer that did not answer is in neither count.
  struct Result {
    size_t equal_count = 0;
    size_t different_count = 0;
    bool has_failed = false;  // The member itself did not answer.
  };

  // Compares the keys from `first_key` on. `peer_endpoints` must not be empty. `on_result` may
  // destroy the comparison.
  DatabaseComparison(EtcdClient& client, std::string endpoint,
                     const std::vector<std::string>& peer_endpoints, const std::string& first_key,
                     std::function<void(Result)> on_result);

 private:
  struct Peer {
    std::string endpoint;
    RequestHandle request;
  };

  void ComparePage(Peer& peer, uint64_t revision, const std::string& first_key);
  // Sends `request` to the member and to `peer`, and passes their responses in that order.
  void ReadFromBoth(Peer& peer, const Json& request,
                    const std::function<void(const Json&, const Json&)>& on_responses);
  void FinishPeer();

  EtcdClient& client_;
  const std::string endpoint_;
  const std::function<void(Result)> on_result_;
  std::deque<Peer> peers_;
  size_t finished_count_ = 0;
  Result result_;
};

}  // namespace dsgd
