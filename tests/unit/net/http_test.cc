#include <gmock/gmock.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <asio.hpp>
#include <atomic>
#include <future>
#include <latch>
#include <nlohmann/json.hpp>

#include "net/http_client.h"
#include "net/http_server.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

template <typename Action>
std::optional<ErrorCode> GetErrorCode(Action action) {
  try {
    action();
  } catch (const Error& error) {
    return error.GetCode();
  }
  return std::nullopt;
}

class HttpTest : public testing::Test {
 protected:
  HttpTest() {
    server_.AddRoute("POST", "/echo/:name", [](const HttpRequest& request) {
      return HttpResponse::FromJson({{"name", request.path_parameters.at("name")},
                                     {"query", request.query},
                                     {"body", request.body.AsText()}});
    });
  }

  HttpCall MakeCall(const std::string& method, const std::string& path) const {
    return {.method = method,
            .url = fmt::format("https://127.0.0.1:{}{}", server_.GetPort(), path),
            .timeout = 60s};
  }

  HttpClientOptions MakeClientOptions() const {
    return {{authority_.certificate_pem}, options_.token, 60s};
  }

  CertifiedKey authority_ = GenerateCertificateAuthority();
  HttpServerOptions options_{"127.0.0.1:0", IssueCertificate(authority_, "node", {"127.0.0.1"}),
                             GenerateToken()};
  HttpServer server_{options_};
  HttpClient client_{MakeClientOptions()};
};

TEST_F(HttpTest, DecodesPathQueryAndBody) {
  server_.Start();
  HttpCall call = MakeCall(
      "POST", "/echo/" + EncodeUrlComponent("a b?+") + "?key=" + EncodeUrlComponent("x&y=z"));
  call.body = "payload";
  EXPECT_EQ(client_.Send(call).ParseJson(),
            (Json{{"name", "a b?+"}, {"query", {{"key", "x&y=z"}}}, {"body", "payload"}}));
}

TEST_F(HttpTest, TransfersALargeBody) {
  std::string content(5'000'001, '\0');
  for (size_t index = 0; index < content.size(); ++index) content[index] = char(index % 251);
  server_.AddRoute("GET", "/blob", [&](const HttpRequest&) {
    return HttpResponse{200, "application/octet-stream", Buffer::CopyFrom(content)};
  });
  server_.Start();
  const HttpResponse response = client_.Send(MakeCall("GET", "/blob"));
  EXPECT_EQ(response.status, 200);
  EXPECT_TRUE(response.body.AsText() == content);
}

TEST_F(HttpTest, AProducedBodyIsCompleteOnlyIfItsProducerSucceeds) {
  const Buffer part = Buffer::CopyFrom(std::string(1'000'001, 'x'));
  std::atomic<int> call_count = 0;
  server_.AddRoute("GET", "/blob", [&call_count, part](const HttpRequest&) {
    return HttpResponse::FromProducer([&call_count, part](const auto& write) {
      for (int index = 0; index < 3; ++index) write(part);
      if (++call_count > 3) throw Error(ErrorCode::kNotFound, "the blob is damaged");
    });
  });
  server_.Start();
  const auto download_blob = [&] { return client_.Send(MakeCall("GET", "/blob")); };
  EXPECT_EQ(download_blob().body.size(), 3 * part.size());
  EXPECT_THROW(download_blob(), Error);  // Only its second call fails, after the last part.
  EXPECT_EQ(download_blob().status, 404);
}

TEST_F(HttpTest, PreservesErrorCodes) {
  std::atomic<ErrorCode> thrown;
  server_.AddRoute("GET", "/fail",
                   [&](const HttpRequest&) -> HttpResponse { throw Error(thrown, "reason"); });
  server_.Start();
  for (const auto& [code, status] : {std::pair{ErrorCode::kInvalidArgument, 400},
                                     {ErrorCode::kPermissionDenied, 403},
                                     {ErrorCode::kNotFound, 404},
                                     {ErrorCode::kConflict, 409},
                                     {ErrorCode::kUnavailable, 503},
                                     {ErrorCode::kIo, 500}}) {
    thrown = code;
    const HttpResponse response = client_.Send(MakeCall("GET", "/fail"));
    EXPECT_EQ(response.status, status);
    EXPECT_EQ(response.ParseJson(), (Json{{"error", "reason"}}));
    EXPECT_EQ(GetErrorCode([&] { response.ThrowIfFailed(); }), code);
  }
  EXPECT_EQ(client_.Send(MakeCall("GET", "/missing")).ParseJson(), (Json{{"error", "Not Found"}}));
}

TEST_F(HttpTest, RequiresTheTokenAsBearerOrBasicPassword) {
  server_.Start();
  for (const std::string& token : {std::string(), GenerateToken(), options_.token + "0"}) {
    HttpClient client({{authority_.certificate_pem}, token, 60s});
    EXPECT_EQ(client.Send(MakeCall("POST", "/echo/a")).status, 401);
  }
  HttpClient browser({{authority_.certificate_pem}, "", 60s});
  for (const auto& [password, status] : {std::pair{options_.token, 200}, {"wrong", 401}}) {
    HttpCall call = MakeCall("POST", "/echo/a");
    call.url.insert(std::string("https://").size(), "user:" + password + "@");
    EXPECT_EQ(browser.Send(call).status, status);
  }
}

TEST_F(HttpTest, RefusesAnOversizedRequest) {
  server_.Start();
  HttpCall call = MakeCall("POST", "/echo/a");
  call.body.assign(options_.max_request_bytes + 1, 'x');
  EXPECT_EQ(client_.Send(call).status, 413);
}

TEST_F(HttpTest, AnUploadMayExceedTheLimitOfOtherRequests) {
  server_.AddUploadRoute("/upload", [](const HttpRequest& request) {
    return HttpResponse::FromJson(request.body.size());
  });
  server_.Start();
  HttpCall call = MakeCall("POST", "/upload");
  call.body.assign(options_.max_request_bytes + 1, 'x');
  EXPECT_EQ(client_.Send(call).ParseJson(), call.body.size());
}

TEST_F(HttpTest, RejectsAServerOfAnotherAuthority) {
  server_.Start();
  HttpClient client({{GenerateCertificateAuthority().certificate_pem}, options_.token, 60s});
  EXPECT_EQ(GetErrorCode([&] { client.Send(MakeCall("POST", "/echo/a")); }),
            ErrorCode::kPermissionDenied);
}

TEST_F(HttpTest, BlockedHandlersDoNotDelayOtherConnections) {
  constexpr int kCallCount = 20;
  std::latch arrivals(kCallCount);
  server_.AddRoute("GET", "/wait", [&](const HttpRequest&) {
    arrivals.arrive_and_wait();
    return HttpResponse::FromJson(true);
  });
  server_.Start();
  std::vector<std::future<HttpResponse>> responses(kCallCount);
  for (auto& response : responses) {
    response =
        std::async(std::launch::async, [&] { return client_.Send(MakeCall("GET", "/wait")); });
  }
  for (auto& response : responses) EXPECT_EQ(response.get().status, 200);
}

TEST_F(HttpTest, GivesUpOnASilentServer) {
  HttpCall timed = MakeCall("GET", "/");
  HttpCall stalled = timed;
  HttpCall cancelled = timed;
  timed.timeout = 50ms;
  stalled.stall_timeout = 50ms;
  cancelled.is_cancelled = [] { return true; };
  for (const HttpCall& call : {timed, stalled, cancelled}) {
    EXPECT_EQ(GetErrorCode([&] { client_.Send(call); }), ErrorCode::kUnavailable);
  }
}

TEST_F(HttpTest, RefusesAPortInUse) {
  options_.listen_address = fmt::format("127.0.0.1:{}", server_.GetPort());
  EXPECT_THROW(HttpServer{options_}, Error);
}

TEST(HttpClient, DetectsThatTheServerHasLostItsConnection) {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  HttpClient client({});
  auto reply = std::async(std::launch::async, [&] {
    return client.Send(
        {.method = "GET",
         .url = fmt::format("http://127.0.0.1:{}/", acceptor.local_endpoint().port()),
         .timeout = 60s});
  });
  asio::ip::tcp::socket socket = acceptor.accept();
  std::string request;
  asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
  // Once each side has acknowledged all bytes, the client has nothing to send.
  asio::write(socket, asio::buffer(std::string_view("HTTP/1.1 200 OK\r\n")));
  for (int byte_count = 1; byte_count > 0; std::this_thread::yield())
    ASSERT_EQ(ioctl(socket.native_handle(), SIOCOUTQ, &byte_count), 0);
  // In repair mode, closing sends no packet, as in a power loss.
  const int is_enabled = 1;
  const int result =
      setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_REPAIR, &is_enabled, sizeof(is_enabled));
  socket.close();
  if (result != 0) GTEST_SKIP() << "TCP_REPAIR needs CAP_NET_ADMIN";
  EXPECT_THAT([&] { reply.get(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("reset")));
}

}  // namespace
}  // namespace dsgd
