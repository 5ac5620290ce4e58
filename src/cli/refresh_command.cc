#include <CLI/CLI.hpp>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "cli/commands.h"
#include "cli/job_display.h"
#include "cli/model_arguments.h"
#include "cli/model_directory_options.h"
#include "cli/shared_options.h"
#include "cli/text_format.h"
#include "node/process_setup.h"
#include "refresh/refresh.h"

namespace dsgd {
namespace {

struct RefreshArguments {
  ModelSourceArguments source;
  RefreshSpec spec;
};

void RunRefresh(const RefreshArguments& arguments, const Output& output) {
  ValidateInputOptions(arguments.spec.input);
  if (std::isnan(arguments.spec.event_weight))
    throw Error(ErrorCode::kInvalidArgument, "--event-weight must be a number");
  const ReleaseHandle heap_reservation = ReserveHeapInLargeSteps();
  const OpenedModel model = arguments.source.OpenModel();
  ThreadPool pool(arguments.source.thread_count);
  Json result = WriteRefresh(*model.source, arguments.spec, pool);
  if (model.version) result["version"] = *model.version;
  PrintWarnings(result);
  output.Print(
      result,
      fmt::format("wrote {} users, of whom {} are new, and {} new items to {}",
                  FormatValue(result.at("user_count")), FormatValue(result.at("new_user_count")),
                  FormatValue(result.at("new_item_count")), arguments.spec.output));
}

}  // namespace

void AddRefreshCommand(CLI::App& app) {
  auto arguments = std::make_shared<RefreshArguments>();
  CLI::App& command = AddCommand(
      app, "refresh", "Write the rows that the events since a model's training add or change",
      BindArguments(RunRefresh, arguments));
  arguments->source.AddOptions(command);
  AddInputOptions(command, arguments->spec.input);
  command.add_option("--output", arguments->spec.output, "Directory or s3:// prefix")->required();
  command
      .add_option("--event-weight", arguments->spec.event_weight,
                  "Weight of the events in a user's row, relative to the model's own pairs")
      ->check(CLI::Range(0.01, 100.0))
      ->capture_default_str();
  AddOverwriteFlag(command, arguments->spec.overwrites);
}

}  // namespace dsgd
