#include "io/shared_output.h"

#include <filesystem>

#include "base/error.h"
#include "io/arrow_library.h"
#include "io/location.h"
#include "io/model_layout.h"
#include "io/versioned_location.h"

namespace dsgd {

std::string ResolveOutputLocation(const std::string& location, const AllowedRoots& roots) {
  std::string resolved = ResolveLocation(location, roots);
  if (!IsS3Location(resolved) &&
      !IsAllowedLocation(std::filesystem::path(resolved).parent_path(), roots)) {
    throw Error(ErrorCode::kPermissionDenied,
                "{} is an allowed root, which cannot be replaced; choose a subdirectory", location);
  }
  return resolved;
}

std::unique_ptr<SharedOutput> SharedOutput::Open(Publication publication,
                                                 const AllowedRoots& roots) {
  publication.location = ResolveOutputLocation(publication.location, roots);
  if (const auto versioned = VersionedLocation::Parse(publication.location)) {
    // Either may be a symbolic link that leaves `roots`.
    ResolveLocation(versioned->GetLocation(publication.version), roots);
    ResolveLocation(versioned->root + "/" + kLatestFileName, roots);
  }
  return GetArrowLibrary().open_shared_output(std::move(publication));
}

}  // namespace dsgd
