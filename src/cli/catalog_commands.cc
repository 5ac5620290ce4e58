#include "cli/catalog_commands.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/hash.h"
#include "base/timestamp.h"
#include "cli/api_command.h"
#include "io/mount_check.h"
#include "net/private_file.h"
#include "storage/disk.h"

namespace dsgd {
namespace {

// The leader replies once it has read or written every record, which may take this many times the
// timeout of other calls.
constexpr int kCopyTimeoutFactor = 4;

// Returns the paths that the marker of CreateCatalog may have, in the order of preference.
std::vector<std::filesystem::path> ListMarkerPaths(const std::string& config_path,
                                                   const ClusterConfig& config) {
  namespace fs = std::filesystem;
  std::vector<fs::path> paths;
  if (fs::is_regular_file(fs::symlink_status(config_path)))  // Unlike /dev/stdin.
    paths.emplace_back(config_path + ".created");
  const std::string name = fmt::format("dsgd/{}.created", Digest::Compute(config.ca_pem).ToHex());
  for (const auto& [variable, directory] :
       {std::pair("XDG_STATE_HOME", ""), {"HOME", ".local/state"}}) {
    const char* const value = std::getenv(variable);
    if (value != nullptr && *value == '/') paths.push_back(fs::path(value) / directory / name);
  }
  return paths;
}

bool WriteMarker(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  return (std::ofstream(path) << "This cluster has had a catalog.\n").good();
}

// Empty meta nodes look the same whether they are new or lack their volumes. So a marker on this
// machine records that the cluster has had a catalog.
void CreateCatalog(const ClusterArguments& cluster, const Output& output) {
  const ClusterConfig config = cluster.ReadConfig();
  const std::unique_ptr<ApiClient> client = cluster.Connect(config);
  const Milliseconds timeout = client->GetTimeout() * kWaitTimeoutFactor;
  const auto marker_paths = ListMarkerPaths(cluster.config_path, config);
  const auto marker = std::ranges::find_if(marker_paths, [](const std::filesystem::path& path) {
    std::error_code ignored;
    return std::filesystem::exists(path, ignored);
  });
  Json result = {{"created", false}};
  if (marker != marker_paths.end()) {
    try {
      client->Send({.path = "/v1/models", .timeout = timeout});
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kConflict) throw;
      throw Error(ErrorCode::kConflict,
                  "this cluster has had a catalog, so none was created; to give that catalog up, "
                  "delete {} and repeat the command. The leader reports: {}",
                  marker->string(), error.what());
    }
  } else {
    result = client->Send({.method = "POST", .path = "/v1/cluster/create", .timeout = timeout});
    WriteCatalogMarker(cluster.config_path, config);
  }
  output.Print(result, result.at("created") ? "Created the catalog."
                                            : "The catalog exists; nothing was changed.");
}

// Returns "" unless `path` is a backup.
std::string ReadBackupCatalogId(const std::string& path) {
  if (!std::filesystem::is_regular_file(path)) return "";
  const auto skip_records = [](int depth, Json::parse_event_t, Json&) { return depth < 2; };
  const Json backup = Json::parse(ReadConfigFile(path), skip_records, /*allow_exceptions=*/false);
  return backup.is_object() ? backup.value("catalog_id", "") : "";
}

void BackUpCatalog(const std::string& path, ApiClient& client, const Output& output) {
  RequireMountedFileSystem(std::filesystem::absolute(path));
  const Json backup = client.Send(
      {.path = "/v1/cluster/backup", .long_poll = client.GetTimeout() * kCopyTimeoutFactor});
  const std::string catalog_id = backup.at("catalog_id");
  if (const std::string id = ReadBackupCatalogId(path); !id.empty() && id != catalog_id) {
    throw Error(ErrorCode::kConflict,
                "{} is a backup of catalog {}, but the cluster has catalog {}; nothing was "
                "changed. Restore that backup, or move it away",
                path, id, catalog_id);
  }
  WritePrivateFile(path, backup.dump() + "\n");
  SyncPath(std::filesystem::absolute(path).parent_path());
  const size_t record_count = backup.at("records").size();
  output.Print({{"output", path},
                {"catalog_id", catalog_id},
                {"created_at", FormatTimestamp(backup.at("created_at_ms").get<int64_t>())},
                {"record_count", record_count}},
               fmt::format("Wrote {} records to {}.", record_count, path));
}

struct RestoreArguments {
  std::string path;
  std::string request_id = GenerateRequestId();
};

void RestoreCatalog(const RestoreArguments& arguments, ApiClient& client, const Output& output) {
  const Json result = client.Send(
      {.method = "POST",
       .path = "/v1/cluster/restore?request_id=" + EncodeUrlComponent(arguments.request_id),
       .body = ReadConfigFile(arguments.path),
       .long_poll = client.GetTimeout() * kCopyTimeoutFactor});
  // The next leader opens the catalog.
  client.Send({.path = "/v1/models", .timeout = client.GetTimeout() * kWaitTimeoutFactor});
  output.Print(result, fmt::format("Restored the catalog of {}.",
                                   result.at("created_at").get<std::string>()));
}

}  // namespace

void WriteCatalogMarker(const std::string& config_path, const ClusterConfig& config) {
  if (std::ranges::none_of(ListMarkerPaths(config_path, config), WriteMarker))
    fmt::print(stderr, "warning: no marker of the catalog was written; set XDG_STATE_HOME\n");
}

void AddCatalogCommands(CLI::App& group) {
  const auto cluster = std::make_shared<ClusterArguments>();
  cluster->AddOptions(
      AddCommand(group, "create", "Create the catalog of a new cluster, once its meta nodes run",
                 [cluster](const Output& output) { CreateCatalog(*cluster, output); }));
  const auto path = std::make_shared<std::string>();
  AddApiCommand(group, "backup", "Write the catalog of jobs and versions to a file",
                BindArguments(BackUpCatalog, path))
      .add_option("--output", *path, "The file to write or replace")
      ->required();
  const auto arguments = std::make_shared<RestoreArguments>();
  CLI::App& restore = AddApiCommand(
      group, "restore", "Replace the catalog with a backup, which drops later jobs and versions",
      BindArguments(RestoreCatalog, arguments));
  restore.add_option("FILE", arguments->path, "The output of `cluster backup`")
      ->required()
      ->check(CLI::ExistingFile);
  restore.add_option("--request-id", arguments->request_id,
                     "Repeating the command with this id changes nothing");
}

}  // namespace dsgd
