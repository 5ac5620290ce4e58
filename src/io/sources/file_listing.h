// Finds the live data files of inputs, local or on S3 (docs/input.md).
#pragma once

#include <arrow/filesystem/filesystem.h>

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "io/input_source.h"
#include "io/sources/file_list.h"

namespace dsgd {

struct InputFiles {
  bool is_dataset = false;  // A directory or a file list, whose files may have no rows.
  std::string directory;    // Empty unless the input is a directory or an S3 name prefix.
  std::vector<std::string> subdirectories;  // Of `directory`, at any depth.
  // At least one, in order of path. The paths are resolved locations, and no file has 0 bytes.
  // The S3 objects of a file list have only their paths until LocateFiles.
  std::vector<arrow::fs::FileInfo> files;
  std::map<std::string, std::string> entity_tags;  // By location, as far as S3 has listed them.
  std::vector<std::string> side_files;             // The locations of skipped files, in order.
  FileList file_list;                              // Empty unless the input is a file list.
  std::vector<std::string> table_columns;          // Empty unless the file list has them.
  // By location: files of a directory that are missing or still being written, and are not in
  // `files`. Each is an error unless its partition is outside the time window.
  std::map<std::string, Error> incomplete_files;
  // Commit markers were skipped, so some of the unneeded files may not be live.
  bool has_unread_markers = false;

  // Completes `selected_files`, which are some of `files` or copies of them, and adds their entity
  // tags. Throws as ListInputFiles does.
  void LocateFiles(std::span<arrow::fs::FileInfo> selected_files, const AllowedRoots& roots);

  const proto::input::FileListEntry* FindListEntry(const std::string& location) const {
    return file_list.empty() ? nullptr : &file_list.at(location);
  }
};

// Returns the files of each of `inputs`. Throws kNotFound if an input is missing, and kInvalidInput
// if it is empty, may hold rows that are not live, or reaches a file by a second path. It reads no
// commit marker for the files of a directory input for which `is_unneeded` is set and true.
std::vector<InputFiles> ListInputFiles(
    const std::vector<std::string>& inputs, const AllowedRoots& roots,
    const std::function<bool(const std::string&)>& is_unneeded = {});

}  // namespace dsgd
