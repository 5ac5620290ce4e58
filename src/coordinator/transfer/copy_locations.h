// The model directories that each model digest was published to or imported from. A directory may
// have been deleted or replaced since. Unlike a transfer's record, a location is kept for as long
// as a version has its digest.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/catalog/version_catalog.h"
#include "meta/meta_store.h"

namespace dsgd {

class CopyLocations {
 public:
  explicit CopyLocations(const KeyValueMap& snapshot);

  void AddLocation(const std::string& digest, const std::string& location);
  // Returns the oldest first.
  std::vector<std::string> ListLocations(const std::string& digest) const;

  // If a location was added, stores it and deletes the records of digests that no version has.
  void CommitChanges(MetaStore& store, const VersionCatalog& versions);

 private:
  std::map<std::string, std::vector<std::string>> locations_;  // By digest.
  std::set<std::string> stored_digests_;
  std::set<std::string> changed_digests_;
};

}  // namespace dsgd
