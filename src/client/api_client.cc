#include "client/api_client.h"

#include <atomic>
#include <condition_variable>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <ranges>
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

// Sends one call to every meta node, each from its own thread, until one of them leads. If
// none that replies does, one follower at a time forwards the call.
class ApiClient::Race {
 public:
  struct Winner {
    size_t index;
    HttpResponse response;
  };

  Race(HttpClient& http, const std::vector<std::string>& addresses, std::optional<size_t> leader,
       const ApiCall& call, Milliseconds stall_timeout)
      : http_(http), node_count_(addresses.size()), running_count_(addresses.size()) {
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
  // Both are empty unless the node has replied as a follower.
  struct FollowerReply {
    std::string node_name;
    std::string leader_name;
  };

  // A leader that may be handling the call, or that replies, must not get it a second time.
  bool ShouldForward(size_t index) const {
    if (forwarder_index_ || replies_.size() < node_count_ ||
        refusals_.size() > refusals_.count(index))
      return false;
    const std::string& leader_name = replies_.at(index).leader_name;
    return !leader_name.empty() && std::ranges::count(std::views::values(replies_), leader_name,
                                                      &FollowerReply::node_name) == 0;
  }

  // `error_body` is that of a 503.
  void RecordFailure(size_t index, const Error& error, const std::optional<Json>& error_body) {
    last_failure_ = error.what();
    const bool was_forwarded = forwarder_index_ == index;
    if (was_forwarded) forwarder_index_.reset();
    if (error_body && last_failure_ != kFollowerError) {
      refusals_[index] = last_failure_;
      if (!was_forwarded) replies_[index] = {};
      return;
    }
    refusals_.erase(index);
    const auto get_name = [&](const char* key) {
      return error_body && error_body->contains(key) && error_body->at(key).is_string()
                 ? error_body->at(key).get<std::string>()
                 : "";
    };
    // After a failure to forward, another follower has the next turn.
    replies_[index] = {get_name("node"), was_forwarded ? "" : get_name("leader")};
  }

  void RunContender(size_t index, const HttpCall& request, Milliseconds delay) {
    std::unique_lock lock(mutex_);
    for (; !changed_.wait_for(lock, delay, [&] { return is_decided_.load(); });
         delay = kRetryInterval) {
      HttpCall call = request;
      if (ShouldForward(index)) {
        forwarder_index_ = index;
        call.url +=
            fmt::format("{}{}={}", call.url.find('?') == std::string::npos ? '?' : '&',
                        kForwardParameter, EncodeUrlComponent(replies_.at(index).leader_name));
      }
      lock.unlock();
      std::optional<Json> error_body;
      try {
        HttpResponse response = http_.Send(call);
        if (response.status == kStatusUnavailable) {
          error_body = ParseJsonText(response.body.AsText(), /*allow_exceptions=*/false);
          response.ThrowIfFailed();
        }
        lock.lock();
        if (!is_decided_.exchange(true)) winner_ = Winner{index, std::move(response)};
      } catch (...) {
        const Error error = GetCurrentError();
        lock.lock();
        RecordFailure(index, error, error_body);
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
  const size_t node_count_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::atomic<bool> is_decided_ = false;
  std::atomic<size_t> running_count_;
  std::optional<Winner> winner_;
  std::optional<Error> fatal_error_;
  std::string last_failure_ = "no meta node replied";
  std::map<size_t, std::string> refusals_;   // By node: its last reply, unless it is a follower.
  std::map<size_t, FollowerReply> replies_;  // By node, once a call to it has ended.
  std::optional<size_t> forwarder_index_;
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
