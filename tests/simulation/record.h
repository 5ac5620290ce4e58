// What one simulation has observed.
#pragma once

#include <spdlog/spdlog.h>

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace dsgd {

struct SimulationRecord {
  // Records a violation unless `condition` holds. The message starts with the promise's name.
  template <typename... Arguments>
  void Require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (condition) return;
    violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
    spdlog::error("violation: {}", violations.back());
  }

  void CountPath(const std::string& name) { ++path_counts[name]; }

  std::vector<std::string> violations;
  std::map<std::string, uint64_t> path_counts;
  uint64_t trace_hash = 0;  // Of every packet and transaction, with their times.
};

}  // namespace dsgd
