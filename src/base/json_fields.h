// Converts the fields of an options struct to and from JSON, with strict types. The readers throw
// kInvalidArgument.
#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/json.h"

namespace dsgd {

// An enum field needs a function GetNames(Enum) in this namespace, which returns its names by
// value.
using EnumNames = std::vector<std::string_view>;

template <typename Value>
Json WriteJsonField(const Value& value) {
  if constexpr (std::is_enum_v<Value>) {
    return GetNames(value).at(static_cast<size_t>(value));
  } else {
    return value;
  }
}

template <typename Value>
Json WriteJsonField(const std::optional<Value>& value) {
  return value ? WriteJsonField(*value) : Json();
}

// A string field also takes an unsigned integer, such as a column index.
template <typename Value>
void ReadJsonField(std::string_view key, const Json& json, Value& value) {
  const auto require_type = [&](bool has_type, std::string_view expected) {
    if (has_type) return;
    throw Error(ErrorCode::kInvalidArgument, "{} must be {}, got {:.100}", key, expected,
                json.is_structured() ? json.type_name()
                                     : json.dump(-1, ' ', true, Json::error_handler_t::replace));
  };
  const bool is_unsigned = json.is_number_unsigned() || (json.is_number_integer() && json >= 0);
  if constexpr (std::is_enum_v<Value>) {
    const EnumNames names = GetNames(value);
    const auto name = std::ranges::find(names, json.is_string() ? json.get<std::string>() : "");
    require_type(name != names.end(), fmt::to_string(fmt::join(names, " or ")));
    value = static_cast<Value>(name - names.begin());
  } else if constexpr (std::is_same_v<Value, std::string>) {
    require_type(json.is_string() || is_unsigned, "a string");
    value = is_unsigned ? json.dump() : json.get<std::string>();
  } else {
    if constexpr (std::is_same_v<Value, bool>) {
      require_type(json.is_boolean(), "true or false");
    } else if constexpr (std::is_integral_v<Value>) {
      constexpr Value kMax = std::numeric_limits<Value>::max();
      require_type(is_unsigned && json.get<uint64_t>() <= kMax,
                   fmt::format("an integer from 0 to {}", kMax));
    } else if constexpr (std::is_floating_point_v<Value>) {
      require_type(json.is_number(), "a number");
    } else {
      require_type(json.is_array() && std::ranges::all_of(json, &Json::is_string),
                   "an array of strings");
    }
    json.get_to(value);
  }
}

template <typename Value>
void ReadJsonField(std::string_view key, const Json& json, std::optional<Value>& value) {
  if (json.is_null()) return value.reset();
  ReadJsonField(key, json, value.emplace());
}

// visit_fields(visit) calls visit(key, field) for every field. A field whose key is missing keeps
// its value, and an unknown key is an error that calls it a `field_kind`.
template <typename FieldVisitor>
void ReadJsonFields(const Json& json, std::string_view field_kind,
                    const FieldVisitor& visit_fields) {
  if (!json.is_object()) {
    throw Error(ErrorCode::kInvalidArgument, "{}s must be an object, got {}", field_kind,
                json.type_name());
  }
  for (const auto& item : json.items()) {
    bool is_known = false;
    visit_fields([&](std::string_view key, auto& value) {
      if (key != item.key()) return;
      ReadJsonField(key, item.value(), value);
      is_known = true;
    });
    if (!is_known) {
      throw Error(ErrorCode::kInvalidArgument, "unknown {} {:.100?}", field_kind, item.key());
    }
  }
}

}  // namespace dsgd
