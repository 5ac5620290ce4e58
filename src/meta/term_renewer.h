// Keeps a leader's term by rewriting the heartbeat key. It has an event loop and an etcd client of
// its own, so that no work of the coordinator can delay it.
#pragma once

#include <functional>
#include <optional>

#include "base/event_loop.h"
#include "meta/etcd_meta_store.h"

namespace dsgd {

// Call its methods on `main_loop`, and destroy it while `renewal_loop` is not running.
class TermRenewer {
 public:
  using EndCallback = std::function<void(const char* reason)>;

  // `client` runs on `renewal_loop`.
  TermRenewer(EventLoop& main_loop, EventLoop& renewal_loop, TransactionClient& client,
              ClusterKeys keys);

  // Renews `term` until StopRenewal. It stops earlier, and calls `on_ended` on `main_loop`, if a
  // later term exists, etcd acknowledges no heartbeat for `lease_duration` or `main_loop` hangs.
  void StartRenewal(const TermFence& term, Duration lease_duration, EndCallback on_ended);
  // A call of `on_ended` that is already posted still runs.
  void StopRenewal();

 private:
  struct Renewal {
    TermFence term;
    Duration lease_duration{};
    EndCallback on_ended;
    uint64_t heartbeat_revision = 0;
    TimePoint acknowledged_at;
    std::optional<TimePoint> probe_posted_at;  // Set until `main_loop` has run the probe.
    RequestHandle request;
  };

  void SendHeartbeat();
  void ProbeMainLoop();
  void CheckLease();
  void EndRenewal(const char* reason);
  void ResetRenewal();

  EventLoop& main_loop_;
  EventLoop& loop_;
  TransactionClient& client_;
  const ClusterKeys keys_;
  // These two belong to `loop_`.
  Renewal renewal_;
  CallbackScope renewal_scope_;
  const CallbackScope scope_;
};

}  // namespace dsgd
