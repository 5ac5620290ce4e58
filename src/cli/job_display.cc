#include "cli/job_display.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/report_display.h"
#include "cli/text_format.h"
#include "io/versioned_location.h"
#include "protocol/promote_command.h"

namespace dsgd {
namespace {

constexpr size_t kBarWidth = 16;

// Returns 0 for a field that the job has not reported yet.
double GetNumber(const Json& status, const char* path) {
  const Json value = status.value(Json::json_pointer(path), Json());
  return value.is_number() ? value.get<double>() : 0;
}

size_t GetTerminalWidth() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 100;
}

std::string FormatBar(const Json& status) {
  const double fraction =
      GetNumber(status, "/epochs_committed") / std::max(1.0, GetNumber(status, "/epochs_planned"));
  const auto filled_width = static_cast<size_t>(std::min(fraction, 1.0) * kBarWidth);
  return fmt::format("[{:.<{}}]", std::string(filled_width, '#'), kBarWidth);
}

// Returns the epoch, metric, rate and ETA of `status` as one line.
std::string DescribeJobProgress(const Json& status) {
  const std::string state = status.value("state", "");
  const double planned = GetNumber(status, "/epochs_planned");
  const double committed = GetNumber(status, "/epochs_committed");
  const double train_seconds =
      status.value("retained_train_seconds", GetNumber(status, "/seconds/train")) -
      GetNumber(status, "/initialization_seconds");
  std::string line = state;
  if (const double position = GetNumber(status, "/queue_position"); position > 0)
    line += fmt::format("  position {}", position);
  const double planned_passes = GetNumber(status, "/initialization_passes_planned");
  const double committed_passes = GetNumber(status, "/initialization_passes_committed");
  if (committed_passes < planned_passes) {
    line += fmt::format("  initialization {}/{}", committed_passes, planned_passes);
  } else if (planned > 0) {
    line += fmt::format("  epoch {}/{}", committed, planned);
  }
  if (const Json validation = status.value("validation", Json()); !validation.empty()) {
    line += "  " + FormatValue(validation);
  } else if (const Json history = status.value("history", Json()); !history.empty()) {
    line += "  loss " + FormatValue(history.back().value("training_loss", Json()));
  }
  if (committed > 0 && train_seconds > 0) {
    const double epoch_seconds = train_seconds / committed;
    line += fmt::format("  {} ratings/s",
                        FormatCount(GetNumber(status, "/rating_count") / epoch_seconds));
    if (state == "training" && planned > committed) {
      line += "  ETA " + FormatDuration((planned - committed) * epoch_seconds);
    }
  }
  return line;
}

std::string QuoteShellWord(const std::string& word) {
  const bool is_literal = std::ranges::all_of(word, [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains("/._-:=@{}", character);
  });
  return is_literal ? word : fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}));
}

// Returns the location and options of `dsgd model publish` that repeat `publication`.
std::string FormatPublishArguments(const Json& publication) {
  std::string text = QuoteShellWord(FormatValue(publication.at("location")));
  if (const uint32_t top_k = publication.at("top_k")) text += fmt::format(" --top-k {}", top_k);
  for (const Json& input : publication.value("group_items", Json::array()))
    text += " --group-items " + QuoteShellWord(FormatValue(input));
  if (publication.contains("exclude_file"))
    text += " --exclude-file " + QuoteShellWord(FormatValue(publication["exclude_file"]));
  if (const uint64_t count = publication.value("keep_versions", uint64_t{0})) {
    text += fmt::format(" --keep-versions {}", count);
  }
  if (publication.value("overwrite", false)) text += " --overwrite";
  return text;
}

}  // namespace

void AddProgressOption(CLI::App& command, ProgressFormat& format) {
  const std::vector<std::string> names = {"auto", "bar", "plain", "json", "none"};
  const auto set_format = [names, &format](const std::string& name) {
    format = static_cast<ProgressFormat>(std::ranges::find(names, name) - names.begin());
  };
  command
      .add_option_function<std::string>("--progress", set_format, "Format of progress on stderr")
      ->check(CLI::IsMember(names))
      ->default_str("auto");
}

ProgressDisplay::ProgressDisplay(ProgressFormat format) : format_(format) {
  if (format == ProgressFormat::kAuto) {
    format_ = isatty(STDERR_FILENO) != 0 ? ProgressFormat::kBar : ProgressFormat::kPlain;
  }
}

ProgressDisplay::~ProgressDisplay() {
  if (format_ == ProgressFormat::kBar && !shown_step_.empty()) std::fputc('\n', stderr);
}

void ProgressDisplay::Update(const Json& status) {
  const std::string waiting_reason = status.value("waiting_reason", "");
  const std::string step =
      fmt::format("{} {} {} {} {}", status.value("state", ""), GetNumber(status, "/queue_position"),
                  GetNumber(status, "/initialization_passes_committed"),
                  GetNumber(status, "/epochs_committed"), waiting_reason);
  std::string text;
  // A user who interrupts the wait needs the id to resume it.
  const bool is_for_people = format_ == ProgressFormat::kBar || format_ == ProgressFormat::kPlain;
  if (shown_step_.empty() && is_for_people && !status.at("model").is_null()) {
    text = fmt::format("job {}\n", FormatValue(status.at("job_id")));
  }
  const bool is_new_step = std::exchange(shown_step_, step) != step;
  if (is_new_step && is_for_people && !waiting_reason.empty()) {
    text += fmt::format("{}waiting: {}\n", format_ == ProgressFormat::kBar ? "\r\x1b[K" : "",
                        FormatValue(waiting_reason));
  }
  if (format_ == ProgressFormat::kBar) {
    const std::string line = FormatBar(status) + " " + DescribeJobProgress(status);
    text += fmt::format("\r{:.{}}\x1b[K", line, GetTerminalWidth() - 1);
  } else if (format_ == ProgressFormat::kPlain && is_new_step) {
    text += DescribeJobProgress(status) + "\n";
  } else if (format_ == ProgressFormat::kJson && is_new_step) {
    text = status.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
  }
  std::fputs(text.c_str(), stderr);  // Unlike fmt::print, it does not throw if stderr is closed.
}

std::string FormatPublishedLocation(const Json& publication) {
  return ExpandVersion(FormatValue(publication.at("location")), publication.at("version"));
}

void PrintWarnings(const Json& status) {
  for (const Json& warning : status.value("warnings", Json::array())) {
    fmt::print(stderr, "warning: {}\n", FormatValue(warning));
  }
}

bool PrintJobStatus(const Json& status, const Output& output) {
  std::string text;
  const auto add_line = [&](std::string_view label, const Json& value) {
    if (!value.empty()) text += fmt::format("{:17} {}\n", label, FormatValue(value));
  };
  for (const char* key :
       {"job_id", "state", "waiting_reason", "model", "version", "output", "digest", "rating_count",
        "grid_size", "epochs_committed", "best_epoch", "trend_exponent", "validation",
        "catalog_coverage", "comparison", "seconds"}) {
    add_line(key, status.value(key, Json()));
  }
  for (const char* key : {"priority", "queue_position", "suspension_count"}) {
    if (status.value(key, 0) != 0) add_line(key, status[key]);
  }
  for (const Json& check : status.value("checks", Json::array())) {
    add_line("check", fmt::format("{} {}: {}, threshold {}", FormatValue(check.at("name")),
                                  FormatValue(check.at("outcome")), FormatValue(check.at("value")),
                                  FormatValue(check.at("threshold"))));
  }
  add_line("columns", status.value("/dataset/columns"_json_pointer, Json()));
  for (const char* key : {"rows_per_day", "ratings_per_day"}) {
    constexpr int kMaxPrintedDayCount = 14;
    Json days = status.value(Json::json_pointer("/dataset") / key, Json::object());
    const int omitted_count = std::max(static_cast<int>(days.size()) - kMaxPrintedDayCount, 0);
    for (int index = 0; index < omitted_count; ++index) days.erase(days.begin());
    if (days.empty()) continue;
    text += fmt::format("{:18}{}{}\n", key, omitted_count > 0 ? "... " : "", FormatValue(days));
  }
  for (const char* key :
       {"duplicate_count", "excluded_user_count", "dislike_count", "skipped_row_count",
        "unknown_validation_count", "overlapping_validation_pair_count"}) {
    if (const double count = GetNumber(status, (std::string("/dataset/") + key).c_str());
        count > 0) {
      text += fmt::format("{:17} {:.0f}\n", key, count);
    }
  }
  add_line("candidate", status.value("candidate", Json()));
  if (status.value("/candidate/state"_json_pointer, "") == "available")
    add_line("to commit it", FormatPromoteCommand(status.at("model"), status.at("job_id")));
  const Json publication = status.value("publication", Json::object());
  if (!publication.empty()) {
    text += fmt::format("{:18}{}, to {}\n", "publication", FormatValue(publication.at("state")),
                        FormatPublishedLocation(publication));
  }
  if (text.ends_with('\n')) text.pop_back();
  output.Print(status, text + FormatReport(status));
  PrintWarnings(status);
  PrintWarnings(publication);
  if (publication.value("state", "") == "failed") {
    const std::string reference =
        FormatValue(status.at("model")) + "@" + FormatValue(publication.at("version"));
    const std::string advice = publication.value("is_superseded", false)
                                   ? "publishing it now could replace a newer model"
                                   : fmt::format("repeat that with `dsgd model publish {} {}`",
                                                 reference, FormatPublishArguments(publication));
    fmt::print(stderr, "error: {} is committed, but publishing it failed: {}; {}\n", reference,
               FormatValue(publication.at("error")), advice);
    return false;
  }
  if (status.at("state") != "failed") return true;
  fmt::print(stderr, "error: {}\n", FormatValue(status.value("error", Json())));
  return false;
}

}  // namespace dsgd
