// The production Network: one mutually authenticated TCP connection per stream, resumed without
// loss or duplication when it breaks. journal/design/transport.md has the design and its
// measurements.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "net/asio_event_loop.h"
#include "net/credentials.h"
#include "net/network.h"

namespace dsgd {

struct TcpNetworkOptions {
  std::string listen_address;  // "host:port"; port 0 picks a free one.
  Address advertised_address;  // How other nodes name this one. Defaults to the bound address.
  TlsCredentials credentials;
  // Connects to the mapped address instead of the peer's own, for example through a proxy.
  std::map<Address, std::string> dial_addresses;
  // Keeps encrypting after the handshake between loopback peers. It is off because only root can
  // read loopback traffic, and it costs CPU (journal/design/transport.md). Turn it on if a loopback
  // address is a tunnel to another host, or to measure the cost of TLS on one machine.
  bool encrypt_loopback = false;
  // A worker's certificate cannot send from these addresses, or on Channel::kSupervisor.
  std::vector<Address> meta_addresses;
  // A stream without outstanding packets closes its connection after this time.
  Duration idle_timeout = std::chrono::seconds(30);
  // Beyond this many streams among workers, those close at once, the longest unused ones first. In
  // a user epoch, a worker talks to every third of the others or more.
  size_t max_training_stream_count = 1536;
};

// Construct and destroy it on the loop thread or while the loop is not running, and never inside
// one of its own callbacks.
class TcpNetwork : public Network {
 public:
  // Starts listening. Throws Error if the address is in use or the credentials are malformed.
  TcpNetwork(AsioEventLoop& loop, TcpNetworkOptions options);
  ~TcpNetwork() override;

  const Address& GetLocalAddress() const override;
  void SetReceiver(Channel channel, Receiver receiver) override;
  void Send(const Address& peer, Channel channel, Packet packet,
            std::function<void()> on_delivered = {}) override;
  void Disconnect(const Address& peer, Channel channel) override;
  std::vector<Address> ListStalledPeers(Channel channel, Duration timeout) const override;
  bool IsRefused(const Address& peer, Channel channel) const override;
  uint64_t GetPartialPacketSize(const Address& peer, Channel channel) const override;
  uint64_t GetSentByteCount(Channel channel) const override;

  // Returns the number of established connections, in both directions.
  size_t GetConnectionCount() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dsgd
