#include "io/export/version_root.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "io/export/output_layout.h"
#include "io/location.h"
#include "io/model_layout.h"

namespace dsgd {

std::optional<VersionRoot> VersionRoot::Open(FileStore& store, const Publication& publication) {
  std::optional<VersionedLocation> location = VersionedLocation::Parse(publication.location);
  if (!location) return std::nullopt;
  return VersionRoot(store, publication, std::move(*location));
}

std::string VersionRoot::GetLatestPath() const { return location_.root + "/" + kLatestFileName; }

std::string VersionRoot::GetClaimSuffix() const {
  return "-" + Digest::Compute(publication_.catalog_id + "/" + publication_.model).ToHex();
}

void VersionRoot::RequireAcceptance() const {
  if (publication_.keep_versions == 1 && !publication_.overwrites) {
    throw Error(ErrorCode::kConflict,
                "--keep-versions 1 deletes the directory that {} has just named, and a program "
                "that is reading it can get an incomplete table; keep at least 2, or pass "
                "--overwrite if nothing reads it",
                GetLatestPath());
  }
  if (store_.HasFile(location_.root + "/" + kMetadataFileName)) {
    throw Error(ErrorCode::kConflict,
                "{} is a model directory, so it cannot hold versions; choose a new location",
                location_.root);
  }
  const LatestVersion latest = ReadLatest();
  if (latest.version == 0) return;
  if (latest.model != publication_.model || latest.version > publication_.last_version ||
      (!latest.catalog_id.empty() && latest.catalog_id != publication_.catalog_id)) {
    throw Error(ErrorCode::kConflict,
                "{} names {}@{}, which is not a version of this cluster's model {}; choose a new "
                "location",
                GetLatestPath(), latest.model, latest.version, publication_.model);
  }
  // One latest.json cannot describe the newest and the retained versions of two patterns.
  if (!latest.path.ends_with("/" + location_.GetName(latest.version))) {
    throw Error(ErrorCode::kConflict,
                "{} names {}, which has another name pattern than {}; keep that pattern, or choose "
                "another root",
                GetLatestPath(), latest.path, publication_.location);
  }
  if (publication_.version < latest.first_retained_version) {
    throw Error(ErrorCode::kConflict,
                "{} retains only the versions from {} on; publish version {} to another location",
                location_.root, latest.first_retained_version, publication_.version);
  }
}

std::string VersionRoot::FormatNextLatest() const {
  LatestVersion latest = ReadLatest();
  if (publication_.version >= latest.version) {
    latest = {publication_.model, publication_.version,          publication_.metadata.at("digest"),
              GetTarget(),        latest.first_retained_version, latest.catalog_id,
              latest.directories};
  }
  latest.catalog_id = publication_.catalog_id;
  std::set<std::string> names;
  for (const StoredEntry& entry : store_.ListEntries(location_.root, /*is_recursive=*/false)) {
    names.insert(entry.relative_path);
  }
  std::erase_if(latest.directories, [&](const auto& entry) {
    const std::string& name = entry.first;
    // Some S3 servers go on listing a prefix whose objects are deleted.
    return !names.contains(name) ||
           (IsS3Location(location_.root) &&
            location_.ParseName(name) < latest.first_retained_version &&
            std::ranges::all_of(
                store_.ListEntries(location_.root + "/" + name, /*is_recursive=*/true),
                &StoredEntry::is_directory));
  });
  latest.directories[location_.GetName(publication_.version)] = publication_.metadata.at("digest");
  if (publication_.keep_versions == 0) return latest.Format();
  std::set<uint64_t> versions = ListVersions();
  versions.insert(publication_.version);
  versions.erase(versions.upper_bound(latest.version), versions.end());
  uint64_t complete_count = 0;
  for (const uint64_t version : versions | std::views::reverse) {
    const bool is_complete =
        version == publication_.version ||
        (latest.directories.contains(location_.GetName(version)) &&
         store_.HasFile(location_.GetLocation(version) + "/" + kMetadataFileName));
    if (!is_complete || ++complete_count < publication_.keep_versions) continue;
    latest.first_retained_version =
        std::max(latest.first_retained_version,
                 std::min({version, publication_.version, FindFirstKeptVersion(latest)}));
    break;
  }
  return latest.Format();
}

// The only copy of a rollback is the directory of the version that it repeats.
uint64_t VersionRoot::FindFirstKeptVersion(const LatestVersion& latest) const {
  std::map<std::string, uint64_t> newest_versions;  // By digest.
  for (const auto& [name, digest] : latest.directories) {
    uint64_t& version = newest_versions[digest];
    version = std::max(version, location_.ParseName(name).value_or(0));
  }
  uint64_t first_version = UINT64_MAX;
  for (const std::string& digest : publication_.kept_digests) {
    if (newest_versions.contains(digest))
      first_version = std::min(first_version, newest_versions.at(digest));
  }
  return first_version;
}

std::vector<std::string> VersionRoot::ListExpiredDirectories() const {
  const LatestVersion latest = ReadLatest();
  std::vector<std::string> directories;
  for (const uint64_t version : ListVersions()) {
    if (version >= latest.first_retained_version) break;
    if (HasOnlyPublishedFiles(version, latest))
      directories.push_back(location_.GetLocation(version));
  }
  return directories;
}

std::vector<std::string> VersionRoot::ListExpiredPairDirectories() const {
  const uint64_t first_retained_version = ReadLatest().first_retained_version;
  std::vector<std::string> directories;
  for (const StoredEntry& entry : store_.ListEntries(location_.root, /*is_recursive=*/false)) {
    const std::string& name = entry.relative_path;
    if (!entry.is_directory || !name.starts_with(kPairDirectoryPrefix)) continue;
    const auto version = location_.ParseName(name.substr(kPairDirectoryPrefix.size()));
    if (version && *version < first_retained_version)
      directories.push_back(location_.root + "/" + name);
  }
  return directories;
}

bool VersionRoot::HasOnlyPublishedFiles(uint64_t version, const LatestVersion& latest) const {
  const std::string directory = location_.GetLocation(version);
  const auto read_digest = [&](const std::string& path) {
    const Json metadata =
        ParseJsonText(store_.ReadFile(directory + "/" + path), /*allow_exceptions=*/false);
    const bool has_digest = metadata.contains("digest") && metadata["digest"].is_string();
    return has_digest ? metadata["digest"].get<std::string>() : "";
  };
  try {
    const FileSizes files = CreateLayout(OutputKind::kModel).ListFiles(store_, directory);
    const auto record = latest.directories.find(location_.GetName(version));
    std::string digest = record != latest.directories.end() ? record->second : "";
    // The record of a publication that failed is its claim. That of an export is empty. A
    // successful publication of another model may have left one beside its model.json.
    const std::string suffix = files.contains(kMetadataFileName) ? GetClaimSuffix() : "";
    for (const auto& [path, size] : files) {
      if (digest.empty() && path.starts_with(kClaimPrefix) && path.ends_with(suffix))
        digest = read_digest(path);
    }
    if (files.contains(kMetadataFileName) && read_digest(kMetadataFileName) != digest) return false;
    OutputLayout::RequireDigestInNames(directory, files, digest);
    return !digest.empty();
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kConflict) throw;
    return false;
  }
}

LatestVersion VersionRoot::ReadLatest() const {
  const std::string path = GetLatestPath();
  return store_.HasFile(path) ? LatestVersion::Parse(store_.ReadFile(path), path) : LatestVersion();
}

std::set<uint64_t> VersionRoot::ListVersions() const {
  std::set<uint64_t> versions;
  for (const StoredEntry& entry : store_.ListEntries(location_.root, /*is_recursive=*/false)) {
    const std::optional<uint64_t> version = location_.ParseName(entry.relative_path);
    if (version && entry.is_directory) versions.insert(*version);
  }
  return versions;
}

}  // namespace dsgd
