#include "io/sources/table_inspector.h"

#include <absl/strings/str_split.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <ranges>
#include <regex>
#include <sstream>

#include "base/json.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

constexpr std::string_view kStartMarkerPrefix = "_started_";
constexpr std::string_view kCommitMarkerPrefix = "_committed_";
constexpr const char* kTemporaryName = "_temporary";

// The parent of a top-level local directory is "", so that a child's location is always
// parent + "/" + name.
std::string GetParent(std::string_view location) {
  return std::string(location.substr(0, location.rfind('/')));
}

std::string GetName(std::string_view location) {
  return std::string(location.substr(location.rfind('/') + 1));
}

bool HasParent(std::string_view location) {
  return location.find('/', IsS3Location(location) ? kS3Prefix.size() : 0) != std::string::npos;
}

// Any other failure must not pass for the absence of a marker.
void ThrowUnlessMissingOrDenied(const arrow::Status& status, const std::string& location) {
  if (status.ok() || IsAccessDenied(status)) return;
  const Error error = MakeArrowError(status, location, ErrorCode::kIo);
  if (error.GetCode() != ErrorCode::kNotFound) throw Error(error);
}

Error MakeTemporaryError(const std::string& location) {
  return {kInvalid,
          "{}: a Spark or Hadoop job has not finished writing its directory; wait for the job, or "
          "if it failed, delete its files and _temporary",
          location};
}

bool IsIcebergMetadataName(const std::string& name) {
  static const std::regex pattern(R"(v?\d+([-.].*)?\.metadata\.json(\.gz)?|version-hint\.text)");
  return std::regex_match(name, pattern);
}

// The metastore alone knows which of these directories are committed and not yet replaced.
bool IsHiveTransactionName(const std::string& name) {
  static const std::regex pattern(R"((base|(delete_)?delta_\d{7})_\d{7}(_\d{4})?(_v\d+)?)");
  return std::regex_match(name, pattern);
}

// Tables and streaming sinks put one in the name of each file.
bool HasUuidInName(std::string_view location) {
  static const std::regex pattern("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  return std::regex_search(GetName(location), pattern);
}

// Returns the ID of a name such as part-00000-tid-ID-....parquet, or "" if it has none.
std::string GetTransactionId(const std::string& name) {
  constexpr std::string_view kTag = "-tid-";
  const size_t tag_index = name.find(kTag);
  if (tag_index == std::string::npos) return "";
  const size_t begin = tag_index + kTag.size();
  return name.substr(begin, name.find_first_of("-.", begin) - begin);
}

// Returns the log files that describe all batches, by batch number: the last compaction, which
// repeats the earlier entries, and the batches after it.
std::map<uint64_t, std::string> SelectSinkLogFiles(const std::set<std::string>& names) {
  static const std::regex pattern(R"(\d{1,18}(\.compact)?)");
  std::map<uint64_t, std::string> files;
  uint64_t first_batch = 0;
  for (const std::string& name : names) {
    if (!std::regex_match(name, pattern)) continue;
    const uint64_t batch = std::stoull(name);
    files[batch] = name;
    if (name.ends_with(".compact")) first_batch = std::max(first_batch, batch);
  }
  return {files.lower_bound(first_batch), files.end()};
}

}  // namespace

bool IsHidden(std::string_view relative_path) {
  for (const std::string_view name : absl::StrSplit(relative_path, '/')) {
    if (name.starts_with('.') || name.ends_with("_$folder$") ||
        (name.starts_with('_') && name.find('=') == std::string_view::npos)) {
      return true;
    }
  }
  return false;
}

std::optional<Error> FindUnfinishedWriteError(const std::string& location) {
  if (GetName(location) == kTemporaryName) return MakeTemporaryError(location);
  if (!location.ends_with("._COPYING_")) return std::nullopt;
  return Error(kInvalid,
               "{}: a Hadoop copy into this file is unfinished; wait for it, or delete the file "
               "and copy it again",
               location);
}

void TableInspector::AddListedEntry(std::string_view location) {
  Names& markers = listed_markers_[GetParent(location)];
  std::string name = GetName(location);
  if (name.starts_with('_') || name.starts_with(".hoodie") || name == "metadata") {
    markers.insert(std::move(name));
  }
}

TableInspector::Listing TableInspector::ListDirectory(const std::string& directory,
                                                      const Names& probed_names) const {
  const FileSystemPath path = OpenFileSystem(directory + "/");
  const auto entries = path.ListEntries(/*is_recursive=*/false);
  Listing listing{.exists = entries.ok(), .is_complete = !IsAccessDenied(entries.status())};
  ThrowUnlessMissingOrDenied(entries.status(), directory);
  if (entries.ok()) {
    for (const auto& entry : *entries) listing.names.insert(entry.base_name());
  } else if (!listing.is_complete) {
    // Credentials that cannot list a prefix may still read its objects.
    for (const std::string& name : probed_names) {
      const auto info = path.file_system->GetFileInfo(path.path + "/" + name);
      ThrowUnlessMissingOrDenied(info.status(), directory);
      if (info.ok() && info->IsFile()) listing.names.insert(name);
    }
    std::error_code error;
    listing.exists = !listing.names.empty() ||
                     (!IsS3Location(directory) && std::filesystem::is_directory(directory, error));
  }
  return listing;
}

TableInspector::Listing TableInspector::ListMarkerDirectory(const std::string& parent,
                                                            const std::string& name,
                                                            const Names& probed_names) const {
  const auto markers = listed_markers_.find(parent);
  const bool is_parent_listed = markers != listed_markers_.end();
  if (is_parent_listed && !markers->second.contains(name)) return {};
  Listing listing = ListDirectory(parent + "/" + name, probed_names);
  if (is_parent_listed && !listing.exists) return {.exists = true, .is_complete = false};
  return listing;
}

void TableInspector::RefuseTableRoot(const std::string& directory) {
  const auto refuse_table = [&](std::string_view format, std::string_view marker) {
    throw Error(
        kInvalid,
        "{} belongs to {} table (it has {}), whose files also hold deleted and replaced "
        "rows; export the table as plain Parquet to a directory outside it{}",
        directory, format, marker,
        format == "a Hudi" ? "" : ", or give a file list from dsgd.write_file_list in Python");
  };
  if (IsHiveTransactionName(GetName(directory))) {
    throw Error(kInvalid,
                "{} belongs to a transactional Hive table, whose directories also hold replaced "
                "and aborted rows; export the table to a directory outside it, or give a file list "
                "(*.files.json) of the live files",
                directory);
  }
  const Listing delta_log = ListMarkerDirectory(directory, "_delta_log",
                                                {"00000000000000000000.json", "_last_checkpoint"});
  if (delta_log.exists) refuse_table("a Delta", "_delta_log");
  if (!delta_log.is_complete) denied_directories_.insert(directory);
  if (ListMarkerDirectory(directory, ".hoodie", {"hoodie.properties"}).exists) {
    refuse_table("a Hudi", ".hoodie");
  }
  if (const auto markers = listed_markers_.find(directory); markers != listed_markers_.end()) {
    for (const std::string& name : markers->second) {
      if (name.starts_with(".hoodie_partition_metadata")) refuse_table("a Hudi", name);
    }
  }
  for (const std::string& name :
       ListMarkerDirectory(directory, "metadata", {"version-hint.text"}).names) {
    if (IsIcebergMetadataName(name)) refuse_table("an Iceberg", "metadata/" + name);
  }
}

// A table's markers are beside its outermost KEY=VALUE directories.
void TableInspector::RequireReadableTableRoot(const std::string& location) const {
  std::string directory = GetParent(location);
  while (HasParent(directory) && GetName(directory).find('=') != std::string::npos) {
    directory = GetParent(directory);
    if (denied_directories_.contains(directory) && HasUuidInName(location)) {
      throw Error(
          kInvalid,
          "{} may belong to a table whose files also hold deleted or uncommitted rows, and access "
          "to the markers in {}/ is denied; "
          "allow listing that directory, or give a file list (*.files.json) of the live files",
          location, directory);
    }
  }
}

std::shared_ptr<TableInspector::SinkLog> TableInspector::ReadSinkLog(
    const std::string& directory) const {
  const Listing listing = ListMarkerDirectory(directory, "_spark_metadata", {"0"});
  if (!listing.exists) return nullptr;
  const auto refuse_log = [&](const std::string& cause) {
    throw Error(kInvalid,
                "{} is a Spark streaming sink, which may hold uncommitted files, and its "
                "_spark_metadata log {}; repair that, or export the data as plain Parquet",
                directory, cause);
  };
  if (!IsAllowedLocation(directory + "/_spark_metadata", roots_)) {
    refuse_log("is outside the allowed roots");
  }
  if (!listing.is_complete) refuse_log("cannot be listed");
  auto log = std::make_shared<SinkLog>(SinkLog{.directory = directory});
  uint64_t next_batch = 0;
  for (const auto& [batch, name] : SelectSinkLogFiles(listing.names)) {
    if (batch != next_batch && !name.ends_with(".compact")) {
      refuse_log(fmt::format("lacks batch {}", next_batch));
    }
    next_batch = batch + 1;
    std::istringstream lines(
        ReadWholeFile(fmt::format("{}/_spark_metadata/{}", directory, name), roots_));
    std::string line;
    if (!std::getline(lines, line) || line != "v1") {
      refuse_log(fmt::format("file {} does not have version v1", name));
    }
    while (std::getline(lines, line)) {
      if (line.empty()) continue;
      try {
        const Json entry = ParseJsonText(line);
        const std::string path = arrow::util::UriUnescape(entry.at("path").get<std::string>());
        if (entry.value("action", "add") == "add") {
          log->paths_by_name[GetName(path)].insert("/" + path);
        } else {
          log->paths_by_name[GetName(path)].erase("/" + path);
        }
      } catch (const Json::exception&) {
        refuse_log(fmt::format("file {} is malformed", name));
      }
    }
  }
  return log;
}

std::shared_ptr<TableInspector::SinkLog> TableInspector::InspectAncestors(
    const std::string& directory) {
  if (const auto known = enclosing_sinks_.find(directory); known != enclosing_sinks_.end()) {
    return known->second;
  }
  auto sink = HasParent(directory) ? InspectAncestors(GetParent(directory)) : nullptr;
  RefuseTableRoot(directory);
  if (auto log = ReadSinkLog(directory)) sink = std::move(log);
  return enclosing_sinks_[directory] = sink;
}

bool TableInspector::ReadCommitMarkers(const std::string& directory,
                                       const std::set<std::string>& locations) {
  bool is_complete = true;
  std::vector<std::pair<const std::string, std::string>*> markers;
  for (const std::string& location : locations) {
    const std::string parent = GetParent(location);
    if (!GetName(location).starts_with(kCommitMarkerPrefix) || transactions_.contains(parent) ||
        IsHidden(std::string_view(parent).substr(directory.size()))) {
      continue;
    }
    if (is_unneeded_ && is_unneeded_(location)) {
      skipped_directories_.insert(parent);
      is_complete = false;
    } else {
      markers.push_back(&*marker_contents_.try_emplace(location).first);
    }
  }
  RunRequestsInParallel(markers.size(), [&](size_t index) {
    markers[index]->second = ReadWholeFile(markers[index]->first, roots_);
  });
  return is_complete;
}

const TableInspector::Transactions& TableInspector::ReadTransactions(const std::string& directory) {
  const auto [entry, is_new] = transactions_.try_emplace(directory);
  Transactions& transactions = entry->second;
  if (!is_new) return transactions;
  const auto markers = listed_markers_.find(directory);
  const Names names =
      markers == listed_markers_.end() ? ListDirectory(directory).names : markers->second;
  for (const std::string& name : names) {
    if (name.starts_with(kStartMarkerPrefix)) {
      const std::string id = name.substr(kStartMarkerPrefix.size());
      if (!names.contains(std::string(kCommitMarkerPrefix) + id)) {
        transactions.uncommitted_ids.insert(id);
      }
    } else if (name.starts_with(kCommitMarkerPrefix)) {
      const std::string location = fmt::format("{}/{}", directory, name);
      try {
        const auto content = marker_contents_.extract(location);
        const Json changes =
            ParseJsonText(content ? content.mapped() : ReadWholeFile(location, roots_));
        transactions.added_names[name.substr(kCommitMarkerPrefix.size())] =
            changes.at("added").get<Names>();
        transactions.removed_names.merge(changes.value("removed", Names()));
      } catch (const Json::exception&) {
        throw Error(kInvalid,
                    "{}: this Databricks commit marker does not list the added and removed files; "
                    "wait for the write to finish, or write the directory again",
                    location);
      }
    }
  }
  return transactions;
}

std::optional<std::string> TableInspector::FindTransactionExclusionReason(
    const std::string& location) {
  const std::string directory = GetParent(location);
  const std::string name = GetName(location);
  const std::string id = GetTransactionId(name);
  // The directory of any other file that the user named may be large, and is not worth listing.
  if (id.empty() && !name.starts_with("part-") && !listed_markers_.contains(directory)) {
    return std::nullopt;
  }
  if (skipped_directories_.contains(directory)) return std::nullopt;
  const Transactions& transactions = ReadTransactions(directory);
  if (transactions.removed_names.contains(name)) return "a Databricks transaction removed it";
  if (id.empty() && !transactions.uncommitted_ids.empty()) {
    throw Error(kInvalid,
                "{0} has _started_{1} but no _committed_{1}, so {2} may belong to an unfinished "
                "Databricks write; wait for it to finish, or run VACUUM if it failed",
                directory, *transactions.uncommitted_ids.begin(), name);
  }
  if (transactions.uncommitted_ids.contains(id)) {
    return fmt::format("its Databricks transaction has _started_{0} but no _committed_{0}", id);
  }
  // A failed or speculative task leaves files that its transaction does not list.
  if (const auto added = transactions.added_names.find(id);
      added != transactions.added_names.end() && !added->second.contains(name)) {
    return fmt::format("the Databricks marker _committed_{} does not list it", id);
  }
  return std::nullopt;
}

std::optional<std::string> TableInspector::FindExclusionReason(const std::string& location) {
  if (const auto error = FindUnfinishedWriteError(location)) throw Error(*error);
  const auto sink = InspectAncestors(GetParent(location));
  RequireReadableTableRoot(location);
  if (sink == nullptr) return FindTransactionExclusionReason(location);
  // The sink may have been moved or mounted elsewhere, so only the path below it is compared.
  const std::string relative_path = location.substr(sink->directory.size());
  const auto paths = sink->paths_by_name.find(GetName(location));
  if (paths != sink->paths_by_name.end()) {
    for (const std::string& path : paths->second) {
      if (!path.ends_with(relative_path)) continue;
      sink->writer_directories.insert(path.substr(0, path.size() - relative_path.size()));
      return std::nullopt;
    }
  }
  return fmt::format("the Spark streaming log {}/_spark_metadata does not list it",
                     sink->directory);
}

void TableInspector::RefuseUnfinishedWriteAbove(const std::string& location) {
  const auto is_in_output = [](const std::string& entry) {
    const std::string name = GetName(entry);
    return HasParent(entry) && (name.starts_with("part-") || name.find('=') != std::string::npos);
  };
  for (std::string entry = location; is_in_output(entry); entry = GetParent(entry)) {
    const std::string directory = GetParent(entry);
    if (!finished_directories_.insert(directory).second) return;
    if (ListMarkerDirectory(directory, kTemporaryName, {}).exists) {
      throw MakeTemporaryError(fmt::format("{}/{}", directory, kTemporaryName));
    }
  }
}

std::vector<std::string> TableInspector::ListMissingFiles(const std::string& directory,
                                                          const std::set<std::string>& locations) {
  Names missing_files;
  std::set<std::shared_ptr<SinkLog>> sinks;
  for (const auto& [parent, sink] : enclosing_sinks_) {
    if (sink != nullptr && (parent + "/").starts_with(directory + "/")) sinks.insert(sink);
  }
  const std::string prefix = directory + "/";
  const auto add_if_missing = [&](std::string location) {
    if (location.starts_with(prefix) && !locations.contains(location)) {
      missing_files.insert(std::move(location));
    }
  };
  for (const auto& sink : sinks) {
    for (const std::string& path : sink->paths_by_name | std::views::values | std::views::join) {
      for (const std::string& root : sink->writer_directories) {
        if (path.starts_with(root + "/"))
          add_if_missing(sink->directory + path.substr(root.size()));
      }
    }
  }
  for (const std::string& location : locations) {
    const std::string name = GetName(location);
    if (!name.starts_with(kCommitMarkerPrefix)) continue;
    const std::string parent = GetParent(location);
    if (skipped_directories_.contains(parent)) continue;
    if (IsHidden(std::string_view(parent).substr(directory.size()))) continue;
    const Transactions& transactions = ReadTransactions(parent);
    const auto added = transactions.added_names.find(name.substr(kCommitMarkerPrefix.size()));
    if (added == transactions.added_names.end()) continue;
    for (const std::string& file : added->second) {
      if (!transactions.removed_names.contains(file))
        add_if_missing(fmt::format("{}/{}", parent, file));
    }
  }
  return {missing_files.begin(), missing_files.end()};
}

}  // namespace dsgd
