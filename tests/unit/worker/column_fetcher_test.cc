#include "worker/waves/column_fetcher.h"

#include <gmock/gmock.h>

#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

constexpr uint32_t kNodeCount = 12;

// The fetcher is on node 0. Segment s has replicas on the nodes s to s + 2.
class ColumnFetcherTest : public testing::Test {
 protected:
  struct Request {
    uint32_t node = 0;
    uint64_t id = 0;
  };

  ColumnFetcherTest() {
    for (uint32_t segment = 0; segment < kNodeCount; ++segment) {
      placement_.add_nodes();
      auto& members = *placement_.add_segments()->mutable_members();
      for (uint32_t offset = 0; offset < 3; ++offset) {
        Member& member = *members.Add();
        member.set_node((segment + offset) % kNodeCount);
        member.set_stage(Member::IN_SYNC);
      }
    }
    fetcher_.SetPlacement(placement_);
  }

  void Fetch(uint32_t segment) {
    ColumnFetch fetch{.segment = segment, .table_bytes = ColumnFetch::kMaxTableBytes};
    fetch.request.add_columns(segment);
    fetch.on_received = [this](const std::vector<Buffer>&) { ++received_count_; };
    fetcher_.AddFetch(std::move(fetch));
    fetcher_.Poll();
  }

  void Reply(Request request) {
    PeerBatch reply{.attachments = {Buffer()}};
    reply.message.set_sender(request.node);
    reply.message.set_column_reply(request.id);
    fetcher_.ReceiveReply(std::move(reply));
    fetcher_.Poll();
  }

  Simulator simulator_{0};
  SimulatedProcess process_{simulator_};
  Placement placement_;
  std::vector<Request> requests_;
  std::vector<uint32_t> cancelled_nodes_;
  size_t received_count_ = 0;
  const WaveContext context_{
      .loop = process_,
      .executor = process_,
      .send =
          [this](uint32_t node, Channel, const PeerBatch& batch, const std::function<void()>&) {
            for (const auto& request : batch.message.column_requests()) {
              requests_.push_back({node, request.id()});
            }
            if (!batch.message.cancelled_column_requests().empty())
              cancelled_nodes_.push_back(node);
          },
      .request_poll = [this] { fetcher_.Poll(); }};
  ColumnFetcher fetcher_{context_};
};

TEST_F(ColumnFetcherTest, BypassesALateServer) {
  Fetch(1);
  Reply(requests_[0]);
  Fetch(1);
  simulator_.RunFor(30ms);
  ASSERT_THAT(requests_, SizeIs(3));
  EXPECT_NE(requests_[2].node, requests_[1].node);
  Reply(requests_[2]);
  EXPECT_THAT(cancelled_nodes_, testing::ElementsAre(requests_[1].node));
  Fetch(1);
  EXPECT_NE(requests_[3].node, requests_[1].node);
  Reply(requests_[1]);
  EXPECT_EQ(received_count_, 2);
}

TEST_F(ColumnFetcherTest, RepeatsNothingWhileEveryServerIsLate) {
  for (const uint32_t segment : {1, 4, 7}) Fetch(segment);
  simulator_.RunFor(1min);
  EXPECT_THAT(requests_, SizeIs(3));
}

TEST_F(ColumnFetcherTest, BoundsTheOutstandingRequestsOfEachServer) {
  for (int count = 0; count < 100; ++count) Fetch(1);
  ASSERT_THAT(requests_, SizeIs(24));
  const Request request = requests_[0];
  Reply(request);
  ASSERT_THAT(requests_, SizeIs(25));
  EXPECT_EQ(requests_.back().node, request.node);
}

}  // namespace
}  // namespace dsgd
