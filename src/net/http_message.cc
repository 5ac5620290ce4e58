#include "net/http_message.h"

#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <memory>
#include <nlohmann/json.hpp>

namespace dsgd {
namespace {

struct StatusMapping {
  ErrorCode code;
  int status;
};

// The first entry that matches a code or a status applies.
constexpr std::array<StatusMapping, 9> kStatusMappings = {{{ErrorCode::kInvalidArgument, 400},
                                                           {ErrorCode::kInvalidInput, 400},
                                                           {ErrorCode::kPermissionDenied, 403},
                                                           {ErrorCode::kPermissionDenied, 401},
                                                           {ErrorCode::kNotFound, 404},
                                                           {ErrorCode::kConflict, 409},
                                                           {ErrorCode::kInvalidArgument, 413},
                                                           {ErrorCode::kUnavailable, 503},
                                                           {ErrorCode::kResourceExhausted, 507}}};

}  // namespace

HttpResponse HttpResponse::FromProducer(const BodyProducer& produce_body) {
  constexpr size_t kMaxKeptBodyBytes = 1 << 20;
  HttpResponse response{.content_type = "application/octet-stream"};
  std::vector<std::byte> body;
  produce_body([&](const Buffer& part) {
    response.produced_size += part.size();
    if (response.produced_size > kMaxKeptBodyBytes) return;
    body.insert(body.end(), part.data(), part.data() + part.size());
  });
  if (response.produced_size > kMaxKeptBodyBytes) {
    response.produce_body = produce_body;
  } else {
    response.body = Buffer::FromVector(std::move(body));
  }
  return response;
}

HttpResponse HttpResponse::FromJson(const Json& value, int status) {
  return {.status = status,
          .body = Buffer::CopyFrom(value.dump(-1, ' ', false, Json::error_handler_t::replace))};
}

HttpResponse HttpResponse::FromError(const Error& error) {
  const auto* mapping = std::ranges::find(kStatusMappings, error.GetCode(), &StatusMapping::code);
  return FromJson({{"error", error.what()}},
                  mapping != kStatusMappings.end() ? mapping->status : 500);
}

void HttpResponse::ThrowIfFailed() const {
  if (status / 100 == 2) return;
  const auto* mapping = std::ranges::find(kStatusMappings, status, &StatusMapping::status);
  const ErrorCode code = mapping != kStatusMappings.end() ? mapping->code : ErrorCode::kIo;
  const Json value = ParseJsonText(body.AsText(), /*allow_exceptions=*/false);
  if (value.contains("error") && value["error"].is_string()) {
    throw Error(code, "{}", value["error"].get<std::string>());
  }
  throw Error(code, "HTTP status {}", status);
}

Json HttpResponse::ParseJson() const {
  Json value = ParseJsonText(body.AsText(), /*allow_exceptions=*/false);
  if (value.is_discarded()) {
    throw Error(ErrorCode::kCorruption, "the HTTP response of {} bytes with status {} is not JSON",
                body.size(), status);
  }
  return value;
}

std::string EncodeUrlComponent(std::string_view text) {
  const std::string terminated(text);
  const std::unique_ptr<char, void (*)(void*)> encoded(
      curl_easy_escape(nullptr, terminated.c_str(), static_cast<int>(text.size())), curl_free);
  if (!encoded) throw std::bad_alloc();
  return encoded.get();
}

}  // namespace dsgd
