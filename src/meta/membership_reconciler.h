// Applies PlanMembershipChange to etcd. It runs on the coordinator's node, so one node at a time
// changes the membership.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "meta/etcd_client.h"
#include "meta/meta_service.h"
#include "meta/supervisor_policy.h"

namespace dsgd {

class MembershipReconciler {
 public:
  // `on_redundant` runs once, when etcd has enough voters for its full quorum size. That takes long
  // only while a new cluster grows from one member.
  MembershipReconciler(EventLoop& loop, EtcdClient& client, MetaStore& store,
                       const KeyValueMap& snapshot, std::vector<MetaNodeAddress> nodes,
                       std::function<NodeReports()> get_reports,
                       std::function<void()> on_redundant);

  // Returns the admission for the learner that was added last; its nonce is 0 if there is none.
  const proto::meta::Admission& GetAdmission() const { return admission_; }
  // Returns, by node index, the decimal id of the member whose removal was last recorded, or "".
  const std::vector<std::string>& GetRemovalIds() const { return removal_ids_; }

 private:
  void Reconcile();
  void ListMembers();
  NodeReports GetEligibleReports(const EtcdMembers& members, uint64_t etcd_cluster_id);
  void SelectPromotionEndpoint(const NodeReports& reports);
  void RemoveMember(size_t node_index, const EtcdMembers& members);
  void ApplyChange(MembershipChange change, const EtcdMembers& members, uint64_t nonce);
  void CallEndpoint(const std::string& method, const Json& request,
                    std::function<void(const Json&)> on_response);
  void ReconcileAfter(Duration delay);
  EtcdMembers ParseMembers(const Json& response) const;

  EventLoop& loop_;
  EtcdClient& client_;
  MetaStore& store_;
  const std::vector<MetaNodeAddress> nodes_;
  const std::function<NodeReports()> get_reports_;
  std::function<void()> on_redundant_;
  proto::meta::Admission admission_;
  // By node index: the member whose removal was last recorded, and when the node was last admitted.
  std::vector<std::string> removal_ids_;
  std::vector<TimePoint> admission_times_;
  uint64_t learner_id_ = 0;
  TimePoint learner_time_;  // When `learner_id_` was first listed.
  size_t promotion_count_ = 0;
  std::string endpoint_;
  TimePoint next_audit_time_;
  RequestHandle request_;
  CallbackScope scope_;
};

}  // namespace dsgd
