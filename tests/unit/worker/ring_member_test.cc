#include "worker/replica/ring_member.h"

#include <gmock/gmock.h>

#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

constexpr uint32_t kOwner = 0;
constexpr uint32_t kStandby = 1;
constexpr uint32_t kJoiner = 2;

std::shared_ptr<const Placement> CreatePlacement(const std::vector<uint32_t>& in_sync_nodes) {
  auto placement = std::make_shared<Placement>();
  auto& segment = *placement->add_segments();
  const auto add_member = [&](uint32_t node, Member::Stage stage) {
    Member& member = *segment.add_members();
    member.set_node(node);
    member.set_stage(stage);
  };
  for (const uint32_t node : in_sync_nodes) add_member(node, Member::IN_SYNC);
  add_member(kJoiner, Member::JOINING);
  return placement;
}

// Returns the nodes that `owner` confirms after the joiner has reported `finished_sub_epochs`.
std::vector<uint32_t> ReportJoinerProgress(RingMember& owner, uint32_t finished_sub_epochs) {
  proto::job::Progress progress;
  progress.set_pass(0);
  progress.set_rotates(true);
  progress.add_finished_sub_epochs(finished_sub_epochs);
  owner.ReceiveProgress(kJoiner, progress);
  PeerBatches batches;
  owner.SendUpdates(batches);
  std::vector<uint32_t> nodes;
  for (const proto::job::Progress& sent : batches[kJoiner].message.progress()) {
    nodes.insert(nodes.end(), sent.caught_up_nodes().begin(), sent.caught_up_nodes().end());
  }
  return nodes;
}

TEST(RingMember, APromotedStandbyConfirmsOnlyAJoinerThatTheEarlierOwnerCannotHaveLeftBehind) {
  Simulator simulator(0);
  SimulatedProcess process(simulator);
  const ReplicaContext context{.loop = process, .executor = process, .local_node = kStandby};
  SegmentData data;
  data.grid = {.size = 64, .segment_count = 1};
  data.stripes.resize(1);
  RingMember member(context, data, {});
  member.SetPlacement(CreatePlacement({kOwner, kStandby}));
  member.StartPass(0, /*rotates=*/true);
  // The lag rule lets the owner finish 11 sub-epochs. None of its reports arrives.
  member.RecordUpdate({10}, {});

  member.SetPlacement(CreatePlacement({kStandby}));
  EXPECT_THAT(ReportJoinerProgress(member, 9), testing::IsEmpty());
  EXPECT_THAT(ReportJoinerProgress(member, 10), testing::ElementsAre(kJoiner));
}

}  // namespace
}  // namespace dsgd
