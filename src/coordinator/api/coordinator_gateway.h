// Lets HTTP threads call the Coordinator of the current term, which lives on the event loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "coordinator/coordinator.h"

namespace dsgd {

class CoordinatorGateway {
 public:
  using Request = std::function<void(Coordinator&, Coordinator::Reply)>;

  explicit CoordinatorGateway(EventLoop& loop) : loop_(loop) {}

  // On the loop. A term lasts from StartTerm to EndTerm.
  void StartTerm(const std::function<std::unique_ptr<Coordinator>()>& create_coordinator);
  void EndTerm();
  // Until the next StartTerm, requests are answered with `reason` for not leading.
  void RefuseTerm(std::string reason) { refusal_reason_ = std::move(reason); }

  // Runs `request` on the loop and blocks until its reply, which it may delay by `wait`. Throws the
  // reply's error, or kUnavailable if this node is not the leader or gets no reply in time. The
  // request may run after the call has ended, so it must own its arguments.
  Json Call(Request request, Duration wait = {});

  // Returns the result of `compute`, which runs on the loop, whether or not this node leads.
  Json CallOnLoop(std::function<Json()> compute);

 private:
  Json WaitForReply(std::function<void(Coordinator::Reply)> start, Duration wait);

  EventLoop& loop_;
  std::unique_ptr<Coordinator> coordinator_;
  std::optional<Error> start_error_;
  std::optional<std::string> refusal_reason_;
  CallbackScope scope_;
};

}  // namespace dsgd
