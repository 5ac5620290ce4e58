// What the HTTP client and server share.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/error.h"
#include "base/json.h"

namespace dsgd {

struct HttpResponse {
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
};

// Percent-encodes `text` for use as one path segment or query value.
std::string EncodeUrlComponent(std::string_view text);

}  // namespace dsgd
