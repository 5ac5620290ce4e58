#include "coordinator/transfer/copy_locations.h"

#include <algorithm>

#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kCopyLocationPrefix = "catalog/copy_locations/";
constexpr size_t kMaxLocationsPerDigest = 16;

// The digest of an imported model is arbitrary text.
std::string GetCopyLocationKey(const std::string& digest) {
  return kCopyLocationPrefix + Digest::Compute(digest).ToHex();
}

}  // namespace

CopyLocations::CopyLocations(const KeyValueMap& snapshot) {
  LoadRecords(snapshot, kCopyLocationPrefix, [this](const Json& record) {
    const std::string digest = record.at("digest");
    record.at("locations").get_to(locations_[digest]);
    stored_digests_.insert(digest);
  });
}

void CopyLocations::AddLocation(const std::string& digest, const std::string& location) {
  std::vector<std::string>& locations = locations_[digest];
  if (std::ranges::count(locations, location) > 0) return;
  // The first one stays, since it is usually the publication of the version's job.
  if (locations.size() == kMaxLocationsPerDigest) locations.erase(locations.begin() + 1);
  locations.push_back(location);
  changed_digests_.insert(digest);
}

std::vector<std::string> CopyLocations::ListLocations(const std::string& digest) const {
  const auto entry = locations_.find(digest);
  return entry == locations_.end() ? std::vector<std::string>() : entry->second;
}

void CopyLocations::CommitChanges(MetaStore& store, const VersionCatalog& versions) {
  if (changed_digests_.empty() || !versions.AreManifestsRead()) return;
  std::set<std::string_view> version_digests;
  for (const ModelVersion* version : versions.ListAllVersions()) {
    version_digests.insert(version->digest);
  }
  std::vector<MetaWrite> writes;
  std::erase_if(locations_, [&](const auto& entry) {
    const auto& [digest, locations] = entry;
    if (!version_digests.contains(digest)) {
      if (stored_digests_.erase(digest) > 0) writes.push_back({GetCopyLocationKey(digest)});
      return true;
    }
    if (changed_digests_.contains(digest)) {
      stored_digests_.insert(digest);
      writes.push_back({GetCopyLocationKey(digest),
                        EncodeRecord({{"digest", digest}, {"locations", locations}})});
    }
    return false;
  });
  changed_digests_.clear();
  CommitInBatches(store, writes);
}

}  // namespace dsgd
