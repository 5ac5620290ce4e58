// Elects one coordinator. The leader keeps rewriting a heartbeat key; a follower that sees it
// unchanged for the election timeout replaces the leader with a compare-and-swap on that key.
// Clocks decide only when to try. journal/design/leader-election.md says why this is not an etcd
// lease.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "meta/etcd_meta_store.h"
#include "meta/term_renewer.h"
#include "meta/timed_transaction_client.h"

namespace dsgd {

class Election {
 public:
  // Unless `is_etcd_shared`, it starts no first term in an etcd with keys of another cluster_id.
  Election(EventLoop& loop, TransactionClient& client, TermRenewer& renewer, ClusterKeys keys,
           std::string node_name, LeadershipCallbacks callbacks, bool is_etcd_shared = true,
           ElectionTimeout etcd_timeout = {});

 private:
  void PollHeartbeat();
  void HandlePoll(const Json& response, Duration latency);
  void Campaign();
  void ReportForeignKey(const std::string& key);
  void StartTerm(const TermFence& fence);
  void Resign(const char* reason);
  void StepDown(const char* reason);
  void RecordTerm(uint64_t term, std::string leader_name);
  Duration GetElectionTimeout() const;

  EventLoop& loop_;
  TransactionClient& client_;
  TermRenewer& renewer_;
  const ClusterKeys keys_;
  const std::string node_name_;
  const LeadershipCallbacks callbacks_;
  const bool is_etcd_shared_;
  const ElectionTimeout etcd_timeout_;

  uint64_t term_ = 0;
  std::string leader_name_;
  std::deque<TimePoint> recent_term_start_times_;
  uint64_t heartbeat_revision_ = 0;
  TimePoint heartbeat_time_;  // When the latest heartbeat was seen.
  TimePoint earliest_campaign_time_;
  TimePoint resignation_ends_at_;  // Until then, this node leaves the campaign to the others.
  bool was_last_poll_slow_ = false;

  TimedTransactionClient store_client_;
  std::unique_ptr<EtcdMetaStore> store_;  // Set while this node leads.
  bool has_announced_term_ = false;
  RequestHandle request_;
  CallbackScope scope_;
};

}  // namespace dsgd
