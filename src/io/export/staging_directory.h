// A writer's hidden directory, beside the directories that it publishes.
//
// The writer changes what readers see only by renames from or into this directory, and creates it
// only once. Renaming it therefore fences the writer, wherever that has been paused.
#pragma once

#include <filesystem>
#include <string>

#include "io/export/file_store.h"

namespace dsgd {

class StagingDirectory {
 public:
  // Separates a staging directory's name from the id of the writer that is removing it.
  static constexpr std::string_view kRemoverSeparator = ".removed-by-";

  StagingDirectory(DirectoryStore& store, std::filesystem::path path)
      : store_(store), path_(std::move(path)) {}

  const std::filesystem::path& GetPath() const { return path_; }
  // The subdirectory that ReplaceTarget publishes.
  std::filesystem::path GetOutputPath() const { return path_ / "output"; }

  // Syncs the output and renames it to `target`. Call it once. Throws MakeOverwriteError if
  // `target` has entries, unless `overwrites`.
  void ReplaceTarget(const std::filesystem::path& target, bool overwrites) const;
  // Like ReplaceTarget, for a `target` with the same model, which readers may be listing. It
  // renames only the entries that `target` lacks and the files that have a difference marker.
  void CompleteTarget(const std::filesystem::path& target) const;
  std::filesystem::path GetDifferenceMarkerPath(std::string relative_path) const;
  // Makes `directory` disappear at once. Remove then deletes its files.
  void RetireDirectory(const std::filesystem::path& directory) const;
  // Fences its writer and any earlier remover, restores a target that an interrupted ReplaceTarget
  // has left missing, and deletes the rest. A missing directory is no error.
  void Remove(const std::string& remover_id) const;

 private:
  DirectoryStore& store_;
  const std::filesystem::path path_;
};

}  // namespace dsgd
