// What the HTTP client and server share.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/error.h"
#include "base/json.h"

namespace dsgd {

// Passes the consecutive parts of a body to its argument. Each call gives the same bytes, or
// throws.
using BodyProducer = std::function<void(const std::function<void(const Buffer&)>&)>;

struct HttpResponse {
  // Calls `produce_body` once, so its errors are thrown here. A large body is not kept, but
  // produced again while it is sent. If that call throws, the client gets a truncated response.
  static HttpResponse FromProducer(const BodyProducer& produce_body);
  static HttpResponse FromJson(const Json& value, int status = 200);
  // Returns {"error": message} with the status for the error's code (docs/http-api.md).
  static HttpResponse FromError(const Error& error);

  // Throws the Error that FromError encoded, unless `status` is 2xx.
  void ThrowIfFailed() const;
  // Throws kCorruption if the body is not JSON.
  Json ParseJson() const;

  int status = 200;
  std::string content_type = "application/json";
  Buffer body;
  std::map<std::string, std::string> headers;  // Further headers to send; the client omits them.
  BodyProducer produce_body;  // If set, it replaces `body` and gives `produced_size` bytes.
  size_t produced_size = 0;
};

// Percent-encodes `text` for use as one path segment or query value.
std::string EncodeUrlComponent(std::string_view text);

}  // namespace dsgd
