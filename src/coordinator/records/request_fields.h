// Validation of what clients send. Every function throws kInvalidArgument and names the field.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/json.h"

namespace dsgd {

struct HttpRequest;

// Accepts 1 to 128 letters, digits, '.', '_' and '-', starting with a letter or digit. Such a name
// is safe in a key, path, page and log line.
void ValidateName(std::string_view field, std::string_view name);

// Accepts up to 256 printable ASCII characters. A request id is only ever stored as a JSON string.
void ValidateRequestId(std::string_view request_id);

// Accepts an absolute path or an s3:// URI, which mean the same on every worker.
void ValidateModelLocation(std::string_view field, std::string_view location);

uint64_t ParseInteger(std::string_view field, std::string_view text);

// A missing query parameter gives 0 or an empty string.
uint64_t GetQueryInteger(const HttpRequest& request, const std::string& name);
std::string GetQueryText(const HttpRequest& request, const std::string& name);

// Parses a request body, whose nesting depth is limited.
Json ParseRequestBody(std::string_view body);

// The fields of a JSON object, which must outlive the reader. A null field counts as missing.
class RequestFields {
 public:
  RequestFields(const Json& object, std::string_view description,
                std::initializer_list<std::string_view> known_keys);

  const Json* Find(const char* key) const;
  std::optional<std::string> GetString(const char* key) const;
  std::optional<bool> GetBool(const char* key) const;
  std::optional<uint64_t> GetInteger(const char* key, uint64_t min, uint64_t max) const;
  std::optional<int32_t> GetSignedInteger(const char* key, int32_t min, int32_t max) const;
  std::optional<double> GetNumber(const char* key, double min, double max) const;

 private:
  const Json& object_;
};

}  // namespace dsgd
