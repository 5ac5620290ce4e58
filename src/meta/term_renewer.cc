#include "meta/term_renewer.h"

#include <algorithm>
#include <utility>

namespace dsgd {
namespace {

constexpr Duration kRenewalInterval = std::chrono::milliseconds(150);
// A main loop that runs no posted callback for this long hangs, and another node must lead.
constexpr Duration kHangTimeout = std::chrono::seconds(30);

}  // namespace

TermRenewer::TermRenewer(EventLoop& main_loop, EventLoop& renewal_loop, TransactionClient& client,
                         ClusterKeys keys)
    : main_loop_(main_loop), loop_(renewal_loop), client_(client), keys_(std::move(keys)) {}

void TermRenewer::StartRenewal(const TermFence& term, Duration lease_duration,
                               EndCallback on_ended) {
  loop_.Post(scope_.Bind([=, this, on_ended = std::move(on_ended)] {
    ResetRenewal();
    renewal_ = {.term = term,
                .lease_duration = lease_duration,
                .on_ended = on_ended,
                .heartbeat_revision = term.revision,
                .acknowledged_at = loop_.GetTime()};
    SendHeartbeat();
    CheckLease();
  }));
}

void TermRenewer::StopRenewal() {
  loop_.Post(scope_.Bind([this] { ResetRenewal(); }));
}

// Comparing the heartbeat's own revision keeps delayed copies from prolonging a dead leader's term.
void TermRenewer::SendHeartbeat() {
  const Json get_heartbeat = MakeGet(keys_.heartbeat);
  std::vector<Json> comparisons = renewal_.term.CreateComparisons(keys_);
  comparisons.push_back(MakeRevisionComparison(keys_.heartbeat, renewal_.heartbeat_revision));
  renewal_.request = client_.Execute(
      MakeTransaction(std::move(comparisons), {MakePut(keys_.heartbeat, ""), get_heartbeat},
                      {MakeGet(keys_.leader), get_heartbeat}),
      [this, send_time = loop_.GetTime()](const Json& response) {
        if (!HasSucceeded(response) && !renewal_.term.Matches(GetEntry(response, 0))) {
          return EndRenewal("another node was elected");
        }
        renewal_.heartbeat_revision = GetEntry(response, 1).revision;
        renewal_.acknowledged_at = loop_.GetTime();
        loop_.PostAfter(
            std::max(Duration(0), send_time + kRenewalInterval - renewal_.acknowledged_at),
            renewal_scope_.Bind([this] { SendHeartbeat(); }));
      });
}

void TermRenewer::ProbeMainLoop() {
  renewal_.probe_posted_at = loop_.GetTime();
  main_loop_.Post(scope_.Bind([this, on_answered = renewal_scope_.Bind([this] {
    renewal_.probe_posted_at.reset();
  })] { loop_.Post(on_answered); }));
}

void TermRenewer::CheckLease() {
  const TimePoint now = loop_.GetTime();
  const Duration remaining = renewal_.acknowledged_at + renewal_.lease_duration - now;
  if (remaining <= Duration(0)) return EndRenewal("etcd acknowledged no heartbeat in time");
  if (now - renewal_.probe_posted_at.value_or(now) > kHangTimeout) {
    return EndRenewal("its event loop hung");
  }
  if (!renewal_.probe_posted_at) ProbeMainLoop();
  loop_.PostAfter(remaining, renewal_scope_.Bind([this] { CheckLease(); }));
}

void TermRenewer::EndRenewal(const char* reason) {
  main_loop_.Post(std::bind_front(std::move(renewal_.on_ended), reason));
  ResetRenewal();
}

void TermRenewer::ResetRenewal() {
  renewal_scope_.CancelAll();
  renewal_ = {};
}

}  // namespace dsgd
