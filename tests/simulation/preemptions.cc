#include "simulation/preemptions.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "coordinator/run/run_state.h"
#include "worker/departure.h"

namespace dsgd {
namespace {

constexpr Duration kGracePeriod = std::chrono::seconds(25);

bool HasFile(const SimulatedCluster::Node& node, const Digest& digest) {
  return !node.disk.ReadDurableContent(digest.ToHex() + ".blob").empty();
}

}  // namespace

Preemptions::Preemptions(SimulatedCluster& cluster, const StoreHistory& history,
                         FailureTracker& failures, SimulationRecord& record,
                         ScheduleRecovery schedule_recovery)
    : cluster_(cluster),
      history_(history),
      failures_(failures),
      record_(record),
      schedule_recovery_(std::move(schedule_recovery)) {}

bool Preemptions::Preempt(const std::string& name, Duration downtime) {
  SimulatedCluster::Process* process = cluster_.FindProcess(name);
  if (process == nullptr || !failures_.StartDrain(name)) return false;
  const TimePoint now = cluster_.simulator.GetTime();
  failures_.AddLinkFailure(kHandoverFailure, now);
  // It also runs at the end of the grace period, since the process may crash before it exits.
  const auto end_drain = [this, name, has_ended = std::make_shared<bool>()] {
    if (!std::exchange(*has_ended, true)) failures_.EndDrain(name);
  };
  schedule_recovery_(now + kGracePeriod, end_drain);
  const auto remove_worker = [=, this, incarnation = process->link.GetIdentity().incarnation] {
    const SimulatedCluster::Node& node = cluster_.nodes.at(name);
    if (!node.process || node.identity.incarnation != incarnation) return;
    RemoveWorker(name, downtime);
    end_drain();
  };
  process->loop.Post([=, this] {
    StartDeparture(process->loop, process->link, kGracePeriod, [=, this] {
      cluster_.simulator.Schedule(cluster_.simulator.GetTime(), remove_worker);
    });
  });
  return true;
}

void Preemptions::RemoveWorker(const std::string& name, Duration downtime) {
  SimulatedCluster::Node& node = cluster_.nodes.at(name);
  bool has_handed_over = node.process->link.MayExit();
  record_.CountPath(has_handed_over ? "exit after a handover" : "exit without a handover");
  std::vector<Digest> blobs = history_.ListNeededBlobs();
  std::erase_if(blobs, [&](const Digest& digest) { return !HasFile(node, digest); });
  node.process.reset();
  node.disk.Erase();
  for (const Digest& digest : blobs) {
    const size_t copy_count = cluster_.CountDurableCopies(digest);
    if (!has_handed_over || copy_count >= 2) continue;
    has_handed_over = HasRecipient(digest);
    const size_t other_failure_count = failures_.CountDiskFailures({kHandoverFailure}) - 1;
    record_.Require(!has_handed_over || copy_count + other_failure_count >= 2,
                    "P4: {} exits after its handover, and a blob has {} other copies", name,
                    copy_count);
  }
  const TimePoint restart_time = cluster_.simulator.GetTime() + downtime;
  spdlog::info("{} has exited, and is replaced after {:.3f} s", name, ToSeconds(downtime));
  failures_.AddDiskFailure(has_handed_over ? kHandoverFailure : name);
  if (has_handed_over) {
    failures_.AddLinkFailure(kHandoverFailure, cluster_.simulator.GetTime());
    failures_.AddUnavailability(name, restart_time);
  } else {
    failures_.AddWorkerFailure(name, restart_time);
  }
  schedule_recovery_(restart_time, [this, name] { cluster_.StartProcess(name); });
}

bool Preemptions::HasRecipient(const Digest& digest) const {
  return std::ranges::any_of(cluster_.nodes, [&](const auto& entry) {
    const auto& [name, node] = entry;
    // FailureTracker does not know of the meta nodes in a cut-off minority.
    const std::string& leader = cluster_.GetLeaderName();
    return cluster_.links.IsOpen(leader, name) && cluster_.links.IsOpen(name, leader) &&
           cluster_.IsRunning(name) && failures_.IsAvailable(name) && !HasFile(node, digest);
  });
}

}  // namespace dsgd
