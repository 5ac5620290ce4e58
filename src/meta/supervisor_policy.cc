#include "meta/supervisor_policy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// How long a member waits for a raft leader: if too few members run, if enough run, and if the
// others have a leader. The first two double with each failed round or join.
constexpr Duration kMinorityTimeout = 1s;
constexpr Duration kRaftElectionTimeout = 10s;
constexpr Duration kCatchUpTimeout = 120s;
constexpr uint32_t kMaxRoundDoublingCount = 4;
// A restart keeps the membership unless this many rounds have failed with it.
constexpr uint32_t kMaxRestartRoundCount = 2;
// A disk counts as damaged once etcd has failed to start from it this many times.
constexpr uint32_t kMaxStartFailureCount = 2;
constexpr int kMaxRestartHistorySize = 64;

size_t CountPhase(const NodeReports& reports, NodeReport::Phase phase) {
  return std::ranges::count(reports, phase, &NodeReport::phase);
}

auto GetFreshness(const NodeReport& report) {
  const proto::meta::DiskState& disk = report.disk();
  return std::tuple(disk.generation(), disk.last_term(), disk.last_index(), disk.has_history());
}

auto GetLastPosition(const auto& log) { return std::pair(log.last_term(), log.last_index()); }

// Returns why the logs of one generation among `candidates` are not of one history, or "".
std::string DescribeHistoryConflict(const NodeReports& reports,
                                    const std::vector<size_t>& candidates) {
  for (const size_t index : candidates) {
    const proto::meta::DiskState& disk = reports[index].disk();
    std::vector<std::string> names;
    for (const size_t other_index : candidates) {
      const proto::meta::DiskState& other = reports[other_index].disk();
      if (other.generation() == disk.generation() && HasDiverged(other, disk.restart_history())) {
        names.push_back(reports[other_index].node_name());
      }
    }
    if (names.empty()) continue;
    return fmt::format(
        "the disks of {} and of {} have different histories, as after a restored backup; stop the "
        "nodes that have the outdated data directory, move it away and restart them",
        reports[index].node_name(), names);
  }
  return "";
}

// Returns the restarts of all `candidates`, and one from the log of the first.
proto::meta::RestartHistory ExtendRestartHistory(const NodeReports& reports,
                                                 const std::vector<size_t>& candidates,
                                                 uint64_t restart_id) {
  std::map<uint64_t, proto::meta::RestartHistory::Restart> restarts;
  for (const size_t index : candidates) {
    for (const auto& restart : reports[index].disk().restart_history().restarts()) {
      restarts[restart.id()] = restart;
      restart_id = std::max(restart_id, restart.id() + 1);
    }
  }
  restarts[restart_id].set_id(restart_id);
  restarts[restart_id].set_last_term(reports[candidates[0]].disk().last_term());
  restarts[restart_id].set_last_index(reports[candidates[0]].disk().last_index());
  while (std::ssize(restarts) > kMaxRestartHistorySize) restarts.erase(restarts.begin());
  proto::meta::RestartHistory history;
  for (const auto& [id, restart] : restarts) *history.add_restarts() = restart;
  return history;
}

// Returns why the disks of `candidates` are not of one etcd cluster, or "".
std::string DescribeClusterConflict(const NodeReports& reports,
                                    const std::vector<size_t>& candidates) {
  std::map<uint64_t, std::vector<std::string>> names_by_cluster_id;
  for (const size_t index : candidates) {
    const uint64_t cluster_id = reports[index].disk().etcd_cluster_id();
    if (cluster_id != 0) names_by_cluster_id[cluster_id].push_back(reports[index].node_name());
  }
  if (names_by_cluster_id.size() <= 1) return "";
  return fmt::format(
      "the disks of {} belong to different clusters; stop the nodes that have another cluster's "
      "data directory, move it away and restart them",
      fmt::join(names_by_cluster_id | std::views::values, " and "));
}

// Returns why the highest generation may lack acknowledged writes, or "". Unless a quorum has it,
// its generation file may be damaged, or its seed may have been away while the older generation
// continued. `candidates` is sorted by falling freshness.
std::string DescribeGenerationConflict(const NodeReports& reports,
                                       const std::vector<size_t>& candidates) {
  const auto has_quorum = [&](uint64_t generation) {
    const auto get_generation = [&](size_t index) { return reports[index].disk().generation(); };
    return std::cmp_greater_equal(std::ranges::count(candidates, generation, get_generation),
                                  GetQuorumSize(reports.size()));
  };
  const proto::meta::DiskState& first = reports[candidates[0]].disk();
  if (has_quorum(first.generation())) return "";
  std::vector<std::string> names;
  proto::meta::Ancestry ancestry;
  for (const size_t index : candidates) {
    const proto::meta::DiskState& disk = reports[index].disk();
    if (disk.generation() == first.generation()) {
      names.push_back(reports[index].node_name());
      ancestry.MergeFrom(disk.ancestry());
      continue;
    }
    // A minority that was absent from a forced round may have unacknowledged entries after the
    // fork.
    const auto fork = std::ranges::find(ancestry.forks(), disk.generation(),
                                        &proto::meta::Ancestry::Fork::generation);
    const bool uses_fork = fork != ancestry.forks().end() && has_quorum(disk.generation());
    if (GetLastPosition(disk) <= (uses_fork ? GetLastPosition(*fork) : GetLastPosition(first)))
      continue;
    return fmt::format(
        "only meta node {0} has etcd generation {1}, but {2} has a newer log; stop {0}, move its "
        "data directory away and restart it",
        fmt::format("{}", fmt::join(names, " and ")), first.generation(),
        reports[index].node_name());
  }
  return "";
}

// The most up-to-date log holds every acknowledged write. Fewer than a quorum of other logs start,
// so every election needs the vote of a node with that log, and the winner has those writes too.
// `candidates` is sorted by falling freshness. The choice among the other logs rotates after a
// failed round, since a disk may be damaged or belong to a removed member.
std::vector<size_t> SelectVoters(const NodeReports& reports, const std::vector<size_t>& candidates,
                                 uint32_t failed_round_count) {
  std::vector<size_t> selected;
  std::vector<size_t> lagging;
  for (const size_t index : candidates) {
    const bool is_freshest = GetFreshness(reports[index]) == GetFreshness(reports[candidates[0]]);
    (is_freshest ? selected : lagging).push_back(index);
  }
  const size_t lagging_count = std::min(lagging.size(), GetQuorumSize(reports.size()) - 1);
  for (size_t offset = 0; offset < lagging_count; ++offset) {
    selected.push_back(lagging[(failed_round_count + offset) % lagging.size()]);
  }
  return selected;
}

// Returns one of the most up-to-date `candidates`.
size_t SelectSeed(const NodeReports& reports, const std::vector<size_t>& candidates,
                  uint32_t failed_round_count) {
  const size_t freshest_count =
      std::ranges::count(candidates, GetFreshness(reports[candidates[0]]),
                         [&](size_t index) { return GetFreshness(reports[index]); });
  return candidates[failed_round_count % freshest_count];
}

RestartPlan PlanBootstrap(const NodeReports& reports, const std::vector<size_t>& candidates,
                          uint64_t generation) {
  for (const NodeReport& report : reports) {
    if (!report.disk().has_discarded_history()) continue;
    return {.wait_reason = fmt::format(
                "every etcd directory is empty, but {} has an etcd.discarded directory with data; "
                "rename it to etcd and force a recovery, or delete it to start a new cluster",
                report.node_name())};
  }
  return {RestartPlan::Action::kBootstrap, candidates, generation};
}

// Plans a round of `candidates`, at least one of which has history.
RestartPlan PlanFromDisks(const NodeReports& reports, std::vector<size_t> candidates,
                          bool is_forced, uint32_t failed_round_count, uint64_t new_generation) {
  using enum RestartPlan::Action;
  const size_t quorum_size = GetQuorumSize(reports.size());
  const bool is_complete = candidates.size() == reports.size();
  std::ranges::stable_sort(candidates, std::greater(),
                           [&](size_t index) { return GetFreshness(reports[index]); });
  for (const auto describe :
       {DescribeClusterConflict, DescribeHistoryConflict, DescribeGenerationConflict}) {
    const std::string conflict = describe(reports, candidates);
    if (!conflict.empty()) return {.wait_reason = conflict};
  }

  // Every quorum of voters' disks includes a copy of each acknowledged write. Another node's disk
  // may be a duplicate.
  const auto has_quorum = [&](const std::vector<size_t>& indices) {
    const auto is_voter = [&](size_t index) {
      return reports[index].disk().generation() != 0 && !reports[index].disk().is_of_other_node();
    };
    return std::cmp_greater_equal(std::ranges::count_if(indices, is_voter), quorum_size);
  };
  const std::vector<size_t> participants = candidates;
  const bool is_only_copy = std::ranges::count_if(candidates, [&](size_t index) {
                              return reports[index].disk().has_history();
                            }) == 1;
  const auto highest_freshness = GetFreshness(reports[candidates.front()]);
  const auto is_damaged = [&](size_t index) { return reports[index].disk().is_damaged(); };
  const bool has_usable_disk = std::ranges::any_of(candidates, [&](size_t index) {
    return !is_damaged(index) && reports[index].disk().has_history();
  });
  if (has_usable_disk || !is_forced) std::erase_if(candidates, is_damaged);
  const bool may_lose_writes = !has_quorum(candidates);
  if (may_lose_writes && !is_forced) {
    return {.wait_reason =
                "too many meta nodes have lost their disks, so an acknowledged write may "
                "have no copy"};
  }
  std::vector<size_t> undamaged = candidates;
  std::erase_if(undamaged, [&](size_t index) {
    return reports[index].start_failure_count() >= kMaxStartFailureCount;
  });
  if (has_quorum(undamaged)) candidates = std::move(undamaged);

  // A newer log that the round omits must not win a later round, so the generation changes.
  const bool may_omit_newer_log =
      !is_complete || GetFreshness(reports[candidates.front()]) != highest_freshness;
  const uint64_t generation = reports[candidates.front()].disk().generation();
  std::erase_if(candidates,
                [&](size_t index) { return reports[index].disk().generation() != generation; });
  // The disks may hold no quorum of members, if a replacement was interrupted.
  const bool has_failed = failed_round_count >= kMaxRestartRoundCount && reports.size() > 1;
  // Such a disk would start with the member id of that node.
  const bool has_disk_of_other_node = std::ranges::any_of(
      candidates, [&](size_t index) { return reports[index].disk().is_of_other_node(); });
  if (may_omit_newer_log || has_disk_of_other_node || !has_quorum(candidates) || has_failed) {
    LogPosition skipped_position;
    for (const size_t index : participants) {
      const proto::meta::DiskState& disk = reports[index].disk();
      if (disk.generation() != generation) continue;
      skipped_position = std::max(skipped_position, {disk.last_term(), disk.last_index()});
    }
    return {.action = kForceNewCluster,
            .node_indices = {SelectSeed(reports, candidates, failed_round_count)},
            .generation = new_generation,
            .may_lose_writes = may_lose_writes,
            .has_absent_node = !is_complete,
            .is_only_copy = is_only_copy,
            .skipped_position = skipped_position};
  }
  return {.action = kRestart,
          .node_indices = SelectVoters(reports, candidates, failed_round_count),
          .generation = generation,
          .restart_history = ExtendRestartHistory(reports, candidates, new_generation)};
}

std::optional<MembershipChange> PlanLearnerChange(const NodeReport& report, size_t node_index,
                                                  const proto::meta::Admission& admission) {
  using enum MembershipChange::Action;
  if (report.phase() == NodeReport::RUNNING) return MembershipChange{kPromote, node_index};
  const bool is_admitted =
      report.phase() == NodeReport::STOPPED && report.nonce() == admission.nonce();
  if (is_admitted || report.phase() == NodeReport::CATCHING_UP) return std::nullopt;
  return MembershipChange{kRemove, node_index};
}

}  // namespace

bool IsReachable(const NodeReport& report) { return !report.node_name().empty(); }

bool IsForeignDisk(const proto::meta::DiskState& disk, uint64_t etcd_cluster_id) {
  return disk.etcd_cluster_id() != 0 && disk.etcd_cluster_id() != etcd_cluster_id;
}

bool HasDiverged(const proto::meta::DiskState& disk, const proto::meta::RestartHistory& history) {
  using Restart = proto::meta::RestartHistory::Restart;
  if (disk.has_damaged_restart_history()) return false;
  const auto& known = disk.restart_history().restarts();
  const uint64_t first_retained_id = known.size() < kMaxRestartHistorySize ? 0 : known[0].id();
  return std::ranges::any_of(history.restarts(), [&](const Restart& restart) {
    return restart.id() >= first_retained_id &&
           std::ranges::count(known, restart.id(), &Restart::id) == 0 &&
           GetLastPosition(disk) > GetLastPosition(restart) &&
           disk.commit_index() > restart.last_index();
  });
}

std::vector<uint64_t> ProposeRound(const NodeReports& reports, size_t self) {
  std::vector<uint64_t> round;
  for (const NodeReport& report : reports) {
    const bool has_started_with_self =
        report.phase() == NodeReport::RUNNING && std::cmp_less(self, report.round_size()) &&
        report.round(static_cast<int>(self)) == reports[self].nonce();
    const bool takes_part = report.phase() == NodeReport::STOPPED || has_started_with_self;
    round.push_back(takes_part ? report.nonce() : 0);
  }
  return round;
}

bool IsRoundAgreed(const NodeReports& reports, const std::vector<uint64_t>& round) {
  for (size_t index = 0; index < round.size(); ++index) {
    if (round[index] != 0 && !std::ranges::equal(reports[index].round(), round)) return false;
  }
  return true;
}

RestartPlan PlanRestart(const NodeReports& reports, const std::vector<uint64_t>& round) {
  using enum RestartPlan::Action;
  std::vector<size_t> candidates;
  bool is_forced = false;
  bool has_history = false;
  uint32_t failed_round_count = 0;
  uint64_t new_generation = 0;
  for (size_t index = 0; index < round.size(); ++index) {
    const NodeReport& report = reports[index];
    if (round[index] == 0) continue;
    candidates.push_back(index);
    is_forced |= report.is_forced();
    has_history |= report.disk().has_history();
    failed_round_count = std::max(failed_round_count, report.failed_round_count());
    new_generation =
        std::max({new_generation, report.unix_milliseconds(), report.disk().generation() + 1});
  }
  const bool is_complete = candidates.size() == reports.size();
  if (is_complete && !has_history) return PlanBootstrap(reports, candidates, new_generation);
  if (!is_complete && !(is_forced && has_history)) {
    return {.wait_reason =
                "a restart without a running quorum needs every meta node, because the "
                "only copy of an acknowledged write may be on an absent one"};
  }
  for (size_t index = 0; index < round.size(); ++index) {
    if (round[index] != 0 || !IsReachable(reports[index])) continue;
    return {.wait_reason = fmt::format(
                "a forced recovery needs every running meta node, and {} has not reported its disk",
                reports[index].node_name())};
  }
  if (candidates.size() < GetQuorumSize(reports.size())) {
    return {.wait_reason = fmt::format("a forced recovery needs {} running meta nodes",
                                       GetQuorumSize(reports.size()))};
  }
  return PlanFromDisks(reports, std::move(candidates), is_forced, failed_round_count,
                       new_generation);
}

bool HasVotingQuorum(const NodeReports& reports, uint64_t generation) {
  const auto voting_count = std::ranges::count_if(reports, [&](const NodeReport& report) {
    return report.has_raft_leader() && report.running_generation() == generation;
  });
  return std::cmp_greater_equal(voting_count, GetQuorumSize(reports.size()));
}

bool IsRemovalRecorded(const NodeReports& reports, uint64_t member_id) {
  return std::ranges::any_of(reports, [id = std::to_string(member_id)](const NodeReport& report) {
    return std::ranges::count(report.removal_ids(), id) > 0;
  });
}

bool ShouldStopMember(const NodeReports& reports, size_t self, Duration leaderless_duration,
                      ElectionTimeout election_timeout) {
  const size_t quorum_size = GetQuorumSize(reports.size());
  const auto voting_count = std::ranges::count_if(reports, &NodeReport::has_raft_leader);
  if (std::cmp_greater_equal(voting_count, quorum_size)) {
    return leaderless_duration > kCatchUpTimeout;
  }
  // A running member needs no proof that its disk is current, so it stops only if a round can form.
  const bool is_forced = std::ranges::any_of(reports, [](const NodeReport& report) {
    return report.phase() == NodeReport::STOPPED && report.is_forced();
  });
  const bool can_form_round =
      CountPhase(reports, NodeReport::UNAVAILABLE) < (is_forced ? quorum_size : 1);
  const size_t running_count = CountPhase(reports, NodeReport::RUNNING);
  if (!can_form_round || running_count == reports.size()) return false;
  // A minority with a raft leader is a new cluster, and this member may be its starting learner.
  const bool is_leaderless_minority =
      running_count < quorum_size && voting_count == 0 && !reports[self].is_provisional_seed();
  const Duration timeout =
      is_leaderless_minority ? kMinorityTimeout : election_timeout.Scale(kRaftElectionTimeout);
  const uint32_t failure_count =
      std::max(reports[self].failed_round_count(), reports[self].failed_join_count());
  return leaderless_duration > timeout * (1 << std::min(failure_count, kMaxRoundDoublingCount));
}

std::optional<MembershipChange> PlanMembershipChange(const NodeReports& reports,
                                                     const EtcdMembers& members,
                                                     const proto::meta::Admission& admission) {
  using enum MembershipChange::Action;
  std::optional<size_t> pending_removal;
  std::optional<size_t> stopped_voter;
  std::optional<size_t> stopped_nonmember;
  std::optional<size_t> absent_nonmember;
  size_t voter_count = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    const bool is_stopped = reports[index].phase() == NodeReport::STOPPED;
    if (!members[index]) {
      (is_stopped ? stopped_nonmember : absent_nonmember) = index;
    } else if (members[index]->is_learner) {
      if (members[index]->has_pending_removal) return MembershipChange{kRemove, index};
      return PlanLearnerChange(reports[index], index, admission);  // etcd allows one learner.
    } else {
      ++voter_count;
      if (is_stopped) stopped_voter = index;
      if (members[index]->has_pending_removal) pending_removal = index;
    }
  }
  if (stopped_nonmember) return MembershipChange{kAddLearner, *stopped_nonmember};
  if (absent_nonmember) {
    // A new cluster may have so few voters that a placeholder would end the quorum.
    if (voter_count < GetQuorumSize(members.size())) return std::nullopt;
    return MembershipChange{kAddPlaceholder, *absent_nonmember};
  }
  if (pending_removal && reports[*pending_removal].phase() == NodeReport::RUNNING) {
    // A round has restarted that member. It is replaced at once, since it blocks other
    // replacements, but only if a quorum votes without it or another round can form.
    const size_t other_voting_count = std::ranges::count_if(reports, &NodeReport::has_raft_leader) -
                                      (reports[*pending_removal].has_raft_leader() ? 1 : 0);
    const bool can_form_round = stopped_voter && CountPhase(reports, NodeReport::UNAVAILABLE) == 0;
    if (other_voting_count < GetQuorumSize(members.size()) && !can_form_round) return std::nullopt;
    return MembershipChange{kRemove, *pending_removal};
  }
  if (stopped_voter) return MembershipChange{kRemove, pending_removal.value_or(*stopped_voter)};
  return std::nullopt;
}

}  // namespace dsgd
