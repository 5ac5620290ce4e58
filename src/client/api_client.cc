#include "client/api_client.h"

#include <atomic>
#include <condition_variable>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/event_loop.h"
#include "protocol/follower_error.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Milliseconds kHedgeDelay = 200ms;     // The known leader's head start.
constexpr Milliseconds kRetryInterval = 100ms;  // Per meta node.
constexpr Milliseconds kStallTimeout = 5s;
constexpr Milliseconds kLongPoll = 5s;
constexpr int kStatusUnavailable = 503;

}  // namespace

// Sends one call to every meta node, each from its own thread, until one of them leads.
class ApiClient::Race {
 public:
  struct Winner {
    size_t index;
    HttpResponse response;
  };

  Race(HttpClient& http, const std::vector<std::string>& addresses, std::optional<size_t> leader,
       const ApiCall& call, Milliseconds stall_timeout)
      : http_(http), running_count_(addresses.size()) {
    for (size_t index = 0; index < addresses.size(); ++index) {
      HttpCall request{.method = call.method,
                       .url = "https://" + addresses[index] + call.path,
                       .body = call.body,
                       .timeout = 0ms,
                       .stall_timeout = call.long_poll + stall_timeout,
                       .is_cancelled = [this] { return is_decided_.load(); }};
      const Milliseconds delay = leader && leader != index ? kHedgeDelay : 0ms;
      threads_.emplace_back([=, this] { RunContender(index, request, delay); });
    }
  }

  Winner WaitForWinner(Milliseconds timeout) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [&] { return is_decided_ || running_count_ == 0; });
    is_decided_ = true;
    changed_.notify_all();
    if (winner_) return std::move(*winner_);
    if (running_count_ == 0 && fatal_error_) throw Error(*fatal_error_);
    if (!refusals_.empty()) {
      throw Error(ErrorCode::kUnavailable, "the cluster is unavailable: {} (retried for {:g} s)",
                  refusals_.begin()->second, ToSeconds(timeout));
    }
    throw Error(ErrorCode::kUnavailable,
                "the cluster is unavailable: no leader replied in {:g} s ({})", ToSeconds(timeout),
                last_failure_);
  }

  bool HasEnded() const { return running_count_ == 0; }

 private:
  void RunContender(size_t index, const HttpCall& request, Milliseconds delay) {
    std::unique_lock lock(mutex_);
    for (; !changed_.wait_for(lock, delay, [&] { return is_decided_.load(); });
         delay = kRetryInterval) {
      lock.unlock();
      bool has_replied = false;
      try {
        HttpResponse response = http_.Send(request);
        has_replied = true;
        if (response.status == kStatusUnavailable) response.ThrowIfFailed();
        lock.lock();
        if (!is_decided_.exchange(true)) winner_ = Winner{index, std::move(response)};
      } catch (...) {
        const Error error = GetCurrentError();
        lock.lock();
        last_failure_ = error.what();
        refusals_.erase(index);
        if (has_replied && last_failure_ != kFollowerError) refusals_[index] = last_failure_;
        // An untrusted certificate rules out this address only.
        if (error.GetCode() != ErrorCode::kUnavailable) {
          fatal_error_ = error;
          break;
        }
      }
    }
    --running_count_;
    changed_.notify_all();
  }

  HttpClient& http_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<bool> is_decided_ = false;
  std::atomic<size_t> running_count_;
  std::optional<Winner> winner_;
  std::optional<Error> fatal_error_;
  std::string last_failure_ = "no meta node replied";
  std::map<size_t, std::string> refusals_;  // By node: its last reply, unless it is a follower.
  std::vector<std::jthread> threads_;
};

ApiClient::ApiClient(const ClusterConfig& config, Milliseconds timeout)
    : addresses_(config.meta_http_addresses),
      timeout_(timeout),
      stall_timeout_(std::chrono::ceil<Milliseconds>(config.election_timeout.Scale(kStallTimeout))),
      http_(config.MakeClientOptions()),
      download_http_(config.MakeDownloadOptions()) {}

ApiClient::~ApiClient() = default;

Json ApiClient::Send(const ApiCall& call) {
  std::unique_lock lock(mutex_);
  std::erase_if(races_, [](const auto& race) { return race->HasEnded(); });
  auto race = std::make_unique<Race>(http_, addresses_, leader_index_, call, stall_timeout_);
  lock.unlock();
  const Race::Winner winner = race->WaitForWinner(call.long_poll + call.timeout.value_or(timeout_));
  lock.lock();
  leader_index_ = winner.index;
  races_.push_back(std::move(race));
  lock.unlock();
  winner.response.ThrowIfFailed();
  return winner.response.ParseJson();
}

Json ApiClient::Get(const std::string& path) { return Send({.path = path}); }

Json ApiClient::Post(const std::string& path, const Json& body) {
  std::string text;
  try {
    text = body.dump();
  } catch (const Json::type_error& error) {
    throw Error(ErrorCode::kInvalidArgument, "an argument is not UTF-8: {}", error.what());
  }
  return Send({.method = "POST", .path = path, .body = std::move(text)});
}

std::string GenerateRequestId() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
}

std::string GetJobPath(const std::string& job_id) {
  return "/v1/jobs/" + EncodeUrlComponent(job_id);
}

std::string GetModelPath(const std::string& model) {
  return "/v1/models/" + EncodeUrlComponent(model);
}

Json WaitForTransfer(ApiClient& client, Json status, Milliseconds outage_timeout) {
  constexpr Milliseconds kPollInterval(50);
  const std::string path =
      "/v1/transfers/" + EncodeUrlComponent(status.at("transfer_id").get<std::string>());
  while (status.at("state") == "running") {
    std::this_thread::sleep_for(kPollInterval);
    status = client.Send({.path = path, .timeout = outage_timeout});
  }
  return status;
}

Json WaitForJob(ApiClient& client, Json status, Milliseconds outage_timeout,
                const std::function<void(const Json&)>& on_status) {
  const std::string path = GetJobPath(status.at("job_id"));
  on_status(status);
  while ((status.at("state") != "committed" && status.at("state") != "failed") ||
         status.value("/publication/state"_json_pointer, "") == "running") {
    const Json& revision = status.at("revision");
    const std::string query = fmt::format(
        "?wait_ms={}&revision={}", kLongPoll.count(),
        EncodeUrlComponent(revision.is_string() ? revision.get<std::string>() : revision.dump()));
    status = client.Send({.path = path + query, .long_poll = kLongPoll, .timeout = outage_timeout});
    on_status(status);
  }
  return status;
}

}  // namespace dsgd
