#include "coordinator/health/resignation_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coordinator/records/stored_record.h"
#include "coordinator/run/placement_policy.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr const char* kOutageKey = "catalog/worker_outage";
constexpr Duration kReachabilityCheckInterval = 250ms;
// The second applies to the first resignation in an outage of at most half of the workers.
constexpr Duration kMinSilenceTimeout = 2s;
constexpr Duration kMinoritySilenceTimeout = 5s;
// Per outage. The same meta nodes may win every election, and each term restarts a job's timeouts.
constexpr size_t kMaxResignationCount = 8;

}  // namespace

ResignationPolicy::ResignationPolicy(const CoordinatorContext& context, Address leader_address,
                                     const KeyValueMap& snapshot)
    : context_(context), leader_address_(std::move(leader_address)) {
  LoadRecords(snapshot, kOutageKey, [this](const Json& record) {
    record.at("workers").get_to(outage_.workers);
    record.at("leaders").get_to(outage_.leaders);
    record.at("started_at_ms").get_to(outage_.started_at_ms);
  });
  const std::chrono::milliseconds age(context_.loop.GetUnixMilliseconds() - outage_.started_at_ms);
  for (const std::string& name : outage_.workers)
    context_.membership.SetEarlierSilence(name, std::max(age, 0ms));
  RunTick();
}

void ResignationPolicy::RunTick() {
  const Membership& membership = context_.membership;
  const Outage previous = outage_;
  const bool should_resign =
      membership.IsSettled() && membership.CountKnownNodes(NodeRole::kMeta) > 1 &&
      (UpdateOutage() || (membership.HasLostMostWorkers() &&
                          !membership.ListSilentWorkers(kMinSilenceTimeout).empty()));
  if (outage_ != previous) {
    const Json record = {{"workers", outage_.workers},
                         {"leaders", outage_.leaders},
                         {"started_at_ms", outage_.started_at_ms}};
    context_.store.Commit({{kOutageKey, EncodeRecord(record)}}, [] {});
  }
  if (!should_resign) {
    return context_.loop.PostAfter(kReachabilityCheckInterval, scope_.Bind([this] { RunTick(); }));
  }
  spdlog::warn("this leader resigns, since another meta node may reach more workers");
  context_.store.Commit({}, scope_.Bind([this] { context_.store.Resign(); }));
}

bool ResignationPolicy::UpdateOutage() {
  const Membership& membership = context_.membership;
  std::erase_if(outage_.workers, [&nodes = membership.GetNodes()](const std::string& name) {
    return nodes.contains(name) && nodes.at(name).is_live;
  });
  std::set<std::string> silent = membership.ListSilentWorkers(kMinSilenceTimeout);
  const bool is_majority = 2 * silent.size() > membership.CountExpectedWorkers();
  const Duration timeout = is_majority ? kMinSilenceTimeout : kMinoritySilenceTimeout;
  const auto is_new = [this](const std::string& name) { return !outage_.workers.contains(name); };
  if (GetRequiredLeaderCount(std::ranges::count_if(membership.ListSilentWorkers(timeout), is_new)) >
      0) {
    outage_ = {.workers = silent,
               .started_at_ms = context_.loop.GetUnixMilliseconds() - timeout / 1ms};
  }
  std::erase_if(silent, is_new);
  const auto needs_another_leader = [&, &leaders = outage_.leaders] {
    return std::set(leaders.begin(), leaders.end()).size() <
               GetRequiredLeaderCount(silent.size()) &&
           leaders.size() <= kMaxResignationCount;
  };
  if (needs_another_leader()) outage_.leaders.push_back(leader_address_);
  return needs_another_leader();
}

// The job and the versions survive the loss of two workers, so a second leader that is cut off from
// them does no harm unless a third node fails.
size_t ResignationPolicy::GetRequiredLeaderCount(size_t worker_count) const {
  const bool is_majority = 2 * worker_count > context_.membership.CountExpectedWorkers();
  if (!is_majority && worker_count < kToleratedFailureCount) return 0;
  const bool is_tolerated = !is_majority && worker_count == kToleratedFailureCount;
  return std::min(kToleratedFailureCount + (is_tolerated ? 0 : 1),
                  context_.membership.CountKnownNodes(NodeRole::kMeta));
}

}  // namespace dsgd
