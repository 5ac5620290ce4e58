#include "net/http_server.h"

#define CPPHTTPLIB_OPENSSL_SUPPORT
#define CPPHTTPLIB_LISTEN_BACKLOG 1024
#define CPPHTTPLIB_KEEPALIVE_TIMEOUT_CHECK_INTERVAL_USECOND 100000
#include <absl/strings/escaping.h>
#include <httplib.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "net/address.h"
#include "net/openssl.h"
#include "net/read_token.h"

namespace dsgd {
namespace {

// An open connection occupies one thread. Threads start on demand and end when idle.
constexpr size_t kMaxThreadCount = 256;
constexpr size_t kMaxQueuedConnections = 1024;
constexpr size_t kCopiedBodyBytes = 64 << 10;

// Starts one thread per connection, up to a limit. httplib's own pool can leave a connection queued
// behind a long poll while it is below its limit.
class ConnectionThreads : public httplib::TaskQueue {
 public:
  bool enqueue(std::function<void()> connection) override {
    const std::lock_guard lock(mutex_);
    if (connections_.size() >= kMaxQueuedConnections) return false;
    if (thread_count_ < kMaxThreadCount) {
      try {
        std::thread([this] { ServeConnections(); }).detach();
      } catch (const std::system_error&) {
        return false;
      }
      ++thread_count_;
    }
    connections_.push_back(std::move(connection));
    return true;
  }

  void shutdown() override {
    std::unique_lock lock(mutex_);
    thread_ended_.wait(lock, [this] { return thread_count_ == 0; });
  }

 private:
  void ServeConnections() {
    std::unique_lock lock(mutex_);
    while (!connections_.empty()) {
      const std::function<void()> connection = std::move(connections_.front());
      connections_.pop_front();
      lock.unlock();
      connection();
      lock.lock();
    }
    OPENSSL_thread_stop();
    --thread_count_;
    thread_ended_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable thread_ended_;
  std::deque<std::function<void()>> connections_;
  size_t thread_count_ = 0;
};

// Returns the bearer token or the Basic password of an Authorization header.
std::string ExtractToken(const std::string& authorization) {
  const size_t space = authorization.find(' ');
  const std::string scheme = authorization.substr(0, space);
  std::string value = authorization.substr(space + 1);
  if (strcasecmp(scheme.c_str(), "Bearer") == 0) return value;
  if (strcasecmp(scheme.c_str(), "Basic") != 0) return "";
  std::string decoded;
  if (!absl::Base64Unescape(value, &decoded)) return "";
  return decoded.substr(decoded.find(':') + 1);
}

bool MatchesToken(const std::string& presented, const std::string& token) {
  return !token.empty() && presented.size() == token.size() &&
         CRYPTO_memcmp(presented.data(), token.data(), token.size()) == 0;
}

// What the token of a request allows on its path.
enum class Access : uint8_t { kNone, kStatus, kAll };

Access GetAccess(const HttpServerOptions& options, const httplib::Request& request) {
  const std::string presented = ExtractToken(request.get_header_value("Authorization"));
  if (MatchesToken(presented, options.token)) return Access::kAll;
  if (MatchesToken(presented, options.download_token) ||
      MatchesToken(DeriveDownloadToken(presented), options.download_token)) {
    return request.path.starts_with(kDownloadPathPrefix) ? Access::kAll : Access::kStatus;
  }
  return MatchesToken(presented, options.read_token) ? Access::kStatus : Access::kNone;
}

// A browser attaches stored Basic credentials even to a request that another site made it send.
bool IsCrossOrigin(const httplib::Request& request) {
  return request.has_header("Origin") &&
         request.get_header_value("Origin") != "https://" + request.get_header_value("Host");
}

// The last part is sent only after `produce_body` has succeeded.
bool WriteProducedRange(const BodyProducer& produce_body, size_t offset, size_t size,
                        httplib::DataSink& sink) {
  Buffer unsent_part;
  const auto send_part = [&] {
    if (!unsent_part.empty() && !sink.write(unsent_part.AsText().data(), unsent_part.size())) {
      throw std::ios_base::failure("the client has closed the connection");
    }
  };
  try {
    produce_body([&](const Buffer& part) {
      const size_t skipped_size = std::min(offset, part.size());
      const size_t part_size = std::min(size, part.size() - skipped_size);
      offset -= skipped_size;
      size -= part_size;
      if (part_size == 0) return;
      send_part();
      unsent_part = part.Slice(skipped_size, part_size);
    });
    send_part();
  } catch (const std::exception&) {
    return false;
  }
  return size == 0;
}

void WriteResponse(const HttpResponse& source, httplib::Response& response) {
  response.status = source.status;
  for (const auto& [name, value] : source.headers) response.set_header(name, value);
  if (source.produce_body) {
    response.set_content_provider(source.produced_size, source.content_type,
                                  std::bind_front(WriteProducedRange, source.produce_body));
    return;
  }
  if (source.body.size() <= kCopiedBodyBytes) {
    response.set_content(std::string(source.body.AsText()), source.content_type);
    return;
  }
  response.set_content_provider(
      source.body.size(), source.content_type,
      [body = source.body](size_t offset, size_t size, httplib::DataSink& sink) {
        return sink.write(body.AsText().data() + offset, std::min(size, size_t{1} << 20));
      });
}

void WriteError(int status, const std::string& message, httplib::Response& response) {
  WriteResponse(HttpResponse::FromJson({{"error", message}}, status), response);
}

constexpr const char* kReadTokenError =
    "the read token allows only the status page, metrics, health probes and status requests";

// Runs before the request's body is read, so only Access::kAll can send one.
httplib::Server::HandlerResponse CheckAccess(const HttpServerOptions& options,
                                             const httplib::Request& request,
                                             httplib::Response& response) {
  const Access access = GetAccess(options, request);
  const bool may_have_body = request.method != "GET" || request.has_header("Transfer-Encoding") ||
                             request.get_header_value_u64("Content-Length") != 0;
  if (access == Access::kNone) {
    response.set_header("WWW-Authenticate", "Basic realm=\"dsgd\"");
    WriteError(401, "the request lacks the cluster's token", response);
  } else if (access == Access::kStatus && may_have_body) {
    WriteError(403, kReadTokenError, response);
  } else if (IsCrossOrigin(request)) {
    WriteError(403, "cross-origin requests are not allowed", response);
  } else {
    return httplib::Server::HandlerResponse::Unhandled;
  }
  return httplib::Server::HandlerResponse::Handled;
}

HttpResponse CaptureResponse(const std::function<HttpResponse()>& compute) {
  try {
    return compute();
  } catch (...) {
    return HttpResponse::FromError(GetCurrentError());
  }
}

// `filter` outlives the result.
httplib::Server::Handler AdaptHandler(HttpHandler handler, const HttpResponseFilter& filter) {
  return [handler = std::move(handler), &filter](const httplib::Request& source,
                                                 httplib::Response& response) {
    const HttpResponse result = CaptureResponse([&] {
      const HttpRequest request{{source.path_params.begin(), source.path_params.end()},
                                {source.params.begin(), source.params.end()},
                                Buffer::CopyFrom(source.body),
                                source.method,
                                source.target,
                                source.is_connection_closed};
      return filter ? filter(request, CaptureResponse([&] { return handler(request); }))
                    : handler(request);
    });
    WriteResponse(result, response);
    // httplib answers a Range header with status 206 only if the handler left the status unset.
    if (response.status == 200) response.status = -1;
  };
}

}  // namespace

class HttpServer::State {
 public:
  explicit State(const CertifiedKey& identity)
      : server(httplib::SSLServer::PemMemory{
            identity.certificate_pem.data(), identity.certificate_pem.size(),
            identity.private_key_pem.data(), identity.private_key_pem.size()}) {}

  httplib::SSLServer server;
  int port = 0;
  std::thread accept_thread;
  HttpServerOptions options;  // With the derived tokens.
  HttpResponseFilter response_filter;
};

HttpServer::HttpServer(const HttpServerOptions& options)
    : state_(std::make_unique<State>(options.identity)) {
  state_->options = options;
  if (!options.token.empty()) {
    state_->options.read_token = DeriveReadToken(options.token);
    state_->options.download_token = DeriveDownloadToken(options.token);
  }
  DSGD_CHECK(!state_->options.download_token.empty());
  httplib::Server& server = state_->server;
  CheckOpenSsl(server.is_valid(), "load the HTTPS certificate");
  server.new_task_queue = [] { return new ConnectionThreads(); };
  // The default is SO_REUSEPORT, which would let two processes share one port.
  server.set_socket_options(
      [](socket_t socket) { httplib::set_socket_opt(socket, SOL_SOCKET, SO_REUSEADDR, 1); });
  server.set_tcp_nodelay(true);
  server.set_keep_alive_max_count(100000);
  server.set_write_timeout(std::chrono::seconds(30));
  server.set_payload_max_length(kMaxUploadBytes);
  server.set_default_headers({{"X-Content-Type-Options", "nosniff"}});
  server.set_pre_routing_handler(std::bind_front(CheckAccess, state_->options));
  server.set_error_handler([](const httplib::Request&, httplib::Response& response) {
    if (response.has_header("Content-Type")) return;
    WriteError(response.status, httplib::status_message(response.status), response);
  });

  const HostPort address = HostPort::Parse(options.listen_address);
  if (address.port == 0) {
    state_->port = server.bind_to_any_port(address.host);
  } else if (server.bind_to_port(address.host, address.port)) {
    state_->port = address.port;
  }
  if (state_->port <= 0) throw MakeSystemError("listen on " + options.listen_address);
}

HttpServer::~HttpServer() {
  // httplib closes the listening socket only if it is running.
  if (!state_->accept_thread.joinable()) Start();
  state_->server.stop();
  state_->accept_thread.join();
}

void HttpServer::AddRoute(const std::string& method, const std::string& pattern,
                          HttpHandler handler) {
  DSGD_CHECK(method == "GET" || method == "POST", "unsupported method {}", method);
  const httplib::Server::Handler adapter =
      [state = state_.get(), serve = AdaptHandler(std::move(handler), state_->response_filter)](
          const httplib::Request& request, httplib::Response& response) {
        if (GetAccess(state->options, request) != Access::kAll)
          return WriteError(403, kReadTokenError, response);
        if (request.body.size() > state->options.max_request_bytes)
          return WriteError(413, httplib::status_message(413), response);
        serve(request, response);
      };
  if (method == "GET") {
    state_->server.Get(pattern, adapter);
  } else {
    state_->server.Post(pattern, adapter);
  }
}

void HttpServer::AddStatusRoute(const std::string& pattern, HttpHandler handler) {
  state_->server.Get(pattern, AdaptHandler(std::move(handler), state_->response_filter));
}

// CheckAccess refuses a POST with a derived token.
void HttpServer::AddUploadRoute(const std::string& pattern, HttpHandler handler) {
  state_->server.Post(pattern, AdaptHandler(std::move(handler), state_->response_filter));
}

void HttpServer::SetResponseFilter(HttpResponseFilter filter) {
  state_->response_filter = std::move(filter);
}

void HttpServer::Start() {
  state_->accept_thread = std::thread([this] { state_->server.listen_after_bind(); });
  state_->server.wait_until_ready();
}

uint16_t HttpServer::GetPort() const { return state_->port; }

}  // namespace dsgd
