// The files of one OutputKind, and the checks that all their writers share.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "io/export/file_store.h"
#include "io/model_output.h"

namespace dsgd {

using FileSizes = std::map<std::string, int64_t>;  // By relative path.

// Starts the name of an object that reserves an S3 prefix for an unfinished publication.
inline constexpr const char* kClaimPrefix = ".dsgd-claim-";

// The Require methods throw kConflict.
struct OutputLayout {
  // Throws unless the local `target` is missing, is empty or holds an output of this layout.
  void RequireReplaceableTarget(FileStore& store, const std::filesystem::path& target) const;
  // Throws unless the metadata file at `location` has `identity`.
  void RequireSameExport(FileStore& store, const std::string& location,
                         const ExportIdentity& identity) const;
  // Throws if `files` have a claim whose name does not start with `own_claim_prefix`, if given.
  static void RequireUnclaimed(const std::string& location, const FileSizes& files,
                               const std::optional<std::string>& own_claim_prefix);

  // Throws kConflict unless a writer of this layout could have created every entry.
  FileSizes ListFiles(FileStore& store, const std::string& location) const;

  std::string name;
  std::string commit_file;    // It is written last.
  std::string metadata_file;  // A JSON object, which a ranking table had before release 0.4.0.
  std::string metadata_key;   // One that it has besides "digest".
  std::vector<std::string> directories;
  std::optional<std::string> optional_directory;
  std::string file_pattern;  // A regular expression for all other files.
};

OutputLayout CreateLayout(OutputKind kind);

}  // namespace dsgd
