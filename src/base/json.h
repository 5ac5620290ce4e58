// The JSON type, declared only. Source files include <nlohmann/json.hpp> to use it.
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace dsgd {

using Json = nlohmann::json;

}  // namespace dsgd
