// The result of one check of the quality gate, as a job's status reports it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/json.h"

namespace dsgd {

enum class CheckOutcome : uint8_t { kPassed, kFailed, kSkipped };

struct GateCheck {
  std::string name;
  std::optional<double> value;  // Empty if the check was skipped or could not decide.
  double threshold = 0;
  CheckOutcome outcome = CheckOutcome::kPassed;
  // Why it failed or was skipped. That of a passed check is a warning, and usually empty.
  std::string message;
};

void to_json(Json& json, const GateCheck& check);
void from_json(const Json& json, GateCheck& check);

}  // namespace dsgd
