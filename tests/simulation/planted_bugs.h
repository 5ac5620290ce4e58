// Protocol bugs that the checks must catch. Each disables one rule from outside the product, by
// changing what a node receives or what a disk or the store does.
#pragma once

#include "simulation/trace_checker.h"

namespace dsgd {

enum class PlantedBug : uint8_t {
  kNone,
  kNoFencing,      // A packet of an older generation arrives with the receiver's generation.
  kNoLagRule,      // Standbys claim to have finished all but their first stripe.
  kNoColumnOrder,  // Owners make the same claim.
  kNoThirdCopy,    // The notices of an item epoch name a holder that has no copy.
  kNoFsync,
  kNoLease,             // Heartbeat replies extend the lease by an hour.
  kNoDigestComparison,  // Every replica reports the digests that the first one reported.
  kNoTermCheck,         // The store applies the transactions of deposed leaders.
};

// `bundle` is a packet of Channel::kToCoordinator.
void ChangeReports(Packet& bundle, const std::function<void(proto::job::Report&)>& change_report);

class BugPlanter {
 public:
  BugPlanter(PlantedBug bug, SimulatedCluster& cluster, TraceChecker& trace);

  void ChangeDelivery(const Address& receiver, Channel channel, Packet& packet);

 private:
  void ChangePeerMessage(const Address& receiver, Packet& packet);
  void ChangeReport(proto::job::Report& report);

  const PlantedBug bug_;
  TraceChecker& trace_;
  std::map<std::tuple<RunOrder, uint32_t, uint32_t>, proto::job::SavedShards> first_shards_;
};

}  // namespace dsgd
