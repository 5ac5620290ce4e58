#include "meta/etcd_client.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>

#include "meta/etcd_json.h"
#include "net/asio_event_loop.h"
#include "net/http_server.h"

namespace dsgd {
namespace {

Json MakeRangeResponse(const std::string& value) {
  Json response = {{"succeeded", true}};
  response["responses"][0]["response_range"]["kvs"][0]["value"] = absl::Base64Escape(value);
  return response;
}

TEST(EtcdClientTest, VerifiedReadsStartWithTheMembersThatLastAgreed) {
  // Members 1 and 2 agree with no other. Like silent ones, they cause no immediate retry.
  const std::array<std::string, 5> values = {"valid", "first", "second", "valid", "valid"};
  std::array<std::atomic<int>, 5> request_counts{};
  const CertifiedKey authority = GenerateCertificateAuthority();
  const HttpServerOptions options{"127.0.0.1:0", IssueCertificate(authority, "node", {"127.0.0.1"}),
                                  GenerateToken()};
  std::deque<HttpServer> servers;
  std::vector<std::string> endpoints;
  for (size_t index = 0; index < values.size(); ++index) {
    HttpServer& server = servers.emplace_back(options);
    server.AddRoute("POST", "/v3/kv/txn", [&, index](const HttpRequest&) {
      ++request_counts[index];
      return HttpResponse::FromJson(MakeRangeResponse(values[index]));
    });
    server.Start();
    endpoints.push_back(
        fmt::format("https://user:{}@127.0.0.1:{}", options.token, server.GetPort()));
  }

  AsioEventLoop loop;
  EtcdClient client(loop, endpoints, {.ca_pem = authority.certificate_pem});
  constexpr int kReadCount = 100;
  for (int index = 0; index < kReadCount; ++index) {
    const auto on_response = [&](const Json& response) {
      EXPECT_EQ(GetEntry(response, 0).value, "valid");
      loop.Stop();
    };
    const auto request =
        client.ExecuteVerifiedRead(MakeTransaction({}, {MakeGet("key")}), on_response, {});
    loop.Run();
  }
  // One of them gets the third copy of each read, and the other only hedged copies.
  EXPECT_LT(std::min(request_counts[1].load(), request_counts[2].load()), kReadCount * 9 / 10);
}

}  // namespace
}  // namespace dsgd
