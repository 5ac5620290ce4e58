#include "protocol/gate_check.h"

#include <nlohmann/json.hpp>

namespace dsgd {

NLOHMANN_JSON_SERIALIZE_ENUM(CheckOutcome, {{CheckOutcome::kPassed, "passed"},
                                            {CheckOutcome::kFailed, "failed"},
                                            {CheckOutcome::kSkipped, "skipped"}})

void to_json(Json& json, const GateCheck& check) {
  json = {{"name", check.name},
          {"value", check.value},
          {"threshold", check.threshold},
          {"outcome", check.outcome}};
  if (!check.message.empty()) json["message"] = check.message;
}

void from_json(const Json& json, GateCheck& check) {
  check = {.name = json.at("name"),
           .threshold = json.at("threshold"),
           .outcome = json.at("outcome"),
           .message = json.value("message", "")};
  if (!json.at("value").is_null()) check.value = json.at("value").get<double>();
}

}  // namespace dsgd
