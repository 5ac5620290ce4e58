#include "base/json.h"

#include <nlohmann/json.hpp>

template std::string nlohmann::json::dump(int, char, bool, error_handler_t) const;

namespace dsgd {

Json ParseJsonText(std::string_view text, bool allow_exceptions) {
  return Json::parse(text, nullptr, allow_exceptions);
}

}  // namespace dsgd
