#include "client/api_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "client/cluster_model.h"
#include "net/http_server.h"
#include "protocol/follower_error.h"
#include "unit/client/test_model.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::Property;
using ::testing::Throws;
using ::testing::ThrowsMessage;

auto ThrowsCode(ErrorCode code) { return Throws<Error>(Property(&Error::GetCode, code)); }

HttpResponse ReplyAsFollower(const HttpRequest&) {
  throw Error(ErrorCode::kUnavailable, "{}", kFollowerError);
}

// Each node is a server on loopback with one route.
class ApiClientTest : public ::testing::Test {
 protected:
  ~ApiClientTest() override {
    is_resumed_ = true;
    is_resumed_.notify_all();
  }

  std::string StartNode(const char* method, const char* pattern, HttpHandler handler,
                        const CertifiedKey* authority = nullptr) {
    const auto& server = servers_.emplace_back(std::make_unique<HttpServer>(HttpServerOptions{
        "127.0.0.1:0", IssueCertificate(authority ? *authority : authority_, "node", {"127.0.0.1"}),
        config_.token}));
    server->AddRoute(method, pattern, std::move(handler));
    server->Start();
    return fmt::format("127.0.0.1:{}", server->GetPort());
  }

  void StartMeta(HttpHandler handler, const CertifiedKey* authority = nullptr) {
    config_.meta_http_addresses.push_back(
        StartNode("GET", "/v1/jobs/:job", std::move(handler), authority));
  }

  std::string StartHolder(const Buffer& blob) {
    return StartNode("GET", "/v1/blobs/:digest",
                     [blob](const HttpRequest&) { return HttpResponse{.body = blob}; });
  }

  // The n-th lease request gets holders[n], or the last entry, for the model's only shard.
  void StartCatalog(const std::vector<std::vector<std::string>>& holders) {
    const auto get_manifest = [this, holders](const HttpRequest& request) {
      const size_t index = request_count_++;
      EXPECT_EQ(request.path_parameters.at("version"), index == 0 ? "latest" : "7");
      const Json shard = {{"digest", model_.digests[0].ToHex()},
                          {"holders", holders[std::min(index, holders.size() - 1)]}};
      return HttpResponse::FromJson({{"version", 7},
                                     {"shard_list_digest", model_.metadata.at("digest")},
                                     {"metadata", model_.metadata},
                                     {"shards", Json::array({shard})}});
    };
    config_.meta_http_addresses.push_back(
        StartNode("POST", "/v1/models/m/versions/:version/leases", get_manifest));
  }

  HttpResponse Pause() {
    is_resumed_.wait(false);
    return ReplyAsFollower({});
  }

  const CertifiedKey authority_ = GenerateCertificateAuthority();
  const TestModel model_{4, 1, 10};
  ClusterConfig config_{.ca_pem = authority_.certificate_pem, .token = GenerateToken()};
  std::atomic<bool> is_resumed_ = false;
  std::atomic<size_t> request_count_ = 0;
  std::vector<std::unique_ptr<HttpServer>> servers_;
};

TEST_F(ApiClientTest, AsksNoFollowerToForwardWhileTheLeaderHandlesTheCall) {
  StartMeta([this](const HttpRequest&) {
    for (size_t count = 0; (count = request_count_) < 5;) request_count_.wait(count);
    return HttpResponse::FromJson("leader");
  });
  StartMeta([this](const HttpRequest& request) {
    EXPECT_FALSE(request.query.contains(kForwardParameter));
    ++request_count_;
    request_count_.notify_all();
    return HttpResponse::FromJson({{"error", kFollowerError}, {"node", "b"}, {"leader", "a"}}, 503);
  });
  config_.election_timeout = {50'000};  // The call to the leader does not time out.
  EXPECT_EQ(ApiClient(config_, 60s).Get("/v1/jobs/1"), "leader");
}

TEST_F(ApiClientTest, WaitsForASlowLeaderInProportionToTheElectionTimeout) {
  StartMeta([](const HttpRequest&) {
    std::this_thread::sleep_for(7s);
    return HttpResponse::FromJson("slow");
  });
  config_.election_timeout = {5000};
  EXPECT_EQ(ApiClient(config_, 120s).Get("/v1/jobs/a"), "slow");
}

TEST_F(ApiClientTest, ReportsTheLeadersRefusalAlthoughAFollowerRepliesLast) {
  StartMeta(ReplyAsFollower);
  StartMeta([this](const HttpRequest&) {
    if (request_count_++ > 0) return Pause();
    throw Error(ErrorCode::kUnavailable, "a shard has no copy");
  });
  EXPECT_THAT([&] { ApiClient(config_, 3s).Get("/v1/jobs/a"); },
              ThrowsMessage<Error>(HasSubstr("unavailable: a shard has no copy")));
}

TEST_F(ApiClientTest, FindsTheLeaderAmongPausedAndUntrustedNodes) {
  const CertifiedKey other_authority = GenerateCertificateAuthority();
  StartMeta([this](const HttpRequest&) { return Pause(); });
  StartMeta([](const HttpRequest&) { return HttpResponse::FromJson("wrong"); }, &other_authority);
  StartMeta(ReplyAsFollower);
  StartMeta([](const HttpRequest& request) {
    return HttpResponse::FromJson(request.path_parameters.at("job"));
  });
  EXPECT_EQ(ApiClient(config_, 60s).Get(GetJobPath("a b?c")), "a b?c");
}

TEST_F(ApiClientTest, WaitMovesToTheSuccessorOfAPausedLeader) {
  std::atomic<bool> is_paused = false;
  StartMeta([&](const HttpRequest& request) {
    if (request.query.at("revision") == "1") {
      return HttpResponse::FromJson({{"state", "training"}, {"revision", 2}});
    }
    is_paused = true;
    return Pause();
  });
  StartMeta([&](const HttpRequest& request) {
    if (!is_paused) return ReplyAsFollower(request);
    return HttpResponse::FromJson({{"state", "committed"}, {"revision", 3}});
  });
  ApiClient client(config_, 60s);
  std::vector<std::string> states;
  WaitForJob(client, {{"job_id", "j"}, {"state", "queued"}, {"revision", 1}}, 60s,
             [&](const Json& status) { states.push_back(status.at("state")); });
  EXPECT_THAT(states, ::testing::ElementsAre("queued", "training", "committed"));
}

TEST_F(ApiClientTest, DistinguishesNoLeaderFromARefusal) {
  StartMeta(ReplyAsFollower);
  EXPECT_THAT([&] { ApiClient(config_, 300ms).Get("/v1/jobs/j"); },
              ThrowsCode(ErrorCode::kUnavailable));
  StartMeta(
      [](const HttpRequest&) -> HttpResponse { throw Error(ErrorCode::kNotFound, "no job"); });
  EXPECT_THAT([&] { ApiClient(config_, 60s).Get("/v1/jobs/j"); }, ThrowsCode(ErrorCode::kNotFound));
  config_.token = "wrong";
  EXPECT_THAT([&] { ApiClient(config_, 60s).Get("/v1/jobs/j"); },
              ThrowsCode(ErrorCode::kPermissionDenied));
}

TEST_F(ApiClientTest, ShardComesFromANewHolderAfterCorruptAndPausedOnes) {
  const std::string corrupt = StartHolder(TestModel(4, 1, 11).shards[0]);
  const std::string paused =
      StartNode("GET", "/v1/blobs/:digest", [this](const HttpRequest&) { return Pause(); });
  StartCatalog({{corrupt, paused}, {corrupt, StartHolder(model_.shards[0])}});
  ApiClient client(config_, 60s);
  EXPECT_EQ(ClusterModel(client, {"m"}).FetchShard(0).AsText(), model_.shards[0].AsText());
}

TEST_F(ApiClientTest, ShardWithOnlyCorruptCopiesIsAnError) {
  StartCatalog({{StartHolder(TestModel(4, 1, 11).shards[0])}});
  ApiClient client(config_, 2s);
  const ClusterModel model(client, {"m"});
  EXPECT_THAT([&] { model.FetchShard(0); }, ThrowsMessage<Error>(HasSubstr("do not match")));
}

TEST(ModelReferenceTest, ParsesAnOptionalVersion) {
  EXPECT_EQ(ModelReference::Parse("m@12").name, "m");
  EXPECT_EQ(ModelReference::Parse("m@12").version, 12);
  EXPECT_EQ(ModelReference::Parse("m@latest").version, std::nullopt);
  for (const char* text : {"m@", "m@0", "m@-1", "m@1x"}) {
    EXPECT_THROW(ModelReference::Parse(text), Error) << text;
  }
}

}  // namespace
}  // namespace dsgd
