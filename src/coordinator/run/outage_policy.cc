#include "coordinator/run/outage_policy.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "protocol/relay_tree.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Node = WorkerView::Node;

// It bounds the time until a job reaches a final state (P1).
constexpr Duration kNoWorkerTimeout = 5min;
// How long a restart waits for missing workers, checkpoint copies or a segment's last replicas.
constexpr Duration kRecoveryTimeout = 10s;
// A restart that discards committed epochs waits at least this long for replicas that may be alive.
// It depends on the input being unchanged, so it is not worth a few seconds.
constexpr Duration kMinOutageTimeout = 90s;
// For a version's shard that no worker has, although none is absent.
constexpr Duration kVersionShardTimeout = 2min;
// The time within which the workers behind a partition reconnect after the first of them has.
constexpr Duration kReconnectionTimeout = 3s;
// From this count on, the delay before an attempt doubles from 1 s with each consecutive loss.
constexpr uint32_t kMinLossCountForBackoff = 3;
constexpr uint32_t kMaxBackoffExponent = 5;

JobFailure CreateNoWorkerFailure(Duration blocked_time) {
  return {fmt::format("no worker has been available for {:.0f} s", ToSeconds(blocked_time))};
}

// Returns for how long `is_blocked` has been true at every call with `since`.
Duration MeasureBlockedTime(bool is_blocked, TimePoint now, std::optional<TimePoint>& since) {
  if (!is_blocked) {
    since.reset();
  } else if (!since) {
    since = now;
  }
  return now - since.value_or(now);
}

size_t CountWorkerNames(const Placement& placement) {
  std::set<std::string_view> names;
  for (const Node& node : placement.nodes()) names.insert(node.name());
  return names.size();
}

}  // namespace

bool HasReadableCheckpoint(const RunState& state, const BlobView& blobs) {
  return state.has_checkpoint() && blobs.AreReadable(ListCheckpointBlobs(state.checkpoint(), true));
}

bool HasReadableFallback(const RunState& state, const BlobView& blobs) {
  return state.has_fallback_checkpoint() &&
         blobs.AreReadable(ListCheckpointBlobs(state.fallback_checkpoint(), true));
}

Duration OutagePolicy::RecordBlocked(bool is_blocked, TimePoint now) {
  return MeasureBlockedTime(is_blocked, now, blocked_since_);
}

std::optional<AttemptStep> OutagePolicy::AwaitWorkers(const RunState& state, size_t worker_count,
                                                      TimePoint now) {
  const bool has_checkpoint = HasReadableCheckpoint(state, blobs_);
  const bool lacks_memory =
      worker_count <= state.insufficient_worker_count() && workers_.MayGainWorkers();
  const Duration blocked_time = RecordBlocked(
      worker_count == 0 || lacks_memory || state.has_checkpoint() != has_checkpoint, now);
  // The time without any worker says nothing about when the others follow the first.
  const bool awaits_checkpoint = worker_count > 0 && state.has_checkpoint() && !has_checkpoint;
  const Duration unreadable_time =
      MeasureBlockedTime(awaits_checkpoint, now, checkpoint_missing_since_);
  MeasureBlockedTime((awaits_checkpoint || shard_missing_since_) &&
                         (!blobs_.AreReadable(spec_.warm_start_shards) || LacksPreviousShard()),
                     now, shard_missing_since_);
  const bool awaits_arrivals =
      AwaitArrivals(state, worker_count, worker_count > 0 && !lacks_memory, now);
  if (worker_count == 0 && blocked_time > kNoWorkerTimeout)
    return CreateNoWorkerFailure(blocked_time);
  if (worker_count == 0) return AttemptStep();
  if (awaits_checkpoint) {
    // A worker reports its blobs only some time after its session has started.
    const bool awaits_holders = now - workers_.GetLastSessionChange() < kRecoveryTimeout ||
                                (workers_.MayGainWorkers() && !HasReadableFallback(state, blobs_));
    const Duration timeout =
        std::max<Duration>(awaits_holders ? kMinOutageTimeout : kRecoveryTimeout,
                           std::chrono::milliseconds(state.checkpoint().training_ms()));
    if (unreadable_time < timeout) {
      return AttemptWait{fmt::format(
          "a shard of the checkpoint after epoch {} has no reachable copy; after {:.0f} s the job "
          "starts without it",
          state.checkpoint().epoch_count(), ToSeconds(timeout))};
    }
  }
  if (lacks_memory && blocked_time <= kNoWorkerTimeout) {
    return AttemptWait{fmt::format(
        "the job does not fit into the memory of {} of the cluster's {} workers; it waits up to "
        "{:.0f} s for more",
        worker_count, workers_.CountExpectedWorkers(), ToSeconds(kNoWorkerTimeout))};
  }
  if (!awaits_arrivals) return std::nullopt;
  return AttemptWait{fmt::format("the job waits for more than {} of the cluster's {} workers",
                                 worker_count, workers_.CountExpectedWorkers())};
}

// A new leader continues the backoff, unless its clock is behind that of the previous one.
std::optional<AttemptWait> OutagePolicy::AwaitBackoff(const RunState& state, Instant now) {
  const uint32_t count = state.consecutive_loss_count();
  if (count < kMinLossCountForBackoff || state.timer() == RunState::QUEUE) return std::nullopt;
  const Duration delay = 1s * (1 << std::min(count - kMinLossCountForBackoff, kMaxBackoffExponent));
  const Duration elapsed =
      std::max<Duration>(MeasureBlockedTime(true, now.time, backoff_since_),
                         std::chrono::milliseconds(now.unix_ms - state.timer_started_at_ms()));
  if (elapsed >= delay) return std::nullopt;
  return AttemptWait{
      fmt::format("{} attempts in a row were lost to failures; the next starts after {:.0f} s",
                  count, ToSeconds(delay))};
}

// After a power cut or a partition the workers return at different times. A job that has lacked
// most of them waits for all, for kRecoveryTimeout from the moment at which it could start. If most
// are excluded, the cause was not theirs, so it waits longer for the exclusions to end.
bool OutagePolicy::AwaitArrivals(const RunState& state, size_t worker_count, bool can_start,
                                 TimePoint now) {
  const size_t expected_count = workers_.CountExpectedWorkers();
  const size_t previous_count = CountWorkerNames(state.placement());
  const bool are_most_excluded = worker_count < workers_.CountExcludedWorkers();
  has_lacked_workers_ |= !can_start || are_most_excluded ||
                         (2 * worker_count < previous_count && worker_count + 2 < previous_count) ||
                         (2 * worker_count < expected_count &&
                          now - workers_.GetLastSessionChange() < kRecoveryTimeout);
  if (!can_start || !has_lacked_workers_ || worker_count >= expected_count) return false;
  return MeasureBlockedTime(true, now, startable_since_) <
         (are_most_excluded ? kMinOutageTimeout : kRecoveryTimeout);
}

std::optional<AttemptWait> OutagePolicy::AwaitReplacements(const PlacementPlan& plan,
                                                           TimePoint now) {
  const bool is_blocked = !plan.retaining_segments.empty() && plan.unreachable_segments.empty();
  const Duration blocked_time = MeasureBlockedTime(is_blocked, now, retaining_since_);
  if (!is_blocked) return std::nullopt;
  std::set<std::string> names;
  bool has_replacement = false;
  for (const uint32_t segment : plan.retaining_segments) {
    for (const Member& member : plan.next.segments(static_cast<int>(segment)).members()) {
      const Node& node = GetNode(plan.next, member.node());
      has_replacement |= member.stage() != Member::IN_SYNC;
      if (segment == plan.retaining_segments.front() &&
          workers_.GetHealth(node) == NodeHealth::kUnreachable) {
        names.insert(node.name());
      }
    }
  }
  const Duration timeout = has_replacement ? kMinOutageTimeout : kRecoveryTimeout;
  if (blocked_time > timeout) return std::nullopt;
  return AttemptWait{fmt::format(
      "segment {} has one reachable replica; the job waits up to {:.0f} s for {} or a replacement",
      plan.retaining_segments.front(), ToSeconds(timeout), fmt::join(names, ", "))};
}

std::optional<AttemptWait> OutagePolicy::AwaitCutOffWorkers(const Placement& current,
                                                            const Placement& next, TimePoint now) {
  std::set<std::string> names;
  for (const Node& node : current.nodes()) {
    if (workers_.IsCutOff(node)) names.insert(node.name());
  }
  const auto is_dropped = [&, kept = ListParticipants(next)](uint32_t node) {
    return workers_.IsCutOff(GetNode(current, node)) && !std::ranges::binary_search(kept, node);
  };
  const bool is_blocked =
      names.size() > 1 && std::ranges::any_of(ListParticipants(current), is_dropped);
  if (MeasureBlockedTime(is_blocked, now, cut_off_since_) > kRecoveryTimeout || !is_blocked)
    return std::nullopt;
  return AttemptWait{
      fmt::format("the leader does not reach {}, but other meta nodes may; the job waits up to "
                  "{:.0f} s for them or another leader",
                  fmt::join(names, ", "), ToSeconds(kRecoveryTimeout))};
}

bool OutagePolicy::AreWorkersReconnecting(const Placement& placement, TimePoint now) const {
  if (!segments_awaited_at_ || now - *segments_awaited_at_ > kReconnectionTimeout) return false;
  const auto is_silent = [&](uint32_t index) {
    const Node& node = GetNode(placement, index);
    return workers_.GetHealth(node) == NodeHealth::kUnreachable && !workers_.IsRefusing(node);
  };
  return std::cmp_greater(std::ranges::count_if(ListMemberNodes(placement), is_silent),
                          kToleratedFailureCount);
}

bool OutagePolicy::LacksPreviousShard() const {
  return spec_.gate.NeedsComparison() && !blobs_.AreReadable(spec_.gate.previous->ListBlobs());
}

AttemptStep OutagePolicy::AwaitShards(const RunState& state, TimePoint now) {
  const bool lacks_initial_shard = !blobs_.AreReadable(ListInitialShards(spec_, state));
  const bool lacks_warm_start_shard = !blobs_.AreReadable(spec_.warm_start_shards);
  const Duration blocked_time =
      MeasureBlockedTime(lacks_initial_shard || lacks_warm_start_shard || LacksPreviousShard(), now,
                         shard_missing_since_);
  if (lacks_initial_shard && state.has_resumed_checkpoint() && blocked_time > kRecoveryTimeout) {
    return AttemptEnd{"a shard of the checkpoint has no readable copy"};
  }
  if (!lacks_warm_start_shard && !LacksPreviousShard()) return {};
  // JobQueue ends this wait, and the job continues without the pairs.
  if (!lacks_warm_start_shard && blobs_.AreReadable(spec_.gate.previous->shards) &&
      blocked_time <= kDeadWorkerLifetime) {
    return AttemptWait{
        "a blob of the trained pairs that max_regression compares with has no readable copy; the "
        "job waits for it longer while workers are dead, and then continues without the pairs"};
  }
  const std::string reason =
      fmt::format("a shard of the {} has no readable copy",
                  lacks_warm_start_shard ? "warm start's version"
                                         : "version that max_regression compares with");
  // A worker reports its blobs only some time after its session has started.
  const size_t absent_count = workers_.CountAbsentWorkers();
  const Duration searched_time =
      absent_count > 0 ? Duration() : std::min(blocked_time, now - workers_.GetLastSessionChange());
  if (blocked_time > kDeadWorkerLifetime || searched_time > kVersionShardTimeout)
    return JobFailure{reason};
  if (absent_count == 0) {
    return AttemptWait{
        fmt::format("{}; after {:.0f} s the job fails", reason, ToSeconds(kVersionShardTimeout))};
  }
  return AttemptWait{fmt::format(
      "{}; the job waits up to {:.0f} s for {} dead workers, unless `cluster remove` forgets them",
      reason, ToSeconds(kDeadWorkerLifetime), absent_count)};
}

// An outage is expected to last about as long again as it has lasted. So a restart is expected to
// be faster once the outage is longer than the work that the restart would repeat
// (journal/design/recovery.md).
AttemptStep OutagePolicy::AwaitSegments(const RunState& state,
                                        const std::vector<uint32_t>& segments, Instant now) {
  Duration blocked_time = RecordBlocked(true, now.time);
  segments_awaited_at_ = now.time;
  const Placement& placement = state.placement();
  const size_t worker_count = workers_.ListHealthyWorkers().size();
  if (worker_count == 0) {
    if (blocked_time > kNoWorkerTimeout) return CreateNoWorkerFailure(blocked_time);
    return AttemptWait{"no worker is in service"};
  }
  std::set<std::string> names;
  bool has_ended_segment = false;
  Duration earlier_time = Duration::max();  // The part of the outage before this term.
  for (const uint32_t segment : segments) {
    bool may_be_alive = false;
    for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
      const Node& node = GetNode(placement, member.node());
      if (member.stage() != Member::IN_SYNC || workers_.GetHealth(node) != NodeHealth::kUnreachable)
        continue;
      if (segment == segments.front()) names.insert(node.name());
      may_be_alive |= !workers_.IsRefusing(node);
      earlier_time = std::min(earlier_time, workers_.GetEarlierSilence(node));
    }
    has_ended_segment |= !may_be_alive;
  }
  blocked_time += earlier_time;
  const proto::run::Checkpoint kept =
      HasReadableCheckpoint(state, blobs_) ? state.checkpoint() : proto::run::Checkpoint();
  const Duration repeated_time =
      std::chrono::milliseconds(now.unix_ms - state.attempt_started_at_ms() +
                                state.resumed_checkpoint().training_ms() - kept.training_ms()) -
      blocked_time;
  const double slowdown = std::max(
      1.0, static_cast<double>(placement.segments_size()) / static_cast<double>(worker_count));
  double timeout = std::ceil(ToSeconds(repeated_time) * slowdown);
  if (IsBeforeTraining(state)) {
    timeout = ToSeconds(repeated_time);
  } else if (has_ended_segment) {
    timeout = ToSeconds(kRecoveryTimeout);  // A firewall may refuse connections too.
  } else {
    const bool discards_epochs = state.epochs_committed() > kept.epoch_count();
    timeout = std::max(timeout, ToSeconds(discards_epochs ? kMinOutageTimeout : kRecoveryTimeout));
  }
  if (ToSeconds(blocked_time) > timeout) {
    return AttemptEnd{fmt::format("no replica of segment {} has been reachable for {:.0f} s",
                                  segments.front(), ToSeconds(blocked_time))};
  }
  return AttemptWait{fmt::format(
      "no replica of segment {} is reachable ({}){}; after {:.0f} s the job restarts from epoch {}",
      segments.front(), fmt::join(names, ", "),
      segments.size() > 1 ? fmt::format(", nor of {} more", segments.size() - 1) : "", timeout,
      kept.epoch_count())};
}

}  // namespace dsgd
