// A job's status on the terminal.
#pragma once

#include <string>

#include "base/json.h"
#include "cli/command.h"

namespace dsgd {

enum class ProgressFormat {
  kAuto,  // kBar if stderr is a terminal, and otherwise kPlain.
  kBar,
  kPlain,  // One line per change of state or epoch.
  kJson,   // One job status per line, for programs.
  kNone,
};

// Adds --progress, which writes to `format`.
void AddProgressOption(CLI::App& command, ProgressFormat& format);

// Shows job statuses on stderr.
class ProgressDisplay {
 public:
  explicit ProgressDisplay(ProgressFormat format);
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay();

  void Update(const Json& status);

 private:
  ProgressFormat format_;
  std::string shown_step_;  // The state, epoch and waiting reason of the last update.
};

// Returns the directory that a transfer's status names, with its number in place of {version}.
std::string FormatPublishedLocation(const Json& publication);

// Prints the "warnings" of a job's or a cluster's status on stderr.
void PrintWarnings(const Json& status);

// Prints `status` as the command's result. Returns false if the job or its publication failed.
bool PrintJobStatus(const Json& status, const Output& output);

}  // namespace dsgd
