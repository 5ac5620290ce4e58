// An oracle for the quality gate's failure "knows none of the validation rows".
#pragma once

#include "simulation/scenario.h"

namespace dsgd {

// Returns whether `job` has a validation pair whose user and item both jobs have trained, and on
// which neither has.
bool HasKnownValidationPair(const Scenario& scenario, const JobRequest& job,
                            const JobRequest& previous_job);

}  // namespace dsgd
