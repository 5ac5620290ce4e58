// The commands for the models that the quality gate has refused.
#pragma once

#include <optional>
#include <string>

#include "base/json.h"
#include "cli/command.h"
#include "client/api_client.h"

namespace dsgd {

// Adds `candidates` and `promote` to the group `model`.
void AddCandidateCommands(CLI::App& model_group);

// Returns the reply in docs/http-api.md.
Json DeleteCandidate(ApiClient& client, const std::string& model, const std::string& job_id);

// Returns the job whose candidate `model` has.
std::optional<std::string> FindCandidateJob(ApiClient& client, const std::string& model);

}  // namespace dsgd
