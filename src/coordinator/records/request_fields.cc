#include "coordinator/records/request_fields.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/number_parser.h"
#include "io/location.h"
#include "net/http_server.h"

namespace dsgd {
namespace {

constexpr size_t kMaxNameLength = 128;
constexpr size_t kMaxRequestIdLength = 256;
constexpr int kMaxJsonDepth = 8;

[[noreturn]] void ThrowInvalidField(const char* key, std::string_view expected, const Json& value) {
  throw Error(ErrorCode::kInvalidArgument, "{} must be {}, got {}", key, expected,
              value.is_number() ? value.dump() : fmt::format("a JSON {}", value.type_name()));
}

}  // namespace

void ValidateName(std::string_view field, std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (name.empty() || name.size() > kMaxNameLength || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} must be 1 to {} letters, digits, '.', '_' or '-', starting with a letter or "
                "digit, got {:?}",
                field, kMaxNameLength, name.substr(0, kMaxNameLength));
  }
}

void ValidateRequestId(std::string_view request_id) {
  if (request_id.size() > kMaxRequestIdLength ||
      !std::ranges::all_of(request_id, absl::ascii_isprint)) {
    throw Error(ErrorCode::kInvalidArgument,
                "request_id must be at most {} printable ASCII characters, got {:?}",
                kMaxRequestIdLength, request_id.substr(0, kMaxRequestIdLength));
  }
}

void ValidateModelLocation(std::string_view field, std::string_view location) {
  constexpr size_t kMaxLocationBytes = 1024;
  if (location.size() > kMaxLocationBytes ||
      (!location.starts_with('/') && !IsS3Location(location))) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} must be an absolute path or an s3:// URI of at most {} bytes", field,
                kMaxLocationBytes);
  }
  ValidateLocation(location);
}

uint64_t ParseInteger(std::string_view field, std::string_view text) {
  uint64_t value = 0;
  if (!ParseWholeText(text, value)) {
    throw Error(ErrorCode::kInvalidArgument, "{} must be a non-negative integer, got {:?}", field,
                text.substr(0, 32));
  }
  return value;
}

uint64_t GetQueryInteger(const HttpRequest& request, const std::string& name) {
  const auto value = request.query.find(name);
  return value == request.query.end() ? 0 : ParseInteger(name, value->second);
}

std::string GetQueryText(const HttpRequest& request, const std::string& name) {
  const auto value = request.query.find(name);
  return value == request.query.end() ? "" : value->second;
}

Json ParseRequestBody(std::string_view body) {
  // The library parses iteratively, but copies and prints recursively.
  const auto check_depth = [](int depth, Json::parse_event_t, const Json&) {
    if (depth <= kMaxJsonDepth) return true;
    throw Error(ErrorCode::kInvalidArgument, "the request body is nested deeper than {} levels",
                kMaxJsonDepth);
  };
  Json value = Json::parse(body, check_depth, /*allow_exceptions=*/false);
  if (value.is_discarded()) {
    throw Error(ErrorCode::kInvalidArgument, "the request body is not valid JSON");
  }
  return value;
}

RequestFields::RequestFields(const Json& object, std::string_view description,
                             std::initializer_list<std::string_view> known_keys)
    : object_(object) {
  if (!object.is_object()) {
    throw Error(ErrorCode::kInvalidArgument, "{} must be a JSON object", description);
  }
  for (const auto& [key, value] : object.items()) {
    if (std::ranges::count(known_keys, key) > 0) continue;
    throw Error(ErrorCode::kInvalidArgument, "{} has the unknown field {:?}; its fields are {}",
                description, key.substr(0, kMaxNameLength), fmt::join(known_keys, ", "));
  }
}

const Json* RequestFields::Find(const char* key) const {
  const auto value = object_.find(key);
  return value == object_.end() || value->is_null() ? nullptr : &*value;
}

std::optional<std::string> RequestFields::GetString(const char* key) const {
  const Json* value = Find(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_string()) ThrowInvalidField(key, "a string", *value);
  return value->get<std::string>();
}

std::optional<bool> RequestFields::GetBool(const char* key) const {
  const Json* value = Find(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_boolean()) ThrowInvalidField(key, "true or false", *value);
  return value->get<bool>();
}

std::optional<uint64_t> RequestFields::GetInteger(const char* key, uint64_t min,
                                                  uint64_t max) const {
  const Json* value = Find(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number_integer() || value->get<double>() < 0 || value->get<uint64_t>() < min ||
      value->get<uint64_t>() > max) {
    ThrowInvalidField(key, fmt::format("an integer from {} to {}", min, max), *value);
  }
  return value->get<uint64_t>();
}

std::optional<int32_t> RequestFields::GetSignedInteger(const char* key, int32_t min,
                                                       int32_t max) const {
  const Json* value = Find(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number_integer() || value->get<double>() < min || value->get<double>() > max)
    ThrowInvalidField(key, fmt::format("an integer from {} to {}", min, max), *value);
  return value->get<int32_t>();
}

std::optional<double> RequestFields::GetNumber(const char* key, double min, double max) const {
  const Json* value = Find(key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_number() || value->get<double>() < min || value->get<double>() > max) {
    ThrowInvalidField(key, fmt::format("a number from {} to {}", min, max), *value);
  }
  return value->get<double>();
}

}  // namespace dsgd
