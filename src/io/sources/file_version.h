// Identifies the content of a local file, so that a later job may reuse its stored segments.
#pragma once

#include <string>

#include "io/input_source.h"

namespace dsgd {

// Returns a text that differs between two calls if the content of the file at `path` does.
std::string GetLocalFileVersion(const std::string& path, const AllowedRoots& roots);

}  // namespace dsgd
