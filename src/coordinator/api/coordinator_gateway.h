// Lets HTTP threads call the Coordinator of the current term, which lives on the event loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/election_timeout.h"
#include "base/event_loop.h"
#include "coordinator/coordinator.h"

namespace dsgd {

class CoordinatorGateway {
 public:
  using Request = std::function<void(Coordinator&, Coordinator::Reply)>;

  explicit CoordinatorGateway(EventLoop& loop, ElectionTimeout election_timeout = {})
      : loop_(loop), election_timeout_(election_timeout) {}

  // On the loop. A term lasts from StartTerm to EndTerm.
  void StartTerm(const std::function<std::unique_ptr<Coordinator>()>& create_coordinator);
  void EndTerm();
  // Destroys the coordinator. Until the next of these calls, requests fail with `reason`.
  void RefuseRequests(const Error& reason);

  // Runs `request` on the loop and blocks until its reply, which it may delay by `wait`. Throws the
  // reply's error, or kUnavailable if this node is not the leader or gets no reply in time. The
  // request may run after the call has ended, so it must own its arguments.
  Json Call(Request request, Duration wait = {});

  // Returns the result of `compute`, which runs on the loop, whether or not this node leads.
  Json CallOnLoop(std::function<Json()> compute);

  // Blocks as CallOnLoop does.
  bool HasCoordinator() {
    return CallOnLoop([this] { return coordinator_ != nullptr; });
  }

  // As Call, for a request that needs no coordinator.
  Json WaitForReply(std::function<void(Coordinator::Reply)> start, Duration wait);

 private:
  EventLoop& loop_;
  const ElectionTimeout election_timeout_;
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<Error> refusal_;
  CallbackScope scope_;
};

}  // namespace dsgd
