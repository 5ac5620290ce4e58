#include "io/sources/file_listing.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <mutex>
#include <ranges>
#include <set>
#include <system_error>

#include "io/pinned_path.h"
#include "io/sources/file_system.h"
#include "io/sources/s3_http_client.h"
#include "io/sources/side_files.h"
#include "io/sources/table_inspector.h"

namespace dsgd {
namespace {

using arrow::fs::FileInfo;
using arrow::fs::FileType;

Error MakeEmptyFileError(const FileInfo& file) {
  return {kInvalid, "{}: the file is empty", file.path()};
}

void CheckDataFile(const FileInfo& file) {
  if (file.type() == FileType::NotFound) {
    throw Error(ErrorCode::kNotFound, "{}: not found: no such file or directory", file.path());
  }
  if (!file.IsFile()) throw Error(kInvalid, "{}: not a regular file or a directory", file.path());
  if (file.size() == 0) throw MakeEmptyFileError(file);
}

struct DirectoryEntries {
  std::vector<FileInfo> entries;                   // At any depth, with locations as paths.
  std::map<std::string, std::string> entity_tags;  // By location.
  bool has_symbolic_links = false;
};

DirectoryEntries ListS3Entries(const std::string& directory, const AllowedRoots& roots,
                               bool is_recursive = true) {
  std::map<std::string, std::string> tags_by_key;
  const ReleaseHandle collector = CollectS3EntityTags(tags_by_key);
  DirectoryEntries result{
      GetValueOrThrow(OpenFileSystem(directory, roots).ListEntries(is_recursive), directory)};
  const std::string bucket = directory.substr(0, directory.find('/', kS3Prefix.size()));
  for (const auto& [key, tag] : tags_by_key) {
    result.entity_tags.emplace(fmt::format("{}/{}", bucket, key), tag);
  }
  return result;
}

// Arrow's listing would omit dangling symbolic links and follow others out of `roots`.
void AppendLocalEntries(const std::string& directory, const AllowedRoots& roots,
                        DirectoryEntries& result) {
  std::vector<std::string> subdirectories;
  try {
    const FileSystemPath resolved = OpenFileSystem(directory, roots);
    const PinnedPath pinned(resolved.path + "/.");
    if (pinned.GetErrorNumber() != 0)
      throw std::system_error(pinned.GetErrorNumber(), std::generic_category());
    for (const auto& entry : std::filesystem::directory_iterator(pinned.GetPath())) {
      const std::string name = entry.path().filename();
      const std::string path = std::filesystem::path(directory) / name;
      FileInfo& info = result.entries.emplace_back(path);
      if (IsHidden(name)) continue;
      result.has_symbolic_links |= entry.is_symlink();
      info = GetValueOrThrow(entry.is_symlink() ? OpenFileSystem(path, roots).GetInfo()
                                                : resolved.file_system->GetFileInfo(entry.path()),
                             path);
      info.set_path(path);
      if (info.IsDirectory()) subdirectories.push_back(path);
    }
  } catch (const std::system_error& error) {
    throw Error(ErrorCode::kIo, "{}: {}", directory, error.code().message());
  }
  for (const std::string& path : subdirectories) AppendLocalEntries(path, roots, result);
}

DirectoryEntries ListLocalEntries(const std::string& directory, const AllowedRoots& roots) {
  DirectoryEntries result;
  AppendLocalEntries(directory, roots, result);
  return result;
}

// Spark writes 0 bytes for an empty partition of plain CSV, and _SUCCESS at the root of that job's
// output. Redshift does so with a manifest. Any other empty file is more likely a failed copy.
bool IsEmptyPart(const FileInfo& file, const std::set<std::string>& success_directories) {
  constexpr auto kNeverEmptyExtensions =
      std::to_array<std::string_view>({"parquet", "parq", "pq", "gz", "zst", "bz2"});
  if (file.size() != 0 || std::ranges::count(kNeverEmptyExtensions, file.extension()) > 0) {
    return false;
  }
  const std::string& path = file.path();
  for (size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
    if (success_directories.contains(path.substr(0, end))) return true;
  }
  return false;
}

// Returns a text that is equal for all paths and links that reach one file.
std::string GetFileIdentity(const FileInfo& file) {
  struct stat status{};
  if (IsS3Location(file.path()) || stat(file.path().c_str(), &status) != 0) return file.path();
  return fmt::format("{} {} {} {}", status.st_dev, status.st_ino, file.size(),
                     file.mtime().time_since_epoch().count());
}

// Moves the side files from input.files to input.side_files. Returns the directories that have the
// manifest of a finished export.
std::set<std::string> SeparateSideFiles(InputFiles& input, const AllowedRoots& roots) {
  std::set<std::string> data_locations;
  std::erase_if(input.files, [&](const FileInfo& file) {
    if (!IsSideFile(file.path())) {
      data_locations.insert(file.path());
      return false;
    }
    input.side_files.push_back(file.path());
    return true;
  });
  std::set<std::string> directories;
  for (const std::string& location : input.side_files) {
    if (VerifyUnloadManifest(location, data_locations, roots)) {
      directories.insert(location.substr(0, location.rfind('/')));
    }
  }
  return directories;
}

// `inspector` must know all entries of `directory`, of which `listing` may hold a part.
InputFiles SelectDataFiles(const std::string& directory, DirectoryEntries listing,
                           const AllowedRoots& roots, TableInspector& inspector) {
  InputFiles input{
      .is_dataset = true, .directory = directory, .entity_tags = std::move(listing.entity_tags)};
  std::vector<FileInfo>& files = input.files;
  std::map<std::string, Error>& incomplete_files = input.incomplete_files;
  std::set<std::string> success_directories;
  std::set<std::string> locations;
  std::ranges::sort(listing.entries, FileInfo::ByPath());
  for (FileInfo& entry : listing.entries) {
    const std::string& path = *locations.insert(entry.path()).first;
    const std::string parent = path.substr(0, path.rfind('/'));
    if (path.ends_with("/_SUCCESS")) success_directories.insert(parent);
    if (entry.IsDirectory()) input.subdirectories.push_back(path);
    if (IsHidden(std::string_view(parent).substr(directory.size()))) continue;
    if (const auto error = FindUnfinishedWriteError(path)) {
      incomplete_files.emplace(path, *error);
    } else if (!entry.IsDirectory() && !IsHidden(entry.base_name())) {
      files.push_back(std::move(entry));
    }
  }
  success_directories.merge(SeparateSideFiles(input, roots));
  input.has_unread_markers = !inspector.ReadCommitMarkers(directory, locations);
  std::string exclusion;
  std::erase_if(files, [&](const FileInfo& file) {
    auto reason = inspector.FindExclusionReason(file.path());
    if (!reason && listing.has_symbolic_links) {
      reason = inspector.FindExclusionReason(ResolveLocation(file.path(), roots));
    }
    if (reason) exclusion = fmt::format("; {} is not committed data: {}", file.path(), *reason);
    if (reason || IsEmptyPart(file, success_directories)) return true;
    if (!file.IsFile() || file.size() != 0) return false;
    incomplete_files.emplace(file.path(), MakeEmptyFileError(file));
    return true;
  });
  for (const std::string& location : inspector.ListMissingFiles(directory, locations)) {
    incomplete_files.emplace(
        location,
        Error(ErrorCode::kNotFound,
              "{}: not found, although _spark_metadata or a _committed_ marker lists it; restore "
              "the file, give the complete partitions or a file list as the input, or if its "
              "partition has expired, set --time-column to the partition key",
              location));
  }
  if (files.empty() && !incomplete_files.empty()) throw Error(incomplete_files.begin()->second);
  if (files.empty()) {
    throw Error(kInvalid, "{}: the directory is empty: it has no data files{}", directory,
                exclusion);
  }
  return input;
}

InputFiles ListDataFiles(const std::string& directory, const AllowedRoots& roots,
                         TableInspector& inspector) {
  DirectoryEntries listing = IsS3Location(directory) ? ListS3Entries(directory, roots)
                                                     : ListLocalEntries(directory, roots);
  for (const FileInfo& entry : listing.entries) inspector.AddListedEntry(entry.path());
  InputFiles input = SelectDataFiles(directory, std::move(listing), roots, inspector);
  inspector.RefuseUnfinishedWriteAbove(directory);
  return input;
}

// Returns the parts that an UNLOAD to `prefix` has written, if there are any. Other objects whose
// names start with it, as plays_test does with plays, are no part of that data.
std::optional<InputFiles> ListUnloadedFiles(const std::string& prefix, const AllowedRoots& roots,
                                            TableInspector& inspector) {
  const size_t name_offset = prefix.rfind('/') + 1;
  const std::string directory = prefix.substr(0, name_offset - 1);
  if (name_offset == kS3Prefix.size() || !IsAllowedLocation(directory, roots)) return std::nullopt;
  DirectoryEntries listing;
  try {
    listing = ListS3Entries(directory, roots, /*is_recursive=*/false);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kNotFound) throw;
  }
  for (const FileInfo& entry : listing.entries) inspector.AddListedEntry(entry.path());
  std::erase_if(listing.entries, [&](const FileInfo& entry) {
    return !entry.IsFile() || !entry.path().starts_with(prefix) ||
           !IsUnloadSuffix(std::string_view(entry.path()).substr(prefix.size()));
  });
  if (listing.entries.empty()) return std::nullopt;
  return SelectDataFiles(directory, std::move(listing), roots, inspector);
}

// A shell glob names every file of a directory, live or not.
void RequireLiveFile(const std::string& location, TableInspector& inspector) {
  if (const auto reason = inspector.FindExclusionReason(location)) {
    throw Error(kInvalid,
                "{} is not committed data: {}; give its directory as the input, so that only "
                "committed files are read",
                location, *reason);
  }
  inspector.RefuseUnfinishedWriteAbove(location);
}

InputFiles ExpandFileList(const std::string& location, const AllowedRoots& roots) {
  TableSnapshot snapshot = ReadFileList(location, roots);
  InputFiles input{.is_dataset = true,
                   .file_list = std::move(snapshot.files),
                   .table_columns = std::move(snapshot.columns)};
  for (const std::string& file : input.file_list | std::views::keys) {
    input.files.push_back(IsS3Location(file)
                              ? FileInfo(file, FileType::Unknown)
                              : GetValueOrThrow(OpenFileSystem(file, roots).GetInfo(), file));
  }
  return input;
}

bool IsUnlocated(const FileInfo& file) {
  return file.type() == FileType::Unknown && IsS3Location(file.path());
}

// `result` is the information about the input's own location, unless it is a file list.
InputFiles ListInput(const std::string& input, const arrow::Result<FileInfo>& result,
                     const AllowedRoots& roots, TableInspector& inspector) {
  const std::string location = ResolveLocation(input, roots);
  if (IsFileList(input)) return ExpandFileList(location, roots);
  // Credentials that are limited to PREFIX/* may not ask whether PREFIX itself is an object.
  if (IsS3Location(location) && IsAccessDenied(result.status())) {
    try {
      return ListDataFiles(location, roots, inspector);
    } catch (const Error& error) {
      if (error.GetCode() == kInvalid) throw;
      throw Error(ErrorCode::kIo, "{}; {}", error.what(), result.status().message());
    }
  }
  const FileInfo info = GetValueOrThrow(result, location);
  if (info.IsDirectory()) return ListDataFiles(location, roots, inspector);
  if (info.type() == FileType::NotFound && IsS3Location(location) && !input.ends_with('/')) {
    if (auto files = ListUnloadedFiles(location, roots, inspector)) return *std::move(files);
  }
  if (info.IsFile()) {
    RequireLiveFile(location, inspector);
    if (const std::filesystem::path link = input; !IsS3Location(input) && is_symlink(link)) {
      const std::string directory = ResolveLocation(absolute(link).parent_path(), {});
      RequireLiveFile(directory / link.filename(), inspector);
    }
  }
  return {.files = {info}};
}

}  // namespace

// One listing of a directory replaces a request for each of its files.
void InputFiles::LocateFiles(std::span<FileInfo> selected_files, const AllowedRoots& roots) {
  std::map<std::string, std::vector<FileInfo*>> files_by_directory;
  for (FileInfo& file : selected_files | std::views::filter(IsUnlocated)) {
    files_by_directory[file.path().substr(0, file.path().rfind('/'))].push_back(&file);
  }
  const std::vector<std::pair<std::string, std::vector<FileInfo*>>> directories(
      files_by_directory.begin(), files_by_directory.end());
  std::mutex tag_mutex;
  RunRequestsInParallel(directories.size(), [&](size_t index) {
    const auto& [parent, children] = directories[index];
    DirectoryEntries listing = ListS3Entries(parent, roots, /*is_recursive=*/false);
    std::ranges::sort(listing.entries, FileInfo::ByPath());
    for (FileInfo* file : children) {
      const auto entry = std::ranges::lower_bound(listing.entries, *file, FileInfo::ByPath());
      const bool exists = entry != listing.entries.end() && entry->path() == file->path();
      *file = exists ? *entry : FileInfo(file->path(), FileType::NotFound);
      CheckDataFile(*file);
    }
    const std::lock_guard lock(tag_mutex);
    entity_tags.merge(listing.entity_tags);
  });
}

std::vector<InputFiles> ListInputFiles(const std::vector<std::string>& inputs,
                                       const AllowedRoots& roots,
                                       const std::function<bool(const std::string&)>& is_unneeded) {
  TableInspector inspector(roots, is_unneeded);
  std::map<std::string, std::string> locations_by_identity;
  std::vector<InputFiles> results;
  std::vector<arrow::Result<FileInfo>> infos(inputs.size());
  RunRequestsInParallel(inputs.size(), [&](size_t index) {
    if (!IsFileList(inputs[index])) infos[index] = OpenFileSystem(inputs[index], roots).GetInfo();
  });
  for (size_t index = 0; index < inputs.size(); ++index) {
    results.push_back(ListInput(inputs[index], infos[index], roots, inspector));
    for (const FileInfo& file : results.back().files) {
      if (!IsUnlocated(file)) CheckDataFile(file);
      const auto [known, is_new] =
          locations_by_identity.emplace(GetFileIdentity(file), file.path());
      if (is_new) continue;
      if (known->second == file.path()) {
        throw Error(kInvalid, "{}: more than one input includes this file", file.path());
      }
      throw Error(kInvalid,
                  "{} and {} are links to one file, whose rows would be read twice; start the "
                  "link's name with '_' or '.', or give inputs that exclude it",
                  known->second, file.path());
    }
  }
  return results;
}

}  // namespace dsgd
