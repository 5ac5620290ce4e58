// Small configuration and credential files.
#pragma once

#include <string>
#include <string_view>

namespace dsgd {

// Throws kInvalidArgument if the file cannot be opened.
std::string ReadConfigFile(const std::string& path);

// Replaces the file atomically, with mode 0600. The content is fsynced before the rename.
void WritePrivateFile(const std::string& path, std::string_view content);

}  // namespace dsgd
