#include <CLI/CLI.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "cli/commands.h"
#include "cli/shared_options.h"
#include "io/arrow_library.h"
#include "io/location.h"
#include "io/synthetic/synthetic_dataset.h"

namespace dsgd {
namespace {

struct GenerateArguments {
  // The keys of a synthetic: source, which validates them. An empty value selects the default.
  std::map<std::string, std::string> parameters;
  std::string output_directory;
  std::string format = "parquet";
  std::string shard = "0/1";
  EventLogOptions events;
  size_t thread_count = 0;
};

SyntheticSpec MakeSpec(const GenerateArguments& arguments) {
  std::string input = "synthetic:split=train";
  for (const auto& [key, value] : arguments.parameters) {
    if (!value.empty()) input += fmt::format(",{}={}", key, value);
  }
  return ParseSyntheticSpec(input, Objective::kRatings);
}

void RunGenerate(const GenerateArguments& arguments, const Output& output) {
  const auto shard = ExportShard::Parse(arguments.shard);
  ValidateLocation(arguments.output_directory);
  const SyntheticSpec spec = MakeSpec(arguments);
  ThreadPool threads(arguments.thread_count);
  const auto write_split = [&](bool is_test) {
    SyntheticSpec split_spec = spec;
    split_spec.is_test_split = is_test;
    const auto directory =
        std::filesystem::path(arguments.output_directory) / (is_test ? "test" : "train");
    const SyntheticOutput files{directory, arguments.format == "csv", shard.index, shard.count,
                                arguments.events};
    return GetArrowLibrary().write_synthetic_shard(split_spec, files, threads);
  };
  const uint64_t training_count = write_split(false);
  const uint64_t test_count = write_split(true);

  const SyntheticDataset dataset(spec);
  const bool has_noise_floor = !spec.HasPlayCounts();
  output.Print(
      {{"source", FormatSyntheticSpec(spec)},
       {"train_rating_count", training_count},
       {"test_rating_count", test_count},
       {"user_count", dataset.GetUserCount()},
       {"item_count", dataset.GetItemCount()},
       {"noise_rmse", has_noise_floor ? Json(spec.noise) : Json()}},
      fmt::format(
          "Wrote {} training and {} test rows to {}\nThe data set has {} users and {} items{}",
          training_count, test_count, arguments.output_directory, dataset.GetUserCount(),
          dataset.GetItemCount(),
          has_noise_floor ? fmt::format("; its noise floor is RMSE {}", spec.noise) : ""));
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  auto arguments = std::make_shared<GenerateArguments>();
  CLI::App& command =
      AddCommand(app, "generate", "Write skewed synthetic data to DIR/train and DIR/test",
                 BindArguments(RunGenerate, arguments));
  const auto add_parameter = [&](const std::string& key, const char* type, const char* help) {
    std::string flag = "--" + key;
    std::ranges::replace(flag, '_', '-');
    return command.add_option(flag, arguments->parameters[key], help)->type_name(type);
  };
  add_parameter("ratings", "N", "Number of training pairs")->required();
  command.add_option("--output", arguments->output_directory, "Directory or s3:// prefix")
      ->type_name("DIR")
      ->required();
  add_parameter("kind", "ratings|plays", "Kind of values (default: ratings)");
  command.add_option("--format", arguments->format, "File format")
      ->check(CLI::IsMember({"parquet", "csv"}))
      ->capture_default_str();
  command
      .add_option("--repeats", arguments->events.repeat_count,
                  "Write an event log in time order, with each pair once on each of N days")
      ->check(CLI::Range(1, 10'000))
      ->type_name("N");
  command.add_flag("--text-ids", arguments->events.has_text_ids,
                   "Write user ids of 36 bytes and item ids of 22 bytes");
  add_parameter("seed", "S", "Random seed (default: 0)");
  command.add_option("--shard", arguments->shard, "Write only part I (0-based) of N")
      ->type_name("I/N");
  AddThreadsOption(command, arguments->thread_count);
  add_parameter("test_ratings", "N", "Approximate limit on test rows (default: 1000000)");
  add_parameter("ratings_per_user", "N", "Mean ratings per user (default: 62)");
  add_parameter("ratings_per_item", "N", "Mean ratings per item (default: 417)");
  add_parameter("noise", "X", "Standard deviation of the noise in ratings (default: 0.5)");
  add_parameter("hit_share", "X", "Share of the rows that one extra item takes (default: 0)");
  add_parameter(
      "shape", "clusters|spectrum",
      "Planted structure; spectrum is harder and closer to real data (default: clusters)");
}

}  // namespace dsgd
