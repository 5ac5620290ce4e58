// The commands of docs/cli.md.
#pragma once

#include "cli/command.h"

namespace dsgd {

void AddGenerateCommand(CLI::App& app);
void AddTrainCommand(CLI::App& app);
void AddJobCommands(CLI::App& app);    // submit, job ...
void AddModelCommands(CLI::App& app);  // model ...
void AddQueryCommands(CLI::App& app);  // recommend, similar, evaluate
void AddRefreshCommand(CLI::App& app);
void AddClusterCommands(CLI::App& app);  // cluster ...
void AddNodeCommands(CLI::App& app);     // meta, worker, health

}  // namespace dsgd
