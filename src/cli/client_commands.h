// The commands that train, call a cluster or read a model (docs/cli.md).
#pragma once

#include "cli/command.h"

namespace dsgd {

void AddTrainCommand(CLI::App& app);
void AddJobCommands(CLI::App& app);         // submit, job ...
void AddModelCommands(CLI::App& app);       // model ...
void AddNodeStatusCommands(CLI::App& app);  // cluster status, cluster drain
void AddQueryCommands(CLI::App& app);       // recommend, similar, evaluate

}  // namespace dsgd
