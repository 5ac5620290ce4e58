#pragma once

#include "cli/command.h"

namespace dsgd {

// Adds `create`, `backup` and `restore` to the command `cluster`.
void AddCatalogCommands(CLI::App& group);

}  // namespace dsgd
