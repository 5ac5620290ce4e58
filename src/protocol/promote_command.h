// The advice that the CLI and the status page give for a candidate.
#pragma once

#include <fmt/format.h>

#include <string>

namespace dsgd {

inline std::string FormatPromoteCommand(const std::string& model, const std::string& job_id) {
  return fmt::format("dsgd model promote {} --job {}", model, job_id);
}

}  // namespace dsgd
