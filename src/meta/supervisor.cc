#include "meta/supervisor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <random>
#include <utility>

#include "base/proto.h"
#include "meta/chunk_checksum.h"
#include "meta/etcd_json.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 100ms;
constexpr Duration kReportTimeout = 2s;
constexpr Duration kStatusTimeout = 1s;
// The election writes several raft entries per second, even in an idle cluster.
constexpr Duration kApplyTimeout = 5s;
// How long a forced recovery waits for other nodes to start.
constexpr Duration kForcedRecoveryDelay = 5s;
// After a failure the node stays UNAVAILABLE for a delay that doubles, so that a member that cannot
// run does not keep others from being replaced.
constexpr Duration kInitialFailureDelay = 100ms;
constexpr int kMaxFailureDoublingCount = 7;
constexpr Duration kStableRunDuration = 10s;
constexpr uint64_t kDefragmentationThresholdBytes = uint64_t{1} << 30;
constexpr Duration kDefragmentationTimeout = 60s;
constexpr Duration kSeedWriteTimeout = 10s;
constexpr Duration kDatabaseCheckInterval = 10s;
constexpr Duration kElectionKeyComparisonInterval = 2s;
constexpr Duration kMaxComparisonInterval = 10min;

uint64_t GenerateNonce() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

// etcd reuses the pages that compaction frees, so this happens only after a burst of large writes.
bool IsDatabaseSparse(const Json& status) {
  const uint64_t file_size = GetInteger(status, "dbSize");
  return file_size > kDefragmentationThresholdBytes &&
         GetInteger(status, "dbSizeInUse") < file_size / 4;
}

// The status lists the alarms of all members, as text.
bool HasSpaceAlarm(const Json& status) {
  return std::ranges::any_of(status.value("errors", Json::array()), [](const Json& error) {
    return error.get<std::string>().find("alarm:NOSPACE") != std::string::npos;
  });
}

// `members` is null if the request failed.
bool ContainsVoter(const Json& members, const std::string& peer_url) {
  return std::ranges::any_of(members, [&](const Json& member) {
    return member.contains("peerURLs") && member["peerURLs"] == Json::array({peer_url}) &&
           !member.value("isLearner", false);
  });
}

std::string DescribeWait(const std::vector<MetaNodeAddress>& nodes, const NodeReports& reports,
                         const proto::meta::DiskState& disk, const std::string& reason) {
  if (const auto voter = std::ranges::find_if(reports, &NodeReport::has_raft_leader);
      voter != reports.end()) {
    if (!IsForeignDisk(disk, voter->etcd_cluster_id())) return "waiting to rejoin as a learner";
    return fmt::format(
        "waiting: the disks of this node and of {} belong to different clusters; to join that "
        "node's cluster, stop this node, move its data directory away and restart it",
        voter->node_name());
  }
  std::vector<std::string> absent_names;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!IsReachable(reports[index])) absent_names.push_back(nodes[index].name);
  }
  return fmt::format("waiting: {} (absent: [{}]; see docs/troubleshooting.md#forced-recovery)",
                     reason, fmt::join(absent_names, ", "));
}

}  // namespace

Supervisor::Supervisor(const MetaServiceConfig& config, size_t node_index, EventLoop& loop,
                       Network& network, EtcdClient& client)
    : nodes_(config.nodes),
      node_index_(node_index),
      keys_(config.cluster_id),
      election_timeout_(config.election_timeout),
      loop_(loop),
      network_(network),
      client_(client),

      peer_reports_(nodes_.size()),
      peer_report_times_(nodes_.size()),
      creation_time_(loop.GetTime()),
      is_recovery_forced_(config.force_recovery),
      process_(config, node_index) {
  network_.SetReceiver(Channel::kSupervisor,
                       [this](const Address&, const Packet& packet) { ReceiveReport(packet); });
  report_.set_node_index(node_index);
  report_.set_node_name(config.node_name);
  StopMember();
  Tick();
}

Supervisor::~Supervisor() { network_.SetReceiver(Channel::kSupervisor, {}); }

void Supervisor::StartReconciling(MetaStore& store, const KeyValueMap& snapshot,
                                  std::function<void()> on_redundant) {
  reconciler_ = std::make_unique<MembershipReconciler>(
      loop_, client_, store, snapshot, nodes_, [this] { return GetReports(); },
      std::move(on_redundant));
}

std::string Supervisor::DescribeState() const {
  if (!report_.has_raft_leader() || IsVoting()) return state_description_;
  return fmt::format(
      "stalled: no raft entry was applied for {:.0f} s; check the node's disk and MTU",
      ToSeconds(election_timeout_.Scale(kApplyTimeout)));
}

// A member whose disk is stalled keeps reporting its last raft leader. The stall can also block
// MonitorMember, so the result expires without a new status.
bool Supervisor::IsVoting() const {
  return report_.has_raft_leader() &&
         loop_.GetTime() - applied_index_time_ < election_timeout_.Scale(kApplyTimeout);
}

void Supervisor::Tick() {
  for (const Address& peer : network_.ListStalledPeers(Channel::kSupervisor, kReportTimeout)) {
    network_.Disconnect(peer, Channel::kSupervisor);
  }
  BroadcastReport();
  StartMemberIfPermitted();
  loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
}

void Supervisor::ReceiveReport(const Packet& packet) {
  auto report = ParseProto<NodeReport>(packet.header);
  const size_t index = report.node_index();
  if (index >= nodes_.size()) {
    throw Error(ErrorCode::kCorruption, "node_index {} is not below {}", index, nodes_.size());
  }
  peer_reports_[index] = std::move(report);
  peer_report_times_[index] = loop_.GetTime();
  StartMemberIfPermitted();
}

void Supervisor::BroadcastReport() {
  report_.clear_admission();
  report_.clear_removal_ids();
  if (reconciler_) {
    *report_.mutable_admission() = reconciler_->GetAdmission();
    for (const std::string& id : reconciler_->GetRemovalIds()) report_.add_removal_ids(id);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (index == node_index_) continue;
    network_.Send(nodes_[index].peer_address, Channel::kSupervisor, {report_.SerializeAsString()});
  }
}

NodeReports Supervisor::GetReports() const {
  NodeReports reports = peer_reports_;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (loop_.GetTime() - peer_report_times_[index] > kReportTimeout) reports[index].Clear();
  }
  reports[node_index_] = report_;
  return reports;
}

void Supervisor::StopMember() {
  EnterPhase(NodeReport::UNAVAILABLE);
  SetStateDescription("inspecting the data directory");
  auto disk = std::make_shared<proto::meta::DiskState>();
  RunProcessTask([this, disk] { *disk = process_.StopAndInspect(); },
                 [this, disk] {
                   report_.set_nonce(GenerateNonce());
                   *report_.mutable_disk() = *disk;
                   report_.set_unix_milliseconds(loop_.GetUnixMilliseconds());
                   report_.set_failed_round_count(failed_round_count_);
                   report_.set_start_failure_count(start_failure_count_);
                   report_.set_failed_join_count(failed_join_count_);
                   report_.set_is_forced(is_recovery_forced_);
                   report_.set_is_provisional_seed(false);
                   report_.clear_round();
                   EnterPhase(NodeReport::STOPPED);
                   StartMemberIfPermitted();
                 });
}

void Supervisor::StartMemberIfPermitted() {
  if (report_.phase() != NodeReport::STOPPED) return;
  NodeReports reports = GetReports();
  if (JoinIfAdmitted(reports)) return;
  const std::vector<uint64_t> round = ProposeRound(reports, node_index_);
  // A forced round leaves out only absent nodes, so it never competes with a visible quorum.
  const auto omitted_count = std::ranges::count(round, 0);
  const bool awaits_peer =
      omitted_count > 0 && (loop_.GetTime() - creation_time_ < kForcedRecoveryDelay ||
                            omitted_count > std::ranges::count(reports, false, IsReachable));
  if (!awaits_peer && !std::ranges::equal(report_.round(), round)) {
    report_.mutable_round()->Assign(round.begin(), round.end());
    reports[node_index_] = report_;
    BroadcastReport();
  }
  const RestartPlan plan = PlanRestart(reports, round);
  if (plan.action == RestartPlan::Action::kWait) {
    if (loop_.GetTime() - phase_start_time_ < kReportTimeout) return;  // Peers may be starting.
    SetStateDescription(DescribeWait(nodes_, reports, report_.disk(), plan.wait_reason));
  } else if (!awaits_peer && IsRoundAgreed(reports, round)) {
    ExecutePlan(plan);
  }
}

bool Supervisor::JoinIfAdmitted(const NodeReports& reports) {
  const auto issuer = std::ranges::find(reports, report_.nonce(), [](const NodeReport& report) {
    return report.admission().nonce();
  });
  if (issuer == reports.end()) return false;
  const auto& indices = issuer->admission().member_node_indices();
  uint64_t generation = 0;
  proto::meta::RestartHistory history;
  for (const NodeReport& voter : reports) {
    if (!voter.has_raft_leader() || std::ranges::count(indices, voter.node_index()) == 0) continue;
    if (IsForeignDisk(report_.disk(), voter.etcd_cluster_id())) return false;
    if (voter.running_generation() <= generation) continue;
    generation = voter.running_generation();
    history = voter.running_restart_history();
  }
  if (generation == 0) return false;
  *report_.mutable_running_restart_history() = history;
  ++failed_join_count_;  // Until the member votes.
  replacement_ =
      Replacement{.generation = generation, .learner_id = issuer->admission().etcd_member_id()};
  report_.clear_round();
  SetStateDescription("catching up as a learner");
  StartMember(NodeReport::CATCHING_UP, generation,
              [this, history, admission = issuer->admission()] {
                process_.JoinAsLearner(admission, history);
              });
  return true;
}

void Supervisor::ExecutePlan(const RestartPlan& plan) {
  if (std::ranges::count(plan.node_indices, node_index_) == 0) {
    return SetStateDescription("waiting to rejoin as a learner");
  }
  ++failed_round_count_;  // Until a raft leader is seen.
  const uint64_t generation = plan.generation;
  *report_.mutable_running_restart_history() = plan.restart_history;
  if (plan.action == RestartPlan::Action::kBootstrap) {
    SetStateDescription("bootstrapping a new cluster");
    StartMember(NodeReport::RUNNING, generation, [=, this] { process_.Bootstrap(generation); });
  } else if (plan.action == RestartPlan::Action::kRestart) {
    SetStateDescription("restarting from the data directory");
    is_starting_from_disk_ = true;
    StartMember(NodeReport::RUNNING, generation,
                [this, history = plan.restart_history] { process_.Restart(history); });
  } else {
    SetStateDescription("starting a new cluster from the data directory");
    is_starting_from_disk_ = true;
    // The only copy is accepted with a wrong digest, but only after an attempt to rebuild it.
    const bool is_database_suspect = start_failure_count_ > 0 || report_.disk().is_damaged();
    replacement_ =
        Replacement{.generation = generation,
                    .must_record_rollback = plan.may_lose_writes || plan.has_absent_node,
                    .may_lose_writes = plan.may_lose_writes,
                    .must_update_peer_url = true,
                    .must_verify_key_digest = !plan.is_only_copy || !is_database_suspect};
    report_.set_is_provisional_seed(true);
    StartMember(NodeReport::RUNNING, generation, [=, this, position = plan.skipped_position] {
      process_.ForceNewCluster(position, is_database_suspect);
    });
  }
}

void Supervisor::StartMember(NodeReport::Phase phase, uint64_t generation,
                             std::function<void()> start) {
  report_.set_running_generation(generation);
  has_answered_status_ = false;
  EnterPhase(phase);
  RunProcessTask(std::move(start), [this] {
    raft_leader_time_ = loop_.GetTime();
    MonitorMember();
  });
}

void Supervisor::MonitorMember() {
  const auto on_status = [this](const Json& status) {
    has_answered_status_ |= !status.is_null();
    if (!has_answered_status_ && !replacement_) return ProbeStartingMember();
    HandleStatus(status, !status.is_null() && !status.value("isLearner", false));
  };
  RunProcessTask(
      [this] { process_.CheckRunning(); },
      [=, this] { CallMaintenance("status", Json::object(), kStatusTimeout, on_status); });
}

// etcd votes as soon as it serves its peer port, but serves clients only after it has reached a
// raft leader.
void Supervisor::ProbeStartingMember() {
  if (!HasVotingQuorum(GetReports(), report_.running_generation())) {
    return HandleStatus(Json(), /*is_voter=*/false);
  }
  const std::string peer_url = GetEtcdPeerUrl(nodes_[node_index_]);
  const auto on_result = [=, this, send_time = loop_.GetTime()](const Json& members,
                                                                const std::string&) {
    // A hung etcd has bound its ports, so the request times out. A prompt error comes from a
    // firewall or from TLS, which may be what cuts the member off.
    const bool is_prompt = loop_.GetTime() - send_time < kStatusTimeout / 2;
    HandleStatus(Json(), members.is_null() ? is_prompt : ContainsVoter(members, peer_url));
  };
  member_request_ = client_.FetchUrl(peer_url + "/members", kStatusTimeout, on_result);
}

void Supervisor::MonitorMemberAfter(Duration delay) {
  loop_.PostAfter(delay, phase_scope_.Bind([this] { MonitorMember(); }));
}

void Supervisor::HandleStatus(const Json& status, bool is_voter) {
  const TimePoint now = loop_.GetTime();
  // etcd answers only after it has applied an entry that it proposed at its start.
  if (!status.is_null() && replacement_) return ValidateReplacement(status);
  // No peer contacts a learner that was removed before it started, so its etcd does not exit.
  if (replacement_ && IsRemovalRecorded(GetReports(), replacement_->learner_id))
    return StopMember();
  // A learner never campaigns, so it keeps naming a leader that is gone.
  const bool has_raft_leader = is_voter && !status.is_null() && GetInteger(status, "leader") != 0;
  const bool was_voting = report_.has_raft_leader();
  report_.set_has_raft_leader(has_raft_leader);
  if (has_raft_leader) {
    raft_leader_time_ = now;
    const uint64_t applied_index = GetInteger(status, "raftAppliedIndex");
    const bool has_applied_entry = std::exchange(applied_index_, applied_index) != applied_index;
    if (has_applied_entry) applied_index_time_ = now;
    failed_round_count_ = 0;
    start_failure_count_ = 0;
    failed_join_count_ = 0;
    is_starting_from_disk_ = false;
    report_.set_etcd_cluster_id(GetInteger(status.at("header"), "cluster_id"));
    report_.set_etcd_member_id(GetInteger(status.at("header"), "member_id"));
    report_.set_is_raft_leader(GetInteger(status, "leader") == report_.etcd_member_id());
    const bool is_stalled_leader = was_voting && report_.is_raft_leader() && !has_applied_entry;
    stalled_leader_status_count_ = is_stalled_leader ? stalled_leader_status_count_ + 1 : 0;
    report_.set_has_received_damage(false);
    is_recovery_forced_ = false;
    if (now - phase_start_time_ > kStableRunDuration) failure_count_ = 0;
    SetStateDescription("voting");
    return MaintainVoter(status);
  }
  // This voter is only cut off from the raft leader. A learner would be too, and could not vote for
  // that leader's successor. A removed member exits by itself once it reaches a peer.
  if (is_voter && HasVotingQuorum(GetReports(), report_.running_generation())) {
    raft_leader_time_ = now;
    SetStateDescription("waiting for a raft leader");
  }
  if (ShouldStopMember(GetReports(), node_index_, now - raft_leader_time_, election_timeout_))
    return StopMember();
  if (was_voting) SetStateDescription("waiting for a raft leader");
  MonitorMemberAfter(kTickInterval);
}

// A provisional directory replaces the previous one only if it has caught up and is undamaged.
void Supervisor::ValidateReplacement(const Json& status) {
  if (replacement_->must_update_peer_url) return UpdatePeerUrl(status);
  if (replacement_->must_record_rollback) {
    return HasSpaceAlarm(status) ? ClearSpaceAlarm() : RecordRollback();
  }
  database_check_.emplace(
      client_, GetEtcdClientUrl(nodes_[node_index_]),
      [this](const std::optional<Error>& error) {
        if (!error) return CompareReplacement();
        report_.set_has_received_damage(error->GetCode() == ErrorCode::kCorruption);
        FailMember(*error);
      },
      replacement_->must_verify_key_digest ? std::make_optional<KeyDigest>(keys_) : std::nullopt);
}

// The voter that was the source of a damaged copy agrees with it, so a tie rejects the copy.
void Supervisor::CompareReplacement() {
  CompareDatabase("", [this](DatabaseComparison::Result result) {
    // The revision of a stalled voter may be compacted in the copy, so two other voters suffice.
    if (result.has_failed && result.equal_count < 2)
      return FailMember(Error(ErrorCode::kUnavailable, "cannot read the copied database"));
    if (result.different_count < std::max<size_t>(result.equal_count, 1))
      return CommitReplacement();
    report_.set_has_received_damage(true);
    FailMember(Error(ErrorCode::kCorruption, "the copied database differs from that of {} voters",
                     result.different_count));
  });
}

// The seed's directory may be that of another node, whose URL the learners would then dial.
void Supervisor::UpdatePeerUrl(const Json& status) {
  const Json request = {{"ID", status.at("header").at("member_id")},
                        {"peerURLs", Json::array({GetEtcdPeerUrl(nodes_[node_index_])})}};
  CallMember("cluster/member/update", request, election_timeout_.Scale(kSeedWriteTimeout),
             [this](const Json& response) {
               replacement_->must_update_peer_url = response.is_null();
               MonitorMemberAfter(kTickInterval);
             });
}

// Deleting the leader key ends a term that has read its snapshot already. The second transaction
// makes the first durable; see EtcdClient::Execute.
void Supervisor::RecordRollback() {
  const std::string key = keys_.data_prefix + kRollbackPendingKey;
  const Json end_term = MakeDelete(keys_.leader);
  const Json write =
      replacement_->may_lose_writes
          ? MakeTransaction({}, {MakePut(key, EncodeChunk(key, "0")), end_term})
          : MakeTransaction({MakeRevisionComparison(key, 0)},
                            {MakePut(key, EncodeChunk(key, kUnprovenRecoveryValue)), end_term},
                            {end_term});
  CallMember(
      "kv/txn", write, election_timeout_.Scale(kSeedWriteTimeout), [this](const Json& response) {
        if (response.is_null()) return MonitorMemberAfter(kTickInterval);
        CallMember("kv/txn", MakeTransaction({}, {}), election_timeout_.Scale(kSeedWriteTimeout),
                   [this](const Json& barrier_response) {
                     replacement_->must_record_rollback = barrier_response.is_null();
                     MonitorMember();
                   });
      });
}

// A learner is promoted, and a seed is joined, only after its directory counts in restart rounds.
void Supervisor::CommitReplacement() {
  RunProcessTask(
      [this, generation = replacement_->generation] { process_.CommitReplacement(generation); },
      [this] {
        replacement_.reset();
        report_.set_is_provisional_seed(false);
        raft_leader_time_ = loop_.GetTime();
        EnterPhase(NodeReport::RUNNING);
        MonitorMember();
      });
}

void Supervisor::MaintainVoter(const Json& status) {
  // Statuses are counted, since the clock also advances while the whole host is suspended.
  if (nodes_.size() > 1 &&
      stalled_leader_status_count_ >= election_timeout_.Scale(kApplyTimeout) / kTickInterval) {
    return YieldRaftLeadership();
  }
  CheckDatabaseIfSuspected();
  CompareDatabaseIfDue();
  // Learners copy the database of the raft leader.
  if (report_.has_damaged_database() && report_.is_raft_leader()) {
    for (const NodeReport& peer : GetReports()) {
      if (!peer.has_raft_leader() || peer.has_damaged_database()) continue;
      return CallMaintenance("transfer-leadership",
                             {{"targetID", std::to_string(peer.etcd_member_id())}}, kStatusTimeout,
                             [this](const Json&) { MonitorMemberAfter(kStatusTimeout); });
    }
  }
  if (IsDatabaseSparse(status)) return Defragment();
  if (HasSpaceAlarm(status)) return ClearSpaceAlarm();
  MonitorMemberAfter(kTickInterval);
}

// A raft leader whose heartbeats arrive stays the leader even if its entries do not. etcd transfers
// the leadership only to a member that has all entries, and a stopped member would lose its vote.
void Supervisor::YieldRaftLeadership() {
  spdlog::warn(
      "etcd member {} is the raft leader, but applied no entry for {:.0f} s; suspending it",
      nodes_[node_index_].name, ToSeconds(election_timeout_.Scale(kApplyTimeout)));
  stalled_leader_status_count_ = 0;
  RunProcessTask([this] { process_.SuspendForRaftElection(); }, [this] { MonitorMember(); });
}

void Supervisor::CheckDatabaseIfSuspected() {
  if (database_check_ || loop_.GetTime() < next_check_time_ ||
      std::ranges::none_of(GetReports(), &NodeReport::has_received_damage)) {
    return;
  }
  const std::string endpoint = GetEtcdClientUrl(nodes_[node_index_]);
  database_check_.emplace(client_, endpoint, [=, this](const std::optional<Error>& error) {
    report_.set_has_damaged_database(error && error->GetCode() == ErrorCode::kCorruption);
    if (report_.has_damaged_database()) {
      LogDamagedDatabase(endpoint);
      RunProcessTask([this] { process_.MarkDamaged(); }, [] {});
    }
    next_check_time_ = loop_.GetTime() + kDatabaseCheckInterval;
    database_check_.reset();
  });
}

// A member with other keys or revisions than the majority evaluates transactions differently, so it
// must stop. etcd indexes its database when it starts, so the interval of full comparisons grows
// with the member's age. A member that has skipped a write numbers the next heartbeat differently,
// so the election keys, which follow the data, are compared more often.
void Supervisor::CompareDatabaseIfDue() {
  const bool is_suspected = std::ranges::any_of(GetReports(), &NodeReport::has_received_damage);
  const Duration interval =
      std::min<Duration>(full_comparison_time_ - phase_start_time_,
                         is_suspected ? kDatabaseCheckInterval : kMaxComparisonInterval);
  const bool is_full = loop_.GetTime() - full_comparison_time_ >= interval;
  const bool is_due =
      is_full || loop_.GetTime() - comparison_time_ >= kElectionKeyComparisonInterval;
  if (database_comparison_ || !is_due) return;
  CompareDatabase(is_full ? "" : keys_.heartbeat, [this](DatabaseComparison::Result result) {
    if (result.different_count <= result.equal_count + 1) return;
    const Error error(
        ErrorCode::kCorruption,
        "the database is damaged: it differs from that of {} voters, and will be replaced",
        result.different_count);
    RunProcessTask([this] { process_.MarkDamaged(); }, [this, error] { FailMember(error); });
  });
}

void Supervisor::CompareDatabase(const std::string& first_key,
                                 const std::function<void(DatabaseComparison::Result)>& on_result) {
  std::vector<std::string> peer_endpoints;
  for (const NodeReport& peer : GetReports()) {
    if (peer.has_raft_leader() && peer.node_index() != node_index_ &&
        peer.running_generation() == report_.running_generation()) {
      peer_endpoints.push_back(GetEtcdClientUrl(nodes_[peer.node_index()]));
    }
  }
  if (peer_endpoints.empty()) return on_result({});
  database_comparison_.emplace(client_, GetEtcdClientUrl(nodes_[node_index_]), peer_endpoints,
                               first_key, [=, this](DatabaseComparison::Result result) {
                                 database_comparison_.reset();
                                 comparison_time_ = loop_.GetTime();
                                 if (first_key.empty()) full_comparison_time_ = comparison_time_;
                                 on_result(result);
                               });
}

void Supervisor::Defragment() {
  SetStateDescription("defragmenting");
  CallMaintenance("defragment", Json::object(), kDefragmentationTimeout,
                  [this](const Json&) { MonitorMemberAfter(kStatusTimeout); });
}

// etcd refuses every put until each alarm is deactivated by its member ID, even that of a removed
// member. Releases before 0.5.0 set a quota, so their directories may hold alarms.
void Supervisor::ClearSpaceAlarm() {
  const Json request = {{"action", "GET"}, {"alarm", "NOSPACE"}};
  CallMaintenance("alarm", request, kStatusTimeout, [this](const Json& response) {
    if (!response.contains("alarms")) return MonitorMemberAfter(kStatusTimeout);
    Json alarm = response["alarms"].at(0);
    spdlog::warn("clearing the NOSPACE alarm of etcd member {:x}", GetInteger(alarm, "memberID"));
    alarm["action"] = "DEACTIVATE";
    CallMaintenance("alarm", alarm, kStatusTimeout,
                    [this](const Json&) { MonitorMemberAfter(kStatusTimeout); });
  });
}

void Supervisor::CallMaintenance(const std::string& method, const Json& request, Duration timeout,
                                 std::function<void(const Json&)> on_response) {
  CallMember("maintenance/" + method, request, timeout, std::move(on_response));
}

// The response is null if the call failed.
void Supervisor::CallMember(const std::string& method, const Json& request, Duration timeout,
                            std::function<void(const Json&)> on_response) {
  member_request_ =
      client_.CallOnce(GetEtcdClientUrl(nodes_[node_index_]) + "/v3/" + method, request, timeout,
                       [on_response = std::move(on_response)](
                           const Json& response, const std::string&) { on_response(response); });
}

void Supervisor::RunProcessTask(std::function<void()> work, std::function<void()> on_done) {
  RunInBackground(
      process_thread_, loop_, std::move(work),
      phase_scope_.Bind([this, on_done = std::move(on_done)](const std::optional<Error>& error) {
        if (!error) return on_done();
        FailMember(*error);
      }));
}

void Supervisor::FailMember(const Error& error) {
  if (is_starting_from_disk_) ++start_failure_count_;
  EnterPhase(NodeReport::UNAVAILABLE);
  SetStateDescription(fmt::format("failed: {}", error.what()));
  failure_count_ = std::min(failure_count_ + 1, kMaxFailureDoublingCount);
  loop_.PostAfter(kInitialFailureDelay * (1 << failure_count_),
                  phase_scope_.Bind([this] { StopMember(); }));
}

void Supervisor::EnterPhase(NodeReport::Phase phase) {
  phase_scope_.CancelAll();
  member_request_.reset();
  database_comparison_.reset();
  database_check_.reset();
  phase_start_time_ = loop_.GetTime();
  report_.set_phase(phase);
  report_.set_has_raft_leader(false);
  if (phase == NodeReport::UNAVAILABLE) {
    report_.clear_running_generation();
    report_.set_has_damaged_database(false);
    replacement_.reset();
    is_starting_from_disk_ = false;
  }
  BroadcastReport();
}

void Supervisor::SetStateDescription(std::string description) {
  if (description == state_description_) return;
  state_description_ = std::move(description);
  spdlog::info("etcd member {}: {}", nodes_[node_index_].name, state_description_);
}

}  // namespace dsgd
