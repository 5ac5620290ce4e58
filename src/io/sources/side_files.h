// Recognizes the files that writers put beside their data files (docs/input.md).
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "io/input_source.h"

namespace dsgd {

// Returns whether the file's name is that of a manifest, a checksum, a schema or a description.
bool IsSideFile(std::string_view location);

// Returns whether Redshift's UNLOAD gives a file the name PREFIX + `suffix`.
bool IsUnloadSuffix(std::string_view suffix);

// Returns whether the side file at `location` is the manifest of an UNLOAD, PREFIX + "manifest".
// If so, throws kInvalidInput if `data_locations` lacks a file that it lists in its directory, or
// has a part of PREFIX that it does not list.
bool VerifyUnloadManifest(const std::string& location, const std::set<std::string>& data_locations,
                          const AllowedRoots& roots);

}  // namespace dsgd
