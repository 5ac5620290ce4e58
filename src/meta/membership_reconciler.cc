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

}  // namespace

MembershipReconciler::MembershipReconciler(EventLoop& loop, EtcdClient& client,
                                           std::vector<MetaNodeAddress> nodes,
                                           std::function<NodeReports()> get_reports,
                                           std::function<void()> on_redundant)
    : loop_(loop),
      client_(client),
      nodes_(std::move(nodes)),
      get_reports_(std::move(get_reports)),
      on_redundant_(std::move(on_redundant)) {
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
    const NodeReports reports = get_reports_();
    const size_t voter_count = std::ranges::count_if(
        members, [](const auto& member) { return member && !member->is_learner; });
    if (on_redundant_ && voter_count + 1 >= members.size()) std::exchange(on_redundant_, nullptr)();
    const bool is_complete = voter_count == members.size();
    const auto change = PlanMembershipChange(reports, members, admission_);
    next_audit_time_ = loop_.GetTime() + (is_complete && !change ? kAuditInterval : Duration(0));
    if (!change) return ReconcileAfter(kStepInterval);
    ApplyChange(*change, members, reports[change->node_index].nonce());
  });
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
      admission_.set_node_index(change.node_index);
      admission_.set_nonce(nonce);
      const EtcdMembers new_members = ParseMembers(response);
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
      endpoint_ + "/v3/cluster/member/" + method, request, kCallTimeout,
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
    members[node - nodes_.begin()] = {GetInteger(member, "ID"), member.value("isLearner", false)};
  }
  return members;
}

}  // namespace dsgd
