#include "base/json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"

template std::string nlohmann::json::dump(int, char, bool, error_handler_t) const;

namespace dsgd {
namespace {

// The library parses iteratively, but copies, compares and prints recursively.
constexpr int kMaxParsedJsonDepth = 200;

bool ExceedsDepth(const Json& value, int max_depth) {
  if (!value.is_structured()) return false;
  return max_depth == 0 || std::any_of(value.begin(), value.end(), [&](const Json& element) {
           return ExceedsDepth(element, max_depth - 1);
         });
}

}  // namespace

Json ParseJsonText(std::string_view text, bool allow_exceptions) {
  Json value = Json::parse(text, nullptr, allow_exceptions);
  if (!ExceedsDepth(value, kMaxParsedJsonDepth)) return value;
  if (!allow_exceptions) return Json::value_t::discarded;
  throw Error(ErrorCode::kInvalidInput, "the JSON text is nested deeper than {} levels",
              kMaxParsedJsonDepth);
}

}  // namespace dsgd
