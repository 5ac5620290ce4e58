// The ways in which a check ends. Each function takes a check that has its name and threshold.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "protocol/gate_check.h"

namespace dsgd {

// The check fails with `failure_message` if `value` exceeds its threshold or is NaN.
inline GateCheck DecideCheck(GateCheck check, double value, std::string failure_message) {
  check.value = value;
  if (value <= check.threshold) return check;
  check.outcome = CheckOutcome::kFailed;
  check.message = std::move(failure_message);
  return check;
}

// Only for a check whose evidence the model has never had.
inline GateCheck SkipCheck(GateCheck check, std::string reason) {
  check.outcome = CheckOutcome::kSkipped;
  check.message = std::move(reason);
  return check;
}

// For any other check that cannot decide.
inline GateCheck FailUndecidedCheck(GateCheck check, std::string reason) {
  check.outcome = CheckOutcome::kFailed;
  check.message = std::move(reason);
  return check;
}

inline constexpr const char* kSmallGroupReason = "too few users";
inline constexpr const char* kNoVersionReason = "the model has no version";

}  // namespace dsgd
