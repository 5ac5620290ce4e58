// The HTTPS listener of a node.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/credentials.h"
#include "net/http_message.h"

namespace dsgd {

struct HttpRequest {
  std::map<std::string, std::string> path_parameters;  // Decoded; by the names in the pattern.
  std::map<std::string, std::string> query;            // Decoded.
  Buffer body;
  std::string method;
  std::string target;                          // The path and the query, as they were sent.
  std::function<bool()> is_connection_closed;  // By the client.
};

// Runs on a server thread, concurrently with other handlers, and may block. If it throws, the reply
// is HttpResponse::FromError.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

// Returns the response to send, given that of the request's handler. It runs as a handler does.
using HttpResponseFilter = std::function<HttpResponse(const HttpRequest&, HttpResponse)>;

inline constexpr size_t kMaxUploadBytes = size_t{1} << 30;

struct HttpServerOptions {
  std::string listen_address;  // "host:port"; port 0 picks a free one.
  CertifiedKey identity;
  std::string token;  // Allows every route, as a bearer token or as the Basic password.
  size_t max_request_bytes = size_t{1} << 20;
  // Instead of `token`, for a server that has only status and download routes: the tokens that are
  // derived from it (read_token.h).
  std::string read_token;
  std::string download_token;
};

class HttpServer {
 public:
  // Binds the address. Throws Error if it is in use.
  explicit HttpServer(const HttpServerOptions& options);
  // Stops listening and waits for running handlers.
  ~HttpServer();

  // `method` is "GET" or "POST", and `pattern` is a path such as "/v1/jobs/:job/cancel". Routes are
  // added before Start().
  void AddRoute(const std::string& method, const std::string& pattern, HttpHandler handler);
  // Adds a GET route that the read token (DeriveReadToken) allows too.
  void AddStatusRoute(const std::string& pattern, HttpHandler handler);
  // Adds a POST route whose body may have kMaxUploadBytes, instead of `max_request_bytes`.
  void AddUploadRoute(const std::string& pattern, HttpHandler handler);
  // It applies to all routes, and only to requests whose token allows the route.
  void SetResponseFilter(HttpResponseFilter filter);
  void Start();

  uint16_t GetPort() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace dsgd
