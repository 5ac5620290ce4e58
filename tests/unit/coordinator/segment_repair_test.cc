#include "coordinator/catalog/segment_repair.h"

#include <gtest/gtest.h>

#include "base/proto.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

struct RecordingMembership : MembershipView {
  void SetHandler(Topic /*topic*/, Handler /*handler*/) override {}
  const std::map<std::string, NodeRecord>& GetNodes() const override { return nodes; }
  bool IsSettled() const override { return true; }
  void Send(const std::string& /*name*/, Topic /*topic*/, Packet packet) override {
    orders.push_back(ParseProto<proto::job::SegmentCopyOrder>(packet.header));
  }

  std::map<std::string, NodeRecord> nodes;
  std::vector<proto::job::SegmentCopyOrder> orders;
};

TEST(SegmentRepair, AFailedCopyHoldsNoWorkerAndIsRepeated) {
  RecordingMembership membership;
  SegmentRepair repair(membership, [] { return DatasetCopyCounts{{"dataset", 2}}; });
  proto::job::SegmentInventory inventory;
  inventory.add_dataset_ids("dataset");
  for (const std::string name : {"target", "source"}) {
    const NodeRecord& node =
        membership.nodes[name] = {{.name = name, .role = NodeRole::kWorker}, /*is_live=*/true};
    if (name == "source") inventory.add_segments()->set_dataset_id("dataset");
    repair.HandleNodeChange(node);
    repair.HandleInventory(node, inventory);
  }
  inventory.clear_segments();
  for (size_t round = 1; round <= 2; ++round) {
    const TimePoint now = TimePoint() + 1min * static_cast<int>(round);
    repair.OrderCopies(now);
    ASSERT_EQ(membership.orders.size(), round);
    EXPECT_TRUE(repair.IsHandingOver("source"));
    inventory.set_ended_copy_number(membership.orders.back().number());
    repair.HandleInventory(membership.nodes.at("target"), inventory);
    repair.OrderCopies(now + 1s);
    EXPECT_FALSE(repair.IsHandingOver("source"));
    EXPECT_TRUE(repair.IsWorkerNeeded("source"));
    EXPECT_EQ(repair.CountToleratedFailures(), 0);
  }
}

}  // namespace
}  // namespace dsgd
