// A location such as ROOT/{version}, which gives each published version its own directory.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace dsgd {

struct VersionedLocation {
  // Returns nothing if `location` has no {version}. Throws kInvalidArgument unless it has just one,
  // in its last component.
  static std::optional<VersionedLocation> Parse(std::string_view location);

  std::string GetLocation(uint64_t version) const;
  std::string GetName(uint64_t version) const;
  // Returns the version whose directory in `root` is `name`, if there is one.
  std::optional<uint64_t> ParseName(std::string_view name) const;

  std::string root;
  std::string name_prefix;
  std::string name_suffix;
};

// Returns the directory of `version` in a publication to `location`, for a message.
std::string ExpandVersion(std::string_view location, uint64_t version);

// The trained pairs of ROOT/NAME are in ROOT/.dsgd-pairs-NAME, one file per blob, named by its
// digest. They are users' data, so they stay outside the directory that readers load or copy.
inline constexpr std::string_view kPairDirectoryPrefix = ".dsgd-pairs-";
std::string GetPairDirectory(std::string model_directory);

// The content of ROOT/latest.json.
struct LatestVersion {
  // Throws kConflict, naming `location`, if dsgd has not written `text`.
  static LatestVersion Parse(const std::string& text, const std::string& location);
  std::string Format() const;

  std::string model;
  uint64_t version = 0;
  std::string digest;
  std::string path;
  // Lower versions are deleted from the root and never published to it again. It only increases.
  uint64_t first_retained_version = 1;
  // Release 0.4.0 wrote neither of these.
  std::string catalog_id;
  // The digest of each directory that `model` of that cluster has published in the root, by name.
  std::map<std::string, std::string> directories;
};

}  // namespace dsgd
