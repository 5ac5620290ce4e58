// The supervisor's decisions, as pure functions. journal/design/metadata-design.md argues why they
// are safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/election_timeout.h"
#include "base/event_loop.h"
#include "meta/etcd_wal.h"
#include "meta/supervisor.pb.h"

namespace dsgd {

using proto::meta::NodeReport;
// One report per meta node, by node index. That of an absent node is UNAVAILABLE.
using NodeReports = std::vector<NodeReport>;

inline size_t GetQuorumSize(size_t node_count) { return (node_count / 2) + 1; }

// Returns true if the node sends reports, even if it cannot take part in a round yet.
bool IsReachable(const NodeReport& report);

// Returns true if `disk` has the history of another etcd cluster than `etcd_cluster_id`.
bool IsForeignDisk(const proto::meta::DiskState& disk, uint64_t etcd_cluster_id);

// Returns true if the log of `disk` is committed beyond a restart in `history` without descending
// from it. A restored backup reuses raft terms, so raft would take the different entries for equal.
bool HasDiverged(const proto::meta::DiskState& disk, const proto::meta::RestartHistory& history);

// Returns the round that the STOPPED node `self` proposes: the nonces of the nodes that are stopped
// or were started by a round with `self`, and 0 for the others.
std::vector<uint64_t> ProposeRound(const NodeReports& reports, size_t self);

// Returns true if every node in `round` reports that same round. All of them were then stopped at
// one instant, with the disks that they report.
bool IsRoundAgreed(const NodeReports& reports, const std::vector<uint64_t>& round);

struct RestartPlan {
  enum class Action : uint8_t { kWait, kBootstrap, kRestart, kForceNewCluster };

  Action action = Action::kWait;
  std::vector<size_t> node_indices;  // Those that start; the others are replaced afterwards.
  uint64_t generation = 0;
  std::string wait_reason;
  bool may_lose_writes = false;  // A quorum of disks is absent or lost.
  bool has_absent_node = false;  // Its disk may have a write that an old copy of a disk lacks.
  bool is_only_copy = false;     // No disk of the round but the seed's has any history.
  LogPosition skipped_position;  // The last one of the seed's generation, even on a damaged disk.
  proto::meta::RestartHistory restart_history;  // For kRestart; includes this round.
};

RestartPlan PlanRestart(const NodeReports& reports, const std::vector<uint64_t>& round);

// Returns true if a quorum of members of `generation` has a raft leader.
bool HasVotingQuorum(const NodeReports& reports, uint64_t generation);

// Returns true if a coordinator reports that it has removed `member_id`, or will remove it.
bool IsRemovalRecorded(const NodeReports& reports, uint64_t member_id);

// Returns true if node `self` should stop its etcd member, which has known no raft leader for
// `leaderless_duration`, to take part in a restart round or to be replaced.
bool ShouldStopMember(const NodeReports& reports, size_t self, Duration leaderless_duration,
                      ElectionTimeout election_timeout = {});

struct EtcdMember {
  uint64_t id = 0;
  bool is_learner = false;
  // Some leader may have sent a request to remove it, which can take effect at any time.
  bool has_pending_removal = false;
};
// By node index.
using EtcdMembers = std::vector<std::optional<EtcdMember>>;

struct MembershipChange {
  // A placeholder is a voter with a new id that never starts. It restores the number of voters
  // while a node is away, and is replaced like any other member when the node returns.
  enum class Action : uint8_t { kRemove, kAddLearner, kPromote, kAddPlaceholder };

  Action action = Action::kRemove;
  size_t node_index = 0;

  bool operator==(const MembershipChange&) const = default;
};

// Returns the next step towards a running voter for every node. A voter is removed only while all
// nodes have one and no other removal is pending, so the quorum size never shrinks. `admission` is
// the latest one issued.
std::optional<MembershipChange> PlanMembershipChange(const NodeReports& reports,
                                                     const EtcdMembers& members,
                                                     const proto::meta::Admission& admission);

}  // namespace dsgd
