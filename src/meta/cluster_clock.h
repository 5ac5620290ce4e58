// The wall clock of the coordinator: the median of the meta nodes' clocks. Records compare the
// times of different leaders, so a minority of wrong clocks must not reach them
// (journal/bugs/operations/fast-clock-fails-jobs.md).
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/event_loop.h"
#include "net/network.h"

namespace dsgd {

// It is `loop`, except for GetUnixMilliseconds. Create it on the loop, or before the loop runs.
class ClusterClock : public EventLoop {
 public:
  // Takes over Channel::kClock. `meta_addresses` may include the local address.
  ClusterClock(EventLoop& loop, Network& network, std::vector<Address> meta_addresses);
  ~ClusterClock() override { network_.SetReceiver(Channel::kClock, {}); }

  // Returns the local clock's time while that is near the median.
  int64_t GetUnixMilliseconds() const override;

  TimePoint GetTime() const override { return loop_.GetTime(); }
  void Post(std::function<void()> callback) override { loop_.Post(std::move(callback)); }
  void PostAfter(Duration delay, std::function<void()> callback) override {
    loop_.PostAfter(delay, std::move(callback));
  }

 private:
  // Returns what to add to `local_ms`, which is the local clock's present time.
  int64_t ComputeCorrection(int64_t local_ms) const;
  void SendProbes();
  void ReceiveProbe(const Address& sender, const Packet& packet);

  EventLoop& loop_;
  Network& network_;
  std::vector<Address> peers_;
  mutable std::mutex mutex_;
  // By peer: its wall clock minus the local monotonic one, so a step of the local wall clock
  // changes none, and a peer that is down still counts.
  std::map<Address, int64_t> offsets_ms_;
  bool is_corrected_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
