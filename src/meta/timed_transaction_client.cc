#include "meta/timed_transaction_client.h"

#include <memory>
#include <utility>

namespace dsgd {
namespace {

// The timeout doubles each time it expires, so a request that is only slow finishes eventually.
constexpr Duration kInitialTransactionTimeout = std::chrono::seconds(10);
constexpr Duration kTimeoutResetInterval = std::chrono::minutes(10);

struct TimedRequest {
  CallbackScope timer_scope;
  RequestHandle handle;
};

}  // namespace

TimedTransactionClient::TimedTransactionClient(EventLoop& loop, TransactionClient& client,
                                               std::function<void()> on_timeout,
                                               ElectionTimeout election_timeout)
    : loop_(loop),
      client_(client),
      on_timeout_(std::move(on_timeout)),
      initial_timeout_(election_timeout.Scale(kInitialTransactionTimeout)) {}

RequestHandle TimedTransactionClient::Execute(const Json& transaction,
                                              ResponseCallback on_response) {
  return SendWithTimeout(
      [&](ResponseCallback callback) { return client_.Execute(transaction, std::move(callback)); },
      std::move(on_response));
}

RequestHandle TimedTransactionClient::ExecuteVerifiedRead(
    const Json& transaction, ResponseCallback on_response,
    const std::function<void()>& on_unverified) {
  return SendWithTimeout(
      [&](ResponseCallback callback) {
        return client_.ExecuteVerifiedRead(transaction, std::move(callback), on_unverified);
      },
      std::move(on_response));
}

RequestHandle TimedTransactionClient::SendWithTimeout(
    const std::function<RequestHandle(ResponseCallback)>& send, ResponseCallback on_response) {
  if (loop_.GetTime() - last_timeout_time_ > kTimeoutResetInterval) timeout_count_ = 0;
  auto request = std::make_shared<TimedRequest>();
  loop_.PostAfter(initial_timeout_ * (1 << timeout_count_),
                  request->timer_scope.Bind([this] { HandleTimeout(); }));
  request->handle = send([&timer_scope = request->timer_scope,
                          on_response = std::move(on_response)](const Json& response) {
    timer_scope.CancelAll();
    on_response(response);
  });
  return request;
}

void TimedTransactionClient::HandleTimeout() {
  ++timeout_count_;
  last_timeout_time_ = loop_.GetTime();
  on_timeout_();
}

}  // namespace dsgd
