#include "io/sources/side_files.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/json.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

constexpr std::string_view kManifestSuffix = "manifest";
// Ends of locations, in lower case. A slash makes the entry a whole name.
constexpr auto kSideFileSuffixes = std::to_array<std::string_view>(
    {kManifestSuffix, "manifest.json", ".files.json", ".metadata", "/metadata.json", "/schema.json",
     ".avsc", ".sql", ".crc", ".md5", ".sha1", ".sha256", "/md5sums", "/sha256sums", ".md",
     "/readme", "/readme.txt", "/license", "/license.txt"});

// Returns the names that the manifest lists in its own directory, or nothing if the file is no
// manifest of an UNLOAD. The export may have been copied, so the rest of a URL is not compared.
std::optional<std::set<std::string>> ReadManifestNames(const std::filesystem::path& location,
                                                       const AllowedRoots& roots) {
  const Json manifest = Json::parse(ReadWholeFile(location, roots), nullptr, false);
  std::set<std::string> names;
  try {
    for (const Json& entry : manifest.at("entries")) {
      const std::filesystem::path url = entry.at("url").get<std::string>();
      const std::string parent_name = url.parent_path().filename();
      if (parent_name.find('=') == std::string::npos ||
          parent_name == location.parent_path().filename()) {
        names.insert(url.filename());
      }
    }
  } catch (const Json::exception&) {
    return std::nullopt;
  }
  return names;
}

}  // namespace

bool IsSideFile(std::string_view location) {
  const std::string name = absl::AsciiStrToLower(location.substr(location.rfind('/')));
  return std::ranges::any_of(kSideFileSuffixes,
                             [&](std::string_view suffix) { return name.ends_with(suffix); });
}

bool IsUnloadSuffix(std::string_view suffix) {
  static const std::regex pattern(R"((\d{4}_part_\d{2,3}|0\d\d)(\.\w{1,8}){0,2}|manifest)");
  return std::regex_match(suffix.begin(), suffix.end(), pattern);
}

bool VerifyUnloadManifest(const std::string& location, const std::set<std::string>& data_locations,
                          const AllowedRoots& roots) {
  if (!location.ends_with(kManifestSuffix)) return false;
  auto names = ReadManifestNames(location, roots);
  if (!names) return false;
  const std::string prefix = location.substr(0, location.size() - kManifestSuffix.size());
  const size_t name_offset = location.rfind('/') + 1;
  for (auto file = data_locations.lower_bound(prefix);
       file != data_locations.end() && file->starts_with(prefix); ++file) {
    if (names->erase(file->substr(name_offset)) > 0 ||
        !IsUnloadSuffix(std::string_view(*file).substr(prefix.size()))) {
      continue;
    }
    throw Error(kInvalid,
                "{} is not listed in {}, so it may remain from an earlier export; delete it, or "
                "give a file list (*.files.json) as the input",
                *file, location);
  }
  const std::string directory = location.substr(0, name_offset);
  for (const std::string& name : *names) {
    if (data_locations.contains(directory + name)) continue;
    throw Error(kInvalid, "{}{}: not found, although {} lists it; export the data again", directory,
                name, location);
  }
  return true;
}

}  // namespace dsgd
