// The input and training options that `train` and `submit` share.
#pragma once

#include "io/input_options.h"
#include "model/options.h"

namespace CLI {
class App;
}

namespace dsgd {

// Each function adds options that write to its last argument, which must outlive `command`.
void AddColumnOptions(CLI::App& command, InputOptions& input);

// Adds the options that weigh and filter the training pairs, and those of --with-ratings.
void AddSignalOptions(CLI::App& command, InputOptions& input);
void AddTrainingOptions(CLI::App& command, InputOptions& input, TrainingOptions& options);
// Sets `thread_count` to the number of available CPUs as the default.
void AddThreadsOption(CLI::App& command, size_t& thread_count);

}  // namespace dsgd
