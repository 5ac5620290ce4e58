#include "meta/membership_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "meta/etcd_json.h"
#include "meta/etcd_member_process.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStepInterval = 50ms;
// How often the membership is listed while no node is stopped.
constexpr Duration kAuditInterval = 1s;
constexpr Duration kCallTimeout = 2s;
// How long a node may be etcd's only learner: before it has started etcd, and in total. A learner
// that cannot catch up normally stops by itself much earlier.
constexpr Duration kLearnerStartTimeout = 10s;
constexpr Duration kLearnerTimeout = 10min;

std::string GetRemovalKey(const MetaNodeAddress& node) { return "membership/removal/" + node.name; }

}  // namespace

MembershipReconciler::MembershipReconciler(EventLoop& loop, EtcdClient& client, MetaStore& store,
                                           const KeyValueMap& snapshot,
                                           std::vector<MetaNodeAddress> nodes,
                                           std::function<NodeReports()> get_reports,
                                           std::function<void()> on_redundant)
    : loop_(loop),
      client_(client),
      store_(store),
      nodes_(std::move(nodes)),
      get_reports_(std::move(get_reports)),
      on_redundant_(std::move(on_redundant)),
      admission_times_(nodes_.size(), TimePoint::min()) {
  for (const MetaNodeAddress& node : nodes_) {
    const auto record = snapshot.find(GetRemovalKey(node));
    removal_ids_.push_back(record == snapshot.end() ? "" : record->second);
  }
  Reconcile();
}

void MembershipReconciler::Reconcile() {
  const bool has_stopped_node =
      std::ranges::count(get_reports_(), NodeReport::STOPPED, &NodeReport::phase) > 0;
  if (!has_stopped_node && loop_.GetTime() < next_audit_time_) return ReconcileAfter(kStepInterval);
  // A member lists its local state, which is current once it has applied a new transaction.
  request_ = client_.Execute(MakeTransaction({}, {}), [this](const Json&) {
    endpoint_ = client_.GetPreferredEndpoint();
    ListMembers();
  });
}

void MembershipReconciler::ListMembers() {
  CallEndpoint("list", Json::object(), [this](const Json& response) {
    const EtcdMembers members = ParseMembers(response);
    const NodeReports reports =
        GetEligibleReports(members, GetInteger(response.at("header"), "cluster_id"));
    const size_t voter_count = std::ranges::count_if(
        members, [](const auto& member) { return member && !member->is_learner; });
    if (voter_count == 1 && std::ranges::any_of(reports, &NodeReport::is_provisional_seed)) {
      return ReconcileAfter(kStepInterval);
    }
    if (on_redundant_ && voter_count + 1 >= members.size()) std::exchange(on_redundant_, nullptr)();
    const bool is_complete = voter_count == members.size();
    const auto change = PlanMembershipChange(reports, members, admission_);
    next_audit_time_ = loop_.GetTime() + (is_complete && !change ? kAuditInterval : Duration(0));
    if (!change) return ReconcileAfter(kStepInterval);
    if (change->action == MembershipChange::Action::kRemove) {
      return RemoveMember(change->node_index, members);
    }
    if (change->action == MembershipChange::Action::kPromote) SelectPromotionEndpoint(reports);
    ApplyChange(*change, members, reports[change->node_index].nonce());
  });
}

// Returns the reports, in which a node that must not be the learner now is UNAVAILABLE. Stopped
// nodes are admitted in round-robin order, so one that cannot join blocks no other.
NodeReports MembershipReconciler::GetEligibleReports(const EtcdMembers& members,
                                                     uint64_t etcd_cluster_id) {
  NodeReports reports = get_reports_();
  std::vector<size_t> waiting_indices;
  TimePoint earliest_admission_time = TimePoint::max();
  for (size_t index = 0; index < reports.size(); ++index) {
    const bool is_stopped = reports[index].phase() == NodeReport::STOPPED;
    if (const auto& member = members[index]; member && member->is_learner) {
      if (std::exchange(learner_id_, member->id) != member->id) learner_time_ = loop_.GetTime();
      const Duration timeout =
          is_stopped ? client_.GetElectionTimeout().Scale(kLearnerStartTimeout) : kLearnerTimeout;
      if (loop_.GetTime() - learner_time_ > timeout) reports[index].Clear();
    } else if (is_stopped && IsForeignDisk(reports[index].disk(), etcd_cluster_id)) {
      reports[index].Clear();
    } else if (is_stopped) {
      waiting_indices.push_back(index);
      earliest_admission_time = std::min(earliest_admission_time, admission_times_[index]);
    }
  }
  for (const size_t index : waiting_indices) {
    if (admission_times_[index] > earliest_admission_time) reports[index].Clear();
  }
  return reports;
}

// A follower forwards a promotion to the raft leader's peer port. That port or the leader's client
// port may be unreachable while raft works, so the attempts alternate between both routes.
void MembershipReconciler::SelectPromotionEndpoint(const NodeReports& reports) {
  if (++promotion_count_ % 2 == 1) return;
  for (const NodeReport& report : reports) {
    if (report.has_raft_leader() && report.is_raft_leader()) {
      endpoint_ = GetEtcdClientUrl(nodes_[report.node_index()]);
    }
  }
}

// etcd has no conditional membership change, so the request may take effect in a later term. The
// record, which only the current leader can commit, tells later leaders of it.
void MembershipReconciler::RemoveMember(size_t node_index, const EtcdMembers& members) {
  removal_ids_[node_index] = std::to_string(members[node_index]->id);
  store_.Commit(
      {{GetRemovalKey(nodes_[node_index]), removal_ids_[node_index]}}, scope_.Bind([=, this] {
        ApplyChange({MembershipChange::Action::kRemove, node_index}, members, /*nonce=*/0);
      }));
}

void MembershipReconciler::ApplyChange(MembershipChange change, const EtcdMembers& members,
                                       uint64_t nonce) {
  using enum MembershipChange::Action;
  const MetaNodeAddress& node = nodes_[change.node_index];
  const bool is_learner = change.action == kAddLearner;
  std::string method = "add";
  Json request = {{"peerURLs", Json::array({GetEtcdPeerUrl(node)})}, {"isLearner", is_learner}};
  if (const auto& member = members[change.node_index]) {
    method = change.action == kRemove ? "remove" : "promote";
    request = {{"ID", std::to_string(member->id)}};
  }
  CallEndpoint(method, request, [=, this, name = node.name](const Json& response) {
    spdlog::info("etcd membership: {} {}{}", method, name, is_learner ? " as a learner" : "");
    admission_.Clear();
    if (is_learner) {
      admission_times_[change.node_index] = loop_.GetTime();
      admission_.set_node_index(change.node_index);
      admission_.set_nonce(nonce);
      const EtcdMembers new_members = ParseMembers(response);
      admission_.set_etcd_cluster_id(GetInteger(response.at("header"), "cluster_id"));
      admission_.set_etcd_member_id(GetInteger(response.at("member"), "ID"));
      for (size_t index = 0; index < new_members.size(); ++index) {
        if (new_members[index]) admission_.add_member_node_indices(index);
      }
    }
    Reconcile();
  });
}

void MembershipReconciler::CallEndpoint(const std::string& method, const Json& request,
                                        std::function<void(const Json&)> on_response) {
  request_ = client_.CallOnce(
      endpoint_ + "/v3/cluster/member/" + method, request,
      client_.GetElectionTimeout().Scale(kCallTimeout),
      [this, on_response = std::move(on_response)](const Json& response, const std::string& error) {
        if (!response.is_null()) return on_response(response);
        spdlog::info("retrying an etcd membership change: {}", error);
        ReconcileAfter(4 * kStepInterval);
      });
}

void MembershipReconciler::ReconcileAfter(Duration delay) {
  loop_.PostAfter(delay, scope_.Bind([this] { Reconcile(); }));
}

EtcdMembers MembershipReconciler::ParseMembers(const Json& response) const {
  EtcdMembers members(nodes_.size());
  for (const Json& member : response.at("members")) {
    const auto node =
        std::ranges::find(nodes_, member.at("peerURLs").at(0).get<std::string>(), GetEtcdPeerUrl);
    if (node == nodes_.end()) continue;
    const size_t index = node - nodes_.begin();
    const uint64_t id = GetInteger(member, "ID");
    members[index] = {id, member.value("isLearner", false),
                      std::to_string(id) == removal_ids_[index]};
  }
  return members;
}

}  // namespace dsgd
