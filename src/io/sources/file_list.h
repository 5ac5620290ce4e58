// A file list is an input named *.files.json. It names the data files of a table snapshot:
//   {"files": [{"path": "s3://BUCKET/KEY", "partition_values": {"day": "2026-01-31"}}]}
// The optional array "columns" has the names of the table's columns, which column indexes count.
// Its writer is responsible for naming only live files, so no table marker is checked.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "io/input_layout.pb.h"
#include "io/input_source.h"

namespace dsgd {

using FileList = std::map<std::string, proto::input::FileListEntry>;  // By resolved location.

struct TableSnapshot {
  FileList files;
  std::vector<std::string> columns;
};

inline bool IsFileList(std::string_view location) { return location.ends_with(".files.json"); }

// Relative paths start at the list's directory. Throws kInvalidInput if the list is malformed or
// empty, and kPermissionDenied if it or one of its files is outside `roots`.
TableSnapshot ReadFileList(const std::string& location, const AllowedRoots& roots);

}  // namespace dsgd
