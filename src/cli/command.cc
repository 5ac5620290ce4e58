#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <cstdio>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace dsgd {
namespace {

int GetExitCode(const Error& error) {
  if (error.GetCode() == ErrorCode::kInvalidArgument) return kExitUsage;
  return error.GetCode() == ErrorCode::kUnavailable ? kExitUnavailable : kExitFailure;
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

CLI::App* AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     std::function<int(const Output&)> run) {
  auto output = std::make_shared<Output>();
  CLI::App* command = parent.add_subcommand(name, description);
  command->add_flag("--json", output->is_json, "Print one JSON value on stdout");
  command->callback([output, run = std::move(run)] {
    int exit_code = 0;
    try {
      exit_code = run(*output);
    } catch (...) {
      const Error error = GetCurrentError();
      fmt::print(stderr, "error: {}\n", error.what());
      output->Print({{"error", error.what()}}, "");
      exit_code = GetExitCode(error);
    }
    if (exit_code != 0) throw CLI::RuntimeError(exit_code);
  });
  return command;
}

CLI::App& GetCommandGroup(CLI::App& parent, const std::string& name,
                          const std::string& description) {
  if (CLI::App* group = parent.get_subcommand_no_throw(name)) return *group;
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

}  // namespace dsgd
