#include "meta/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>
#include <set>
#include <utility>

#include "meta/chunk_checksum.h"
#include "meta/etcd_json.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Up to three request streams, each with up to kTimeoutInHedgeDelays blocking calls.
constexpr size_t kThreadCount = 40;
constexpr int kTimeoutInHedgeDelays = 12;
constexpr Duration kInitialHedgeDelay = 150ms;
constexpr Duration kHedgeDelayPerRequestByte = 100ns;
constexpr Duration kMaxHedgeDelay = 2s;
// The delay grows only after a raft election would have ended.
constexpr Duration kHedgeBackoffStart = 2s;
// Hedging every request of a slow cluster would multiply its load, and each cancelled copy costs a
// TLS handshake.
constexpr int kHedgeDelayInLatencies = 4;
constexpr int kLatencySampleCount = 8;
constexpr Duration kWarningInterval = 10s;
// A verified read needs two responses, and one paused member must not delay it.
constexpr size_t kVerifiedReadCopyCount = 3;
constexpr Duration kVerificationTimeout = 5s;

// Omits the headers, which name the member.
Json ExtractEntries(const Json& response) {
  Json entries = Json::array();
  for (const Json& result : response.value("responses", Json::array())) {
    entries.push_back(result.value("/response_range/kvs"_json_pointer, Json()));
  }
  return {{"succeeded", HasSucceeded(response)}, {"entries", std::move(entries)}};
}

bool HasDamagedChunk(const Json& response) {
  return HasSucceeded(response) && std::ranges::any_of(GetEntries(response, 0), IsChunkDamaged);
}

bool HasSingleVoter(const Json& member_list) {
  return member_list.contains("members") &&
         std::ranges::count_if(member_list["members"], [](const Json& member) {
           return !member.value("isLearner", false);
         }) == 1;
}

}  // namespace

void LogDamagedDatabase(const std::string& endpoint) {
  spdlog::error("the database of the etcd member at {} is damaged; restart its meta node",
                endpoint);
}

class EtcdClient::HedgedRequest {
 public:
  HedgedRequest(EtcdClient& client, std::string body, bool is_verified,
                std::function<void(const Json&)> on_response,
                std::function<void()> on_unverified = {})
      : client_(client),
        is_verified_(is_verified),
        body_(std::make_shared<const std::string>(std::move(body))),
        on_response_(std::move(on_response)),
        on_unverified_(std::move(on_unverified)),
        endpoint_order_(client.endpoint_order_),
        start_time_(client.loop_.GetTime()),
        warning_time_(start_time_) {
    Hedge();
    const size_t copy_count = std::min(kVerifiedReadCopyCount, client.endpoints_.size());
    for (size_t count = 1; is_verified_ && count < copy_count; ++count) {
      SendToNextEndpoint();
    }
  }

 private:
  Duration GetHedgeDelay() const {
    const ElectionTimeout timeout = client_.election_timeout_;
    const Duration overdue =
        client_.loop_.GetTime() - start_time_ - timeout.Scale(kHedgeBackoffStart);
    const Duration slow_latency = kHedgeDelayInLatencies * client_.typical_latency_;
    return std::clamp(std::max(overdue / 4, slow_latency), timeout.Scale(kInitialHedgeDelay),
                      timeout.Scale(kMaxHedgeDelay)) +
           kHedgeDelayPerRequestByte * static_cast<int64_t>(body_->size());
  }

  void Hedge() {
    immediate_retries_left_ = client_.endpoints_.size() - 1;
    SendToNextEndpoint();
    client_.loop_.PostAfter(GetHedgeDelay(), scope_.Bind([this] { Hedge(); }));
  }

  void SendToNextEndpoint() {
    const size_t index = endpoint_order_[attempt_count_ % endpoint_order_.size()];
    const size_t attempt = ++attempt_count_;
    const Duration delay = GetHedgeDelay();
    const TimePoint send_time = client_.loop_.GetTime();
    attempts_[attempt] = client_.Post(
        client_.endpoints_[index] + "/v3/kv/txn", body_, delay * kTimeoutInHedgeDelays,
        [=, this](const Json& response, const std::string& error) {
          attempts_.erase(attempt);
          if (!response.is_null()) {
            return is_verified_ ? VerifyResponse(index, response)
                                : AcceptResponse(index, send_time, response);
          }
          WarnPeriodically(error);
          if (immediate_retries_left_ > 0 && client_.loop_.GetTime() < send_time + delay) {
            --immediate_retries_left_;
            SendToNextEndpoint();
          }
        });
  }

  void VerifyResponse(size_t endpoint_index, const Json& response) {
    if (on_unverified_) {
      client_.loop_.PostAfter(client_.election_timeout_.Scale(kVerificationTimeout),
                              scope_.Bind(std::exchange(on_unverified_, nullptr)));
    }
    const size_t endpoint_count = client_.endpoints_.size();
    if (HasDamagedChunk(response)) {
      if (damaged_indices_.insert(endpoint_index).second) {
        LogDamagedDatabase(client_.endpoints_[endpoint_index]);
      }
      if (damaged_indices_.size() == endpoint_count) Finish(response);
      return;
    }
    const Json& entries = read_entries_[endpoint_index] = ExtractEntries(response);
    const bool needs_agreement =
        endpoint_count >= kVerifiedReadCopyCount && damaged_indices_.size() + 1 < endpoint_count;
    if (!needs_agreement || std::ranges::count(read_entries_ | std::views::values, entries) >= 2) {
      for (const auto& [index, other] : read_entries_) {
        if (other == entries || other["succeeded"] != entries["succeeded"]) continue;
        LogDamagedDatabase(client_.endpoints_[index]);
      }
      // The next read then waits for no hedge delay, whichever other members are silent.
      std::ranges::stable_partition(
          client_.endpoint_order_ | std::views::drop(1), [&](size_t index) {
            return read_entries_.contains(index) && read_entries_.at(index) == entries;
          });
      return Finish(response);
    }
    client_.loop_.PostAfter(kInitialHedgeDelay, scope_.Bind([=, this] {
      FinishIfSingleVoter(endpoint_index, response);
    }));
  }

  // The seed of a new cluster has the only copy, and needs a leader to add the other members.
  void FinishIfSingleVoter(size_t endpoint_index, const Json& response) {
    if (member_list_request_) return;
    member_list_request_ = client_.CallOnce(
        client_.endpoints_[endpoint_index] + "/v3/cluster/member/list", Json::object(),
        kMaxHedgeDelay, [this, response](const Json& member_list, const std::string&) {
          member_list_request_.reset();
          if (HasSingleVoter(member_list)) Finish(response);
        });
  }

  void AcceptResponse(size_t endpoint_index, TimePoint send_time, const Json& response) {
    const Duration latency = client_.loop_.GetTime() - send_time;
    client_.typical_latency_ += (latency - client_.typical_latency_) / kLatencySampleCount;
    std::vector<size_t>& order = client_.endpoint_order_;
    std::ranges::rotate(order, std::ranges::find(order, endpoint_index));
    Finish(response);
  }

  void Finish(const Json& response) {
    attempts_.clear();
    member_list_request_.reset();
    scope_.CancelAll();
    std::exchange(on_response_, nullptr)(response);  // May destroy this object.
  }

  void WarnPeriodically(const std::string& error) {
    const TimePoint now = client_.loop_.GetTime();
    if (now - warning_time_ < kWarningInterval) return;
    warning_time_ = now;
    spdlog::warn("etcd has not answered for {:.0f} s: {}", ToSeconds(now - start_time_), error);
  }

  EtcdClient& client_;
  const bool is_verified_;
  const std::shared_ptr<const std::string> body_;
  std::function<void(const Json&)> on_response_;
  std::function<void()> on_unverified_;
  const std::vector<size_t> endpoint_order_;
  size_t attempt_count_ = 0;
  size_t immediate_retries_left_ = 0;
  const TimePoint start_time_;
  TimePoint warning_time_;
  std::map<size_t, RequestHandle> attempts_;
  std::map<size_t, Json> read_entries_;  // By endpoint, for a verified read.
  std::set<size_t> damaged_indices_;
  RequestHandle member_list_request_;
  CallbackScope scope_;
};

EtcdClient::EtcdClient(EventLoop& loop, std::vector<std::string> endpoints, TlsCredentials tls,
                       ElectionTimeout election_timeout)
    : loop_(loop),
      endpoints_(std::move(endpoints)),
      election_timeout_(election_timeout),
      endpoint_order_(endpoints_.size()),
      http_client_({.tls = std::move(tls)}),
      thread_pool_(kThreadCount) {
  std::iota(endpoint_order_.begin(), endpoint_order_.end(), 0);
}

// Before 3.4.21 and 3.5.5, the only member of a cluster answers while it is still writing the entry
// to its log. It processes no later entry until that write is synced, so a second transaction is a
// durability barrier.
RequestHandle EtcdClient::Execute(const Json& transaction,
                                  std::function<void(const Json&)> on_response) {
  const auto send = [this](const Json& request, std::function<void(const Json&)> callback) {
    return std::make_shared<HedgedRequest>(*this, request.dump(), /*is_verified=*/false,
                                           std::move(callback));
  };
  if (endpoints_.size() > 1) return send(transaction, std::move(on_response));
  auto handle = std::make_shared<RequestHandle>();
  *handle = send(transaction, [=, &request = *handle](const Json& response) {
    request = send(MakeTransaction({}, {}), [=](const Json&) { on_response(response); });
  });
  return handle;
}

RequestHandle EtcdClient::ExecuteVerifiedRead(const Json& transaction,
                                              std::function<void(const Json&)> on_response,
                                              const std::function<void()>& on_unverified) {
  return std::make_shared<HedgedRequest>(*this, transaction.dump(), /*is_verified=*/true,
                                         std::move(on_response), on_unverified);
}

RequestHandle EtcdClient::CallOnce(std::string url, const Json& request, Duration timeout,
                                   ResultCallback on_result) {
  return Post(std::move(url), std::make_shared<const std::string>(request.dump()), timeout,
              std::move(on_result));
}

RequestHandle EtcdClient::FetchUrl(std::string url, Duration timeout, ResultCallback on_result) {
  return Post(std::move(url), /*body=*/nullptr, timeout, std::move(on_result));
}

RequestHandle EtcdClient::Post(std::string url, std::shared_ptr<const std::string> body,
                               Duration timeout, ResultCallback on_result) {
  auto handle = std::make_shared<char>();
  auto response = std::make_shared<Json>();
  const auto is_cancelled = [token = std::weak_ptr(handle)] { return token.expired(); };
  RunInBackground(
      thread_pool_, loop_,
      [=, this, url = std::move(url), body = std::move(body)] {
        if (is_cancelled()) return;
        const HttpResponse reply = http_client_.Send(
            {.method = body ? "POST" : "GET",
             .url = url,
             .body = body ? *body : "",
             .timeout = std::chrono::duration_cast<std::chrono::milliseconds>(timeout),
             .is_cancelled = is_cancelled});
        if (reply.status != 200) {
          throw Error(ErrorCode::kUnavailable, "{} returned status {}: {:?}", url, reply.status,
                      reply.body.AsText().substr(0, 200));
        }
        *response = reply.ParseJson();
      },
      [=, on_result = std::move(on_result)](const std::optional<Error>& error) {
        if (!is_cancelled()) on_result(*response, error ? error->what() : "");
      });
  return handle;
}

}  // namespace dsgd
