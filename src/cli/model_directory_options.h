// The flags that allow an unsafe use of a model directory.
#pragma once

#include <CLI/CLI.hpp>

namespace dsgd {

inline constexpr const char* kOverwritePublicationHelp =
    "Allow what can mislead a concurrent reader: replacing a directory, --keep-versions 1, and "
    "{version} on an S3 server without conditional copies";

inline CLI::Option* AddOverwriteFlag(CLI::App& command, bool& overwrites) {
  return command.add_flag(
      "--overwrite", overwrites,
      "Replace a local --output; a program that reads it meanwhile can get an incomplete table");
}

inline void AddAllowUnverifiedFlag(CLI::App& command, bool& allows_unverified) {
  command.add_flag("--allow-unverified", allows_unverified,
                   "Read a model directory without checksums, as releases before 0.4.0 wrote it");
}

}  // namespace dsgd
