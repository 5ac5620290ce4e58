// The messages of an item epoch.
#include <gtest/gtest.h>

#include "base/proto.h"
#include "fuzz/mutation.h"
#include "support/visit_cluster.h"

namespace dsgd {
namespace {

constexpr uint32_t kGridSize = 12;
constexpr uint32_t kWorkerCount = 4;

// Worker 0 holds the segments 0 to 2, and so the stripes 0 to 8.
std::unique_ptr<VisitProtocol> CreateProtocol() {
  VisitCluster cluster({.worker_count = kWorkerCount, .grid_size = kGridSize});
  auto protocol = std::make_unique<VisitProtocol>(
      VisitParameters{.grid = {kGridSize, kWorkerCount}, .copy_count = 3},
      [](uint32_t, const PartState&) {});
  protocol->SetPlacement(std::make_shared<const Placement>(cluster.placement));
  protocol->GetInventory();
  return protocol;
}

void RunVisits(VisitProtocol& protocol) {
  while (const std::optional<Visit> visit = protocol.StartVisit()) {
    EXPECT_LE(visit->audit_end_position, kGridSize);
    VisitOutput output{visit->input};
    output.state.position = visit->end_position;
    protocol.FinishVisit(visit->part.GetId(), output);
  }
}

void SetHolders(proto::visit::PartHolders& holders, uint32_t part) {
  holders.set_part(part);
  holders.set_started_position(3);
  holders.add_nodes(3);
  holders.add_positions(3);
}

TEST(VisitDecoderTest, Message) {
  proto::visit::VisitMessage valid;
  proto::visit::PartState& state = *valid.add_states();
  SetHolders(*state.mutable_holders(), 9);
  SetHolders(*valid.add_notices(), 10);
  state.set_position(3);
  state.set_is_for_trainer(true);
  state.mutable_audit()->set_end_position(5);
  for (const int value : {0, 1, 0, 1, -1, 2, 1, 1, 1}) state.add_ledger(value);
  RunMutations(5000, [&](Mutator& mutator) {
    const auto protocol = CreateProtocol();
    protocol->SetCut({});
    protocol->Receive(
        3,
        {ParseProto<proto::visit::VisitMessage>(mutator.Mutate(valid.SerializeAsString()).AsText()),
         {Buffer::CopyFrom("rows")}});
    RunVisits(*protocol);
  });
}

TEST(VisitDecoderTest, Cut) {
  proto::visit::ColumnInventory valid;
  for (const uint32_t part : {1, 9, 10}) SetHolders(*valid.add_parts(), part);
  RunMutations(5000, [&](Mutator& mutator) {
    const auto protocol = CreateProtocol();
    protocol->SetCut(ParseProto<proto::visit::ColumnInventory>(
        mutator.Mutate(valid.SerializeAsString()).AsText()));
    RunVisits(*protocol);
  });
}

}  // namespace
}  // namespace dsgd
