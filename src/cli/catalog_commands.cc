#include "cli/catalog_commands.h"

#include <CLI/CLI.hpp>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/timestamp.h"
#include "cli/api_command.h"
#include "net/private_file.h"
#include "storage/disk.h"

namespace dsgd {
namespace {

// The leader replies once it has read or written every record, which may take this many times the
// timeout of other calls.
constexpr int kCopyTimeoutFactor = 4;

void CreateCatalog(ApiClient& client, const Output& output) {
  const Json result = client.Send({.method = "POST",
                                   .path = "/v1/cluster/create",
                                   .timeout = client.GetTimeout() * kWaitTimeoutFactor});
  output.Print(result, result.at("created") ? "Created the catalog."
                                            : "The catalog exists; nothing was changed.");
}

void BackUpCatalog(const std::string& path, ApiClient& client, const Output& output) {
  const Json backup = client.Send(
      {.path = "/v1/cluster/backup", .long_poll = client.GetTimeout() * kCopyTimeoutFactor});
  WritePrivateFile(path, backup.dump() + "\n");
  SyncPath(std::filesystem::absolute(path).parent_path());
  const size_t record_count = backup.at("records").size();
  output.Print({{"output", path},
                {"catalog_id", backup.at("catalog_id")},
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

void AddCatalogCommands(CLI::App& group) {
  AddApiCommand(group, "create", "Create the catalog of a new cluster, once its meta nodes run",
                CreateCatalog);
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
