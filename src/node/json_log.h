#pragma once

#include <memory>
#include <string>

namespace spdlog {
class formatter;  // NOLINT(readability-identifier-naming)
}

namespace dsgd {

// Formats each record as one line of JSON: {"time", "level", "node", "message"}.
std::unique_ptr<spdlog::formatter> MakeJsonLogFormatter(std::string node_name);

}  // namespace dsgd
