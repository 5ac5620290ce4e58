// The JSON type, declared only. Source files include <nlohmann/json.hpp> to use it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

namespace dsgd {

using Json = nlohmann::json;

// Json::parse, whose parser is compiled only here. Malformed text throws Json::exception, or gives
// a discarded value unless `allow_exceptions`. Too deep a nesting throws kInvalidInput likewise.
Json ParseJsonText(std::string_view text, bool allow_exceptions = true);

}  // namespace dsgd
