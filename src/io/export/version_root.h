// The rules of a versioned location: which publications it takes, what latest.json becomes, and
// which versions are deleted. It only reads.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/export/file_store.h"
#include "io/shared_output.h"
#include "io/versioned_location.h"

namespace dsgd {

class VersionRoot {
 public:
  // Returns nothing unless the location of `publication`, which it borrows, is versioned.
  static std::optional<VersionRoot> Open(FileStore& store, const Publication& publication);

  const std::string& GetDirectory() const { return location_.root; }
  std::string GetTarget() const { return location_.GetLocation(publication_.version); }
  std::string GetLatestPath() const;
  // Returns the end of the claims of this model's publications under a root.
  std::string GetClaimSuffix() const;

  // Throws kConflict if the root is that of another model, cluster or name pattern, or has deleted
  // the version, or if keep_versions needs Publication::overwrites.
  void RequireAcceptance() const;
  // Returns the content that latest.json takes once the publication's version is complete.
  std::string FormatNextLatest() const;
  // Returns the directories that latest.json does not retain, if they hold only what was published.
  std::vector<std::string> ListExpiredDirectories() const;
  // Returns the GetPairDirectory of each version that it does not retain, even of a failed one.
  std::vector<std::string> ListExpiredPairDirectories() const;

 private:
  VersionRoot(FileStore& store, const Publication& publication, VersionedLocation location)
      : store_(store), publication_(publication), location_(std::move(location)) {}

  // Its version is 0 if there is no latest.json.
  LatestVersion ReadLatest() const;
  std::set<uint64_t> ListVersions() const;
  // Returns the lowest version that Publication::kept_digests need, or UINT64_MAX.
  uint64_t FindFirstKeptVersion(const LatestVersion& latest) const;
  // Returns whether a record shows that a publication wrote every file in the directory of
  // `version`.
  bool HasOnlyPublishedFiles(uint64_t version, const LatestVersion& latest) const;

  FileStore& store_;
  const Publication& publication_;
  VersionedLocation location_;
};

}  // namespace dsgd
