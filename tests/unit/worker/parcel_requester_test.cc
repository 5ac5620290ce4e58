#include "worker/replica/parcel_requester.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace dsgd {
namespace {

const Grid kGrid{600, 6};
constexpr uint32_t kWindow = 20;

Placement CreateRing(uint32_t segment_count) {
  Placement placement;
  for (uint32_t segment = 0; segment < segment_count; ++segment) {
    placement.add_nodes();
    auto& members = *placement.add_segments()->mutable_members();
    for (uint32_t distance = 0; distance < 3; ++distance) {
      Member& member = *members.Add();
      member.set_node((segment + segment_count - distance) % segment_count);
      member.set_stage(Member::IN_SYNC);
    }
  }
  return placement;
}

// Runs a pass of segment 3, for which node i sends a parcel every periods[i] ticks. Returns the
// ticks that the pass takes.
uint32_t RunPass(const std::array<uint32_t, 3>& periods) {
  ParcelRequester requester(kGrid, 3, {2}, kWindow, 3, [](uint32_t) { return 0.F; });
  requester.SetPlacement(CreateRing(kGrid.segment_count));
  std::array<std::deque<uint32_t>, 3> queues;
  std::vector<bool> has_arrived(kGrid.size + 1);
  uint32_t tick = 0;
  for (uint32_t finished_sub_epochs = 1; finished_sub_epochs <= kGrid.size && tick < 100'000;
       ++tick) {
    PeerBatches batches;
    requester.RequestParcels(0, finished_sub_epochs, finished_sub_epochs, batches);
    for (uint32_t node = 0; node < queues.size(); ++node) {
      for (const auto& request : batches[node].message.parcel_requests()) {
        for (uint32_t index = request.first_sub_epoch(); index < request.end_sub_epoch(); ++index) {
          queues[node].push_back(index);
        }
      }
      if (tick % periods[node] != 0 || queues[node].empty()) continue;
      EXPECT_FALSE(has_arrived[queues[node].front()]) << "a parcel was requested twice";
      has_arrived[queues[node].front()] = true;
      requester.RecordArrival({.source = 2, .destination = 3, .sub_epoch = queues[node].front()});
      queues[node].pop_front();
    }
    while (has_arrived[finished_sub_epochs - 1]) ++finished_sub_epochs;
  }
  return tick;
}

TEST(ParcelRequester, UsesTheSumOfTheFeedersRates) {
  EXPECT_LE(RunPass({3, 3, 3}), 1.05 * kGrid.size);
  // The rates add up to one parcel in 1.6 ticks. Equal shares would take 2.7.
  EXPECT_LE(RunPass({4, 8, 4}), 1.1 * 1.6 * kGrid.size);
}

TEST(ParcelRequester, ANewGenerationOmitsTheParcelsThatHaveArrived) {
  ParcelRequester requester(kGrid, 3, {2}, kWindow, 2, [](uint32_t) { return 0.F; });
  requester.SetPlacement(CreateRing(kGrid.segment_count));
  PeerBatches batches;
  requester.RequestParcels(0, /*finished_sub_epochs=*/5, /*complete_sub_epochs=*/15, batches);
  EXPECT_EQ(batches.at(2).message.parcel_requests(0).first_sub_epoch(), 14);
}

// Returns the nodes that the replicas on node 11 ask for the rows of segments 2 to 9.
std::set<uint32_t> ListAskedNodes(std::map<uint32_t, float> loads) {
  PeerBatches batches;
  for (const uint32_t segment : {11, 12, 13}) {
    ParcelRequester requester({600, 20}, segment, {2, 3, 4, 5, 6, 7, 8, 9}, kWindow, 11,
                              [&](uint32_t node) { return loads[node]; });
    requester.SetPlacement(CreateRing(20));
    requester.RequestParcels(0, 0, 0, batches);
  }
  const auto nodes = std::views::keys(batches);
  return {nodes.begin(), nodes.end()};
}

TEST(ParcelRequester, DistantSourcesShareFeeders) {
  EXPECT_EQ(ListAskedNodes({}), (std::set<uint32_t>{2, 5, 8}));
}

TEST(ParcelRequester, AvoidsAFeederOnlyIfAnotherIsLessLoaded) {
  EXPECT_FALSE(ListAskedNodes({{5, 0.95F}}).contains(5));
  EXPECT_EQ(ListAskedNodes({{3, 0.9F}, {4, 0.9F}, {5, 0.95F}, {6, 0.9F}, {7, 0.9F}}),
            ListAskedNodes({}));
}

}  // namespace
}  // namespace dsgd
