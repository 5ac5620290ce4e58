#include "worker/replica/parcel_sender.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

constexpr uint32_t kGridSize = 64;
constexpr size_t kColumnBytes = 100;
constexpr size_t kSpareBytes = 1000;

// Segment 0 of 16 sends to segments 3 and 5, which are 9 and 17 sub-epochs ahead. Node 1 owns both.
class ParcelSenderTest : public testing::Test {
 protected:
  ParcelSenderTest() {
    for (uint32_t segment = 0; segment < 16; ++segment)
      AddFirstOwner(placement, segment > 0 ? 1 : 0);
    sender.SetPlacement(placement);
    sender.StartPass(0);
  }

  void Acknowledge(uint32_t finished_sub_epochs, uint32_t next_acknowledgement) {
    for (const uint32_t segment : {3, 5}) {
      proto::job::Progress progress;
      progress.set_segment(segment);
      progress.set_pass(0);
      progress.add_finished_sub_epochs(finished_sub_epochs);
      progress.set_next_acknowledgement(next_acknowledgement);
      sender.Acknowledge(1, progress);
    }
  }

  Placement placement;
  ParcelSender sender{{.grid = {kGridSize, 16},
                       .routes = {.next_hops = Buffer::Allocate(kGridSize)},
                       .next_hop_mask = 1 << 3 | 1 << 5},
                      kColumnBytes,
                      0,
                      kSpareBytes};
};

TEST_F(ParcelSenderTest, HeldParcelsLeaveWithDueOnes) {
  for (const auto& [segment, gap] : {std::pair(3, 9), {5, 17}}) {
    proto::job::ParcelRequest request;
    request.set_destination(segment);
    request.set_end_sub_epoch(kGridSize + 1 - gap);
    sender.AddRequest(1, request);
  }
  for (uint32_t sub_epoch = 0; sub_epoch < 12; ++sub_epoch) {
    for (const uint32_t segment : {3, 5})
      sender.AddParcel({0, segment, sub_epoch, Buffer::Allocate(1)});
    PeerBatches batches;
    sender.SendDueParcels(sub_epoch + 1, batches);
    sender.FillBatches(batches);
    EXPECT_EQ(batches[1].attachments.size(), sub_epoch % 4 == 3 ? 8 : 0) << sub_epoch;
  }
}

TEST_F(ParcelSenderTest, LetsAReceiverReachItsNextAcknowledgement) {
  Acknowledge(0, 4);
  EXPECT_EQ(sender.GetSubEpochLimit(), sender.GetWindow() + 9);
  Acknowledge(0, 32);
  EXPECT_EQ(sender.GetSubEpochLimit(), 32);
}

TEST_F(ParcelSenderTest, WaitsForAJoiningReplicaOnlyWhenItsParcelsFillTheSpareMemory) {
  Member& joiner = *placement.mutable_segments(3)->add_members();
  joiner.set_node(2);
  joiner.set_stage(Member::JOINING);
  sender.SetPlacement(placement);
  Acknowledge(kGridSize, kGridSize);
  EXPECT_EQ(sender.GetSubEpochLimit(), kGridSize);
  sender.AddParcel({0, 3, 0, Buffer::Allocate(sender.GetWindow() * kColumnBytes)});
  PeerBatches batches;
  sender.SendDueParcels(1, batches);
  EXPECT_EQ(sender.GetSubEpochLimit(), kGridSize);
  sender.AddParcel({0, 3, 1, Buffer::Allocate(kSpareBytes)});
  sender.SendDueParcels(2, batches);
  EXPECT_EQ(sender.GetSubEpochLimit(), sender.GetWindow() + 9);
}

}  // namespace
}  // namespace dsgd
