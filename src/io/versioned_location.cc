#include "io/versioned_location.h"

#include <absl/strings/str_replace.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/json.h"
#include "io/location.h"

namespace dsgd {

constexpr std::string_view kPlaceholder = "{version}";

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatestVersion, model, version, digest, path,
                                   first_retained_version, catalog_id, directories)

std::optional<VersionedLocation> VersionedLocation::Parse(std::string_view location) {
  const size_t index = location.find(kPlaceholder);
  if (index == std::string_view::npos) return std::nullopt;
  if (location.ends_with('/')) location.remove_suffix(1);
  const size_t slash_index = location.rfind('/');
  if (slash_index > index || location.rfind(kPlaceholder) != index ||
      slash_index < (IsS3Location(location) ? kS3Prefix.size() : 1)) {
    throw Error(ErrorCode::kInvalidArgument,
                "{0} may appear once, in the last component of a location, as in DIRECTORY/{0}",
                kPlaceholder);
  }
  return VersionedLocation{std::string(location.substr(0, slash_index)),
                           std::string(location.substr(slash_index + 1, index - slash_index - 1)),
                           std::string(location.substr(index + kPlaceholder.size()))};
}

std::string VersionedLocation::GetLocation(uint64_t version) const {
  return root + "/" + GetName(version);
}

std::string VersionedLocation::GetName(uint64_t version) const {
  return fmt::format("{}{}{}", name_prefix, version, name_suffix);
}

std::optional<uint64_t> VersionedLocation::ParseName(std::string_view name) const {
  if (name.size() <= name_prefix.size() + name_suffix.size()) return std::nullopt;
  uint64_t version = 0;
  std::from_chars(name.begin() + name_prefix.size(), name.end() - name_suffix.size(), version);
  if (version == 0 || GetLocation(version) != fmt::format("{}/{}", root, name)) return std::nullopt;
  return version;
}

std::string ExpandVersion(std::string_view location, uint64_t version) {
  return absl::StrReplaceAll(location, {{kPlaceholder, std::to_string(version)}});
}

std::string GetPairDirectory(std::string model_directory) {
  return model_directory.insert(model_directory.rfind('/') + 1, kPairDirectoryPrefix);
}

LatestVersion LatestVersion::Parse(const std::string& text, const std::string& location) {
  try {
    Json content = {{"catalog_id", ""}, {"directories", Json::object()}};
    content.update(ParseJsonText(text));
    return content;
  } catch (const Json::exception&) {
    throw Error(ErrorCode::kConflict, "{} is damaged or was not written by dsgd", location);
  }
}

std::string LatestVersion::Format() const { return Json(*this).dump(2) + "\n"; }

}  // namespace dsgd
