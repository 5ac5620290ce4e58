// What all commands share: registration, --json and exit codes.
#pragma once

#include <functional>
#include <string>

#include "base/json.h"

namespace CLI {
class App;
}

namespace dsgd {

inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitUnavailable = 3;

// Prints a command's result on stdout.
struct Output {
  // Prints `value` under --json, and otherwise `text`.
  void Print(const Json& value, const std::string& text) const;

  bool is_json = false;
};

// Adds the subcommand `name` with a --json flag. `run` returns the exit code. If it throws Error,
// the message goes to stderr (under --json also to stdout, as {"error": message}) and the error's
// code selects the exit code.
CLI::App* AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     std::function<int(const Output&)> run);

// Returns the subcommand `name` that groups other commands, adding it if it is missing.
CLI::App& GetCommandGroup(CLI::App& parent, const std::string& name,
                          const std::string& description);

// Runs the command that `argv` names and returns its exit code. A command line that does not parse
// is reported like any other error.
int RunCommandLine(CLI::App& app, int argc, char** argv);

}  // namespace dsgd
