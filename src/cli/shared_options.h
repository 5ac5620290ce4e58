// The options that several commands share.
#pragma once

#include "cli/command.h"
#include "coordinator/records/item_restrictions.h"
#include "io/input_options.h"
#include "model/options.h"

namespace dsgd {

// Each function adds options that write to its other arguments, which must outlive `command`.
void AddColumnOptions(CLI::App& command, InputOptions& input);

// Adds the options that weigh and filter the training pairs, and those of --with-ratings.
void AddSignalOptions(CLI::App& command, InputOptions& input);
CLI::Option* AddUserGroupsOption(CLI::App& command, InputOptions& input);
CLI::Option* AddGroupItemsOption(CLI::App& command, std::vector<std::string>& inputs);

// Adds INPUT and all options above that say how to read it.
void AddInputOptions(CLI::App& command, InputOptions& input);

// Adds --group-items and --exclude-file for a publication.
void AddRestrictionOptions(CLI::App& command, ItemRestrictions& restrictions);
// Returns the fields of a request, with absolute paths.
Json FormatRestrictions(ItemRestrictions restrictions);
void AddTrainingOptions(CLI::App& command, InputOptions& input, TrainingOptions& options);
// Sets `thread_count` to the number of available CPUs as the default.
void AddThreadsOption(CLI::App& command, size_t& thread_count);

// Adds --threads and --memory-limit.
void AddWorkerResourceOptions(CLI::App& command, std::optional<uint32_t>& thread_count,
                              std::optional<uint64_t>& memory_limit_bytes);
// Adds --etcd-binary, which sets `path` to an absolute path, or to "" for the bundled etcd.
void AddEtcdBinaryOption(CLI::App& command, std::optional<std::string>& path);

}  // namespace dsgd
