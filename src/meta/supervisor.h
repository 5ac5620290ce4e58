// Runs this node's etcd member. No disk is trusted after a stop, since an old copy looks valid: the
// member either is replaced by a learner with a new id, or restarts in a round with all other
// nodes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "meta/database_check.h"
#include "meta/database_comparison.h"
#include "meta/etcd_client.h"
#include "meta/etcd_member_process.h"
#include "meta/etcd_meta_store.h"
#include "meta/membership_reconciler.h"
#include "meta/supervisor_policy.h"

namespace dsgd {

class Supervisor {
 public:
  Supervisor(const MetaServiceConfig& config, size_t node_index, EventLoop& loop, Network& network,
             EtcdClient& client);
  ~Supervisor();

  // The node manages etcd's membership between these calls. See MembershipReconciler.
  void StartReconciling(MetaStore& store, const KeyValueMap& snapshot,
                        std::function<void()> on_redundant);
  void StopReconciling() { reconciler_.reset(); }

  std::string DescribeState() const;
  bool IsVoting() const;

 private:
  // The provisional directory of a learner or a seed.
  struct Replacement {
    uint64_t generation = 0;
    uint64_t learner_id = 0;  // 0 for a seed.
    bool must_record_rollback = false;
    bool may_lose_writes = false;
    bool must_update_peer_url = false;
    bool must_verify_key_digest = false;
  };

  void Tick();
  void ReceiveReport(const Packet& packet);
  void BroadcastReport();
  NodeReports GetReports() const;

  void StopMember();
  void StartMemberIfPermitted();
  bool JoinIfAdmitted(const NodeReports& reports);
  void ExecutePlan(const RestartPlan& plan);
  void StartMember(NodeReport::Phase phase, uint64_t generation, std::function<void()> start);
  void MonitorMember();
  void ProbeStartingMember();
  void HandleStatus(const Json& status, bool is_voter);
  void ValidateReplacement(const Json& status);
  void CompareReplacement();
  void UpdatePeerUrl(const Json& status);
  void RecordRollback();
  void CommitReplacement();
  void MaintainVoter(const Json& status);
  void YieldRaftLeadership();
  void CheckDatabaseIfSuspected();
  void CompareDatabaseIfDue();
  void CompareDatabase(const std::string& first_key,
                       const std::function<void(DatabaseComparison::Result)>& on_result);
  void Defragment();
  void ClearSpaceAlarm();
  void CallMember(const std::string& method, const Json& request, Duration timeout,
                  std::function<void(const Json&)> on_response);
  void CallMaintenance(const std::string& method, const Json& request, Duration timeout,
                       std::function<void(const Json&)> on_response);
  void MonitorMemberAfter(Duration delay);

  // Runs `work` on the process thread, then `on_done`. If it throws, the member is stopped.
  void RunProcessTask(std::function<void()> work, std::function<void()> on_done);
  void FailMember(const Error& error);
  void EnterPhase(NodeReport::Phase phase);
  void SetStateDescription(std::string description);

  const std::vector<MetaNodeAddress> nodes_;
  const size_t node_index_;
  const ClusterKeys keys_;
  const ElectionTimeout election_timeout_;
  EventLoop& loop_;
  Network& network_;
  EtcdClient& client_;

  NodeReport report_;
  NodeReports peer_reports_;
  std::vector<TimePoint> peer_report_times_;
  const TimePoint creation_time_;
  TimePoint phase_start_time_;
  TimePoint raft_leader_time_;  // When the member started or last knew a raft leader.
  uint64_t applied_index_ = 0;
  TimePoint applied_index_time_;  // When `applied_index_` last changed.
  // Consecutive statuses in which the member is the raft leader and has applied no further entry.
  int stalled_leader_status_count_ = 0;
  bool is_recovery_forced_;
  uint32_t failed_round_count_ = 0;
  uint32_t start_failure_count_ = 0;
  uint32_t failed_join_count_ = 0;
  bool is_starting_from_disk_ = false;  // From a round's plan until the member votes.
  bool has_answered_status_ = false;    // Since the member started.
  std::optional<Replacement> replacement_;
  TimePoint next_check_time_;
  // When the last comparison of the database ended, and the last one of all its keys.
  TimePoint comparison_time_;
  TimePoint full_comparison_time_;
  int failure_count_ = 0;
  std::string state_description_;

  std::unique_ptr<MembershipReconciler> reconciler_;
  std::optional<DatabaseCheck> database_check_;
  std::optional<DatabaseComparison> database_comparison_;
  RequestHandle member_request_;
  CallbackScope phase_scope_;
  CallbackScope scope_;
  EtcdMemberProcess process_;
  ThreadPool process_thread_{1};
};

}  // namespace dsgd
