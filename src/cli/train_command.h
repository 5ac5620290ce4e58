#pragma once

#include "cli/command.h"

namespace dsgd {

// Adds `train`.
void AddTrainCommand(CLI::App& app);

}  // namespace dsgd
