// Calls the HTTP API (docs/http-api.md) on whichever meta node leads.
#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/json.h"
#include "net/cluster_config.h"
#include "net/http_client.h"

namespace dsgd {

using Milliseconds = std::chrono::milliseconds;

struct ApiCall {
  std::string method = "GET";
  std::string path;
  std::string body;
  Milliseconds long_poll{0};  // How long the server may hold the reply on purpose.
  // The time without a reply from a leader after which the call fails; by default the client's.
  std::optional<Milliseconds> timeout;
};

// Every route is idempotent, so a call goes to the last known leader and, if that is slow to reply,
// also to all other meta nodes. A paused or cut-off leader therefore delays a call only until its
// successor is elected. Thread-safe.
class ApiClient {
 public:
  ApiClient(const ClusterConfig& config, Milliseconds timeout);
  ~ApiClient();

  // Returns the leader's reply or throws its error. Throws kUnavailable if no leader replied in
  // time, in which case the call may or may not have taken effect.
  Json Send(const ApiCall& call);
  Json Get(const std::string& path);
  Json Post(const std::string& path, const Json& body);

  // For requests to the holders of shards.
  HttpClient& GetDownloadClient() { return download_http_; }
  Milliseconds GetTimeout() const { return timeout_; }

 private:
  class Race;

  const std::vector<std::string> addresses_;
  const Milliseconds timeout_;
  const Milliseconds stall_timeout_;
  HttpClient http_;
  HttpClient download_http_;
  std::mutex mutex_;
  std::optional<size_t> leader_index_;
  std::list<std::unique_ptr<Race>> races_;  // Decided, but their losers may still be cancelling.
};

// Returns a random id for a request or a lease.
std::string GenerateRequestId();

std::string GetJobPath(const std::string& job_id);
std::string GetModelPath(const std::string& model);

// Jobs and transfers outlive an outage, so a wait tolerates one this many times longer than other
// calls do.
inline constexpr int kWaitTimeoutFactor = 20;

// As WaitForJob, for a publication or an import.
Json WaitForTransfer(ApiClient& client, Json status, Milliseconds outage_timeout);

// Follows the job whose last known status is `status` until it is committed or failed and its
// publication has ended, and returns that final status. It outlasts a leaderless period of up to
// `outage_timeout`.
Json WaitForJob(ApiClient& client, Json status, Milliseconds outage_timeout,
                const std::function<void(const Json&)>& on_status);

}  // namespace dsgd
