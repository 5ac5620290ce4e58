#include "coordinator/api/coordinator_gateway.h"

#include <spdlog/spdlog.h>

#include <future>
#include <utility>

#include "protocol/follower_error.h"

namespace dsgd {
namespace {

constexpr Duration kReplyTimeout = std::chrono::seconds(10);

}  // namespace

void CoordinatorGateway::StartTerm(
    const std::function<std::unique_ptr<Coordinator>()>& create_coordinator) {
  try {
    coordinator_ = create_coordinator();
  } catch (const Error& error) {
    // Without a coordinator nothing is written or deleted, so the stored state stays intact.
    spdlog::critical("cannot start the coordinator: {}", error.what());
    refusal_ = error;
  }
}

void CoordinatorGateway::EndTerm() {
  coordinator_.reset();
  refusal_.reset();
}

void CoordinatorGateway::RefuseRequests(const Error& reason) {
  coordinator_.reset();
  refusal_ = reason;
}

Json CoordinatorGateway::Call(Request request, Duration wait) {
  return WaitForReply(
      [this, request = std::move(request)](Coordinator::Reply reply) {
        if (coordinator_) return request(*coordinator_, std::move(reply));
        reply(refusal_.value_or(Error(ErrorCode::kUnavailable, "{}", kFollowerError)));
      },
      wait);
}

Json CoordinatorGateway::CallOnLoop(std::function<Json()> compute) {
  return WaitForReply(
      [compute = std::move(compute)](const Coordinator::Reply& reply) { reply(compute()); }, {});
}

Json CoordinatorGateway::WaitForReply(std::function<void(Coordinator::Reply)> start,
                                      Duration wait) {
  auto promise = std::make_shared<std::promise<CoordinatorResult>>();
  std::future<CoordinatorResult> future = promise->get_future();
  loop_.Post(scope_.Bind([start = std::move(start), promise = std::move(promise)] {
    start([promise](CoordinatorResult result) { promise->set_value(std::move(result)); });
  }));
  if (future.wait_for(wait + election_timeout_.Scale(kReplyTimeout)) != std::future_status::ready) {
    throw Error(ErrorCode::kUnavailable, "the meta store did not answer in time");
  }
  try {
    CoordinatorResult result = future.get();
    if (const Error* error = std::get_if<Error>(&result)) throw Error(*error);
    return std::get<Json>(std::move(result));
  } catch (const std::future_error&) {
    throw Error(ErrorCode::kUnavailable, "this node lost the leadership during the request");
  }
}

}  // namespace dsgd
