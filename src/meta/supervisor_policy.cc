#include "meta/supervisor_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// How long a member waits for a raft leader: if too few members run, if enough run, and if the
// others have a leader. The first two double with each failed round.
constexpr Duration kMinorityTimeout = 1s;
constexpr Duration kRaftElectionTimeout = 10s;
constexpr Duration kCatchUpTimeout = 120s;
constexpr uint32_t kMaxRoundDoublingCount = 4;
// A restart keeps the membership unless this many rounds have failed with it.
constexpr uint32_t kMaxRestartRoundCount = 2;

size_t CountPhase(const NodeReports& reports, NodeReport::Phase phase) {
  return std::ranges::count(reports, phase, &NodeReport::phase);
}

auto GetFreshness(const NodeReport& report) {
  const proto::meta::DiskState& disk = report.disk();
  return std::tuple(disk.generation(), disk.last_term(), disk.last_index(), disk.has_history());
}

// The generation file has no checksum. A genuine new generation starts from the most up-to-date
// log, so one that a single disk claims for an older log is probably damaged. `candidates` is
// sorted by falling freshness.
bool IsGenerationImplausible(const NodeReports& reports, const std::vector<size_t>& candidates) {
  const proto::meta::DiskState& first = reports[candidates[0]].disk();
  const auto others = candidates | std::views::drop(1) |
                      std::views::transform([&](size_t index) { return reports[index].disk(); });
  const auto get_position = [](const auto& disk) {
    return std::pair(disk.last_term(), disk.last_index());
  };
  return std::ranges::count(others, first.generation(), &proto::meta::DiskState::generation) == 0 &&
         std::ranges::any_of(
             others, [&](const auto& disk) { return get_position(disk) > get_position(first); });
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
    if (round[index] == 0) continue;
    const NodeReport& report = reports[index];
    candidates.push_back(index);
    is_forced |= report.is_forced();
    has_history |= report.disk().has_history();
    failed_round_count = std::max(failed_round_count, report.failed_round_count());
    new_generation =
        std::max({new_generation, report.unix_milliseconds(), report.disk().generation() + 1});
  }
  const bool is_complete = candidates.size() == reports.size();
  if (is_complete && !has_history) return {kBootstrap, candidates, new_generation};
  if (!is_complete && !(is_forced && has_history)) {
    return {.wait_reason =
                "a restart without a running quorum needs every meta node, because the "
                "only copy of an acknowledged write may be on an absent one"};
  }

  const size_t lost_count = std::ranges::count_if(
      candidates, [&](size_t index) { return !reports[index].disk().is_present(); });
  std::ranges::stable_sort(candidates, std::greater(),
                           [&](size_t index) { return GetFreshness(reports[index]); });
  const uint64_t generation = reports[candidates.front()].disk().generation();
  const size_t quorum_size = GetQuorumSize(reports.size());
  if (!is_forced && (lost_count >= quorum_size || generation == 0)) {
    return {.wait_reason =
                "too many meta nodes have lost their disks, so an acknowledged write may "
                "have no copy"};
  }
  if (!is_forced && IsGenerationImplausible(reports, candidates)) {
    return {.wait_reason = fmt::format(
                "only meta node {} has etcd generation {}, but its log is older than another's, so "
                "its disk may be damaged; restart it with an empty data directory",
                candidates.front(), generation)};
  }
  std::erase_if(candidates,
                [&](size_t index) { return reports[index].disk().generation() != generation; });
  // The disks may hold no quorum of members, if a replacement was interrupted.
  const bool has_failed = failed_round_count >= kMaxRestartRoundCount && reports.size() > 1;
  if (generation == 0 || candidates.size() < quorum_size || has_failed) {
    return {
        kForceNewCluster, {SelectSeed(reports, candidates, failed_round_count)}, new_generation};
  }
  return {kRestart, SelectVoters(reports, candidates, failed_round_count), generation};
}

bool ShouldStopMember(const NodeReports& reports, size_t self, Duration leaderless_duration) {
  const size_t quorum_size = GetQuorumSize(reports.size());
  const auto voting_count = std::ranges::count_if(reports, &NodeReport::has_raft_leader);
  if (std::cmp_greater_equal(voting_count, quorum_size)) {
    return leaderless_duration > kCatchUpTimeout;
  }
  // A running member needs no proof that its disk is current, so it stops only if a round can form.
  const bool is_forced = std::ranges::any_of(reports, [](const NodeReport& report) {
    return report.phase() == NodeReport::STOPPED && report.is_forced();
  });
  const bool can_form_round = is_forced || CountPhase(reports, NodeReport::UNAVAILABLE) == 0;
  const size_t running_count = CountPhase(reports, NodeReport::RUNNING);
  if (!can_form_round || running_count == reports.size()) return false;
  // A minority with a raft leader is a new cluster, and this member may be its starting learner.
  const bool is_leaderless_minority = running_count < quorum_size && voting_count == 0;
  const Duration timeout = is_leaderless_minority ? kMinorityTimeout : kRaftElectionTimeout;
  return leaderless_duration >
         timeout * (1 << std::min(reports[self].failed_round_count(), kMaxRoundDoublingCount));
}

std::optional<MembershipChange> PlanMembershipChange(const NodeReports& reports,
                                                     const EtcdMembers& members,
                                                     const proto::meta::Admission& admission) {
  using enum MembershipChange::Action;
  std::optional<size_t> stopped_voter;
  std::optional<size_t> stopped_nonmember;
  std::optional<size_t> absent_nonmember;
  size_t voter_count = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    const bool is_stopped = reports[index].phase() == NodeReport::STOPPED;
    if (!members[index]) {
      (is_stopped ? stopped_nonmember : absent_nonmember) = index;
    } else if (members[index]->is_learner) {
      return PlanLearnerChange(reports[index], index, admission);  // etcd allows one learner.
    } else {
      ++voter_count;
      if (is_stopped) stopped_voter = index;
    }
  }
  if (stopped_nonmember) return MembershipChange{kAddLearner, *stopped_nonmember};
  if (absent_nonmember) {
    // A new cluster may have so few voters that a placeholder would end the quorum.
    if (voter_count < GetQuorumSize(members.size())) return std::nullopt;
    return MembershipChange{kAddPlaceholder, *absent_nonmember};
  }
  if (stopped_voter) return MembershipChange{kRemove, *stopped_voter};
  return std::nullopt;
}

}  // namespace dsgd
