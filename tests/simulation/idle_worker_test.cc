#include <gmock/gmock.h>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

TEST(IdleWorker, DropsThePacketsOfARunThatNeverStarts) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        script.RunFor(30s);
        proto::job::PeerMessage message;
        message.mutable_run()->set_term(script.cluster.etcd.term + 1);
        std::weak_ptr<void> received_rows;
        SimulatedLinks::Observer observer = [&](const Address&, const Address&, Channel channel,
                                                Packet& packet) {
          if (channel != Channel::kTraining) return;
          const auto rows = std::make_shared<Buffer>(packet.attachments.at(0));
          packet.attachments[0] = Buffer(rows, rows->mutable_data(), rows->size());
          received_rows = rows;
        };
        // The trace checker knows only the runs that have started.
        SimulatedLinks& links = script.cluster.links;
        auto on_send = std::exchange(links.on_send, {});
        script.cluster.FindProcess("worker-0")
            ->network.Send("worker-1", Channel::kTraining,
                           {message.SerializeAsString(), {Buffer::CopyFrom("rows")}});
        links.on_send = std::move(on_send);
        links.on_deliver.swap(observer);
        script.WaitUntil([&] { return !received_rows.expired(); }, "the packet's retention");
        links.on_deliver.swap(observer);
        script.RunFor(15s);
        EXPECT_TRUE(received_rows.expired());
      },
      {}, /*seed_count=*/1);
}

}  // namespace
}  // namespace dsgd
