// A blocking HTTP and HTTPS client.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "net/credentials.h"
#include "net/http_message.h"

namespace dsgd {

struct HttpClientOptions {
  TlsCredentials tls;  // `ca_pem` is the only trusted authority; `identity` is optional.
  std::string token;   // Sent as a bearer token unless empty.
  std::chrono::milliseconds connect_timeout{2000};  // Includes the TLS handshake.
  // If false, any certificate of the authority is accepted, whichever hosts it names.
  bool verifies_host = true;
};

struct HttpCall {
  std::string method = "GET";
  std::string url;                           // "https://host:port/path?query", or http.
  std::string body;                          // Sent as application/json unless the method is GET.
  std::chrono::milliseconds timeout{10000};  // For the whole call; 0 for none.
  // If positive, the call fails when no byte has arrived for this long. Checked every 50 ms.
  std::chrono::milliseconds stall_timeout{0};
  // If set, it is polled every 50 ms, and the call fails once it returns true.
  std::function<bool()> is_cancelled;
};

// Keeps connections open between calls and ignores proxy environment variables. Thread-safe:
// concurrent calls use separate connections.
class HttpClient {
 public:
  explicit HttpClient(HttpClientOptions options);
  ~HttpClient();

  // Returns the response, whatever its status. Throws kPermissionDenied if the server's certificate
  // is not trusted, and kUnavailable if no complete response arrived.
  HttpResponse Send(const HttpCall& call);

 private:
  class Session;

  std::unique_ptr<Session> AcquireSession();

  const HttpClientOptions options_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;
};

}  // namespace dsgd
