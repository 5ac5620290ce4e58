#include "cli/command.h"

#include <absl/strings/ascii.h>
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

// CLI11 reads the value [a,b] as a list, and as text only if each of its characters is doubled.
std::string EscapeBrackets(std::string_view argument) {
  const size_t value_offset = argument.starts_with("--") ? argument.find('=') + 1 : 0;
  const std::string_view value = argument.substr(value_offset);
  if (!value.starts_with('[') || !value.ends_with(']')) return std::string(argument);
  std::string result(argument.substr(0, value_offset));
  for (const char character : value) result.append(2, character);
  return result;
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

// CLI11 reads an integer with a leading zero as octal, "true" as 1, and "" or "{}" as the default.
// It also drops commas, so that "1,2" is 12.
std::string NormalizeNumber(std::string text) {
  const size_t start = text.starts_with('+') || text.starts_with('-') ? 1 : 0;
  const bool is_non_finite = text.substr(start) == "nan" || text.substr(start) == "inf";
  if ((text.find_first_of("0123456789.") != start && !is_non_finite) ||
      text.find(',') != std::string::npos) {
    throw CLI::ValidationError(fmt::format("expected a number, got {:?}", text));
  }
  std::erase_if(text, [](char character) { return character == '_' || character == '\''; });
  while (text[start] == '0' && absl::ascii_isdigit(text[start + 1])) text.erase(start, 1);
  return text;
}

// An empty value usually comes from an unset shell variable, and CLI11 would take the default.
std::string CheckIsNotEmpty(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

void AddValueChecks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("INT") || type.starts_with("UINT") || type.starts_with("FLOAT")) {
      option->transform(NormalizeNumber);
    } else if (option->get_expected_min() > 0 && !option->check_lname("etcd-binary")) {
      option->check(CheckIsNotEmpty);
    }
  }
  for (CLI::App* child : command.get_subcommands({})) AddValueChecks(*child);
}

// The shell expands a glob after an option with one value, and the other files would be INPUTs.
void AddGlobCheck(CLI::App& command, int argc, char** argv) {
  CLI::Option* input = command.get_option_no_throw("INPUT");
  for (int index = 1; input != nullptr && index + 2 < argc; ++index) {
    const CLI::Option* option = command.get_option_no_throw(argv[index]);
    if (option == nullptr || option->get_expected_max() <= 1 || option->get_allow_extra_args() ||
        argv[index + 2][0] == '-') {
      continue;
    }
    const std::string message = fmt::format(
        "it is ambiguous whether {0:?} is an INPUT or belongs to {1}, which takes one location; "
        "give {1} a directory or repeat it, and put the INPUTs first",
        std::string_view(argv[index + 2]), argv[index]);
    input->check(
        [input, message](const std::string&) { return input->count() > 1 ? message : ""; });
  }
}

int ParseAndRun(CLI::App& app, int argc, char** argv) {
  for (CLI::App* command : app.get_subcommands({})) AddGlobCheck(*command, argc, argv);
  try {
    std::vector<std::string> reversed_arguments;
    for (int index = argc - 1; index > 0; --index) {
      std::string_view argument = argv[index];
      // CLI11 would read the value of "--name=" from the next argument.
      if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
        reversed_arguments.emplace_back();
        argument.remove_suffix(1);
      }
      reversed_arguments.push_back(EscapeBrackets(argument));
    }
    app.parse(std::move(reversed_arguments));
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

}  // namespace

// RunCommandLine reports a failed write.
void Output::Print(const Json& value, const std::string& text) const {
  std::string result = is_json ? value.dump(-1, ' ', false, Json::error_handler_t::replace) : text;
  if (!result.empty() && !result.ends_with('\n')) result += '\n';
  std::fwrite(result.data(), 1, result.size(), stdout);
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
  AddValueChecks(app);
  const int exit_code = ParseAndRun(app, argc, argv);
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_code;
  fmt::print(stderr,
             "error: cannot write to stdout; the command has run, but its output is lost\n");
  return std::max(exit_code, kExitFailure);
}

}  // namespace dsgd
