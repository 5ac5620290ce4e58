// Reports a request that stays unanswered. A leader's heartbeats are small and have connections of
// their own, so they do not show that its reads and commits succeed.
#pragma once

#include <functional>

#include "meta/etcd_client.h"

namespace dsgd {

class TimedTransactionClient : public TransactionClient {
 public:
  // A request continues after `on_timeout` until its handle is destroyed.
  TimedTransactionClient(EventLoop& loop, TransactionClient& client,
                         std::function<void()> on_timeout, ElectionTimeout election_timeout = {});

  RequestHandle Execute(const Json& transaction,
                        std::function<void(const Json&)> on_response) override;
  RequestHandle ExecuteVerifiedRead(const Json& transaction,
                                    std::function<void(const Json&)> on_response,
                                    const std::function<void()>& on_unverified) override;

 private:
  using ResponseCallback = std::function<void(const Json&)>;

  RequestHandle SendWithTimeout(const std::function<RequestHandle(ResponseCallback)>& send,
                                ResponseCallback on_response);
  void HandleTimeout();

  EventLoop& loop_;
  TransactionClient& client_;
  const std::function<void()> on_timeout_;
  const Duration initial_timeout_;
  int timeout_count_ = 0;
  TimePoint last_timeout_time_;
};

}  // namespace dsgd
