#pragma once

#include "cli/command.h"

namespace dsgd {

struct ClusterConfig;

// Makes `cluster create` refuse empty meta nodes of the cluster whose cluster.json is
// `config_path`.
void WriteCatalogMarker(const std::string& config_path, const ClusterConfig& config);

// Adds `create`, `backup` and `restore` to the command `cluster`.
void AddCatalogCommands(CLI::App& group);

}  // namespace dsgd
