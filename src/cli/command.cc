#include "cli/command.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;
constexpr int kExitUnavailable = 3;

int GetExitCode(const Error& error) {
  if (error.GetCode() == ErrorCode::kInvalidArgument) return kExitUsage;
  return error.GetCode() == ErrorCode::kUnavailable ? kExitUnavailable : kExitFailure;
}

void PrintError(const Output& output, const std::string& message) {
  fmt::print(stderr, "error: {}\n", message);
  output.Print({{"error", message}}, "");
}

bool IsCommandGroup(const CLI::App& command) { return command.get_require_subcommand_min() > 0; }

std::string DescribeParseError(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  std::string path = app.get_name();
  while (IsCommandGroup(*command) && !command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  if (!IsCommandGroup(*command)) return fmt::format("{}; see `{} --help`", error.what(), path);
  std::vector<std::string> names;
  for (const CLI::App* child : command->get_subcommands({})) names.push_back(child->get_name());
  const std::vector<std::string> unparsed = command->remaining();
  return fmt::format("`{}` expects one of the commands {}{}", path, fmt::join(names, ", "),
                     unparsed.empty() ? "" : fmt::format(", got {:?}", unparsed.front()));
}

}  // namespace

void Output::Print(const Json& value, const std::string& text) const {
  if (is_json) {
    fmt::print("{}\n", value.dump(-1, ' ', false, Json::error_handler_t::replace));
  } else if (!text.empty()) {
    fmt::print("{}{}", text, text.ends_with('\n') ? "" : "\n");
  }
  std::fflush(stdout);
}

CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     std::function<void(const Output&)> run) {
  auto output = std::make_shared<Output>();
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_flag("--json", output->is_json, "Print one JSON value on stdout");
  command->callback([output, run = std::move(run)] {
    try {
      run(*output);
    } catch (const ReportedFailure&) {
      throw CLI::RuntimeError(kExitFailure);
    } catch (...) {
      const Error error = GetCurrentError();
      PrintError(*output, error.what());
      throw CLI::RuntimeError(GetExitCode(error));
    }
  });
  return *command;
}

CLI::App& AddCommandGroup(CLI::App& parent, const std::string& name,
                          const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

int RunCommandLine(CLI::App& app, int argc, char** argv) {
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::Success& request) {  // --help or --version
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    const bool is_json = std::count(argv, argv + argc, std::string_view("--json")) > 0;
    PrintError({.is_json = is_json}, DescribeParseError(app, error));
    return kExitUsage;
  }
}

}  // namespace dsgd
