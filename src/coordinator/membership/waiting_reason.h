#pragma once

#include <string>

#include "coordinator/membership/membership.h"

namespace dsgd {

inline constexpr const char* kTopKWaitingReason =
    "a top-k publication is using the workers' memory";
inline constexpr const char* kTransferWaitingReason =
    "a publication or import is using the workers' memory";

// Returns the condition of the cluster that keeps a job from advancing and that an operator must
// resolve, or an empty string. A disk fault matters only to a job that commits or has no worker.
std::string FindWaitingReason(const Membership& membership, bool is_committing);

}  // namespace dsgd
