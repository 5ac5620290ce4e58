#include "net/tcp_network.h"

#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <asio/read.hpp>
#include <thread>

#include "unit/net/fault_proxy.h"
#include "unit/net/packet_samples.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Action = FaultProxy::Action;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Channel kChannel = Channel::kTraining;

// Both ends and the proxy between them run on the test's thread. The parameter is encrypt_loopback.
class TcpNetworkTest : public testing::TestWithParam<bool> {
 protected:
  TcpNetworkTest() {
    StartReceiver("127.0.0.1:0");
    proxy_ = std::make_unique<FaultProxy>(loop_.GetContext(), address_);
    StartSender(MakeOptions());
  }

  TcpNetworkOptions MakeOptions() const {
    return {.listen_address = "127.0.0.1:0",
            .credentials = {authority_.certificate_pem, IssueCertificate(authority_, "node", {})},
            .encrypt_loopback = GetParam()};
  }

  void StartSender(TcpNetworkOptions options) {
    options.dial_addresses[address_] = proxy_->GetAddress();
    options.advertised_address = "sender:1";
    sender_ = std::make_unique<TcpNetwork>(loop_, std::move(options));
  }

  void StartReceiver(const std::string& listen_address) {
    TcpNetworkOptions options = MakeOptions();
    options.listen_address = listen_address;
    receiver_ = std::make_unique<TcpNetwork>(loop_, std::move(options));
    address_ = receiver_->GetLocalAddress();
    RecordPackets(*receiver_);
  }

  void RecordPackets(Network& network) {
    network.SetReceiver(kChannel, [this](const Address& sender, const Packet& packet) {
      EXPECT_EQ(sender, "sender:1");
      for (const Buffer& attachment : packet.attachments) {
        EXPECT_EQ(reinterpret_cast<uintptr_t>(attachment.data()) % 64, 0);
      }
      received_.push_back(SummarizePacket(packet));
    });
  }

  void Send(Packet packet) {
    sent_.push_back(SummarizePacket(packet));
    sender_->Send(address_, kChannel, std::move(packet),
                  [this, index = sent_.size() - 1] { EXPECT_EQ(index, delivered_count_++); });
  }

  void SendSamples(size_t count, int max_size_bits) {
    while (count-- > 0) Send(MakeSamplePacket(sent_.size(), max_size_bits));
  }

  void RunUntil(const std::function<bool()>& is_done) {
    const TimePoint deadline = loop_.GetTime() + 120s;
    while (!is_done()) {
      ASSERT_LT(loop_.GetTime(), deadline);
      loop_.GetContext().run_one_for(10ms);
    }
  }

  void ExpectAllDelivered() {
    RunUntil([&] { return delivered_count_ == sent_.size(); });
    EXPECT_EQ(received_, sent_);
  }

  void ExpectRefused() {
    SendSamples(1, 4);
    RunUntil([&] { return proxy_->connection_count >= 3; });
    EXPECT_THAT(received_, IsEmpty());
    EXPECT_EQ(delivered_count_, 0);
  }

  CertifiedKey authority_ = GenerateCertificateAuthority();
  AsioEventLoop loop_;
  Address address_;
  std::unique_ptr<TcpNetwork> receiver_;
  std::unique_ptr<FaultProxy> proxy_;
  std::unique_ptr<TcpNetwork> sender_;
  std::vector<std::string> sent_;
  std::vector<std::string> received_;
  size_t delivered_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(EncryptLoopback, TcpNetworkTest, testing::Bool());

TEST_P(TcpNetworkTest, DeliversPacketsOfAllSizesInOrder) {
  SendSamples(3000, 10);
  SendSamples(100, 22);
  Send({"", std::vector<Buffer>(5000, MakeSampleBuffer(0, 3))});
  EXPECT_THAT(received_, IsEmpty());
  ExpectAllDelivered();
}

TEST_P(TcpNetworkTest, DeliversToItselfWithoutCountingBytes) {
  address_ = sender_->GetLocalAddress();
  RecordPackets(*sender_);
  sender_->Send(address_, kChannel, {"dropped"}, [] { FAIL(); });
  sender_->Disconnect(address_, kChannel);
  SendSamples(200, 23);
  EXPECT_THAT(received_, IsEmpty());
  ExpectAllDelivered();
  EXPECT_EQ(sender_->GetSentByteCount(kChannel), 0);
}

TEST_P(TcpNetworkTest, CountsPayloadAndFramingPerChannel) {
  Send({"abc", {MakeSampleBuffer(0, 1000)}});
  ExpectAllDelivered();
  EXPECT_EQ(sender_->GetSentByteCount(kChannel), 1003 + 48);
  EXPECT_EQ(sender_->GetSentByteCount(Channel::kIngest), 0);
}

TEST_P(TcpNetworkTest, EncryptsLoopbackOnlyWhenAsked) {
  std::string traffic;
  proxy_->filter = [&](bool, std::span<char> bytes) {
    traffic.append(bytes.data(), bytes.size());
    return Action::kForward;
  };
  Send({"a recognizable header"});
  ExpectAllDelivered();
  EXPECT_EQ(traffic.find("a recognizable header") == std::string::npos, GetParam());
}

TEST_P(TcpNetworkTest, ResumesAfterResetsAndCorruption) {
  std::mt19937_64 random(1);
  int fault_count = 0;
  proxy_->filter = [&](bool, std::span<char> bytes) {
    if (fault_count >= 30 || random() % 20 != 0) return Action::kForward;
    if (++fault_count % 2 == 0) return Action::kClose;
    bytes[random() % bytes.size()] ^= 1;
    return Action::kForward;
  };
  while (fault_count < 30 && !HasFailure()) {
    SendSamples(100, 18);
    ExpectAllDelivered();
  }
  EXPECT_GT(proxy_->connection_count, 15);
}

TEST_P(TcpNetworkTest, ResumesInsideAPacket) {
  size_t byte_count = 0;
  proxy_->filter = [&](bool, std::span<char> bytes) {
    byte_count += bytes.size();
    if (byte_count < (2 << 20)) return Action::kForward;
    byte_count = 0;
    return Action::kClose;
  };
  Send({"", {MakeSampleBuffer(0, 10 << 20)}});
  ExpectAllDelivered();
}

TEST_P(TcpNetworkTest, ReportsAStallAndRecoversWhenAcknowledgementsWereLost) {
  SendSamples(1, 4);
  ExpectAllDelivered();
  bool is_partitioned = true;
  proxy_->filter = [&](bool is_upstream, std::span<char>) {
    return is_partitioned && !is_upstream ? Action::kDiscard : Action::kForward;
  };
  SendSamples(10, 10);
  RunUntil(
      [&] { return received_ == sent_ && !sender_->ListStalledPeers(kChannel, 300ms).empty(); });
  EXPECT_THAT(sender_->ListStalledPeers(kChannel, 300ms), ElementsAre(address_));
  EXPECT_THAT(sender_->ListStalledPeers(Channel::kIngest, 0ms), IsEmpty());
  EXPECT_EQ(delivered_count_, 1);
  is_partitioned = false;
  ExpectAllDelivered();
  EXPECT_THAT(sender_->ListStalledPeers(kChannel, 0ms), IsEmpty());
}

TEST_P(TcpNetworkTest, ALocalPauseIsNotAStall) {
  SendSamples(1, 4);
  std::this_thread::sleep_for(600ms);
  EXPECT_THAT(sender_->ListStalledPeers(kChannel, 500ms), IsEmpty());
  loop_.GetContext().poll();
  EXPECT_THAT(sender_->ListStalledPeers(kChannel, 500ms), IsEmpty());
  ExpectAllDelivered();
}

TEST_P(TcpNetworkTest, BulkDataDoesNotDelayAnotherChannel) {
  Send({"", std::vector<Buffer>(256, MakeSampleBuffer(0, 1 << 20))});
  RunUntil([&] { return sender_->GetSentByteCount(kChannel) > 0; });
  bool is_delivered = false;
  sender_->Send(address_, Channel::kHeartbeat, {}, [&] { is_delivered = true; });
  RunUntil([&] { return is_delivered; });
  EXPECT_LT(sender_->GetSentByteCount(kChannel), 128 << 20);
}

TEST_P(TcpNetworkTest, ReportsTheSizeOfAPartialPacket) {
  Send({"", std::vector<Buffer>(32, MakeSampleBuffer(0, 1 << 20))});
  RunUntil([&] { return receiver_->GetPartialPacketSize("sender:1", kChannel) > (1 << 20); });
  EXPECT_THAT(received_, IsEmpty());
  EXPECT_EQ(receiver_->GetPartialPacketSize("sender:1", Channel::kIngest), 0);
  EXPECT_EQ(receiver_->GetPartialPacketSize("sender:2", kChannel), 0);
  ExpectAllDelivered();
  EXPECT_EQ(receiver_->GetPartialPacketSize("sender:1", kChannel), 0);
}

TEST_P(TcpNetworkTest, DisconnectDropsPacketsAndTheirCallbacks) {
  for (int index = 0; index < 50; ++index) {
    sender_->Send(address_, kChannel, {"old"}, [this, index] {
      EXPECT_EQ(index, 0);
      sender_->Disconnect(address_, kChannel);
      Send({"new"});
    });
  }
  RunUntil([&] { return delivered_count_ == 1; });
  EXPECT_EQ(received_.back(), sent_.back());
  EXPECT_LE(received_.size(), 51);
}

TEST_P(TcpNetworkTest, ContinuesAfterEitherEndRestarts) {
  SendSamples(10, 12);
  ExpectAllDelivered();
  receiver_.reset();
  SendSamples(10, 12);
  RunUntil([&] { return proxy_->connection_count >= 3; });
  StartReceiver(address_);
  ExpectAllDelivered();
  StartSender(MakeOptions());
  SendSamples(10, 12);
  ExpectAllDelivered();
}

TEST_P(TcpNetworkTest, ClosesIdleConnections) {
  TcpNetworkOptions options = MakeOptions();
  options.idle_timeout = 1ms;
  StartSender(options);
  for (int round = 0; round < 2; ++round) {
    sent_.push_back(SummarizePacket({"without a callback"}));
    sender_->Send(address_, kChannel, {"without a callback"});
    RunUntil([&] {
      return received_ == sent_ &&
             sender_->GetConnectionCount() + receiver_->GetConnectionCount() == 0;
    });
  }
  EXPECT_GE(proxy_->connection_count, 2);
}

TEST_P(TcpNetworkTest, ClosesUnusedStreamsBeyondTheLimit) {
  TcpNetworkOptions options = MakeOptions();
  options.idle_timeout = 1h;
  options.max_training_stream_count = 1;
  StartSender(options);
  for (const Channel channel : {Channel::kBlobs, Channel::kProgress, Channel::kFirstSubflow}) {
    sender_->Send(address_, channel, {"dropped by the receiver"});
  }
  SendSamples(10, 20);
  ExpectAllDelivered();
  RunUntil([&] { return proxy_->connection_count >= 4 && sender_->GetConnectionCount() == 2; });
}

TEST_P(TcpNetworkTest, AcknowledgesPacketsThatTheReceiverRejects) {
  receiver_->SetReceiver(kChannel, [&](const Address&, const Packet&) {
    RecordPackets(*receiver_);
    throw Error(ErrorCode::kCorruption, "rejected");
  });
  SendSamples(2, 8);
  RunUntil([&] { return delivered_count_ == 2; });
  EXPECT_THAT(received_, ElementsAre(sent_[1]));
}

TEST_P(TcpNetworkTest, ResolvesHostNames) {
  TcpNetworkOptions options = MakeOptions();
  options.advertised_address = "sender:1";
  options.dial_addresses[address_] = fmt::format("localhost:{}", HostPort::Parse(address_).port);
  sender_ = std::make_unique<TcpNetwork>(loop_, options);
  SendSamples(3, 8);
  ExpectAllDelivered();
}

TEST_P(TcpNetworkTest, RefusesASenderOfAnotherAuthority) {
  TcpNetworkOptions options = MakeOptions();
  options.credentials.identity = IssueCertificate(GenerateCertificateAuthority(), "node", {});
  StartSender(options);
  ExpectRefused();
}

TEST_P(TcpNetworkTest, RefusesAReceiverOfAnotherAuthority) {
  TcpNetworkOptions options = MakeOptions();
  options.credentials.ca_pem = GenerateCertificateAuthority().certificate_pem;
  StartSender(options);
  ExpectRefused();
}

TEST_P(TcpNetworkTest, RefusesPacketsForAnotherNode) {
  address_ = "other:1";
  StartSender(MakeOptions());
  ExpectRefused();
}

TEST_P(TcpNetworkTest, ClosesAConnectionThatDoesNotSpeakTls) {
  asio::ip::tcp::socket socket(loop_.GetContext());
  socket.connect({asio::ip::address_v4::loopback(), HostPort::Parse(address_).port});
  asio::write(socket, asio::buffer("GET / HTTP/1.1\r\n\r\n"));
  std::string reply;
  bool is_closed = false;
  asio::async_read(socket, asio::dynamic_buffer(reply),
                   [&](std::error_code, size_t) { is_closed = true; });
  RunUntil([&] { return is_closed; });
  SendSamples(1, 4);
  ExpectAllDelivered();
}

}  // namespace
}  // namespace dsgd
