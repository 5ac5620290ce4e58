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

// Returns the row count.
uint64_t WriteSplit(const GenerateArguments& arguments, const SyntheticSpec& spec,
                    const char* name) {
  const auto shard = ExportShard::Parse(arguments.shard);
  ThreadPool threads(arguments.thread_count);
  const SyntheticOutput files{std::filesystem::path(arguments.output_directory) / name,
                              arguments.format == "csv", shard.index, shard.count,
                              arguments.events};
  return GetArrowLibrary().write_synthetic_shard(spec, files, threads);
}

void WriteDailyLog(const GenerateArguments& arguments, const SyntheticSpec& spec,
                   const Output& output) {
  SyntheticSpec group_spec = spec;
  group_spec.is_group_split = true;
  // The groups come first, because their directory detects another log even if its days differ.
  const uint64_t group_row_count = WriteSplit(arguments, group_spec, "groups");
  const uint64_t play_count = WriteSplit(arguments, spec, "train");
  output.Print(
      {{"source", FormatSyntheticSpec(spec)},
       {"train_rating_count", play_count},
       {"group_row_count", group_row_count},
       {"user_count", spec.user_count}},
      fmt::format("Wrote {} plays of {} day(s) and the markets of {} users to {}", play_count,
                  spec.day_count, group_row_count, arguments.output_directory));
}

void RunGenerate(const GenerateArguments& arguments, const Output& output) {
  ValidateLocation(arguments.output_directory);
  const SyntheticSpec spec = MakeSpec(arguments);
  if (spec.HasDays()) return WriteDailyLog(arguments, spec, output);
  SyntheticSpec test_spec = spec;
  test_spec.is_test_split = true;
  const uint64_t training_count = WriteSplit(arguments, spec, "train");
  const uint64_t test_count = WriteSplit(arguments, test_spec, "test");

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
  add_parameter("ratings", "N",
                "Number of training pairs, up to 10^12; with --days, of plays in 28 days");
  command.add_option("--output", arguments->output_directory, "Directory or s3:// prefix")
      ->type_name("DIR")
      ->required();
  add_parameter("kind", "ratings|plays",
                "Kind of values; both have the same pairs (default: ratings)");
  command.add_option("--format", arguments->format, "File format")
      ->check(CLI::IsMember({"parquet", "csv"}))
      ->capture_default_str();
  command
      .add_option("--repeats", arguments->events.repeat_count,
                  "Write an event log in time order, with each pair once on each of N days from "
                  "2024-01-01, in the column time")
      ->check(CLI::Range(1, 10'000))
      ->type_name("N");
  command.add_flag("--text-ids", arguments->events.has_text_ids,
                   "Write user ids of 36 bytes and item ids of 22 bytes");
  add_parameter("seed", "S", "Random seed (default: 0)");
  command
      .add_option("--shard", arguments->shard,
                  "Write only part I (0-based) of N; parts may be written concurrently, and again")
      ->type_name("I/N");
  AddThreadsOption(command, arguments->thread_count);
  add_parameter("test_ratings", "N", "Approximate limit on test rows (default: 1000000)");
  add_parameter("ratings_per_user", "N",
                "Mean ratings per user (default: 62, or fewer below 86,000 ratings)");
  add_parameter("ratings_per_item", "N",
                "Mean ratings per item (default: 417, or fewer below 86,000 ratings)");
  add_parameter("noise", "X",
                "Standard deviation of the noise in ratings, and so the lowest possible test RMSE "
                "(default: 0.5)");
  add_parameter("hit_share", "X", "Share of the rows that one extra item takes (default: 0)");
  add_parameter(
      "shape", "clusters|spectrum",
      "Planted structure; spectrum is harder and closer to real data (default: clusters)");
  add_parameter("days", "N",
                "Write an event log of N days to DIR/train/day=DATE, and the users' markets to "
                "DIR/groups")
      ->excludes("--repeats");
  add_parameter("first_day", "DATE", "First day of the event log (default: 2027-01-01)");
  add_parameter("users", "N", "Users of the event log, instead of --ratings");
  add_parameter("items", "N",
                "Approximate items in 28 days of the event log (default: users / 7.5)");
  add_parameter("plays_per_day", "X", "Mean plays per user and day of the event log (default: 6)");
  add_parameter("markets", "N",
                "Markets of the event log, up to 256 of very unequal size (default: 16)");
}

}  // namespace dsgd
