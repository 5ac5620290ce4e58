// Measures how long a worker's bulk data takes to reach each peer, which shows a slow link.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/event_loop.h"
#include "net/network.h"

namespace dsgd {

// Forwards every call. It measures the channels of ingest, training and repair.
class MeteredNetwork : public Network {
 public:
  struct LinkUsage {
    Address peer;
    uint64_t sent_bytes = 0;
    Duration busy_time{};  // The time for which a packet to `peer` was undelivered.
  };

  MeteredNetwork(Network& network, EventLoop& clock) : network_(network), clock_(clock) {}

  const Address& GetLocalAddress() const override { return network_.GetLocalAddress(); }
  void SetReceiver(Channel channel, Receiver receiver) override {
    network_.SetReceiver(channel, std::move(receiver));
  }
  void Send(const Address& peer, Channel channel, Packet packet,
            std::function<void()> on_delivered = {}) override;
  void Disconnect(const Address& peer, Channel channel) override;
  std::vector<Address> ListStalledPeers(Channel channel, Duration timeout) const override {
    return network_.ListStalledPeers(channel, timeout);
  }
  uint64_t GetPartialPacketSize(const Address& peer, Channel channel) const override {
    return network_.GetPartialPacketSize(peer, channel);
  }
  uint64_t GetSentByteCount(Channel channel) const override {
    return network_.GetSentByteCount(channel);
  }

  // Returns the usage of up to `max_count` links with the longest busy times, and restarts their
  // measurement. The usage of other links accumulates until a later call returns it.
  std::vector<LinkUsage> TakeBusiestLinks(size_t max_count);

  // Returns the highest rate, in bytes per second, that the deliveries since ResetRate have had
  // over all the time with an undelivered packet. It is a lower bound of what the worker can send.
  double GetPeakRate() const { return peak_rate_; }
  void ResetRate();

 private:
  struct Link {
    // Adds the time since the previous call to busy_time if a packet was undelivered.
    void AdvanceTo(TimePoint now);

    std::map<Channel, size_t> undelivered_counts;  // Without zeros.
    TimePoint updated_at;
    uint64_t sent_bytes = 0;
    Duration busy_time{};
  };

  void ConfirmPacket(Link& link, Channel channel, uint64_t byte_count);
  void AdvanceBusyTime();

  Network& network_;
  EventLoop& clock_;
  std::map<Address, Link> links_;
  // Of all links together.
  size_t undelivered_count_ = 0;
  TimePoint updated_at_;
  uint64_t delivered_bytes_ = 0;
  Duration busy_time_{};
  double peak_rate_ = 0;
  CallbackScope scope_;
};

}  // namespace dsgd
