#include "net/tcp_network.h"

#include <random>
#include <unordered_map>

#include "net/tcp/listener.h"
#include "net/tcp/local_stream.h"
#include "net/tcp/outbound_stream.h"

namespace dsgd {
namespace {

uint64_t GenerateIncarnation() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

struct TcpNetwork::State {
  using Streams = std::unordered_map<Address, std::shared_ptr<OutboundStream>>;

  State(AsioEventLoop& loop, TcpNetworkOptions options)
      : context{loop, std::move(options), MakeTlsContext(context.options.credentials),
                GenerateIncarnation()},
        listener(context) {
    Address& address = context.options.advertised_address;
    if (address.empty()) address = listener.GetBoundAddress();
    for (size_t index = 0; index < kChannelCount; ++index) {
      local_streams[index] = std::make_unique<LocalStream>(context, static_cast<Channel>(index));
    }
    ScheduleTick();
  }

  void ScheduleTick() {
    context.loop.PostAfter(ActiveClock::kTickInterval, scope.Bind([this] { RunTick(); }));
  }

  void RunTick() {
    context.clock.Tick(context.loop.GetTime());
    listener.CheckTimeouts();
    for (Streams& streams : outbound_streams) {
      std::erase_if(streams, [](const auto& entry) { return entry.second->IsIdle(); });
      for (const auto& [peer, stream] : streams) stream->CheckProgress();
    }
    CloseExcessStreams();
    ScheduleTick();
  }

  void CloseExcessStreams() {
    std::vector<size_t> channels = {static_cast<size_t>(Channel::kTraining),
                                    static_cast<size_t>(Channel::kProgress)};
    for (size_t index = kChannelCount - kSubflowCount; index < kChannelCount; ++index) {
      channels.push_back(index);
    }
    size_t count = 0;
    for (const size_t channel : channels) count += outbound_streams[channel].size();
    if (count <= context.options.max_training_stream_count) return;
    std::vector<std::tuple<Duration, size_t, Address>> unused;
    for (const size_t channel : channels) {
      for (const auto& [peer, stream] : outbound_streams[channel]) {
        if (!stream->HasOutstandingPackets())
          unused.emplace_back(stream->GetProgressAge(), channel, peer);
      }
    }
    std::ranges::sort(unused, std::greater());
    unused.resize(std::min(unused.size(), count - context.options.max_training_stream_count));
    for (const auto& [age, channel, peer] : unused) outbound_streams[channel].erase(peer);
  }

  TransportContext context;
  Listener listener;
  std::array<Streams, kChannelCount> outbound_streams;
  std::array<std::unique_ptr<LocalStream>, kChannelCount> local_streams;
  CallbackScope scope;
};

TcpNetwork::TcpNetwork(AsioEventLoop& loop, TcpNetworkOptions options)
    : state_(std::make_unique<State>(loop, std::move(options))) {}

TcpNetwork::~TcpNetwork() = default;

const Address& TcpNetwork::GetLocalAddress() const {
  return state_->context.options.advertised_address;
}

void TcpNetwork::SetReceiver(Channel channel, Receiver receiver) {
  state_->context.receivers[static_cast<size_t>(channel)] =
      std::make_shared<Receiver>(std::move(receiver));
}

void TcpNetwork::Send(const Address& peer, Channel channel, Packet packet,
                      std::function<void()> on_delivered) {
  const auto index = static_cast<size_t>(channel);
  if (peer == GetLocalAddress()) {
    return state_->local_streams[index]->Send(std::move(packet), std::move(on_delivered));
  }
  std::shared_ptr<OutboundStream>& stream = state_->outbound_streams[index][peer];
  if (!stream) stream = std::make_shared<OutboundStream>(state_->context, peer, channel);
  stream->Send(std::move(packet), std::move(on_delivered));
}

void TcpNetwork::Disconnect(const Address& peer, Channel channel) {
  const auto index = static_cast<size_t>(channel);
  if (peer == GetLocalAddress()) return state_->local_streams[index]->DropPackets();
  if (const auto entry = state_->outbound_streams[index].extract(peer)) entry.mapped()->Close();
}

std::vector<Address> TcpNetwork::ListStalledPeers(Channel channel, Duration timeout) const {
  std::vector<Address> peers;
  for (const auto& [peer, stream] : state_->outbound_streams[static_cast<size_t>(channel)]) {
    if (stream->HasOutstandingPackets() && stream->GetProgressAge() >= timeout)
      peers.push_back(peer);
  }
  std::ranges::sort(peers);
  return peers;
}

bool TcpNetwork::IsRefused(const Address& peer, Channel channel) const {
  const auto& streams = state_->outbound_streams[static_cast<size_t>(channel)];
  const auto stream = streams.find(peer);
  return stream != streams.end() && stream->second->IsRefused();
}

uint64_t TcpNetwork::GetPartialPacketSize(const Address& peer, Channel channel) const {
  return state_->listener.GetPartialFrameSize(peer, channel);
}

uint64_t TcpNetwork::GetSentByteCount(Channel channel) const {
  return state_->context.sent_byte_counts[static_cast<size_t>(channel)];
}

size_t TcpNetwork::GetConnectionCount() const {
  size_t count = state_->listener.GetConnectionCount();
  for (const State::Streams& streams : state_->outbound_streams) {
    for (const auto& [peer, stream] : streams) count += stream->IsConnected();
  }
  return count;
}

}  // namespace dsgd
