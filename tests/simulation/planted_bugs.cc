#include "simulation/planted_bugs.h"

#include "base/proto.h"
#include "protocol/payload_stream.h"

namespace dsgd {
namespace {

void ChangeHeaders(Packet& bundle, const std::function<void(std::string&)>& change_header) {
  std::vector<RoutedPacket> packets = DecodeBundle(bundle);
  for (RoutedPacket& routed : packets) change_header(routed.packet.header);
  bundle = EncodeBundle(std::move(packets));
}

void ExtendLease(std::string& header) {
  auto reply = ParseProto<proto::link::HeartbeatReply>(header);
  reply.set_node_time(reply.node_time() + Duration(std::chrono::hours(1)).count());
  header = reply.SerializeAsString();
}

}  // namespace

void ChangeReports(Packet& bundle, const std::function<void(proto::job::Report&)>& change_report) {
  ChangeHeaders(bundle, [&](std::string& header) {
    auto payload = ParseProto<proto::link::Payload>(header);
    if (static_cast<Topic>(payload.topic()) != Topic::kJob) return;
    auto report = ParseProto<proto::job::Report>(payload.header());
    change_report(report);
    payload.set_header(report.SerializeAsString());
    header = payload.SerializeAsString();
  });
}

BugPlanter::BugPlanter(PlantedBug bug, SimulatedCluster& cluster, TraceChecker& trace)
    : bug_(bug), trace_(trace) {
  cluster.etcd.ignores_term = bug == PlantedBug::kNoTermCheck;
  for (auto& [name, node] : cluster.nodes) node.disk.SetIgnoresSync(bug == PlantedBug::kNoFsync);
}

void BugPlanter::ChangeDelivery(const Address& receiver, Channel channel, Packet& packet) {
  if ((channel == Channel::kTraining || channel == Channel::kProgress) &&
      (bug_ == PlantedBug::kNoFencing || bug_ == PlantedBug::kNoLagRule ||
       bug_ == PlantedBug::kNoColumnOrder || bug_ == PlantedBug::kNoThirdCopy)) {
    ChangePeerMessage(receiver, packet);
  } else if (channel == Channel::kToCoordinator && bug_ == PlantedBug::kNoDigestComparison) {
    ChangeReports(packet, std::bind_front(&BugPlanter::ChangeReport, this));
  } else if (channel == Channel::kHeartbeatReply && bug_ == PlantedBug::kNoLease) {
    ChangeHeaders(packet, ExtendLease);
  }
}

void BugPlanter::ChangePeerMessage(const Address& receiver, Packet& packet) {
  auto message = ParseProto<proto::job::PeerMessage>(packet.header);
  if (bug_ == PlantedBug::kNoFencing) {
    message.set_generation(
        std::max(message.generation(), trace_.GetGeneration(receiver, GetRunOrder(message.run()))));
  } else if (bug_ == PlantedBug::kNoThirdCopy) {
    if (!message.has_visits()) return;
    for (proto::visit::PartHolders& notice : *message.mutable_visits()->mutable_notices()) {
      if (notice.positions().empty()) continue;
      notice.add_nodes((message.sender() + 1) % 4);
      notice.add_positions(notice.positions(0));
    }
  } else {
    // The first stripe's count stays, because it also acknowledges rows.
    for (proto::job::Progress& progress : *message.mutable_progress()) {
      if (trace_.IsFromOwner(message, progress.segment()) != (bug_ == PlantedBug::kNoColumnOrder)) {
        continue;
      }
      std::fill(progress.mutable_finished_sub_epochs()->begin() + 1,
                progress.mutable_finished_sub_epochs()->end(), kMaxGridSize);
    }
  }
  packet.header = message.SerializeAsString();
}

void BugPlanter::ChangeReport(proto::job::Report& report) {
  if (report.has_pass_report())
    std::ranges::fill(*report.mutable_pass_report()->mutable_digests(), 0);
  if (report.has_saved_shards()) {
    proto::job::SavedShards& shards = *report.mutable_saved_shards();
    shards = first_shards_
                 .try_emplace({GetRunOrder(report.run()), shards.pass(), shards.segment()}, shards)
                 .first->second;
  }
}

}  // namespace dsgd
