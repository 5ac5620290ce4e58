// The files of one OutputKind, and the checks that all their writers share.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "io/export/file_store.h"
#include "io/model_output.h"

namespace dsgd {

using FileSizes = std::map<std::string, int64_t>;  // By relative path.

// Starts the name of an object that reserves an S3 prefix for an unfinished output.
inline constexpr const char* kClaimPrefix = ".dsgd-claim-";

// Returns the start of the claims of all writers whose bytes `content_id` and the result of
// FormatRankingLabel determine.
std::string FormatClaimPrefix(std::string_view content_id, std::string_view ranking_label);

// Returns the error for a file that has the name of a part, but that no record attributes to dsgd.
Error MakeUnrecordedFileError(const std::string& location, const std::string& path);

// Returns the error for a local output that only --overwrite may replace.
Error MakeOverwriteError(const std::string& location);

// The Require methods throw kConflict.
struct OutputLayout {
  // Throws unless the local `target` is missing, is empty or holds an output of this layout.
  void RequireReplaceableTarget(FileStore& store, const std::filesystem::path& target) const;
  // Throws unless the metadata file at `location` has `identity`.
  void RequireSameExport(FileStore& store, const std::string& location,
                         const ExportIdentity& identity) const;
  // Throws unless each part among `files` belongs to the output that `metadata` describes.
  static void RequireRecordedFiles(const std::string& location, const FileSizes& files,
                                   const Json& metadata);
  // Throws unless each part among `files` is named after `digest`, or after any if that is empty.
  static void RequireDigestInNames(const std::string& location, const FileSizes& files,
                                   const std::string& digest);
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

// Returns whether the model.json in `location`, which must exist, is that of `metadata`. The digest
// alone does not show this, since it covers only the shards.
bool HasSameMetadata(FileStore& store, const std::string& location, const Json& metadata);
// Throws kConflict unless HasSameMetadata.
void RequireSameMetadata(FileStore& store, const std::string& location, const Json& metadata);

}  // namespace dsgd
