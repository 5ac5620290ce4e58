// A client of etcd's JSON gateway. Methods and callbacks run on the event loop.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/election_timeout.h"
#include "base/event_loop.h"
#include "base/json.h"
#include "base/release_handle.h"
#include "base/thread_pool.h"
#include "net/http_client.h"

namespace dsgd {

// Destroying the handle drops the callback and stops retries. The request may still take effect.
using RequestHandle = ReleaseHandle;

void LogDamagedDatabase(const std::string& endpoint);

class TransactionClient {
 public:
  virtual ~TransactionClient() = default;

  // Sends `transaction` until one copy is answered. Other copies may execute before that one or at
  // any later time, so its comparisons must make it idempotent.
  [[nodiscard]] virtual RequestHandle Execute(const Json& transaction,
                                              std::function<void(const Json&)> on_response) = 0;

  // As Execute, for a transaction that only reads one range of chunks that nobody is writing. A
  // checksum cannot show that a key is missing, so a client of several members returns undamaged
  // entries on which two of them agree. It returns damaged ones only if no member has others.
  // `on_unverified` runs at most once, if a member answers but the read does not finish.
  [[nodiscard]] virtual RequestHandle ExecuteVerifiedRead(
      const Json& transaction, std::function<void(const Json&)> on_response,
      const std::function<void()>& /*on_unverified*/) {
    return Execute(transaction, std::move(on_response));
  }
};

// Hedges transactions: one that is not answered promptly is also sent to the next endpoint, and the
// first answer wins. A paused member thus costs little time, and a slow cluster causes no failure.
// The client must outlive its request handles.
class EtcdClient : public TransactionClient {
 public:
  // `response` is null if the call failed; `error` then has the reason.
  using ResultCallback = std::function<void(const Json& response, const std::string& error)>;

  // `endpoints` are URLs, which are first tried in this order.
  EtcdClient(EventLoop& loop, std::vector<std::string> endpoints, TlsCredentials tls,
             ElectionTimeout election_timeout = {});

  ElectionTimeout GetElectionTimeout() const { return election_timeout_; }

  RequestHandle Execute(const Json& transaction,
                        std::function<void(const Json&)> on_response) override;
  RequestHandle ExecuteVerifiedRead(const Json& transaction,
                                    std::function<void(const Json&)> on_response,
                                    const std::function<void()>& on_unverified) override;

  // Posts `request` to `url` without retrying.
  [[nodiscard]] RequestHandle CallOnce(std::string url, const Json& request, Duration timeout,
                                       ResultCallback on_result);

  // As CallOnce, for a GET request.
  [[nodiscard]] RequestHandle FetchUrl(std::string url, Duration timeout, ResultCallback on_result);

  // Returns the endpoint that answered the latest transaction.
  const std::string& GetPreferredEndpoint() const { return endpoints_[endpoint_order_[0]]; }

 private:
  class HedgedRequest;

  // Sends a GET request if `body` is null.
  RequestHandle Post(std::string url, std::shared_ptr<const std::string> body, Duration timeout,
                     ResultCallback on_result);

  EventLoop& loop_;
  const std::vector<std::string> endpoints_;
  const ElectionTimeout election_timeout_;
  std::vector<size_t> endpoint_order_;  // The indices in the order in which a request tries them.
  Duration typical_latency_{};          // A moving average over the calls that were answered first.
  HttpClient http_client_;
  ThreadPool thread_pool_;
};

}  // namespace dsgd
