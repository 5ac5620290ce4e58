#pragma once

#include "cli/command.h"

namespace dsgd {

// Adds `dsgd generate`.
void AddGenerateCommand(CLI::App& app);

}  // namespace dsgd
