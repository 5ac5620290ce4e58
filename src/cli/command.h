// What all commands share: registration, --json and exit codes.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/json.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace dsgd {

// Ends a command with exit code 1, after it has printed its result and the error.
struct ReportedFailure {};

// Prints a command's result on stdout.
struct Output {
  // Prints `value` under --json, and otherwise `text`.
  void Print(const Json& value, const std::string& text) const;

  bool is_json = false;
};

// Adds the subcommand `name` with a --json flag. If `run` throws Error, the message goes to stderr
// (under --json also to stdout, as {"error": message}) and the error's code selects the exit code.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     std::function<void(const Output&)> run);

// Returns a function that owns `arguments`, and passes them to `run` before its own.
template <typename Function, typename Arguments>
auto BindArguments(Function run, const std::shared_ptr<Arguments>& arguments) {
  return [run, arguments](auto&... others) { run(*arguments, others...); };
}

// Adds the subcommand `name`, which groups other commands.
CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name,
                          const std::string& description);

// Runs the command that `argv` names and returns its exit code. A command line that does not parse
// is reported like any other error.
int RunCommandLine(CLI::App& app, int argc, char** argv);

}  // namespace dsgd
