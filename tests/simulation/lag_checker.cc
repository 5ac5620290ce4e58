#include "simulation/lag_checker.h"

#include <algorithm>

#include "coordinator/run/run_state.h"

namespace dsgd {
namespace {

size_t CountFinishedReplicas(const Placement& placement, uint32_t segment, uint32_t pass,
                             const LagTrace& trace) {
  return std::ranges::count_if(ListActiveNodes(placement, segment), [&](uint32_t node) {
    return trace.has_finished(GetNode(placement, node), segment, pass);
  });
}

// Returns the first uncommitted pass before `end_pass` that solves the users, if there is one.
std::optional<uint32_t> FindUncommittedUserEpoch(const RunState& state, uint32_t end_pass,
                                                 const LagTrace& trace) {
  for (uint32_t pass = GetFirstUncommittedPass(state); pass < end_pass; ++pass) {
    if (trace.passes.at(pass).solved_side == Side::kUsers) return pass;
  }
  return std::nullopt;
}

void CountPaths(const RunState& previous, const RunState& state, const LagTrace& trace,
                SimulationRecord& record) {
  if (state.uncommitted_passes().empty()) return;
  const bool has_user_epoch = FindUncommittedUserEpoch(state, state.next_pass(), trace).has_value();
  if (state.next_pass() > previous.next_pass()) {
    record.CountPath(has_user_epoch ? "pass starts beside a user epoch" : "pass ends early");
    if (std::ranges::any_of(state.placement().segments(), [](const auto& segment) {
          return std::ranges::count(segment.members(), Member::JOINING, &Member::stage) > 0;
        })) {
      record.CountPath("pass ends before a join");
    }
    if (trace.passes.at(previous.next_pass()).solved_side == Side::kItems)
      record.CountPath("item epoch ends before a join");
    if (state.uncommitted_passes_size() > 2) record.CountPath("replica is three passes late");
  }
  if (state.placement().generation() > previous.placement().generation())
    record.CountPath(has_user_epoch ? "generation with a late user epoch" : "generation with lag");
}

}  // namespace

void CheckEndedPasses(const RunState& previous, const RunState& state, const LagTrace& trace,
                      SimulationRecord& record) {
  CountPaths(previous, state, trace, record);
  const Placement& placement = state.placement();
  const uint32_t first_pass = GetFirstUncommittedPass(state);
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    if (first_pass > GetFirstUncommittedPass(previous)) {
      record.Require(
          std::cmp_equal(CountFinishedReplicas(placement, segment, first_pass - 1, trace),
                         std::ranges::distance(ListActiveNodes(placement, segment))),
          "P3: pass {} commits before every replica of segment {} has finished it", first_pass - 1,
          segment);
    }
    if (state.next_pass() > previous.next_pass()) {
      record.Require(CountFinishedReplicas(placement, segment, previous.next_pass(), trace) > 0,
                     "P3: pass {} ends before a replica of segment {} has finished it",
                     previous.next_pass(), segment);
      for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
        record.Require(trace.passes.at(previous.next_pass()).solved_side != Side::kItems ||
                           member.stage() != Member::IN_SYNC ||
                           trace.has_finished(GetNode(placement, member.node()), segment,
                                              previous.next_pass()),
                       "P4: item epoch {} ends before an in-sync replica has finished it",
                       previous.next_pass());
      }
    }
  }
  if (placement.generation() > previous.placement().generation() &&
      !state.uncommitted_passes().empty()) {
    record.Require(placement.has_last_uncommitted_pass() &&
                       placement.last_uncommitted_pass() == state.next_pass() - 1,
                   "P4: generation {} has a wrong last_uncommitted_pass", placement.generation());
  }
  for (uint32_t pass = first_pass; pass < state.next_pass(); ++pass) {
    const PassSpec& spec = trace.passes.at(pass);
    record.Require(!spec.rotates && (spec.solved_side != Side::kItems || pass == first_pass),
                   "P4: pass {} ends early, although no replica retains its input", pass);
    record.Require(!spec.solved_side || !FindUncommittedUserEpoch(state, pass, trace),
                   "P4: the user epoch of pass {} follows an uncommitted one", pass);
  }
  record.Require(state.uncommitted_passes().empty() || GetPhase(state) != RunPhase::kCommitting,
                 "P3: the commit starts while pass {} is uncommitted", first_pass);
  record.Require(state.checkpoint().pass() <= first_pass,
                 "P3: a checkpoint follows the uncommitted pass {}", first_pass);
}

void CheckSnapshotLag(const RunState& state, const proto::job::Snapshot& snapshot,
                      const LagTrace& trace, SimulationRecord& record) {
  if (state.uncommitted_passes().empty()) return;
  const proto::job::Progress& progress = snapshot.progress();
  // The joiner's worker may lack the passes that ended before it became active.
  if (const Placement& placement = state.placement(); placement.has_last_uncommitted_pass()) {
    record.Require(progress.has_pass() && progress.pass() + (snapshot.is_pass_finished() ? 1 : 0) >
                                              placement.last_uncommitted_pass(),
                   "P4: a snapshot of segment {} precedes the end of pass {}", progress.segment(),
                   placement.last_uncommitted_pass());
  }
  if (const auto pass = FindUncommittedUserEpoch(state, progress.pass(), trace)) {
    record.CountPath("snapshot with retained columns");
    record.Require(snapshot.has_retained_columns(),
                   "P4: a snapshot of segment {} lacks the columns of the uncommitted pass {}",
                   progress.segment(), *pass);
  }
}

}  // namespace dsgd
